package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// This file has the steps of the moves with data of docs/internals/volume-moves.md. An instance names its old copy until the one step that
// commits the move, so a cancellation at any earlier point loses nothing.

const (
	// obstacleCheckIntervalMs is the time between two checks of a move that has not stopped its tasks.
	obstacleCheckIntervalMs = 5000
	// maxMoveCheckCost is the cost after which a block checks the groups of no further move.
	maxMoveCheckCost = 1 << 14
)

// applyMoveUpdate applies update, for which Store.NeedsVolumeUpdate holds.
func (o objectRules) applyMoveUpdate(workerIndex uint32, update *statepb.MoveUpdate) {
	w, move := o.store.Workers.Get(workerIndex), o.store.Catalog.GetMove(update.MoveId)
	next := store.CloneMove(move)
	switch {
	case update.Failure != "":
		o.cancelMove(move, "worker "+w.Spec.GetName()+": "+spec.NormalizeVolumeMessage(update.Failure))
	case w.StoreID == move.SourceStoreId:
		next.Progress, next.ProgressClockMs = store.ExtractMoveProgress(update), o.store.ClockMs
		o.selectMoveRules().recordProgress(next)
		o.store.WriteMove(next)
	case update.IsComplete && move.Order.Phase == api.MovePhase_MOVE_PHASE_FINISHING:
		next.Progress = &statepb.MoveUpdate{CopiedBytes: move.Progress.GetCopiedBytes(), TotalBytes: move.Progress.GetTotalBytes(), IsComplete: true}
		o.store.WriteMove(next)
	default:
		o.rewriteMoveOrder(move, func(order *statepb.MoveOrder) { order.TargetPort = update.Port })
	}
}

// rewriteMoveOrder stores move with the order that edit has changed, and returns the new record.
func (o objectRules) rewriteMoveOrder(move *statepb.MoveRecord, edit func(*statepb.MoveOrder)) *statepb.MoveRecord {
	next := store.CloneMove(move)
	next.Order = move.Order.CloneVT()
	edit(next.Order)
	o.store.WriteMove(next)
	return next
}

func (o objectRules) hasMoveWork() bool {
	return slices.ContainsFunc(o.store.Catalog.ListMoves(), o.selectMoveRules().isDueForCheck)
}

func (o objectRules) advanceMoves() {
	rules, checkCost := o.selectMoveRules(), 0
	for _, move := range o.store.Catalog.ListMoves() {
		o.store.Block.Cost += len(move.Order.Copies)
		_, target := o.store.GetMoveWorkers(move)
		switch reason := o.explainInterruption(move, target); {
		case reason != "":
			o.cancelMove(move, reason)
		case rules.isDueForCheck(move) && checkCost < maxMoveCheckCost:
			initialCost := o.store.Block.Cost + o.store.Block.SearchCost
			rules.checkAndAdvance(move, target)
			checkCost += o.store.Block.Cost + o.store.Block.SearchCost - initialCost
		case move.Order.TargetAddress != target.Spec.GetAddress():
			o.rewriteMoveOrder(move, func(order *statepb.MoveOrder) { order.TargetAddress = target.Spec.GetAddress() })
		case move.Order.Phase == api.MovePhase_MOVE_PHASE_STOPPING && o.hasStopped(move):
			rules.beginLastPass(move)
		}
	}
}

// explainInterruption says why move must end now, or returns "". No stopped task waits for a target that has failed.
func (o objectRules) explainInterruption(move *statepb.MoveRecord, target *store.Worker) string {
	for _, moved := range move.Order.Copies {
		if instance := o.store.Catalog.GetInstance(moved.InstanceKey); instance.GetCopyId() != moved.SourceCopyId || store.IsLost(instance) {
			return "an instance has lost the copy that was moving"
		}
	}
	if move.Order.Phase != api.MovePhase_MOVE_PHASE_COPYING && (target.Down || !target.HasUsableStore()) {
		return "worker " + target.Spec.GetName() + " went down or lost its store while the tasks were stopped"
	}
	return o.selectMoveRules().explainFailure(move)
}

// listMovedGroups returns the groups of the instances of move. There was one when it began.
func (o objectRules) listMovedGroups(move *statepb.MoveRecord) (groups []*store.VolumeGroup) {
	for _, moved := range move.Order.Copies {
		instance := o.store.Catalog.GetInstance(moved.InstanceKey)
		if o.store.Block.Cost += len(groups); !slices.ContainsFunc(groups, func(g *store.VolumeGroup) bool { return g.Includes(instance) }) {
			groups = append(groups, o.findMovedGroup(moved.InstanceKey))
		}
	}
	return groups
}

// explainDivergence repeats the checks of the command for groups, which scaling and rollbacks may have changed. It returns why move
// cannot succeed, or "".
func (o objectRules) explainDivergence(move *statepb.MoveRecord, groups []*store.VolumeGroup) string {
	for _, g := range groups {
		for index := range g.Instances {
			instance := &g.Instances[index]
			if instance.Copy == nil || instance.Copy.StoreId == move.TargetStoreId {
				continue
			}
			if g.IsTooLarge || o.store.Catalog.FindMove(instance.Key).GetOrder().GetId() != move.Order.Id {
				return "a replica now mounts an instance together with one that is not moving"
			}
			if reason := o.explainUncopyable(instance, move.SourceStoreId); reason != "" {
				return reason
			}
		}
	}
	return ""
}

