package store

import (
	"slices"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// TaskVolumes holds the instances and copies that a task mounts. It is immutable, and its methods accept nil.
type TaskVolumes struct {
	// copyIDs is workerpb.AssignedTask.CopyIds. Every encoding of the assignment reads it, so it starts out in inlineIDs, which
	// saves a cache miss for each task.
	copyIDs   []uint64
	inlineIDs [2]uint64
	mounts    []*statepb.TaskMountRecord
}

// NewTaskVolumes returns the volumes of a task with mounts, which are sorted by index. It returns nil if there are none.
func NewTaskVolumes(mounts []*statepb.TaskMountRecord) *TaskVolumes {
	if len(mounts) == 0 {
		return nil
	}
	v := &TaskVolumes{mounts: mounts}
	v.copyIDs = v.inlineIDs[:0]
	for _, mount := range mounts {
		if padding := int(mount.Index) - len(v.copyIDs); mount.CopyId != 0 && padding >= 0 && mount.Index < maxMountCount {
			v.copyIDs = append(append(v.copyIDs, make([]uint64, padding)...), mount.CopyId)
		}
	}
	return v
}

// ListMounts returns one record for each Binding of the task's revision.
func (v *TaskVolumes) ListMounts() []*statepb.TaskMountRecord {
	if v == nil {
		return nil
	}
	return v.mounts
}

func (v *TaskVolumes) getCopyIDs() []uint64 {
	if v == nil || len(v.copyIDs) == 0 {
		return nil
	}
	return v.copyIDs
}

// MountsCopy reports whether the task mounts the copy with id, which is not 0.
func (v *TaskVolumes) MountsCopy(id uint64) bool { return slices.Contains(v.getCopyIDs(), id) }

// Writes reports whether mount, one of the mounts of t, is writable.
func (t *Task) Writes(mount *statepb.TaskMountRecord) bool {
	mounts := t.Template.Spec.GetContainer().GetMounts()
	return int(mount.Index) < len(mounts) && !mounts[mount.Index].GetReadOnly()
}
