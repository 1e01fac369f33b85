package containers

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/verify/dockertest"
)

func TestPackageRunsAContainerOutsideTheCheckout(t *testing.T) {
	requireReleaseCheck(t)
	f := &fixture{t: t, registry: dockertest.StartRegistry(t), directory: t.TempDir()}
	newCommand := func(program string, arguments ...string) *exec.Cmd {
		command := exec.Command(program, arguments...)
		command.Dir = f.directory
		command.Env = append(os.Environ(), "XDG_STATE_HOME="+f.directory, "OUTPUT_DIRECTORY="+f.directory, "ARCHITECTURES="+runtime.GOARCH)
		return command
	}
	runProgram := func(program string, arguments ...string) {
		output, err := newCommand(program, arguments...).CombinedOutput()
		require.NoError(t, err, "%s %q: %s", program, arguments, output)
	}
	runProgram(lo.Must(filepath.Abs(filepath.Join(repositoryRoot, "scripts/package"))))
	runProgram("dpkg-deb", "--extract", lo.Must(filepath.Glob(filepath.Join(f.directory, "*.deb")))[0], "root")
	installedPath := filepath.Join(f.directory, "root/usr/bin/quorate")

	cluster := lo.Must(child.Start(newCommand(installedPath, "dev", "--driver", "docker", "--workers", "2"), child.Config{
		LogPath: filepath.Join(f.directory, "dev.log"), StopTimeout: time.Minute, ParentDeathSignal: syscall.SIGTERM,
	}))
	t.Cleanup(func() { _ = cluster.Stop() })
	f.waitUntil("the cluster", func() bool { return strings.Contains(cluster.ReadLogTail(), "Cluster ready") })
	f.pushImage("web:1", "packaged")
	runProgram(installedPath, "service", "create", "--name", "web", "--replicas", "2", "--publish", "8790:80", f.insertRegistry("REGISTRY/web:1"))
	require.Len(t, f.listContainerIDs(), 2)
	f.waitUntil("a response at the published port", func() bool {
		return strings.HasPrefix(fetchTaskID(outsideNamespace, "127.0.0.1:8790", time.Second), "packaged ")
	})
	require.NoError(t, cluster.Stop())
	require.Empty(t, f.listContainerIDs())
}
