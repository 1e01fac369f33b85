package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
)

// restartScanCost covers the search for a worker and the two task changes of RestartTask.
const restartScanCost = 128

// RestartTask replaces a task by one of the same revision. As in a drain, the replacement starts first if the service allows that
// and a worker has room. Otherwise the task stops first, and its worker starts the replacement after the exit.
//
// The replacement is assigned here, and not in the service's turn, so that a restart which has applied never waits for capacity.
func (o *Orchestrator) RestartTask(commandID certificate.Hash, operation *api.RestartTask) error {
	s, err := o.store.FindServiceByName(operation.GetService())
	if err != nil {
		return err
	}
	t := o.store.FindTask(operation.GetTaskId())
	if t == nil || !t.BelongsTo(s.ID) || t.IsStopping() {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q has no assigned task %d", s.GetName(), operation.GetTaskId())
	}
	o.scanCost += restartScanCost + o.volumes.measureMove(s, t.Slot)
	current, w := s.GetSlot(t.Slot), o.store.GetWorkerOf(t.ID)
	r := s.GetSlotRevision(current)
	reject := func(reason string) error {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "task %d of service %q cannot restart: %s", t.ID, s.GetName(), reason)
	}
	switch {
	case o.IsPaused():
		return reject("orchestration is paused until `quorate orchestration resume`")
	case s.Config.Spec.GetJob():
		return reject("it would repeat the work of a job; `quorate job run` starts another run")
	case current.Phase != store.PhaseSteady || t.Held || !t.Template.RunsLike(r.Template):
		return reject("an update, a move or another restart is replacing a task of its slot; try again afterwards")
	case !w.CanAct():
		return reject("its worker is down or cannot stop tasks; draining the worker replaces them")
	}
	if o.scheduler.FindAffinity(r, t.Slot).AwaitsOthers() {
		return reject(o.scheduler.ExplainAffinity(s, t.Slot))
	}
	var target *store.Worker
	if t.IsServing() && !s.IsGlobal() && !o.tasks.mustStopFirst(s, r.Template) && !o.store.UsesData(t) {
		target = o.scheduler.FindWorker(s, r, t.Slot)
	}
	if target == nil && !o.rollouts.acceptsInPlaceOf(t, r) {
		return reject("its worker takes no new task, and no other worker can replace it; `quorate node ls` shows whether it is drained or paused")
	}
	if target == nil && !o.store.IsBelowLevel6() && !o.rollouts.hasRoomBeside(w, r.Template) {
		return reject("its worker is at its limit of tasks, addresses or spec bytes, and no other worker can replace it; move or stop another task of that worker first")
	}

	cause := o.acceptCommand(commandID)
	cause.Kind = api.CauseKind_CAUSE_KIND_RESTART
	s = o.store.EditService(s.GetIndex())
	next := current.Vacate(cause)
	if target != nil {
		next.PredecessorID, w = t.ID, target
	} else {
		o.tasks.stopTask(t.ID, cause, api.EndReason_END_REASON_RESTARTED)
	}
	o.tasks.startTask(s, t.Slot, *next, w.Index)
	o.store.Queues.Enqueue(s)
	return nil
}
