package docker

import (
	"testing"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestContainerSeesOnlyItsOwnGPUs(t *testing.T) {
	convert := func(request driver.Task, gpuPaths ...string) (*client.ContainerCreateOptions, error) {
		options := &client.ContainerCreateOptions{Config: &container.Config{Env: []string{"NVIDIA_VISIBLE_DEVICES=all", "A=1"}}, HostConfig: &container.HostConfig{}}
		return options, addDevices(request, gpuPaths, options)
	}
	options, err := convert(driver.Task{GPUMask: 0b1010})
	require.NoError(t, err)
	require.Equal(t, []container.DeviceRequest{{Driver: "nvidia", DeviceIDs: []string{"1", "3"}, Capabilities: [][]string{{"gpu"}}}}, options.HostConfig.DeviceRequests)
	require.Equal(t, []string{"A=1", "NVIDIA_VISIBLE_DEVICES=1,3"}, options.Config.Env)

	spec := &api.TaskSpec{Container: &api.ContainerSpec{Devices: []*api.Device{{HostPath: "/dev/link/../fuse", Permissions: "r"}}}}
	options, err = convert(driver.Task{GPUMask: 0b10, Spec: spec}, "/dev/a", "/dev/b")
	require.NoError(t, err)
	require.Equal(t, []container.DeviceMapping{
		{PathOnHost: "/dev/fuse", PathInContainer: "/dev/fuse", CgroupPermissions: "r"}, {PathOnHost: "/dev/b", PathInContainer: "/dev/b", CgroupPermissions: "rwm"},
	}, options.HostConfig.Devices)
	require.Empty(t, options.HostConfig.DeviceRequests)
	require.Equal(t, []string{"A=1", "NVIDIA_VISIBLE_DEVICES=void"}, options.Config.Env)

	for level, expected := range map[uint32]string{4: "NVIDIA_VISIBLE_DEVICES=all", 5: "NVIDIA_VISIBLE_DEVICES=void"} {
		options, err = convert(driver.Task{FeatureLevel: level})
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"A=1", expected}, options.Config.Env)
	}
	_, err = convert(driver.Task{GPUMask: 0b100}, "/dev/a", "/dev/b")
	require.ErrorContains(t, err, "the task has GPU 2, and the worker has 2 --gpu-device paths")
	require.Error(t, checkGPUDevices([]string{"/dev/a", "/dev/a"}))
	require.Error(t, checkGPUDevices([]string{"a"}))
}

func TestAdoptedTaskHasItsGPUs(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1)
	request.GPUMask = 0b101
	e.launchTask(request)
	require.Equal(t, request.GPUMask, e.restartAgent()[0].GPUMask)
}
