package driver_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestDockerReadOnlyBindMountGivesNoAccessToOtherContainers(t *testing.T) {
	// A bind of / includes the mounts of parallel tests, and fails to start if one of them is gone by then.
	f, engineSocket := newDockerFixture(t), strings.TrimPrefix(shared.engine.Host, "unix://")
	laterMount, runtimeFile := t.TempDir(), "/run/"+filepath.Base(f.secretsDirectory)
	require.NoError(t, os.WriteFile(runtimeFile, nil, 0o600))
	defer os.Remove(runtimeFile)
	settings := &api.ContainerSpec{Mounts: []*api.Mount{{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/", Target: "/host", ReadOnly: true}}}
	f.launchContainer(1, settings, "print=ready", "wait", "write=/host"+laterMount+"/file")
	f.waitForOutput(1, "ready")
	require.NoError(t, syscall.Mount("tmpfs", laterMount, "tmpfs", 0, ""))
	f.Stop(1)
	f.waitForExit(1)
	require.NoError(t, syscall.Unmount(laterMount, syscall.MNT_DETACH))
	require.Contains(t, f.readOutput(1), "read-only file system")

	for index, hiddenPath := range []string{runtimeFile, f.secretsDirectory, "/proc/1"} {
		f.launchContainer(uint64(2+index), settings, "stat=/host"+hiddenPath)
		f.waitForExit(uint64(2 + index))
		require.Contains(t, f.readOutput(uint64(2+index)), "no such file")
	}
	// Unlike a socket, the null device can be read.
	f.launchContainer(9, settings, "read=/host"+engineSocket)
	f.expectExit(9, 0, "")
}

// The managers grant bind-read-only for each of these sources, whose text does not show where it leads.
func TestDockerReadOnlyBindOfAnAliasGivesNoAccessToOtherContainers(t *testing.T) {
	f, directory, engineSocket := newDockerFixture(t), t.TempDir(), strings.TrimPrefix(shared.engine.Host, "unix://")
	other := f.launchLabelledContainer(1, &api.ContainerSpec{})
	buildSettings := func(source string) *api.ContainerSpec {
		return &api.ContainerSpec{Mounts: []*api.Mount{{Type: api.MountType_MOUNT_TYPE_BIND, Source: source, Target: "/host", ReadOnly: true}}}
	}
	createLink := func(name, target string) string {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
		return filepath.Join(directory, name)
	}
	for index, target := range []string{"/proc", "/run", engineSocket} {
		taskID := uint64(2 + index)
		f.launchContainer(taskID, buildSettings(createLink(fmt.Sprint(index), target)), fmt.Sprintf("write=/host/%d/root/file", other.State.Pid))
		f.waitForExit(taskID)
		require.Contains(t, f.getStatus(taskID).Message, "cannot mount", target)
	}
	f.launchContainer(8, buildSettings(createLink("file", "/proc/version")), "read=/host")
	f.expectExit(8, 0, "")
	// Unlike a socket, the null device can be read.
	f.launchContainer(9, buildSettings(filepath.Dir(engineSocket)), "read=/host/"+filepath.Base(engineSocket))
	f.expectExit(9, 0, "")
}

// Below feature level 5, the managers grant bind-read-only for this source.
func TestDockerReadOnlyBindOfProcGivesNoAccessToOtherContainers(t *testing.T) {
	f := newDockerFixture(t)
	other := f.launchLabelledContainer(1, &api.ContainerSpec{})
	settings := &api.ContainerSpec{Mounts: []*api.Mount{{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/proc", Target: "/host", ReadOnly: true}}}
	f.launchContainer(2, settings, fmt.Sprintf("write=/host/%d/root/file", other.State.Pid))
	f.waitForExit(2)
	knownissue.ExpectFailure(t, "SEC-2", lo.Validate(f.getStatus(2).ExitCode != 0, "task 2 has created a file in task 1"))
}
