package scheduler

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// level4Placement is the volumePlacement of feature levels 1 to 4.
type level4Placement struct{ *Scheduler }

// addVolume restricts a to w, which has volume. w is nil if it has been removed.
func (a *Affinity) addVolume(volume, workerName string, w *store.Worker) {
	if !a.IsRestricted {
		*a = Affinity{IsRestricted: true, Worker: w, volume: volume, workerName: workerName}
	} else if a.otherName == "" && (a.Worker != w || a.workerName != workerName) {
		a.Worker, a.otherName = nil, workerName
	}
}

// findVolumeAffinity returns the restriction by the local volumes that the slot with number has used, and that r
// mounts.
func (sc level4Placement) findVolumeAffinity(r *store.ParsedRevision, number uint32) (affinity Affinity) {
	template := r.Template
	if template.Global || sc.store.IsBelowLevel3() {
		return affinity
	}
	if !template.Data.IsPinned() {
		if claim, volumeName := sc.store.FindPerWorkerClaim(template, number); claim != nil {
			affinity.addVolume(volumeName, claim.WorkerName, nil)
			// The name selects the volume, so a worker that has joined again has it too.
			if index, found := sc.store.WorkersByName.Get(claim.WorkerName); found {
				affinity.Worker = sc.store.Workers.Get(index)
			}
		}
		return affinity
	}
	if !sc.store.IsBelowLevel4() {
		if number == 0 {
			return affinity
		}
		sc.recordVolumeReads(template, number)
		return sc.locateVolumes(r, number)
	}
	for _, volume := range template.Data.LocalVolumes {
		location := sc.store.Volumes.FindLocation(template.ServiceName, number, volume)
		if location == nil {
			continue
		}
		// An operator who has removed both the service and the worker has given up the data.
		if w := sc.findWorkerOf(location); w != nil || location.GetServiceId() == template.ServiceID {
			affinity.addVolume(volume.Name, location.GetWorkerName(), w)
		}
	}
	if affinity.IsRestricted {
		return affinity
	}
	// The location is recorded when a start is confirmed, and a task may have written before that.
	for t := range sc.store.ListVolumeUsers(template.ServiceName, number) {
		if volume, found := findCommonVolume(template, t.Template); found && !t.DataDiscarded {
			w := sc.store.GetWorkerOf(t.ID)
			affinity.addVolume(volume.Name, w.Spec.GetName(), w)
			return affinity
		}
	}
	return sc.findInheritedAffinity(r, number)
}

// findInheritedAffinity returns the restriction by a local volume that a removed service has left, so that a service keeps
// its data when it is renamed. Constraints that exclude the volume's worker show that another volume is meant.
func (sc *Scheduler) findInheritedAffinity(r *store.ParsedRevision, number uint32) (affinity Affinity) {
	for _, volume := range r.Template.Data.LocalVolumes {
		location := sc.store.FindOrphanedLocation(number, volume)
		w := sc.findWorkerOf(location)
		if w == nil || !r.Placement.Admits(w.Terms) {
			continue
		}
		affinity.addVolume(volume.Name, w.Spec.GetName(), w)
	}
	return affinity
}

// findRemovedWriter returns a task of a removed service with another name that may still write one of volumes in the slot
// with number, or nil. Workers and FindAffinity order only the tasks of one service name.
func (sc *Scheduler) findRemovedWriter(r *store.ParsedRevision, number uint32, volumes []store.Volume) *store.Task {
	for _, volume := range volumes {
		location := sc.store.FindOrphanedLocation(number, volume)
		if location == nil {
			continue
		}
		removed := sc.store.FindService(location.GetServiceId())
		if removed == nil || removed.GetName() == r.Template.ServiceName {
			continue
		}
		for t := range sc.store.ListVolumeUsers(removed.GetName(), number) {
			if t.Template.ServiceID == removed.ID {
				return t
			}
		}
	}
	return nil
}

func (sc *Scheduler) findWorkerOf(location *statepb.VolumeLocationRecord) *store.Worker {
	if index, found := sc.store.WorkersByKey.Get(string(location.GetWorkerKey())); found {
		return sc.store.Workers.Get(index)
	}
	return nil
}

func findCommonVolume(first, second *store.Template) (common store.Volume, found bool) {
	for _, volume := range first.Data.LocalVolumes {
		for _, other := range second.Data.LocalVolumes {
			if volume.Name == other.Name {
				return volume, true
			}
		}
	}
	return store.Volume{}, false
}

// findAffinity is FindVolumeAffinity, and also keeps an exclusive task from running beside an earlier task of its slot.
// A worker starts a task only after the previous one of its slot has exited, so the worker of a stopping task may get
// the next one at once. An assigned task restricts nothing while its worker can stop it, because its successor is held.
func (sc level4Placement) findAffinity(r *store.ParsedRevision, number uint32) Affinity {
	affinity := sc.findSlotAffinity(r, number)
	if sc.store.IsBelowLevel4() || len(r.Template.Data.Mounts) == 0 {
		return affinity
	}
	if r.Template.Global {
		affinity.Worker = sc.store.Workers.Get(number - 1)
	}
	sc.recordVolumeReads(r.Template, number)
	sc.restrictByWriters(&affinity, r, number)
	return affinity
}

