package install

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

var isReleaseCheck = flag.Bool("release-check", false, "run the slow tests of scripts/check-release")

// TestReadmeRunsAsWrittenInAFreshClone runs the first block of commands in one shell, and the second in another.
func TestReadmeRunsAsWrittenInAFreshClone(t *testing.T) {
	if !*isReleaseCheck {
		t.Skip("needs -release-check")
	}
	t.Parallel()
	directory := t.TempDir()
	shell{t: t, directory: directory}.runProgram("git", "clone", "--quiet", lo.Must(filepath.Abs(repositoryRoot)), "clone")
	user := shell{t, filepath.Join(directory, "clone"), []string{"XDG_STATE_HOME=" + directory, "QUORATE_CONFIG="}}
	page := lo.Must(os.ReadFile(filepath.Join(user.directory, "README.md")))
	blocks := regexp.MustCompile("(?ms)^```sh\n(.*?)^```$").FindAllStringSubmatch(string(page), 2)
	require.Len(t, blocks, 2)

	log, cluster := createLog(t), user.newCommand("bash", "-ec", blocks[0][1])
	cluster.Stdout, cluster.Stderr, cluster.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, cluster.Start())
	// Ctrl-C signals the whole process group.
	interruptCluster := func() { _ = syscall.Kill(-cluster.Process.Pid, syscall.SIGINT) }
	t.Cleanup(interruptCluster)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Contains(collect, log.readText(), "Cluster ready")
	}, tutorialCommandTimeout, 100*time.Millisecond)

	user.runProgram("bash", "-ec", blocks[1][1])
	sleepers := listSleepingChildren(filepath.Join(directory, "quorate/dev/worker*/pid"))
	require.NotEmpty(t, sleepers, "tasks of the sample service")
	require.Empty(t, user.runProgram("git", "status", "--porcelain"))

	interruptCluster()
	if err := cluster.Wait(); err != nil {
		require.ErrorAs(t, err, new(*exec.ExitError)) // `go run` reports the signal.
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, sleeper := range sleepers {
			stat, err := sleeper.Stat()
			assert.False(collect, err == nil && isLiveSleep(stat), "task process %d outlives the cluster", sleeper.PID)
		}
	}, testcluster.Timeout, 100*time.Millisecond)
}
