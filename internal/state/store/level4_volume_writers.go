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
	if t.IsStopping() && isPresent {
		v.stoppingSlots.Set(makeStoppingSlotKey(t.Template.ServiceID, t.Slot, t.ID), t)
	} else if t.IsStopping() {
		v.stoppingSlots.Delete(makeStoppingSlotKey(t.Template.ServiceID, t.Slot, t.ID))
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

func makeStoppingSlotKey(serviceID uint64, number uint32, taskID uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, serviceID), number), taskID))
}

// keepsVolumeInStoppingSlots is true only if HasLeftVolume is false for every stopping writer of s on volume, which has name.
func (st *Store) keepsVolumeInStoppingSlots(s *Service, volume VolumeID, name string) bool {
	data, slotCount := &s.Config.Template.Data, uint32(s.Slots.Len())
	if s.Removed || s.hasExcessSlots() || data.MayMountInOneSlot(name) {
		return false
	}
	mount := data.FindMount(volume, 1)
	_, slotAfterGap := s.Slots.Seek(slotCount)
	_, higher, _ := st.Volumes.stoppingSlots.Seek(makeStoppingSlotKey(s.ID, slotCount+1, 0))
	return mount != nil && mount.IsWritable && slotAfterGap == nil && (higher == nil || higher.Template.ServiceID != s.ID)
}

// WriterFilter selects among the tasks that may write a volume. Its functions let a search pass over many tasks at once.
type WriterFilter struct {
	Volume VolumeID
	// Name is that of Volume.
	Name string
	// Worker is nil for all workers.
	Worker *Worker
	// OnlyLeaving omits the tasks for which HasLeftVolume is false.
	OnlyLeaving  bool
	OmitsService func(*Service) bool
	OmitsWorker  func(*Worker) bool
}

// ListWriters iterates over the tasks that filter selects: by service, the stopping ones first, and then by worker.
func (st *Store) ListWriters(filter WriterFilter) iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		writers, volume := &st.Volumes.writers, filter.Volume
		for key, first, _ := writers.Seek(string(volume)); strings.HasPrefix(key, string(volume)); {
			s := st.FindService(first.Template.ServiceID)
			if !filter.OmitsService(s) {
				omitsStopping := filter.OnlyLeaving && s.StoppingTasks.Len() > 0 && st.keepsVolumeInStoppingSlots(s, volume, filter.Name)
				if (!omitsStopping && !st.yieldWriters(&filter, s, true, yield)) || !st.yieldWriters(&filter, s, false, yield) {
					return
				}
			}
			key, first, _ = writers.Seek(makeWriterPrefix(volume, s.ID+1, false, nil))
		}
	}
}

// yieldWriters is ListWriters for the stopping or the assigned tasks of s. It returns false if yield has.
func (st *Store) yieldWriters(filter *WriterFilter, s *Service, isStopping bool, yield func(*Task) bool) bool {
	prefix := makeWriterPrefix(filter.Volume, s.ID, isStopping, filter.Worker)
	// The first assigned task that stays ends the search, also on an omitted worker.
	endsAtStayingTask := filter.OnlyLeaving && !isStopping && !s.hasExcessSlots()
	for key, t, _ := st.Volumes.writers.Seek(prefix); strings.HasPrefix(key, prefix); key, t, _ = st.Volumes.writers.Seek(key) {
		w, isListed := st.GetWorkerOf(t.ID), !filter.OnlyLeaving || st.HasLeftVolume(s.ID, t.Slot, filter.Volume, true)
		switch key += "\x00"; {
		case !isListed && endsAtStayingTask:
			return true
		case !filter.OmitsWorker(w):
			if isListed && !yield(t) {
				return false
			}
		case !endsAtStayingTask || s.Removed:
			key = makeWriterPrefix(filter.Volume, s.ID, isStopping, &Worker{Index: w.Index + 1})
		}
	}
	return true
}
