package docker

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

const (
	// visibleGPUsVariable selects the GPUs of a container if NVIDIA's runtime is the engine's default. CUDA images set it to "all".
	visibleGPUsVariable = "NVIDIA_VISIBLE_DEVICES"
	// noGPUs makes that runtime behave like runc.
	noGPUs               = "void"
	allDevicePermissions = "rwm"
)

// addDevices gives the container of request its devices and its GPUs. gpuPaths is Config.GPUDevices.
func addDevices(request driver.Task, gpuPaths []string, options *client.ContainerCreateOptions) error {
	host := options.HostConfig
	for _, device := range request.Spec.GetContainer().GetDevices() {
		// A grant names the cleaned path. The kernel would resolve "link/.." to another one.
		host.Devices = append(host.Devices, container.DeviceMapping{
			PathOnHost: path.Clean(device.HostPath), PathInContainer: device.GetPath(), CgroupPermissions: cmp.Or(device.Permissions, allDevicePermissions),
		})
	}
	var nvidiaIDs []string
	for _, index := range api.ListGPUIndexes(request.GPUMask) {
		switch {
		case len(gpuPaths) == 0:
			nvidiaIDs = append(nvidiaIDs, strconv.Itoa(int(index)))
		case int(index) >= len(gpuPaths):
			return fmt.Errorf("the task has GPU %d, and the worker has %d --gpu-device paths: add one, or lower the count with `quorate node update --gpus`",
				index, len(gpuPaths))
		default:
			host.Devices = append(host.Devices, container.DeviceMapping{PathOnHost: gpuPaths[index], PathInContainer: gpuPaths[index], CgroupPermissions: allDevicePermissions})
		}
	}
	if len(nvidiaIDs) > 0 {
		// The engine rejects a Count beside DeviceIDs, and earlier releases also match a named driver by the capabilities.
		host.DeviceRequests = []container.DeviceRequest{{Driver: "nvidia", DeviceIDs: nvidiaIDs, Capabilities: [][]string{{"gpu"}}}}
	}
	// Below that level, the variable is a task's only way to a GPU.
	if request.GPUMask != 0 || request.FeatureLevel >= api.WorkloadControlsFeatureLevel {
		// The engine takes a variable from the image only if the container lacks it.
		config := options.Config
		config.Env = slices.DeleteFunc(config.Env, func(variable string) bool { return strings.HasPrefix(variable, visibleGPUsVariable+"=") })
		config.Env = append(config.Env, visibleGPUsVariable+"="+cmp.Or(strings.Join(nvidiaIDs, ","), noGPUs))
	}
	return nil
}

// checkGPUDevices rejects paths that would give two indexes the same device.
func checkGPUDevices(paths []string) error {
	for index, devicePath := range paths {
		if !path.IsAbs(devicePath) || path.Clean(devicePath) != devicePath || slices.Contains(paths[:index], devicePath) {
			return fmt.Errorf("GPU device %q is repeated, or is not a clean absolute path such as /dev/dri/renderD128", devicePath)
		}
	}
	return nil
}