// recordVolumeReads records the cost of one pass over the claims that other services have on the volumes of a slot.
func (sc *Scheduler) recordVolumeReads(template *store.Template, number uint32) {
	if !sc.isReadOnly {
		sc.store.Block.VolumeReadCost += sc.store.CountAdditionalOwners(template, number)
	}
}

func (sc *Scheduler) findSlotAffinity(r *store.ParsedRevision, number uint32) Affinity {
	affinity := sc.FindVolumeAffinity(r, number)
	if !r.Template.Data.IsExclusive || r.Template.Global || sc.store.IsBelowLevel3() {
		return affinity
	}
	for t := range sc.store.ListVolumeUsers(r.Template.ServiceName, number) {
		w := sc.store.GetWorkerOf(t.ID)
		canAct := w.CanAct()
		switch {
		case canAct && !t.IsStopping() && t.Template.ServiceID == r.Template.ServiceID:
		case !canAct && t.DataDiscarded && !t.Template.Data.WritesShared:
			// The task can write only data that an operator has given up.
		case canAct && t.IsStopping() && !affinity.IsRestricted:
			affinity = Affinity{IsRestricted: true, Worker: w}
		case !canAct || !t.IsStopping() || affinity.Worker != w:
			affinity.IsRestricted, affinity.Blocker = true, t
		}
	}
	if !sc.store.IsBelowLevel4() {
		return affinity
	}
	writer := sc.findRemovedWriter(r, number, r.Template.Data.SharedVolumes)
	local := sc.findRemovedWriter(r, number, r.Template.Data.LocalVolumes)
	if local != nil && sc.store.GetWorkerOf(local.ID) == affinity.Worker {
		writer = local
	}
	if writer != nil {
		affinity.IsRestricted, affinity.Blocker = true, writer
	}
	return affinity
}

// explainAffinity says why its data keeps the slot with number unplaced.
func (sc level4Placement) explainAffinity(s *store.Service, number uint32) string {
	r := s.GetSlotRevision(s.GetSlot(number))
	explainer := *sc.Scheduler
	explainer.isExplaining = true
	a := explainer.FindAffinity(r, number)
	hint := formatMoveHint(r.Template, number)
	isInherited := a.Blocker != nil && (a.Blocker.Template.ServiceName != s.GetName() || a.isOtherSlot)
	switch {
	case a.delayReason != "":
		return a.delayReason
	case isInherited, a.Blocker != nil && (a.volume == "" || a.Blocker.DataDiscarded || a.Blocker.Template.Data.WritesShared):
		return sc.explainBlocker(a.Blocker)
	case a.isAmbiguous:
		return fmt.Sprintf("volume %s has different copies on the workers %s and %s; 'service move %s.%d --without-data --to WORKER' "+
			"selects the one on that worker", a.volume, a.workerName, a.otherName, s.GetName(), number)
	case a.otherName != "":
		if !sc.store.IsBelowLevel4() {
			hint += "; with '--to WORKER' the move keeps the volumes of that worker"
		}
		return fmt.Sprintf("its local volumes are on two workers, %s and %s; %s", a.workerName, a.otherName, hint)
	case a.volume != "":
		return fmt.Sprintf("volume %s is on worker %s, which %s; %s", a.volume, a.workerName,
			sc.ExplainRefusal(a.Worker, r, number), hint)
	case a.Worker != nil:
		return fmt.Sprintf("the previous task has not stopped yet on worker %s, and may still write its volumes",
			a.Worker.Spec.GetName())
	}
	return "waiting for the scheduler"
}

func formatMoveHint(template *store.Template, number uint32) string {
	if !template.Data.IsPinned() {
		return "give the mount the scope shared to start it with the volume of another worker"
	}
	hint := fmt.Sprintf("'service move %s.%d --without-data' starts it on another worker", template.ServiceName, number)
	if slices.ContainsFunc(template.Data.LocalVolumes,
		func(volume store.Volume) bool { return volume.MayBeShared }) {
		hint += "; if all workers see the same data there, give the mount the scope shared instead"
	}
	return hint
}

func (sc *Scheduler) explainBlocker(t *store.Task) string {
	w := sc.store.GetWorkerOf(t.ID)
	name := w.Spec.GetName()
	if w.CanAct() {
		return fmt.Sprintf("task %d has not stopped yet on worker %s, and may still write its volumes", t.ID, name)
	}
	hint := fmt.Sprintf("if that machine is off, 'node rm %s' releases them", name)
	return fmt.Sprintf("task %d may still write its volumes on worker %s; %s", t.ID, name, hint)
}

// explainPinnedTask says why the assigned task t stays on a worker that is draining or down, or returns "" if its data
// is no reason for that.
func (sc level4Placement) explainPinnedTask(t *store.Task) string {
	w, data := sc.store.GetWorkerOf(t.ID), &t.Template.Data
	switch {
	case !sc.IsPinnedTask(t):
		return ""
	case w.Down && data.WritesShared:
		return sc.explainBlocker(t)
	}
	_, volumeName := sc.store.FindPerWorkerClaim(t.Template, t.Slot)
	if data.IsPinned() {
		volumeName = data.LocalVolumes[0].Name
	}
	return fmt.Sprintf("stays on worker %s, which has its volume %s; %s",
		w.Spec.GetName(), volumeName, formatMoveHint(t.Template, t.Slot))
}

func (level4Placement) getNextRevision(s *store.Service, number uint32) *store.ParsedRevision {
	return s.GetSlotRevision(s.GetSlot(number))
}
