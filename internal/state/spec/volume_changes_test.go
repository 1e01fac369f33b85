package spec

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func createMountingService(image string, mounts ...*api.Mount) *api.ServiceSpec {
	task := &api.TaskSpec{Image: image, Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Container: &api.ContainerSpec{Mounts: mounts}}
	return &api.ServiceSpec{Name: "db", Task: task}
}

func TestDeployOfTheSameTagKeepsItsGeneratedVolume(t *testing.T) {
	previous := createMountingService("db:1@sha256:1", &api.Mount{Source: api.FormatImageVolumeName("db", "/data"), Target: "/data"})
	for _, next := range []*api.ServiceSpec{createMountingService("db:1@sha256:2"), createMountingService("db:1", &api.Mount{Target: "/data"})} {
		require.ErrorContains(t, CheckVolumeChanges(previous, next, false), "lacks the volume")
	}
	disposable := createMountingService("db:1", &api.Mount{Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE})
	for _, next := range []*api.ServiceSpec{previous, disposable, createMountingService("db:2")} {
		require.NoError(t, CheckVolumeChanges(previous, next, false))
	}
}

func TestEditWithANewDigestMayRemoveAGeneratedVolume(t *testing.T) {
	firstImage, secondImage := "db:1@sha256:"+strings.Repeat("1", 64), "db:1@sha256:"+strings.Repeat("2", 64)
	previous := createMountingService(firstImage, &api.Mount{Source: api.FormatImageVolumeName("db", "/data"), Target: "/data"})
	require.NoError(t, CheckVolumeChanges(previous, createMountingService(secondImage), true))
	require.ErrorContains(t, CheckVolumeChanges(previous, createMountingService(secondImage), false), "lacks the volume")
	for _, image := range []string{firstImage, "db:1"} {
		require.ErrorContains(t, CheckVolumeChanges(previous, createMountingService(image), true), "lacks the volume")
	}
}

func TestVolumeNameNeedsTwoCharacters(t *testing.T) {
	require.ErrorContains(t, CheckVolumeChanges(nil, createMountingService("db:1", &api.Mount{Source: "a"}), false), "at least 2")
	require.NoError(t, CheckVolumeChanges(nil, createMountingService("db:1", &api.Mount{Source: "ab"}), false))
}
