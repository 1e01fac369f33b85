package orchestrator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file decides when a move with data stops its tasks, commits or is cancelled. No task stops before the target has reserved and
// prepared all that follow the data. Each later phase has a deadline, and either end of a move guarantees the stopped replicas a worker.

const (
	// markerTimeoutMs is what the stopping phase has beyond the stop timeouts of its tasks.
	markerTimeoutMs = 60_000
	// lastPassMarginMs is what the finishing phase has beyond the time in which the passes have converged.
	lastPassMarginMs = 120_000
)

// moveRules is the part of the moves with data that an earlier feature level replaces.
type moveRules interface {
	// prepareMove completes the new record move for the group g, before it is stored.
	prepareMove(move *statepb.MoveRecord, g *store.VolumeGroup, operation *api.MoveVolume)
	// recordProgress completes the writable record move, which has a new statement of its source.
	recordProgress(move *statepb.MoveRecord)
	// explainFailure says why move must end now, beyond the reasons of explainInterruption, or returns "".
	explainFailure(move *statepb.MoveRecord) string
	// isDueForCheck reports whether the next step of move is checkAndAdvance, and may follow now.
	isDueForCheck(move *statepb.MoveRecord) bool
	// checkAndAdvance stops the tasks of a move that has converged, or commits one that is complete.
	checkAndAdvance(move *statepb.MoveRecord, target *store.Worker)
	// beginLastPass begins the finishing phase.
	beginLastPass(move *statepb.MoveRecord)
	// releaseReplicas precedes the cancellation of move.
	releaseReplicas(move *statepb.MoveRecord)
}

func (o objectRules) selectMoveRules() moveRules {
	if o.store.IsBelowLevel6() {
		return level5MoveRules{o}
	}
	return currentMoveRules{o}
}

type currentMoveRules struct{ objectRules }

func (o currentMoveRules) prepareMove(move *statepb.MoveRecord, g *store.VolumeGroup, operation *api.MoveVolume) {
	source, target := o.store.GetMoveWorkers(move)
	move.StartClockMs, move.IsForDrain = o.store.ClockMs, operation.GetFromWorker() != "" && source.IsDraining()
	// The next command must see what this move takes of the target.
	o.reconcileStandbyTasks(move, o.listMovedReplicas([]*store.VolumeGroup{g}, target), true)
}

func (o currentMoveRules) recordProgress(move *statepb.MoveRecord) {
	if move.Progress.IsConverged && move.ConvergenceMs == 0 {
		elapsedMs := o.store.ClockMs - move.StartClockMs
		if move.StartClockMs == 0 {
			// Feature level 5 has begun the move.
			elapsedMs = min(elapsedMs, o.store.TimeMs-store.GetCopyIDTimeMs(move.Order.Id))
		}
		move.ConvergenceMs, move.CheckClockMs = max(elapsedMs, 1), 0
	}
}

func (o currentMoveRules) explainFailure(move *statepb.MoveRecord) string {
	if source, _ := o.store.GetMoveWorkers(move); move.IsForDrain && !source.IsDraining() && move.Order.Phase == api.MovePhase_MOVE_PHASE_COPYING {
		return "the drain of worker " + source.Spec.GetName() + " has ended"
	}
	for _, moved := range move.Order.Copies {
		// The source cannot write a marker, without which the last pass does not begin.
		if message := o.store.Catalog.GetInstance(moved.InstanceKey).Message; message != "" {
			return message
		}
	}
	return ""
}

// isDueForCheck uses MoveRecord.check_clock_ms as the deadline of a phase after the stop.
func (o currentMoveRules) isDueForCheck(move *statepb.MoveRecord) bool {
	return move.CheckClockMs <= o.store.ClockMs || move.Progress.GetIsComplete()
}

