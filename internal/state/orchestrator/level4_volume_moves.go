package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
)

func (o level4Rules) measureMove(s *store.Service, number uint32) int {
	return o.store.MeasureMove(s, number)
}

func (o level4Rules) moveTask(commandID certificate.Hash, operation *api.MoveTask, authority MoveAuthority) error {
	s, err := o.findReplicatedService(operation.GetService(), "moved")
	if err != nil {
		return err
	}
	number := operation.GetSlot()
	if number == 0 || s.GetSlot(number) == nil {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q has no slot %d", s.GetName(), number)
	}
	r := s.GetSlotRevision(s.GetSlot(number))
	if err := o.checkMovable(r, number); err != nil {
		return err
	}
	target, err := o.selectMoveTarget(s, r, number, operation.GetWorker())
	if err != nil {
		return err
	}

	cause := o.acceptCommand(commandID)
	s = o.store.EditService(s.GetIndex())
	sl := s.GetSlot(number)
	o.tasks.stopTask(sl.TaskID, cause, api.EndReason_END_REASON_MOVED)
	o.tasks.stopTask(sl.PredecessorID, cause, api.EndReason_END_REASON_MOVED)
	next := store.Slot{Revision: sl.Revision, Rollout: sl.Rollout}.Vacate(cause)
	if sl.Phase == store.PhaseFinished {
		next.Phase, next.Restart = sl.Phase, sl.Restart
	}
	o.store.WriteSlot(s, number, next)
	for _, t := range slices.Collect(o.store.ListVolumeUsers(s.GetName(), number)) {
		if o.store.IsBelowLevel4() {
			o.tasks.recordVolumes(t)
		}
		o.tasks.discardData(t)
	}
	if !o.store.IsBelowLevel4() {
		o.moveClaims(s, number, target, authority.MayAdopt)
	}
	for other := range s.Config.ListSlotRevisions() {
		o.store.SetVolumeLocations(other.Template, number, target)
	}
	o.work.scheduleService(s, cause)
	return nil
}

// checkMovable rejects the move of a slot that has no local data to give up, or whose task may go on writing shared
// data.
func (o level4Rules) checkMovable(r *store.ParsedRevision, number uint32) error {
	name := r.Template.ServiceName
	for t := range o.store.ListVolumeUsers(name, number) {
		if w := o.store.GetWorkerOf(t.ID); w.Down && t.Template.Data.WritesShared {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
				"task %d may still write a shared volume on worker %q, which is down; if that machine is off, remove it",
				t.ID, w.Spec.GetName())
		}
	}
	if !r.Template.Data.IsPinned() {
		if claim, volumeName := o.store.FindPerWorkerClaim(r.Template, number); claim != nil {
			return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "the network volume %s of service %q is named after its worker; "+
				"give the mount the scope shared to let a drain move its tasks, or local to move one slot", volumeName, name)
		}
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID,
			"service %q has no local volume; a drain or a rebalance moves its tasks", name)
	}
	return nil
}

// selectMoveTarget returns the worker with workerName or, if that is empty, the best one other than the slot's own.
func (o level4Rules) selectMoveTarget(s *store.Service, r *store.ParsedRevision, number uint32,
	workerName string) (*store.Worker, error) {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	var excluded []uint32
	if own := o.scheduler.FindVolumeAffinity(r, number).Worker; own != nil {
		excluded = append(excluded, own.Index)
	}
	if workerName == "" {
		index, found := o.scheduler.NewTargetSelector(s, r).Exclude(excluded).Peek()
		if !found {
			return nil, rejection.New(conflict, "no other worker can run slot %d of service %q", number, s.GetName())
		}
		return o.store.Workers.Get(index), nil
	}
	w, err := o.store.FindWorkerByName(workerName)
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(excluded, w.Index) && o.awaitsVolume(s, number):
		// The operator accepts the volume as it is there now: empty, or filled by hand.
	case slices.Contains(excluded, w.Index):
		return nil, rejection.New(conflict, "the volumes of slot %d of service %q are already on worker %q", number,
			s.GetName(), workerName)
	case !w.IsSchedulable() || !r.Placement.Admits(w.Terms) || !o.scheduler.HasRoom(w, r, number):
		return nil, rejection.New(conflict, "worker %q %s", workerName, o.scheduler.ExplainRefusal(w, r, number))
	}
	return w, nil
}

// awaitsVolume reports whether a move of the slot with number to its own worker can help: no task of it has started, as after
// the loss of a volume.
func (o level4Rules) awaitsVolume(s *store.Service, number uint32) bool {
	t := o.store.FindTask(s.GetSlot(number).TaskID)
	return !o.store.IsBelowLevel4() && (t == nil || !t.Started)
}
