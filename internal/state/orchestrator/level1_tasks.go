package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// level1Workers is the workerRules of feature level 1.
type level1Workers struct{ *workerController }

// Level 1 has no recovery period, no event for an eviction, and no record of a removed worker or of a drain's cause.

func (level1Workers) beginRecovery()                                     {}
func (level1Workers) beginRestoreRecovery()                              {}
func (level1Workers) recordReturn(*store.Worker)                         {}
func (level1Workers) emitEvictionEvent(*store.Worker)                    {}
func (level1Workers) revokeKey(*store.Worker)                            {}
func (level1Workers) getDrainCause(*store.Worker, *api.Cause) *api.Cause { return nil }

// A task is lost only from the eviction of its worker, so a worker that goes down needs no reconciliation.

func (level1Workers) makeDownCause(*store.Worker) *api.Cause                    { return nil }
func (level1Workers) updateLostFlag(_ *store.Worker, t *store.Task) *store.Task { return t }

// reconcileTask sets the lost flag, and exempts no vacant slot when its predecessor is evicted.
func (c level1Workers) reconcileTask(w *store.Worker, t *store.Task, cause *api.Cause) {
	if t.Lost != w.Evicted {
		c.tasks.setLostFlag(t, w.Evicted)
	}
	sl := c.store.FindService(t.Template.ServiceID).GetSlot(t.Slot)
	if !w.Evicted || sl.Phase != store.PhaseVacant || sl.Moving {
		c.workerController.reconcileTask(w, t, cause)
	}
}

// canMoveAtOnce makes an unready task wait for the disruption budget, like any other.
func (level1Workers) canMoveAtOnce(*store.Service, *store.Worker, *store.Task) bool { return false }

// shouldReinstate never accepts an outdated predecessor.
func (c level1Workers) shouldReinstate(s *store.Service, sl store.Slot) bool {
	return c.tasks.canReinstate(&sl) && !c.tasks.isOutdated(s, sl.PredecessorID)
}

// level1Replicas is the replicaRules of feature level 1.
type level1Replicas struct{ *replicaController }

// Level 1 ignores readiness in a scale-down and a rebalance, and its rollouts wait for every pending replica.

func (level1Replicas) findUnavailableSlot(*store.Service) (number, canaryNumber uint32) { return 0, 0 }
func (level1Replicas) mayRebalance(*store.Task) bool                                    { return true }
func (level1Replicas) wakeBlockedRollout(*store.Service)                                {}

// outlastsDrain lets a finished global task run again when its worker returns.
func (level1Replicas) outlastsDrain(*store.Slot) bool { return false }

// handleRejectedSlot leaves the removal of the slot to the reconciliation of its worker.
func (c level1Replicas) handleRejectedSlot(s *store.Service, number uint32, next store.Slot) {
	c.markUnplaced(s, number, next)
}

// level1Tasks is the taskRules of feature level 1.
type level1Tasks struct{ *taskController }

// isExcluded moves no task whose worker has lost a label: reconcileExcludedTask stops it at once.
func (level1Tasks) isExcluded(*store.Worker, *store.Task) bool { return false }

// findStoppingTask makes a slot wait only for its last task.
func (level1Tasks) findStoppingTask(*store.Worker, *store.Service, uint32) uint64 { return 0 }

// completeSlot also accepts a task whose worker is down.
func (c level1Tasks) completeSlot(s *store.Service, t *store.Task) { c.finishReplacement(s, t) }