func (o currentMoveRules) checkAndAdvance(move *statepb.MoveRecord, target *store.Worker) {
	next, isCopying := store.CloneMove(move), move.Order.Phase == api.MovePhase_MOVE_PHASE_COPYING
	if !isCopying && !move.Progress.GetIsComplete() {
		o.enforceDeadline(next)
		return
	}
	var blockedServices map[uint64]bool
	if isCopying {
		blockedServices = o.reinstatePredecessors(move)
	}
	groups := o.listMovedGroups(move)
	if failure := o.explainDivergence(move, groups); failure != "" {
		o.cancelMove(move, failure)
		return
	}
	refusal, replicas := "", o.listMovedReplicas(groups, target)
	for _, g := range groups {
		refusal = cmp.Or(refusal, o.scheduler.ExplainGroupExclusion(g, target, needsCopyOn(target)))
	}
	if target.IsDraining() {
		// Standby tasks would block the drain.
		replicas = nil
	}
	refusal = cmp.Or(refusal, o.reconcileStandbyTasks(next, replicas, refusal == ""))
	switch {
	case isCopying:
		o.suspendIfReady(next, o.omitJobs(replicas), refusal, blockedServices)
	case refusal != "":
		o.cancelMove(next, "worker "+target.Spec.GetName()+" can no longer take the tasks: "+refusal)
	default:
		o.commitMove(next)
		o.startMovedReplicas(next, o.omitJobs(replicas), target.Index)
	}
}

// isRolloutRunning reports whether the rollout of s takes further slots without a command.
func isRolloutRunning(s *store.Service) bool {
	return s.Rollout.IsActive() && !s.Rollout.AwaitsOperator()
}

// reinstatePredecessors returns each slot of move whose update has halted, or has found no worker, to the revision of the task that still
// runs. That revision then starts on the target, or on the source again, and a running rollout takes the slot after that.
// It returns the IDs of those slots' services.
func (o currentMoveRules) reinstatePredecessors(move *statepb.MoveRecord) map[uint64]bool {
	blockedServices := map[uint64]bool{}
	for _, id := range o.listMountingTasks(move) {
		t := o.store.FindTask(id)
		s := o.store.FindService(t.Template.ServiceID)
		sl := s.GetSlot(t.Slot)
		if t.IsStopping() || sl.TaskID != 0 || sl.PredecessorID != id {
			continue
		}
		isBlocked := !isRolloutRunning(s) || sl.Phase == store.PhaseUnplaced && move.Progress.GetIsConverged()
		// A completed rollout has dropped the earlier revisions.
		if isBlocked && s.Config.ResolveRevision(t.Revision).Template.RunsLike(t.Template) {
			s, blockedServices[s.ID] = o.store.EditServiceOf(t), true
			o.store.WriteSlot(s, t.Slot, o.tasks.reinstate(sl))
			if o.tasks.isOutdated(s, id) {
				o.revisions.rules.revisitSlot(s, t.Slot, move.Cause)
			}
		}
	}
	return blockedServices
}

// suspendIfReady stores the writable record move, and stops its tasks unless it has to wait. refusal says why the target cannot take replicas.
func (o currentMoveRules) suspendIfReady(move *statepb.MoveRecord, replicas []movedReplica, refusal string, blockedServices map[uint64]bool) {
	source, target := o.store.GetMoveWorkers(move)
	hasConverged := move.Progress.GetIsConverged() && move.Progress.Problem == "" && source.CanAct() && source.HasUsableStore()
	previousJobWaitClockMs := move.JobWaitClockMs
	move.Obstacle, move.CheckClockMs, move.JobWaitClockMs = "", o.store.ClockMs+obstacleCheckIntervalMs, 0
	switch {
	case !hasConverged:
	case refusal != "":
		move.Obstacle = "worker " + target.Spec.GetName() + " cannot take the tasks yet: " + refusal
	case previousJobWaitClockMs != 0 && o.explainStopObstacle(move, previousJobWaitClockMs) != "":
		// A new standby task does not end the wait for the jobs, or else further ones would start.
		move.Obstacle = o.explainUpdate(move, replicas, blockedServices)
	default:
		move.Obstacle = cmp.Or(o.explainUpdate(move, replicas, blockedServices), o.explainPreparation(move))
	}
	if hasConverged && move.Obstacle == "" {
		waitClockMs := cmp.Or(previousJobWaitClockMs, max(o.store.ClockMs, 1))
		if move.Obstacle = o.explainStopObstacle(move, waitClockMs); move.Obstacle == "" {
			move.CheckClockMs = o.store.ClockMs + o.getStopTimeoutMs(move)
			o.suspendInstances(o.rewriteMoveOrder(move, func(order *statepb.MoveOrder) { order.Phase = api.MovePhase_MOVE_PHASE_STOPPING }))
			return
		}
		move.JobWaitClockMs = waitClockMs
	}
	o.store.Block.HasAffinityChange = o.store.Block.HasAffinityChange || move.JobWaitClockMs != previousJobWaitClockMs
	o.store.WriteMove(move)
}

