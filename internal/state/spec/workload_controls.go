package spec

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// The checks of canaries, priorities, devices and GPUs. They accept every spec that has none of these, as all below feature level 5.

const (
	// MaxGPUs is the most GPUs of a worker: the bits of a task's mask.
	MaxGPUs = 64
	// MaxCanaries bounds the slots that a turn of a rollout counts.
	MaxCanaries = 1000

	permissionDevice       = "device:"
	permissionPriority     = "priority:"
	permissionHighPriority = permissionPriority + "high"
)

// gpuTerm is the term of the workers that have GPUs. No constraint of an operator can name it.
const gpuTerm Term = "worker.gpus"

// ListGPUConstraints returns the constraint that keeps task on the workers with GPUs, if it needs any.
func ListGPUConstraints(task *api.TaskSpec) []Constraint {
	if task.GetGpus() == 0 {
		return nil
	}
	return []Constraint{{Term: gpuTerm, Expression: "the worker has GPUs"}}
}

func checkWorkloadControls(service *api.ServiceSpec) error {
	switch canaries := service.GetUpdate().GetCanaries(); {
	case service.GetRollback().GetCanaries() != 0:
		return errors.New("a rollback has no canaries; set them in the update policy")
	case canaries != 0 && service.GetJob():
		return errors.New("a job has no canaries, because its run cannot be undone; set them to 0")
	case canaries > MaxCanaries:
		return fmt.Errorf("the update has %d canaries, the limit is %d", canaries, MaxCanaries)
	}
	return cmp.Or(checkEnum("priority", service.GetPriority(), api.Priority_name), checkGPUCount(service.GetTask().GetGpus()),
		checkDevices(service.GetTask().GetContainer().GetDevices()))
}

func checkGPUCount(count uint32) error {
	if count > MaxGPUs {
		return fmt.Errorf("the GPU count is %d, the limit is %d", count, MaxGPUs)
	}
	return nil
}

func checkDevices(devices []*api.Device) error {
	var targets []string
	return checkEach("devices", devices, func(device *api.Device) error {
		permissions, target := device.GetPermissions(), cmp.Or(device.GetContainerPath(), device.GetHostPath())
		if err := cmp.Or(checkDevicePath("device", device.GetHostPath()), checkDevicePath("device target", target)); err != nil {
			return err
		}
		if min(strings.Count(permissions, "r"), 1)+min(strings.Count(permissions, "w"), 1)+min(strings.Count(permissions, "m"), 1) != len(permissions) {
			return fmt.Errorf("device %s has the permissions %s, expected each of r, w and m at most once", Quote(device.GetHostPath()), Quote(permissions))
		}
		if slices.Contains(targets, device.GetPath()) {
			return fmt.Errorf("two devices have the target %s", Quote(target))
		}
		targets = append(targets, device.GetPath())
		return nil
	})
}

func checkDevicePath(subject, devicePath string) error {
	if !path.IsAbs(devicePath) || path.Clean(devicePath) == "/" {
		return fmt.Errorf("%s %s is not an absolute path such as /dev/fuse", subject, Quote(devicePath))
	}
	return checkWord(subject, devicePath, maxImageLength)
}

func normalizePriorityPermission(permission string) (string, error) {
	if permission != permissionHighPriority {
		return "", fmt.Errorf("permission %s is invalid: only %s needs a grant", Quote(permission), permissionHighPriority)
	}
	return permission, nil
}

// ListMissingServicePermissions returns the permissions that service needs apart from its task spec, also for simulated tasks, and
// that granted lacks. service may be nil.
func ListMissingServicePermissions(service *api.ServiceSpec, granted []string) []string {
	if service.GetPriority() == api.Priority_PRIORITY_HIGH && !slices.Contains(granted, permissionHighPriority) {
		return []string{permissionHighPriority}
	}
	return nil
}

// HaveEqualVolumeMounts reports whether two task specs mount the same data that must not be lost.
func HaveEqualVolumeMounts(a, b *api.TaskSpec) bool {
	listMounts := func(task *api.TaskSpec) []*api.Mount {
		mounts := slices.DeleteFunc(slices.Clone(task.GetContainer().GetMounts()), func(mount *api.Mount) bool {
			return mount.ResolveVolumeScope() == api.MountScope_MOUNT_SCOPE_DISPOSABLE
		})
		slices.SortStableFunc(mounts, func(left, right *api.Mount) int { return strings.Compare(left.GetTarget(), right.GetTarget()) })
		return mounts
	}
	return slices.EqualFunc(listMounts(a), listMounts(b), (*api.Mount).EqualVT)
}
