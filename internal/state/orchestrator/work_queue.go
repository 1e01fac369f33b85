package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// workQueue holds the work that the commands of the current block have caused, and the budget for it.
type workQueue struct {
	store        *store.Store
	budget       *budget
	commandCount int
	// commandTimeMs is the argument of the last SetCommandTime.
	commandTimeMs int64
	// limit is the cost of the block at which the current step must return.
	limit int
	// initialQueueSequence is the sequence number of the backlog at the start of the block.
	initialQueueSequence uint64

	// peerScanCost is the part of peerScanBudget that the block has used.
	peerScanCost int
	// previousClockMs is the clock before the block.
	previousClockMs int64
	// previousEvictionCredit is Store.EvictionCredit at the end of the previous block.
	previousEvictionCredit int64

	// preparedTasks lists the held tasks that may be released at the end of the block.
	preparedTasks []uint64

	foregroundServices []foregroundService
	foregroundWorkers  []uint32
	// volumeUsers holds the indexes of the foreground services that add slots with each named local volume. EndBlock builds it.
	volumeUsers map[store.VolumeID][]uint32
	// hasExpensiveVolumeCheck is set once the block has checked a slot with more than maxCheapVolumeReads.
	hasExpensiveVolumeCheck bool
	// claim is set during the turn in which a service takes the resources of its victims.
	claim *statepb.PreemptionClaim
}

func (q *workQueue) hasBudget() bool { return q.store.Block.Cost < q.limit }

// endTurn makes the remaining steps of a service wait for its next turn.
func (q *workQueue) endTurn() { q.limit = q.store.Block.Cost }

// scheduleService has a service reconciled: in the foreground if cause is a command, or else from the backlog.
func (q *workQueue) scheduleService(s *store.Service, cause *api.Cause) {
	if !store.IsDirect(cause) {
		q.store.Queues.Enqueue(s)
	} else if !s.Foreground {
		s.Foreground = true
		isBehind := s.QueuePosition != 0 && s.QueuePosition <= q.initialQueueSequence
		q.foregroundServices = append(q.foregroundServices, foregroundService{s.GetIndex(), isBehind})
	}
}

// foregroundService is a service that a command of this block changed.
type foregroundService struct {
	index uint32
	// isBehind is set if an earlier block left the service in the backlog.
	isBehind bool
}
