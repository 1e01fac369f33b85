package docker

import (
	"slices"
	"time"
)

// `docker volume prune` deletes every volume without options that no container has, such as an external one. The
// container of a task that has ended by itself therefore stays through the restart delay, until a newer one has its
// volumes.

// retainVolumes delays the removal of t, if its named volumes would otherwise be unused. The caller holds the mutex.
func (d *Driver) retainVolumes(t *task) {
	wasStopped := t.isStopping && t.failure == ""
	if !t.status.Exited || wasStopped || len(t.Volumes) == 0 {
		return
	}
	for _, other := range d.tasks {
		if other != t && other.hasVolumesOf(t) {
			return
		}
	}
	t.retentionTimer = time.NewTimer(volumeRetentionPeriod)
}

// releaseVolumes resumes the removals that the container of successor makes safe. The caller holds the mutex.
func (d *Driver) releaseVolumes(successor *task) {
	for _, t := range d.removedTasks {
		if successor.hasVolumesOf(t) {
			t.endRetention()
		}
	}
}

func (t *task) hasVolumesOf(other *task) bool {
	return !slices.ContainsFunc(other.Volumes, func(name string) bool { return !slices.Contains(t.Volumes, name) })
}

// endRetention lets the removal of t proceed. The caller holds the mutex.
func (t *task) endRetention() {
	if t.retentionTimer != nil {
		t.retentionTimer.Reset(0)
		t.retentionTimer = nil
	}
}
