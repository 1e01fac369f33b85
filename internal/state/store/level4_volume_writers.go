package store

import (
	"encoding/binary"
	"iter"
	"strings"
)

// The keys of volumes.writers are the volume, the service's ID, 1 for a stopping task or else 0, the worker's index and the
// task's ID. A search thus skips the replicas of a service that keeps its volume.

func makeWriterPrefix(volume VolumeID, serviceID uint64, isStopping bool, w *Worker) string {
	key := append(binary.BigEndian.AppendUint64([]byte(volume), serviceID), byte(CountIf(isStopping)))
	if w != nil {
		key = binary.BigEndian.AppendUint32(key, w.Index)
	}
	return string(key)
}

// indexWriter adds t, which is on w and may be nil, to the writers of its volumes, or deletes it.
func (v *volumes) indexWriter(t *Task, w *Worker, isPresent bool) {
	if t == nil || t.Held {
		return
	}
	for _, mount := range t.Template.Data.Mounts {
		if !mount.IsWritable {
			continue
		}
		prefix := makeWriterPrefix(mount.GetID(t.Slot), t.Template.ServiceID, t.IsStopping(), w)
		if key := string(binary.BigEndian.AppendUint64([]byte(prefix), t.ID)); isPresent {
			v.writers.Set(key, t)
		} else {
			v.writers.Delete(key)
		}
	}
}

// HasAssignedWriter reports whether an assigned task of the service with serviceID writes volume on w or, if w is nil,
// anywhere.
func (st *Store) HasAssignedWriter(volume VolumeID, serviceID uint64, w *Worker) bool {
	return st.findAssignedWriterSlot(volume, serviceID, w) != 0
}

// findAssignedWriterSlot returns the slot number of one task for which HasAssignedWriter holds, or 0.
func (st *Store) findAssignedWriterSlot(volume VolumeID, serviceID uint64, w *Worker) uint32 {
	prefix := makeWriterPrefix(volume, serviceID, false, w)
	if key, t, _ := st.Volumes.writers.Seek(prefix); strings.HasPrefix(key, prefix) {
		return t.Slot
	}
	return 0
}

// FindOnlyWriter returns a task of the service with serviceID that may write volume, or nil unless all such tasks are on one worker.
func (st *Store) FindOnlyWriter(volume VolumeID, serviceID uint64) (writer *Task) {
	end := makeWriterPrefix(volume, serviceID+1, false, nil)
	for key, t := range st.Volumes.writers.Ascend(makeWriterPrefix(volume, serviceID, false, nil)) {
		if key >= end {
			break
		}
		if writer != nil && GetWorkerIndex(writer.ID) != GetWorkerIndex(t.ID) {
			return nil
		}
		writer = t
	}
	return writer
}

// ListWriters iterates over the tasks that may write volume on w or, if w is nil, anywhere. With onlyLeaving it omits those
// for which HasLeftVolume is false.
func (st *Store) ListWriters(volume VolumeID, w *Worker, onlyLeaving bool) iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		writers := &st.Volumes.writers
		for key, first, _ := writers.Seek(string(volume)); strings.HasPrefix(key, string(volume)); {
			s := st.FindService(first.Template.ServiceID)
			for _, isStopping := range [...]bool{true, false} {
				prefix := makeWriterPrefix(volume, s.ID, isStopping, w)
				for key, t := range writers.Ascend(prefix) {
					if !strings.HasPrefix(key, prefix) {
						break
					}
					isListed := !onlyLeaving || st.HasLeftVolume(s.ID, t.Slot, volume, true)
					if isListed && !yield(t) {
						return
					}
					if !isListed && !isStopping && !s.hasExcessSlots() {
						// The same holds for all assigned tasks of s.
						break
					}
				}
			}
			key, first, _ = writers.Seek(makeWriterPrefix(volume, s.ID+1, false, nil))
		}
	}
}
