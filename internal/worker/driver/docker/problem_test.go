package docker

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/moby/moby/api/types/system"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/prerequisite"
)

func TestReadOnlyDiskOfTheEngineIsAProblem(t *testing.T) {
	e, directory := newFakeEngine(t), lo.Must(filepath.EvalSymlinks(t.TempDir()))
	for options, isProblem := range map[string]bool{
		"rw - ext4 /dev/sdb rw": false, "ro - ext4 /dev/sdb rw,errors=remount-ro": false,
		"rw - ext4 /dev/sdb ro": true, "rw - ext4 /dev/sdb rw,emergency_ro": true,
	} {
		e.writeProcFile("self/mountinfo", fmt.Sprintf("1 0 8:1 / / ro - squashfs /dev/sda ro\n2 1 8:16 / %s %s\n", directory, options))
		require.Equal(t, isProblem, e.findProblem(engineSetup{directories: []string{directory}}).GetScope() == api.ProblemScope_PROBLEM_SCOPE_CONTAINERS, options)
	}
}

func TestDiskOfTheContainerdStoreIsWatched(t *testing.T) {
	e, root := newFakeEngine(t), lo.Must(filepath.EvalSymlinks(t.TempDir()))
	address := strings.TrimPrefix(e.config.Host, "unix://") + ".containerd"
	defer lo.Must(net.Listen("unix", address)).Close()
	descriptors := filepath.Join(e.config.procDirectory, fmt.Sprint(os.Getpid()), "fd")
	require.NoError(t, os.Mkdir(descriptors, 0o700))
	require.NoError(t, os.Symlink(root+containerdDatabasePath, filepath.Join(descriptors, "3")))
	e.writeProcFile("self/mountinfo", fmt.Sprintf("2 1 8:16 / %s rw - ext4 /dev/sdb ro\n", root))
	for _, hasStore := range []bool{false, true} {
		e.configure(func() {
			if e.info.Containerd = (&system.ContainerdInfo{Address: address}); hasStore {
				e.info.DriverStatus = [][2]string{{"driver-type", "io.containerd.snapshotter.v1"}}
			}
		})
		setup := lo.Must(e.inspectSetup(t.Context()))
		require.Equal(t, hasStore, setup.getImageDirectory() == root)
		require.Equal(t, hasStore, strings.Contains(e.findProblem(setup).GetMessage(), root))
	}
}

func TestEngineWithoutAccessToTheAgentsFilesGetsNoTaskThatNeedsThem(t *testing.T) {
	for name, test := range map[string]struct {
		option, enforcement      string
		hasOtherUser, isConfined bool
	}{
		"enforcing SELinux":               {"name=selinux", "1", false, true},
		"permissive SELinux":              {"name=selinux", "0", false, false},
		"SELinux only for the host":       {"name=seccomp", "1", false, false},
		"rootless engine":                 {"name=rootless", "", false, false},
		"rootless engine of another user": {"name=rootless", "", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			if test.hasOtherUser && os.Chown(strings.TrimPrefix(e.config.Host, "unix://"), 12, 12) != nil {
				prerequisite.SkipMissing(t, "chown needs root")
			}
			e.writeProcFile("enforce", test.enforcement)
			e.config.selinuxEnforcementPath = filepath.Join(e.config.procDirectory, "enforce")
			e.enableGates()
			e.configure(func() { e.info.SecurityOptions = []string{test.option} })
			require.Equal(t, test.isConfined, strings.Contains(e.findProblem(lo.Must(e.inspectSetup(t.Context()))).GetMessage(), "restart the worker"))
			e.restartAgent()
			require.Equal(t, test.isConfined, e.GetTraits().GetProblem().GetBlocksSecretFiles())
			require.Equal(t, test.isConfined, len(e.launchTask(createTask(1)).Entrypoint) == 0, "whether the task has no gate")
		})
	}
}