// explainUpdate names a replica of move whose task is being replaced, or is about to be, or returns "". After a stop, its slot would continue with
// a revision that may start on no worker. The rollouts of blockedServices cannot continue before the move.
func (o currentMoveRules) explainUpdate(move *statepb.MoveRecord, replicas []movedReplica, blockedServices map[uint64]bool) string {
	replicas = slices.Clip(replicas)
	for _, id := range o.listMountingTasks(move) {
		// If the slot's revision has dropped the moved instances, only its predecessor mounts them.
		if t := o.store.FindTask(id); !t.IsStopping() && !o.tasks.mayFinishJob(t) {
			replicas = append(replicas, movedReplica{serviceID: t.Template.ServiceID, slot: t.Slot})
		}
	}
	for _, replica := range replicas {
		s := o.store.FindService(replica.serviceID)
		sl := s.GetSlot(replica.slot)
		if sl == nil || sl.TaskID == 0 && sl.PredecessorID == 0 {
			continue
		}
		if isRolloutRunning(s) && (s.Rollout.WaitsFor(sl) || !s.Config.IsCurrent(sl.Revision) && !blockedServices[s.ID]) {
			return fmt.Sprintf("service %s is being updated; wait for that, or halt it with 'quorate service pause %[1]s'", s.GetName())
		}
		if sl.PredecessorID != 0 || sl.AwaitedTaskID != 0 {
			return fmt.Sprintf("the task of %s.%d is being replaced: %s", s.GetName(), replica.slot, o.scheduler.ExplainSlot(s, replica.slot))
		}
	}
	return ""
}

// explainPreparation names a standby task of move that its worker has not prepared, or returns "".
func (o currentMoveRules) explainPreparation(move *statepb.MoveRecord) string {
	tasks := o.listStandbyTasks(move)
	if index := slices.IndexFunc(tasks, func(t *store.Task) bool { return t.Standby != store.StandbyPrepared }); index >= 0 {
		t := tasks[index]
		return fmt.Sprintf("worker %s has not pulled the image of service %s yet", o.store.GetWorkerOf(t.ID).Spec.GetName(), t.Template.ServiceName)
	}
	return ""
}

// explainStopObstacle says why a task on the old copies of move may not stop yet, or returns "". The drain timeout of a job counts from waitClockMs.
func (o currentMoveRules) explainStopObstacle(move *statepb.MoveRecord, waitClockMs int64) string {
	for _, id := range o.listMountingTasks(move) {
		t := o.store.FindTask(id)
		s, request := o.store.FindService(t.Template.ServiceID), store.StopRequest{Purpose: store.StopForVolumeMove}
		if o.tasks.mayFinishJob(t) {
			request.JobDeadlineClockMs = waitClockMs + spec.GetJobDrainTimeoutMs(s.Config.Spec)
		}
		if obstacle := o.store.FindStopObstacle(s, t, request); obstacle == store.ObstacleRunningJob {
			return fmt.Sprintf("job %s is running, and has its drain timeout to finish", s.GetName())
		} else if obstacle != store.NoStopObstacle {
			return "the managers are waiting for the current status of the workers"
		}
	}
	return ""
}

