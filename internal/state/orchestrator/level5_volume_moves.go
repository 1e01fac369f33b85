package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// level5MoveRules is the moveRules of feature level 5. A move reserves and prepares nothing on its target, waits for no job, and has no deadline.
type level5MoveRules struct{ objectRules }

func (level5MoveRules) prepareMove(*statepb.MoveRecord, *store.VolumeGroup, *api.MoveVolume) {}

func (level5MoveRules) recordProgress(*statepb.MoveRecord) {}

func (level5MoveRules) explainFailure(*statepb.MoveRecord) string { return "" }

func (level5MoveRules) releaseReplicas(*statepb.MoveRecord) {}

func (o level5MoveRules) isDueForCheck(move *statepb.MoveRecord) bool {
	if move.Order.Phase != api.MovePhase_MOVE_PHASE_COPYING {
		return move.Progress.GetIsComplete()
	}
	source, _ := o.store.GetMoveWorkers(move)
	return move.Progress.GetIsConverged() && move.Progress.Problem == "" && move.CheckClockMs <= o.store.ClockMs && source.CanAct() && source.HasUsableStore()
}

// checkGroups returns why move cannot succeed, or else why target cannot take it at present.
func (o level5MoveRules) checkGroups(move *statepb.MoveRecord, target *store.Worker) (failure, obstacle string) {
	for _, g := range o.listMovedGroups(move) {
		if failure := o.explainDivergence(move, []*store.VolumeGroup{g}); failure != "" {
			return failure, ""
		}
		if obstacle == "" {
			obstacle = o.scheduler.ExplainGroupRefusal(g, target, needsCopyOn(target))
		}
	}
	return "", obstacle
}

func (o level5MoveRules) checkAndAdvance(move *statepb.MoveRecord, target *store.Worker) {
	next := store.CloneMove(move)
	switch failure, obstacle := o.checkGroups(move, target); {
	case failure != "":
		o.cancelMove(move, failure)
	case move.Progress.IsComplete && obstacle != "":
		o.cancelMove(move, "worker "+target.Spec.GetName()+" can no longer take the tasks: "+obstacle)
	case move.Progress.IsComplete:
		o.commitMove(move)
	case obstacle != "":
		next.Obstacle, next.CheckClockMs = obstacle, o.store.ClockMs+obstacleCheckIntervalMs
		o.store.WriteMove(next)
	default:
		next.Obstacle = ""
		o.suspendInstances(o.rewriteMoveOrder(next, func(order *statepb.MoveOrder) { order.Phase = api.MovePhase_MOVE_PHASE_STOPPING }))
	}
}

func (o level5MoveRules) beginLastPass(move *statepb.MoveRecord) {
	o.rewriteMoveOrder(move, func(order *statepb.MoveOrder) { order.Phase = api.MovePhase_MOVE_PHASE_FINISHING })
}
