package store

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// A standby task is a held task on the target of a move with data, which stands for one replica until the move ends. It takes all that the
// replica will need there, and its worker prepares it, which pulls the image. It never starts, and no slot holds it. Its service only
// outlasts it, and does not count it.

// StandbyState says whether a task is a standby task. Snapshots store these values.
type StandbyState uint8

// The states.
const (
	StandbyNone StandbyState = iota
	StandbyPreparing
	StandbyPrepared
)

// IsStandby reports whether t is a standby task.
func (t *Task) IsStandby() bool { return t.Standby != StandbyNone }

// HasStandbyTasks reports whether s has a standby task, which may be stopping.
func (s *Service) HasStandbyTasks() bool { return s.Tasks.standby > 0 }

// NewStandbyTemplate returns template with a tmpfs in place of each local volume, because the target has no copy yet. The shared ones
// stay, so that the preparation fails without their plugin or host path. They get NoCopy, without which the engine would mount them beside their writer.
func NewStandbyTemplate(template *Template) *Template {
	taskSpec := template.Spec.CloneVT()
	for index, mount := range taskSpec.GetContainer().GetMounts() {
		switch scope, directory := mount.ResolveVolumeScope(), getBoundDirectory(mount); {
		case scope == api.MountScope_MOUNT_SCOPE_DISPOSABLE:
		case scope != api.MountScope_MOUNT_SCOPE_SHARED:
			taskSpec.Container.Mounts[index] = &api.Mount{Type: api.MountType_MOUNT_TYPE_TMPFS, Target: mount.Target}
		case directory != "":
			// The engine checks the source of a bind mount at the creation, and the device of a volume only at the start.
			taskSpec.Container.Mounts[index] = &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: directory, Target: mount.Target, Scope: scope}
		default:
			mount.NoCopy = mount.Type == api.MountType_MOUNT_TYPE_VOLUME
		}
	}
	return NewTemplate(template.ServiceID, template.ServiceName, false, taskSpec)
}

// getBoundDirectory returns the host directory that the volume of mount binds, or "" if it binds none, or one that depends on the task.
func getBoundDirectory(mount *api.Mount) string {
	device, options := api.GetLabel(mount.VolumeOptions, "device"), strings.Split(api.GetLabel(mount.VolumeOptions, "o"), ",")
	isBind := mount.MountsDevice() && !mount.External && (slices.Contains(options, "bind") || slices.Contains(options, "rbind"))
	if !isBind || !strings.HasPrefix(device, "/") || strings.Contains(device, "{{") {
		return ""
	}
	return device
}

// countAssigned returns 1 if t, which may be nil, is in the assignment of its worker.
func countAssigned(t *Task) int { return CountIf(t != nil && !t.IsStopping()) }
