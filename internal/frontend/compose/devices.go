package compose

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// Priorities maps the names of the priorities to their values.
var Priorities = map[string]api.Priority{"low": api.Priority_PRIORITY_LOW, "normal": api.Priority_PRIORITY_NORMAL, "high": api.Priority_PRIORITY_HIGH}

// NewDevice returns a device without the values that are defaults, so that each spelling of one gives the same spec.
// As in `docker run`, permissions may take the position of target.
func NewDevice(source, target, permissions string) *api.Device {
	if target != "" && strings.Trim(target, "rwm") == "" && (permissions == "" || permissions == "rwm") {
		target, permissions = "", target
	}
	if target == source {
		target = ""
	}
	if permissions == "rwm" {
		permissions = ""
	}
	return &api.Device{HostPath: source, ContainerPath: target, Permissions: permissions}
}

func convertDevices(mappings []types.DeviceMapping) (devices []*api.Device) {
	for _, mapping := range mappings {
		devices = append(devices, NewDevice(mapping.Source, mapping.Target, mapping.Permissions))
	}
	return devices
}

// convertGPUs returns the number of GPUs in the keys gpus and deploy.resources.reservations.devices.
func (c *serviceConverter) convertGPUs(config types.ServiceConfig, reserved []types.DeviceRequest) uint32 {
	const reservationKey = "deploy.resources.reservations.devices"
	key, requests := reservationKey, reserved
	if len(config.Gpus) > 0 {
		key, requests = "gpus", slices.Concat(config.Gpus, reserved)
	}
	if len(requests) == 0 {
		return 0
	}
	// The other capabilities select libraries, which a task requests with NVIDIA_DRIVER_CAPABILITIES.
	isGPU := func(capability string) bool { return capability == "gpu" || capability == "nvidia" }
	switch request := requests[0]; {
	case len(requests) > 1:
		c.failKey(key, "the service requests devices %d times: state one request with the count of GPUs", len(requests))
	case len(request.IDs) > 0:
		c.failKey(key, "device_ids is not supported, because the scheduler selects the GPUs: state a count")
	case request.Count <= 0 || request.Count > spec.MaxGPUs:
		c.failKey(key, "the count is missing, all or out of range: state the number of GPUs of each task, from 1 to %d", spec.MaxGPUs)
	case key == reservationKey && len(request.Capabilities) == 0, slices.ContainsFunc(request.Capabilities, func(name string) bool { return !isGPU(name) }):
		c.failKey(key, "the capabilities are %s, expected [gpu]; select NVIDIA's libraries with the variable NVIDIA_DRIVER_CAPABILITIES",
			spec.Quote(strings.Join(request.Capabilities, ", ")))
	case request.Driver != "" && request.Driver != "nvidia" || len(request.Options) > 0:
		c.failKey(key, "options, and drivers other than nvidia, are not supported: the worker's --gpu-device selects other GPUs")
	default:
		return uint32(request.Count)
	}
	return 0
}

// CheckFeatureLevel fails if service has a setting that the feature level of cluster lacks, and that must not be ignored.
func CheckFeatureLevel(service *api.ServiceSpec, cluster *api.ClusterInfo) error {
	task := service.GetTask()
	hasControls := service.GetPriority() != api.Priority_PRIORITY_NORMAL || service.GetUpdate().GetCanaries() > 0 || task.GetGpus() > 0 ||
		len(task.GetContainer().GetDevices()) > 0
	var err error
	if hasControls && cluster.GetFeatureLevel() < api.WorkloadControlsFeatureLevel {
		err = fmt.Errorf("service %q: canaries, priorities, devices and GPUs need `quorate feature-level %d`", service.Name, api.WorkloadControlsFeatureLevel)
	}
	if service.GetSchedule() != nil && cluster.GetFeatureLevel() < api.JobsFeatureLevel {
		err = fmt.Errorf("service %q: a schedule needs `quorate feature-level %d`", service.Name, api.JobsFeatureLevel)
	}
	if task.GetContainer().GetSwarmApi() && cluster.GetFeatureLevel() < api.SwarmAPIFeatureLevel {
		err = fmt.Errorf("service %q: the Swarm API needs `quorate feature-level %d`", service.Name, api.SwarmAPIFeatureLevel)
	}
	return cmp.Or(CheckMountKeys(service, cluster), err)
}
