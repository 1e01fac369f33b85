package driver_test

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestDockerReadOnlyBindMountHasReadOnlySubmounts(t *testing.T) {
	f, source := newParallelDockerFixture(t), t.TempDir()
	for _, name := range []string{"data disk", "data disk/nested", "replaced", "replaced/nested"} {
		mountPoint := filepath.Join(source, name)
		require.NoError(t, os.Mkdir(mountPoint, 0o755))
		require.NoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, ""))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
		require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "file"), []byte(name), 0o644))
	}
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(source, link))
	settings := &api.ContainerSpec{Mounts: []*api.Mount{
		{Type: api.MountType_MOUNT_TYPE_BIND, Source: link, Target: "/host", ReadOnly: true},
		{Type: api.MountType_MOUNT_TYPE_TMPFS, Target: "/host/replaced"},
	}}
	f.launchContainer(1, settings, "read=/host/data disk/file", "read=/host/data disk/nested/file", "write=/host/data disk/nested/file")
	f.expectOutput(1, "data disk", "data disk/nested", "open /host/data disk/nested/file: read-only file system")
	f.launchContainer(2, settings, "write=/host/replaced/own", "read=/host/replaced/nested/file")
	f.expectOutput(2, "open /host/replaced/nested/file: no such file or directory")

	// These are the mounts of a monitoring agent.
	f.launchContainer(3, &api.ContainerSpec{Mounts: []*api.Mount{
		{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/sys", Target: "/sys", ReadOnly: true},
		{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/proc", Target: "/host/proc", ReadOnly: true},
		{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/", Target: "/rootfs", ReadOnly: true},
	}}, "read=/rootfs"+source+"/data disk/file", "read=/proc/self/mounts")
	f.expectExit(3, 0, "")
	require.Regexp(t, `/sys/fs/cgroup\S* cgroup2? ro`, f.readOutput(3))
}

func TestDockerReadOnlyBindMountReachesOnlyASocketThatItNames(t *testing.T) {
	// A bind of / includes the mounts of parallel tests, and fails to start if one of them is gone by then.
	f, source := newDockerFixture(t), lo.Must(os.MkdirTemp("/tmp", "sockets"))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(source)) })
	runtimeSocket := "/run/" + filepath.Base(source)
	for _, path := range []string{source + "/api.sock", source + "/admin api", runtimeSocket} {
		listener := lo.Must(net.Listen("unix", path))
		t.Cleanup(func() { require.NoError(t, listener.Close()) })
	}
	bindReadOnly := func(path string) *api.ContainerSpec {
		return &api.ContainerSpec{Mounts: []*api.Mount{{Type: api.MountType_MOUNT_TYPE_BIND, Source: path, Target: "/host", ReadOnly: true}}}
	}
	for index, test := range []struct{ source, socket, expected string }{
		{source + "/api.sock", "/host", "connected"},
		{runtimeSocket, "/host", "connected"},
		{source, "/host/api.sock", "connection refused"},
		{source, "/host/admin api", "connection refused"},
		{"/", "/host" + source + "/api.sock", "connection refused"},
		{"/", "/host" + runtimeSocket, "no such file"},
	} {
		taskID := uint64(1 + index)
		f.launchContainer(taskID, bindReadOnly(test.source), "connect="+test.socket, "print=connected")
		f.waitForOutput(taskID, test.expected)
	}
	spec := f.createSpec("connect=/host")
	spec.Container = bindReadOnly(source + "/admin api")
	require.ErrorContains(t, f.Prepare(t.Context(), createTask(9, spec)), "is a socket")

	// A socket can vanish between the preparation and the start. The engine's own masks stay.
	transient := lo.Must(net.Listen("unix", source+"/transient"))
	spec = f.createSpec("read=/proc/self/mounts")
	spec.Container = bindReadOnly(source)
	task := createTask(10, spec)
	require.NoError(t, f.Prepare(t.Context(), task))
	require.NoError(t, transient.Close())
	f.launchTask(10, spec)
	f.expectExit(10, 0, "")
	require.Contains(t, f.readOutput(10), " /sys/firmware ")
}

func TestDockerSecretOwnerFollowsTheUserNamespace(t *testing.T) {
	// The test restarts the shared engine, so it does not run in parallel.
	f := newDockerFixture(t)
	subordinateIDs := filepath.Join(t.TempDir(), "ids")
	require.NoError(t, os.WriteFile(subordinateIDs, []byte("daemon:200000:65536\n"), 0o644))
	for _, path := range []string{"/etc/subuid", "/etc/subgid"} {
		require.NoError(t, syscall.Mount(subordinateIDs, path, "", syscall.MS_BIND, ""))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(path, 0)) })
	}
	restartEngine := func(arguments ...string) {
		f.closeDriver()
		require.NoError(t, shared.engine.Stop())
		shared.engine.Options.Arguments = arguments
		require.NoError(t, shared.engine.Start())
		f.restartAgent()
	}
	defer restartEngine(shared.engine.Options.Arguments...)
	restartEngine("--userns-remap", "daemon", "--storage-driver", "vfs")
	spec := f.createSpec("read=/run/secrets/key", "stat=/run/secrets/key")
	spec.Secrets = []*api.SecretReference{{Name: "key", Uid: 12, Gid: 34, Mode: 0o400}}
	spec.Container = &api.ContainerSpec{User: "12"}
	f.launchTask(1, spec, "value")
	f.expectOutput(1, "value", "12:34 400")
}

func TestDockerHostnameLimit(t *testing.T) {
	f, hostname := newParallelDockerFixture(t), strings.Repeat("a.", 31)+"bc"
	f.launchContainer(1, &api.ContainerSpec{Hostname: hostname}, "read=/proc/sys/kernel/hostname")
	f.expectOutput(1, hostname)
	f.launchContainer(2, &api.ContainerSpec{Hostname: hostname + "d"})
	f.expectExit(2, anyFailure, `the hostname has 65 bytes, limit 64: "`+hostname)
}