// suspendInstances stops the tasks of move, and orders inactive markers, so that no restore takes the old copies for current.
func (o objectRules) suspendInstances(move *statepb.MoveRecord) {
	for _, moved := range move.Order.Copies {
		o.store.OrderMarker(moved.SourceCopyId, false, false)
	}
	for _, id := range o.listMountingTasks(move) {
		if t := o.store.FindTask(id); t != nil && !t.IsStopping() {
			o.suspendTask(t, move.Cause)
		}
	}
	o.emitMoveEvent("volume.move-stopping", move, "the tasks stop for the last changes")
}

// suspendTask stops t. Its slot keeps the task's resources on the source, where it continues if the move is cancelled.
func (o objectRules) suspendTask(t *store.Task, cause *api.Cause) {
	s, number, reservation := o.store.EditServiceOf(t), t.Slot, store.NewReservation(store.GetWorkerIndex(t.ID), t.Template)
	o.tasks.stopTaskImmediately(t, cause, api.EndReason_END_REASON_MOVED)
	if sl := s.GetSlot(number); reservation != nil && sl != nil && sl.Reservation == nil {
		next := *sl
		next.Reservation = reservation
		o.store.WriteSlot(s, number, &next)
	}
}

// listMountingTasks returns the IDs of the tasks that mount an old copy of move.
func (o objectRules) listMountingTasks(move *statepb.MoveRecord) (ids []uint64) {
	source, _ := o.store.GetMoveWorkers(move)
	for _, moved := range move.Order.Copies {
		o.store.Block.Cost += source.Tasks.Len() / store.RowsPerScanCost
		for t := range source.ListMountsOf(moved.SourceCopyId) {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

// hasStopped reports whether the old copies of move have durable inactive markers, and no task that may have a process.
func (o objectRules) hasStopped(move *statepb.MoveRecord) bool {
	return !slices.ContainsFunc(move.Order.Copies, func(moved *statepb.MovedCopy) bool {
		return o.store.Catalog.GetCopy(moved.SourceCopyId).Order != nil
	}) && len(o.listMountingTasks(move)) == 0
}

func (o objectRules) writeNewCopy(move *statepb.MoveRecord, moved *statepb.MovedCopy) {
	o.store.WriteCopy(&statepb.CopyRecord{
		Id: moved.Marker.CopyId, StoreId: move.TargetStoreId, Source: moved.Marker.Volumes[0].Definition.Source, Version: moved.Marker.Version,
	})
}

// commitMove makes the instances of move name the new copies. They keep the old ones.
func (o objectRules) commitMove(move *statepb.MoveRecord) {
	o.store.DeleteMove(move)
	for _, moved := range move.Order.Copies {
		o.writeNewCopy(move, moved)
		o.replaceInstance(&statepb.InstanceRecord{
			Key: moved.InstanceKey, State: api.InstanceState_INSTANCE_STATE_READY, CopyId: moved.Marker.CopyId,
			OtherCopyIds: o.listKeptCopies(o.store.Catalog.GetInstance(moved.InstanceKey), 0),
		}, move.Cause)
		o.store.OrderMarker(moved.Marker.CopyId, false, false)
	}
	o.emitMoveEvent("volume.moved", move, "the old copy remains")
}

// cancelMove ends move, and lets the tasks continue with the old copies.
func (o objectRules) cancelMove(move *statepb.MoveRecord, reason string) {
	o.selectMoveRules().releaseReplicas(move)
	o.store.DeleteMove(move)
	for _, moved := range move.Order.Copies {
		o.setMoveFailure(moved.InstanceKey, reason)
		instance := o.store.Catalog.GetInstance(moved.InstanceKey)
		if move.Order.Phase != api.MovePhase_MOVE_PHASE_COPYING && instance.GetCopyId() == moved.SourceCopyId && !store.IsLost(instance) {
			o.store.OrderMarker(moved.SourceCopyId, false, false)
		}
		// The target itself deletes a copy without a marker.
		if move.Order.Phase == api.MovePhase_MOVE_PHASE_FINISHING {
			o.writeNewCopy(move, moved)
			o.store.OrderMarker(moved.Marker.CopyId, false, false)
		}
	}
	o.emitMoveEvent("volume.move-cancelled", move, reason)
}

// cancelMovesOf precedes the detachment of vs.
func (o objectRules) cancelMovesOf(vs *store.VolumeStore) {
	for _, move := range slices.Collect(o.store.Catalog.ListMovesOf(vs.Id)) {
		o.cancelMove(move, "worker "+vs.WorkerName+" has been removed, or has another store")
	}
}

// discardMoves ends the moves of a backup. It orders nothing, because the old cluster may have committed them.
func (o objectRules) discardMoves() {
	for _, move := range o.store.Catalog.ListMoves() {
		o.reconcileStandbyTasks(store.CloneMove(move), nil, false)
		o.store.DeleteMove(move)
	}
}

func (o objectRules) setMoveFailure(key uint64, failure string) {
	if instance := o.store.Catalog.GetInstance(key); instance != nil && instance.MoveFailure != failure {
		next := instance.CloneVT()
		next.MoveFailure = failure
		o.store.WriteInstance(next)
	}
}

func (o objectRules) emitMoveEvent(action string, move *statepb.MoveRecord, message string) {
	c := &o.store.Catalog
	for _, moved := range move.Order.Copies {
		marked := moved.Marker.Volumes[0]
		o.effects.emitEvent(action, marked.Definition.Name, api.FormatInstanceName(marked.Definition.Name, marked.Numbers[0])+
			" from "+c.GetStore(move.SourceStoreId).WorkerName+" to "+c.GetStore(move.TargetStoreId).WorkerName+": "+message)
	}
}
