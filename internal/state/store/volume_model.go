package store

import "github.com/quorate/quorate/api"

// volumeModel maintains and reads the volume records of one feature level. Its note methods follow each write, also while a
// snapshot is loaded, so they can maintain derived indexes.
type volumeModel interface {
	classifyData(template *Template) DataClass
	isSlotPinned(template *Template, number uint32) bool
	measureCheck(template *Template, number uint32) (readCount int)

	// noteTaskWrite follows the replacement of previous by next on w. Either may be nil.
	noteTaskWrite(s *Service, w *Worker, previous, next *Task)
	// noteSlotWrite follows the replacement of previous by next.
	noteSlotWrite(s *Service, number uint32, previous, next slotSummary)
	// noteConfigWrite follows the replacement of previous by s.Config. Either may be nil.
	noteConfigWrite(s *Service, previous *ServiceConfig)
	noteUseChange(s *Service)

	hasUsers() bool
	// countLostUsers returns the number of assigned tasks that are lost, and for which UsesData holds.
	countLostUsers() int
	getFencedWorkerKeys() map[string]bool
	getRejoinedWorkers() map[string]*api.WorkerSpec
}

// getVolumeModel is the only function of this package that selects the volume records of a feature level.
func (st *Store) getVolumeModel() volumeModel {
	if st.IsBelowLevel5() {
		return level4Model{st}
	}
	return objectModel{st}
}

// DataClass says what the mounts of a template demand of the orchestrator.
type DataClass struct {
	// HasVolumes is set if the volume rules track one of the mounts.
	HasVolumes bool
	// IsPinned is set if the task has a local mount.
	IsPinned bool
	// IsExclusive is set if the task writes a local or shared mount, so that no other task of its slot may run beside it.
	IsExclusive bool
	// WritesShared is set if the task writes a shared mount.
	WritesShared bool
}

// IsStateful reports whether the task has data that a replacement could lose.
func (c DataClass) IsStateful() bool { return c.IsExclusive || c.IsPinned }

// ClassifyData returns the class of template at the current feature level.
func (st *Store) ClassifyData(template *Template) DataClass {
	return st.getVolumeModel().classifyData(template)
}

// MountsVolumes reports whether DataClass.HasVolumes holds for a revision that slots of s may have.
func (st *Store) MountsVolumes(s *Service) bool {
	for r := range s.Config.ListSlotRevisions() {
		if st.ClassifyData(r.Template).HasVolumes {
			return true
		}
	}
	return false
}

// IsSlotPinned reports whether a task of template in the slot with number would miss its data on another worker.
func (st *Store) IsSlotPinned(template *Template, number uint32) bool {
	return st.getVolumeModel().isSlotPinned(template, number)
}

// MeasureVolumeCheck returns the number of records that a check of the volumes of template in the slot with number may read.
func (st *Store) MeasureVolumeCheck(template *Template, number uint32) (readCount int) {
	return st.getVolumeModel().measureCheck(template, number)
}

// MarkVolumeUseChanged precedes a change of the replica count of s, on which the unplaced slots of other services may depend.
func (st *Store) MarkVolumeUseChanged(s *Service) { st.getVolumeModel().noteUseChange(s) }

// GetFencedWorkerKeys returns the keys of the removed workers for whose stop a volume waits.
func (st *Store) GetFencedWorkerKeys() map[string]bool {
	return st.getVolumeModel().getFencedWorkerKeys()
}

// GetRejoinedWorkers maps each key of GetFencedWorkerKeys to the worker that can confirm the stop instead, if there is one.
func (st *Store) GetRejoinedWorkers() map[string]*api.WorkerSpec {
	return st.getVolumeModel().getRejoinedWorkers()
}

// UsesData reports whether t, which may be nil, is a stateful task of a replicated service that its worker may start.
// Such a task is never replaced while it may still be running.
func (st *Store) UsesData(t *Task) bool {
	return t != nil && !t.Held && !t.Template.Global && !st.IsBelowLevel3() && st.ClassifyData(t.Template).IsStateful()
}

// CountTasksAwaitingData returns the number of unplaced slots and lost tasks that wait for a worker because of their data.
func (st *Store) CountTasksAwaitingData() int {
	return st.Volumes.waiters.Len() + st.getVolumeModel().countLostUsers()
}

// HasVolumeUsers reports whether any stateful task may have a process.
func (st *Store) HasVolumeUsers() bool { return st.getVolumeModel().hasUsers() }
