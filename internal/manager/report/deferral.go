package report

import (
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/wire/validity"
)

// Deferral gives commands priority over status updates while a quorum falls behind in execution.
//
// Status updates, and the rollout steps that they release, are over half of the execution of a busy cluster, and no
// receipt waits for them. A garbage collection makes a manager's execution 2 to 3 times slower. Without a fourth
// manager, blocks then queue in front of it, and every command waits in that queue. See journal/execution-at-scale.md.
type Deferral struct {
	mutex sync.Mutex
	// executions holds the blocks with commands that may not have committed, in ascending order of height.
	executions []executionCost
	// credit is how much longer status updates may wait. It falls while they do, and rises otherwise.
	credit     time.Duration
	updatedAt  time.Time
	isDeferred bool
	deferredAt time.Time
}

type executionCost struct {
	height   uint64
	duration time.Duration
}

// RecordExecution notes a block with commands. It replaces the blocks from height on, which were of another view.
func (d *Deferral) RecordExecution(height uint64, duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.executions = slices.DeleteFunc(d.executions, func(earlier executionCost) bool {
		return earlier.height >= height || earlier.height+maxDeferralBlocks < height
	})
	d.executions = append(d.executions, executionCost{height, duration})
}

// updateLimit returns how many status updates the next report may hold.
func (d *Deferral) updateLimit(committedHeight uint64, now time.Time) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var uncommitted time.Duration
	for _, execution := range d.executions {
		if execution.height > committedHeight {
			uncommitted += execution.duration
		}
	}
	elapsed := min(now.Sub(d.updatedAt), maxStatusUpdateDeferral)
	if d.isDeferred {
		elapsed = -elapsed
	}
	d.credit, d.updatedAt = min(d.credit+elapsed, maxStatusUpdateDeferral), now
	d.isDeferred = uncommitted > maxUncommittedExecution && d.credit > 0
	switch {
	case d.isDeferred:
		d.deferredAt = now
		return 0
	case now.Sub(d.deferredAt) < statusUpdateRecoveryDuration:
		return maxRecoveryStatusUpdates
	}
	return validity.MaxReportStatusUpdates
}
