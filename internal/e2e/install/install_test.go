package install

import (
	"debug/elf"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/samber/lo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// The two tests build with the same flags and run in sequence, so that the second finds the build cache filled.

func TestPackageRunsMainJob(t *testing.T) {
	prerequisite.RequireProgram(t, "dpkg-deb")
	const version = "9.8.7"
	directory := t.TempDir()
	shell{t, repositoryRoot, []string{"VERSION=" + version, "ARCHITECTURES=" + runtime.GOARCH, "OUTPUT_DIRECTORY=" + directory}}.runProgram("scripts/package")
	outside := shell{t: t, directory: directory}
	outside.runProgram("sha256sum", "--check", "SHA256SUMS")
	outside.runProgram("dpkg-deb", "--raw-extract", fmt.Sprintf("quorate_%s_%s.deb", version, runtime.GOARCH), "root")
	root := filepath.Join(directory, "root")
	binaryPath := filepath.Join(root, "usr/bin/quorate")

	binary, err := elf.Open(binaryPath)
	require.NoError(t, err)
	defer binary.Close()
	if slices.ContainsFunc(binary.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP }) {
		t.Error("the binary is linked dynamically")
	}
	if output := outside.runProgram(binaryPath, "version"); !strings.HasPrefix(output, "quorate "+version+" ") {
		t.Errorf("the version is %q, expected %s", output, version)
	}
	outside.runProgram("bash", "-ec", "source root/usr/share/bash-completion/completions/quorate; complete -p quorate")
	for _, script := range []string{"postinst", "prerm"} {
		outside.runProgram("sh", "-n", "root/DEBIAN/"+script)
	}
	for _, component := range []string{"manager", "worker", "concentrator"} {
		checkUnit(outside, filepath.Join(root, "lib/systemd/system", "quorate-"+component+".service"), binaryPath)
		for _, setting := range []string{"MemorySwapMax=0", "LimitCORE=0", "UMask=0077"} {
			outside.runProgram("grep", "-qx", setting, "root/lib/systemd/system/quorate-"+component+".service")
		}
	}
	if _, err := exec.LookPath("systemd-analyze"); err == nil {
		// The worker's unit has no such sandbox, because its tasks would inherit it.
		outside.runProgram("systemd-analyze", "security", "--offline=true", "--threshold=20", "root/lib/systemd/system/quorate-manager.service")
	}
	dropIn := "root/usr/share/quorate/docker.conf"
	outside.runProgram("grep", "-q", "^ExecStart=.* --driver docker ", dropIn)
	outside.runProgram("cp", dropIn, filepath.Join(root, "with-docker.service"))
	checkUnit(outside, filepath.Join(root, "with-docker.service"), binaryPath)
	outside.runProgram("grep", "-qx", "KillMode=process", "root/lib/systemd/system/quorate-worker.service")
	runMainJob(t, binaryPath)
}

// checkUnit requires that the binary accepts the unit's flags and that systemd, if it is installed, accepts the unit.
func checkUnit(s shell, unitPath, binaryPath string) {
	unit, err := os.ReadFile(unitPath)
	require.NoError(s.t, err)
	match := regexp.MustCompile(`(?m)^ExecStart=/usr/bin/quorate (.*) \$\w+$`).FindSubmatch(unit)
	if match == nil {
		s.t.Fatalf("%s does not start /usr/bin/quorate", unitPath)
	}
	s.runProgram(binaryPath, append(strings.Fields(string(match[1])), "--help")...)
	if _, err := exec.LookPath("systemd-analyze"); err == nil {
		require.NoError(s.t, os.WriteFile(unitPath, []byte(strings.ReplaceAll(string(unit), "/usr/bin/quorate", binaryPath)), 0o644))
		if output := s.runProgram("systemd-analyze", "verify", "--man=no", unitPath); strings.Contains(output, filepath.Base(unitPath)) {
			s.t.Errorf("systemd-analyze warns: %s", output)
		}
	}
}

func TestCloneRunsMainJob(t *testing.T) {
	root, err := filepath.Abs(repositoryRoot)
	require.NoError(t, err)
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		prerequisite.SkipMissing(t, "the source is not a git checkout")
	}
	directory := t.TempDir()
	shell{t: t, directory: directory}.runProgram("git", "clone", "--quiet", "--depth=1", "file://"+root, "clone")
	clone := shell{t, filepath.Join(directory, "clone"), []string{"CGO_ENABLED=0", "GOBIN=" + directory}}
	clone.runProgram("go", "install", "-trimpath", "./cmd/quorate")
	require.NoError(t, os.RemoveAll(clone.directory))
	runMainJob(t, filepath.Join(directory, "quorate"))
}

// runMainJob starts a development cluster as a new user would, runs 20 sleeping processes on it, and stops it.
func runMainJob(t *testing.T, binaryPath string) {
	home := t.TempDir()
	user := shell{t, home, []string{"HOME=" + home, "XDG_STATE_HOME=", "QUORATE_CONFIG="}}
	log, stop := user.startProgram(binaryPath, "dev")
	log.waitForMatch("Cluster ready")
	user.runProgram(binaryPath, "service", "create", "--name", "web", "--image", "nginx", "--replicas", "20")
	if output := user.runProgram(binaryPath, "service", "ls"); !strings.Contains(output, "20/20") {
		t.Errorf("service ls prints %q, expected 20/20", output)
	}
	sleepers := listSleepingChildren(filepath.Join(home, ".local/state/quorate/dev/worker*/pid"))
	if len(sleepers) != 20 {
		t.Errorf("the workers have %d sleeping processes, expected 20", len(sleepers))
	}
	stop()
	for _, sleeper := range sleepers {
		stat, err := sleeper.Stat()
		assert.False(t, err == nil && isLiveSleep(stat), "task process %d outlived the development cluster", sleeper.PID)
	}
}

func isLiveSleep(stat procfs.ProcStat) bool {
	return stat.Comm == "sleep" && stat.State != "Z" && stat.State != "X"
}

// listSleepingChildren returns the `sleep` children of the processes whose PID files match pidPattern.
func listSleepingChildren(pidPattern string) []procfs.Proc {
	isParent := map[int]bool{}
	for _, path := range lo.Must(filepath.Glob(pidPattern)) {
		isParent[lo.Must(strconv.Atoi(strings.TrimSpace(string(lo.Must(os.ReadFile(path))))))] = true
	}
	return slices.DeleteFunc(lo.Must(procfs.AllProcs()), func(process procfs.Proc) bool {
		stat, err := process.Stat() // The process may have exited.
		return err != nil || !isLiveSleep(stat) || !isParent[stat.PPID]
	})
}
