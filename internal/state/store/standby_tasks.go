package store

import (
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
		if scope := mount.ResolveVolumeScope(); scope == api.MountScope_MOUNT_SCOPE_SHARED {
			mount.NoCopy = mount.Type == api.MountType_MOUNT_TYPE_VOLUME
		} else if scope != api.MountScope_MOUNT_SCOPE_DISPOSABLE {
			taskSpec.Container.Mounts[index] = &api.Mount{Type: api.MountType_MOUNT_TYPE_TMPFS, Target: mount.Target}
		}
	}
	return NewTemplate(template.ServiceID, template.ServiceName, false, taskSpec)
}

// countAssigned returns 1 if t, which may be nil, is in the assignment of its worker.
func countAssigned(t *Task) int { return CountIf(t != nil && !t.IsStopping()) }
