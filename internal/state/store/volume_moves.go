package store

import (
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The limits of the moves with data that are in progress.
const (
	// MaxMovingCopies is the number of instances in the whole cluster.
	MaxMovingCopies = min(512, quotaCap/2)
	// MaxStoreMovingCopies and MaxStoreMoveBytes bound the moves from and to one store, and so its assignment.
	MaxStoreMovingCopies = min(128, quotaCap/4)
	MaxStoreMoveBytes    = 96 << 10
	// moveProgressIntervalMs is the least time between two writes of a move's progress.
	moveProgressIntervalMs = 1000
)

// moveTable holds the moves with data, which docs/internals/volume-moves.md describes. Both stores of a move have a worker.
type moveTable struct {
	records table.Map[uint64, *statepb.MoveRecord]

	// Derived.
	idsByInstance table.Map[uint64, uint64]
	idsByStore    table.Map[uint64, []uint64]
}

func (t *moveTable) fork() moveTable {
	return moveTable{t.records.Fork(), t.idsByInstance.Fork(), t.idsByStore.Fork()}
}

// CountMovingCopies returns the number of instances in all moves.
func (c *volumeCatalog) CountMovingCopies() int { return c.moves.idsByInstance.Len() }

// GetMove returns the move with id, or nil.
func (c *volumeCatalog) GetMove(id uint64) *statepb.MoveRecord {
	move, _ := c.moves.records.Get(id)
	return move
}

// FindMove returns the move that includes the instance with key, or nil.
func (c *volumeCatalog) FindMove(key uint64) *statepb.MoveRecord {
	if id, found := c.moves.idsByInstance.Get(key); found {
		return c.GetMove(id)
	}
	return nil
}

// FindMovingInstance returns the key of the first instance of v that a move includes, or 0.
func (c *volumeCatalog) FindMovingInstance(v *VolumeObject) uint64 {
	if key, _, found := c.moves.idsByInstance.Seek(MakeInstanceKey(v.Id, 0)); found && GetVolumeID(key) == v.Id {
		return key
	}
	return 0
}

// ListMoves returns all moves, by ID.
func (c *volumeCatalog) ListMoves() (moves []*statepb.MoveRecord) {
	for _, move := range c.moves.records.All() {
		moves = append(moves, move)
	}
	return moves
}

// ListMovesOf iterates by ID over the moves from and to the store with storeID.
func (c *volumeCatalog) ListMovesOf(storeID uint32) iter.Seq[*statepb.MoveRecord] {
	return func(yield func(*statepb.MoveRecord) bool) {
		ids, _ := c.moves.idsByStore.Get(uint64(storeID))
		for _, id := range ids {
			if !yield(c.GetMove(id)) {
				return
			}
		}
	}
}

// IsSuspended reports whether a move has stopped the tasks of the instance with key. Its copy is then inactive, and gets no task.
func (c *volumeCatalog) IsSuspended(key uint64) bool {
	return c.moves.records.Len() > 0 && c.FindMove(key).GetOrder().GetPhase() != api.MovePhase_MOVE_PHASE_COPYING
}

// CloneMove returns a record that the caller may change, except for the messages in it.
func CloneMove(move *statepb.MoveRecord) *statepb.MoveRecord {
	return &statepb.MoveRecord{
		Order: move.Order, SourceStoreId: move.SourceStoreId, TargetStoreId: move.TargetStoreId, Cause: move.Cause,
		Progress: move.Progress, ProgressClockMs: move.ProgressClockMs, Obstacle: move.Obstacle, CheckClockMs: move.CheckClockMs,
		StandbyTaskIds: move.StandbyTaskIds, StartClockMs: move.StartClockMs, ConvergenceMs: move.ConvergenceMs,
		JobWaitClockMs: move.JobWaitClockMs, IsForDrain: move.IsForDrain,
	}
}

// WriteMove stores record. The stores and the instances of an existing move must not change.
func (st *Store) WriteMove(record *statepb.MoveRecord) {
	previous := st.Catalog.GetMove(record.Order.Id)
	st.Catalog.moves.records.Set(record.Order.Id, record)
	if previous == nil {
		st.indexMove(record, true)
	}
	st.Block.Cost += len(record.Order.Copies)
	if previous.GetOrder() == record.Order {
		// Progress changes no assignment and no affinity.
		st.Log.logRecord(recordMove, record)
		return
	}
	st.markMoveChanged(record)
	st.noteCatalogWrite(recordMove, record)
}

// DeleteMove deletes the existing move.
func (st *Store) DeleteMove(move *statepb.MoveRecord) {
	st.Catalog.moves.records.Delete(move.Order.Id)
	st.indexMove(move, false)
	st.markMoveChanged(move)
	st.noteCatalogWrite(recordMove, &statepb.MoveRecord{Order: &statepb.MoveOrder{Id: move.Order.Id}})
}

// indexMove also counts the new copies toward the quotas.
func (st *Store) indexMove(move *statepb.MoveRecord, isPresent bool) {
	t := &st.Catalog.moves
	indexID(&t.idsByStore, uint64(move.SourceStoreId), move.Order.Id, isPresent)
	indexID(&t.idsByStore, uint64(move.TargetStoreId), move.Order.Id, isPresent)
	for _, moved := range move.Order.Copies {
		st.addVolumeUsage(moved.Marker.Volumes[0].Definition, volumeUsage{copyCount: int64(2*CountIf(isPresent) - 1)})
		if isPresent {
			t.idsByInstance.Set(moved.InstanceKey, move.Order.Id)
		} else {
			t.idsByInstance.Delete(moved.InstanceKey)
		}
	}
}

// GetMoveWorkers returns the workers of move.
func (st *Store) GetMoveWorkers(move *statepb.MoveRecord) (source, target *Worker) {
	return st.GetStoreWorker(st.Catalog.GetStore(move.SourceStoreId)), st.GetStoreWorker(st.Catalog.GetStore(move.TargetStoreId))
}

func (st *Store) markMoveChanged(move *statepb.MoveRecord) {
	if source, target := st.GetMoveWorkers(move); !st.Log.isDisabled {
		st.MarkAssignmentChanged(st.EditWorker(source.Index))
		st.MarkAssignmentChanged(st.EditWorker(target.Index))
	}
}

// appendMoveOrders appends the orders of the moves of the store with storeID.
func (c *volumeCatalog) appendMoveOrders(orders []*statepb.MoveOrder, storeID uint32) []*statepb.MoveOrder {
	if c.moves.records.Len() == 0 {
		return orders
	}
	ids, _ := c.moves.idsByStore.Get(uint64(storeID))
	for _, id := range ids {
		orders = append(orders, c.GetMove(id).Order)
	}
	return orders
}

// needsMoveUpdate is NeedsVolumeUpdate for a statement of w about a move.
func (st *Store) needsMoveUpdate(w *Worker, update *statepb.MoveUpdate) bool {
	move := st.Catalog.GetMove(update.MoveId)
	switch {
	case move == nil || w.StoreID != move.SourceStoreId && w.StoreID != move.TargetStoreId || move.Progress.GetIsComplete():
		return false
	case update.Failure != "":
		return true
	case w.StoreID == move.TargetStoreId:
		const maxPort = 1<<16 - 1
		return update.IsComplete && move.Order.Phase == api.MovePhase_MOVE_PHASE_FINISHING ||
			update.Port != 0 && update.Port <= maxPort && update.Port != move.Order.TargetPort
	}
	next := ExtractMoveProgress(update)
	return !next.EqualVT(move.Progress) &&
		(st.ClockMs >= move.ProgressClockMs+moveProgressIntervalMs || next.IsConverged && !move.Progress.GetIsConverged())
}

// ExtractMoveProgress returns what the source of a move may state in update.
func ExtractMoveProgress(update *statepb.MoveUpdate) *statepb.MoveUpdate {
	progress := &statepb.MoveUpdate{CopiedBytes: update.CopiedBytes, TotalBytes: update.TotalBytes, IsConverged: update.IsConverged}
	if update.Problem != "" {
		progress.Problem = spec.NormalizeVolumeMessage(update.Problem)
	}
	return progress
}

func (st *Store) isValidMove(move *statepb.MoveRecord) bool {
	c := &st.Catalog
	source, target := c.GetStore(move.SourceStoreId), c.GetStore(move.TargetStoreId)
	return len(move.GetOrder().GetCopies()) > 0 && c.GetMove(move.Order.Id) == nil &&
		source != nil && target != nil && source != target && !source.IsDetached && !target.IsDetached &&
		!slices.ContainsFunc(move.Order.Copies, func(moved *statepb.MovedCopy) bool {
			return !isWellFormedMarker(moved.Marker) || c.GetInstance(moved.InstanceKey) == nil || c.GetCopy(moved.SourceCopyId) == nil || c.FindMove(moved.InstanceKey) != nil
		})
}
