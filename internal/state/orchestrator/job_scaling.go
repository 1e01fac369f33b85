package orchestrator

import (
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// A scale-down deletes slots, but a job remembers their outcomes until its task spec changes or another run starts. A scale-up
// therefore returns a completed replica, or one that cannot run again, as a finished slot.

const removedReplicaFailure = "the replica had not completed before a scale-down, and may have done any part of its work; `quorate job run` runs the job again"

// outcomeEntriesPerCostUnit prices the copy of Service.RemovedReplicas.
const outcomeEntriesPerCostUnit = 64

// hasSameWork reports whether a task of b would repeat the work of one of a.
func hasSameWork(a, b *store.ParsedRevision) bool {
	return a == b || spec.EqualsExceptSecretVersions(a.Template.Spec, b.Template.Spec) && store.BindsEqually(a.Spec, b.Spec)
}

// removeExcessSlot deletes the slot with number in a scale-down.
func (c *replicaController) removeExcessSlot(s *store.Service, number uint32) {
	if s.Config.Spec.GetJob() && !c.store.IsBelowLevel6() && !s.Removed && !s.HasFixedSlotTarget() {
		c.tasks.setReplicaOutcome(s, number, c.tasks.getReplicaOutcome(s, s.GetSlot(number)))
	}
	c.tasks.removeSlot(s, number, s.Resizes[0].Cause, getScaleDownReason(s))
	finishResizeStep(s)
}

// getReplicaOutcome returns what sl has done of the current work of the job s, given that its tasks stop now.
func (c *taskController) getReplicaOutcome(s *store.Service, sl *store.Slot) (outcome store.ReplicaOutcome) {
	if sl.Phase == store.PhaseFinished && hasSameWork(s.GetSlotRevision(sl), s.Config.ParsedRevision) {
		if !sl.Restart.Failed {
			return store.ReplicaCompleted
		} else if !c.store.CanSlotRunAgain(s, sl, true) {
			return store.ReplicaFailed
		}
	}
	for _, t := range [...]*store.Task{c.store.FindTask(sl.TaskID), c.store.FindTask(sl.PredecessorID)} {
		switch {
		case t == nil || !c.store.IsJobTask(t) || !c.isSameRun(t, s.Config.ParsedRevision):
		case !c.store.CanRunAgain(t, true):
			return store.ReplicaFailed
		default:
			outcome = store.ReplicaStopping
		}
	}
	return outcome
}

func (c *taskController) setReplicaOutcome(s *store.Service, number uint32, outcome store.ReplicaOutcome) {
	c.store.Block.Cost += len(s.RemovedReplicas) / outcomeEntriesPerCostUnit
	s.RemovedReplicas = s.RemovedReplicas.WithOutcome(number, outcome)
}

// applyRemovedReplicaExit corrects the remembered outcome of the replica of the stopping task t, whose slot is deleted.
func (c *taskController) applyRemovedReplicaExit(s *store.Service, t *store.Task, outcome jobOutcome) {
	remembered := s.RemovedReplicas.GetOutcome(t.Slot)
	switch {
	case remembered == store.ReplicaRunnable || remembered == store.ReplicaCompleted || t.Held || !c.isSameRun(t, s.Config.ParsedRevision):
	case outcome == jobCompleted:
		c.setReplicaOutcome(c.store.EditServiceOf(t), t.Slot, store.ReplicaCompleted)
	case c.store.CanRunAgain(t, outcome != jobNotStarted):
		c.setReplicaOutcome(c.store.EditServiceOf(t), t.Slot, store.ReplicaRunnable)
	}
}

// addFinishedSlot adds the next missing replica of s if it has finished before a scale-down, and reports whether it did.
func (c *replicaController) addFinishedSlot(s *store.Service) bool {
	if len(s.RemovedReplicas) == 0 {
		return false
	}
	number := c.volumes.selectNewSlot(s)
	outcome := s.RemovedReplicas.GetOutcome(number)
	if outcome != store.ReplicaCompleted && outcome != store.ReplicaFailed {
		return false
	}
	if outcome == store.ReplicaFailed {
		s.LastFailure = removedReplicaFailure
	}
	c.store.WriteSlot(s, number, c.tasks.makeFinishedSlot(store.DeferCause(s.Resizes[0].Cause), s.Config.Number, outcome == store.ReplicaFailed))
	finishResizeStep(s)
	// No status update follows that would wake a rollout that waits for this slot.
	c.store.Queues.Enqueue(s)
	return true
}
