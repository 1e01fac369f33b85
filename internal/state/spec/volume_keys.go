package spec

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// MaxInstanceNumber is the highest number of a volume's instance. Every slot number is at most this.
const MaxInstanceNumber = 1<<20 - 1

// maxVolumeNameLength leaves room for STACK:PATH@SERVICE.
const maxVolumeNameLength = maxPathLength + 2*maxLabelKeyLength

// checkVolumeKeys checks the keys volume, instance and sharing of mount.
func checkVolumeKeys(mount *api.Mount) error {
	_, isKnownMode := api.InstanceMode_name[int32(mount.GetInstanceMode())]
	switch {
	case !mount.StatesVolumeKeys():
		return nil
	case mount.ResolveVolumeScope() == api.MountScope_MOUNT_SCOPE_DISPOSABLE:
		return errors.New("it is disposable, so it has no volume, instance or sharing; state the scope local or shared, or remove those keys")
	case !isKnownMode:
		return fmt.Errorf("unknown instance mode %d", int32(mount.GetInstanceMode()))
	case mount.GetInstance() != 0 && mount.GetInstanceMode() != api.InstanceMode_INSTANCE_MODE_UNSPECIFIED:
		return errors.New("it states both a number and a mode for its instance")
	case mount.GetInstance() > MaxInstanceNumber:
		return fmt.Errorf("instance %d is above %d", mount.GetInstance(), MaxInstanceNumber)
	case strings.Contains(mount.GetVolume(), "{{"):
		return checkLine("volume", mount.GetVolume(), maxLabelKeyLength)
	}
	return checkLine("volume", mount.GetVolume(), maxVolumeNameLength)
}

// StatesVolumeKeys reports whether a mount of task states its volume, its instance or its sharing.
func StatesVolumeKeys(task *api.TaskSpec) bool {
	return slices.ContainsFunc(task.GetContainer().GetMounts(), (*api.Mount).StatesVolumeKeys)
}

// ClearVolumeKeys returns task if StatesVolumeKeys is false, and otherwise a copy without those keys.
func ClearVolumeKeys(task *api.TaskSpec) *api.TaskSpec {
	if !StatesVolumeKeys(task) {
		return task
	}
	task = task.CloneVT()
	for _, mount := range task.Container.Mounts {
		mount.Volume, mount.Instance, mount.InstanceMode, mount.SharingAll = "", 0, api.InstanceMode_INSTANCE_MODE_UNSPECIFIED, false
	}
	return task
}

// maxVolumeMessageBytes bounds what an agent says about its store or a copy.
const maxVolumeMessageBytes = 256

// NormalizeVolumeMessage returns message if it is one line within the limit, and otherwise a replacement.
func NormalizeVolumeMessage(message string) string {
	if message == "" || checkLine("the message", message, maxVolumeMessageBytes) != nil {
		return "the agent gives no valid description"
	}
	return message
}

// NormalizeStoreStatus returns status with a valid key, or with a problem.
func NormalizeStoreStatus(status *api.VolumeStoreStatus) *api.VolumeStoreStatus {
	const keyBytes = 32
	normalized := &api.VolumeStoreStatus{}
	if len(status.GetKey()) == keyBytes {
		normalized.Key = status.GetKey()
	}
	if status.GetProblem() != "" || normalized.Key == nil {
		normalized.Problem = NormalizeVolumeMessage(status.GetProblem())
	}
	return normalized
}