// getStopTimeoutMs returns the longest duration of the stopping phase of move.
func (o currentMoveRules) getStopTimeoutMs(move *statepb.MoveRecord) (timeoutMs int64) {
	for _, id := range o.listMountingTasks(move) {
		timeoutMs = max(timeoutMs, scheduler.GetStopTimeoutMs(o.store, o.store.FindTask(id)))
	}
	return timeoutMs + markerTimeoutMs
}

func (o currentMoveRules) beginLastPass(move *statepb.MoveRecord) {
	next := store.CloneMove(move)
	next.CheckClockMs = o.store.ClockMs + move.ConvergenceMs + lastPassMarginMs
	o.rewriteMoveOrder(next, func(order *statepb.MoveOrder) { order.Phase = api.MovePhase_MOVE_PHASE_FINISHING })
}

// enforceDeadline handles the writable record move, whose phase after the stop has timed out.
func (o currentMoveRules) enforceDeadline(move *statepb.MoveRecord) {
	source, _ := o.store.GetMoveWorkers(move)
	switch {
	case move.ConvergenceMs == 0:
		// The tasks have stopped at feature level 5, which sets no deadline.
		move.ConvergenceMs = o.getStopTimeoutMs(move)
		fallthrough
	case !source.CanAct():
		// A cancellation would start no task, and would discard the data that is copied.
		move.CheckClockMs = o.store.ClockMs + move.ConvergenceMs + lastPassMarginMs
		o.store.WriteMove(move)
	case move.Order.Phase == api.MovePhase_MOVE_PHASE_STOPPING:
		o.cancelMove(move, "worker "+source.Spec.GetName()+" has not confirmed the stop in time")
	default:
		o.cancelMove(move, "the last changes were not stored in time")
	}
}

// startMovedReplicas follows the commit of move. Each of replicas takes over from its standby task on the worker with targetIndex.
func (o currentMoveRules) startMovedReplicas(move *statepb.MoveRecord, replicas []movedReplica, targetIndex uint32) {
	o.reconcileStandbyTasks(move, nil, false)
	for _, replica := range replicas {
		s := o.store.EditService(store.GetServiceIndex(replica.serviceID))
		switch sl := s.GetSlot(replica.slot); {
		case sl == nil || sl.TaskID != 0:
		case sl.Phase.IsUnassigned() && o.replicas.findRestrictedWorker(s, replica.slot, sl) != nil:
			o.tasks.startTask(s, replica.slot, *sl, targetIndex)
			o.store.Queues.Enqueue(s)
		default:
			o.store.GuaranteeWorker(s, replica.slot, targetIndex, store.NewReservation(targetIndex, replica.revision.Template))
		}
	}
}

// releaseReplicas guarantees the source to the replicas that move has stopped, and to those that could have started there before the
// stop: the ones in a restart delay, and the ones that were added since.
func (o currentMoveRules) releaseReplicas(move *statepb.MoveRecord) {
	o.reconcileStandbyTasks(store.CloneMove(move), nil, false)
	source, _ := o.store.GetMoveWorkers(move)
	for _, replica := range o.omitJobs(o.listMovedReplicas(o.listMovedGroups(move), source)) {
		s := o.store.FindService(replica.serviceID)
		sl := s.GetSlot(replica.slot)
		if sl == nil || sl.TaskID != 0 {
			continue
		}
		hasLeftSource := store.GetWorkerIndex(o.store.LocateNewestTask(sl).ID) == source.Index &&
			(sl.Phase == store.PhaseDelayed || bytes.Equal(sl.Cause.GetCommandId(), move.Cause.GetCommandId()))
		isSuspended := move.Order.Phase != api.MovePhase_MOVE_PHASE_COPYING && sl.PredecessorID == 0 && replica.revision.Placement.Admits(source.Terms)
		if hasLeftSource || isSuspended {
			o.store.GuaranteeWorker(o.store.EditService(s.GetIndex()), replica.slot, source.Index, sl.Reservation)
		}
	}
}
