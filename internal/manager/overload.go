package manager

import (
	"sync"
	"time"
)

// A worker drops a stream that carries nothing for 6 s, and cannot open another through an overloaded link. It then
// looks silent although it is healthy. Whatever the overload's cause, the workers that are still connected see it
// first, as late replies, and say so in their heartbeats. The manager postpones claims of silence while many do.

// replyDelayTable holds, by worker index, the time of the worker's last heartbeat if that reported a late reply.
type replyDelayTable struct {
	mutex      sync.Mutex
	reportedAt map[uint32]time.Time
}

func (t *replyDelayTable) recordDelay(worker uint32, delay time.Duration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delay < lateReplyDelay {
		delete(t.reportedAt, worker)
		return
	}
	if t.reportedAt == nil {
		t.reportedAt = map[uint32]time.Time{}
	}
	t.reportedAt[worker] = now
}

// isOverloaded reports whether the late replies among workerCount workers point to the manager's own link. One worker
// never suffices, so it cannot keep a dead one up. Old reports count if they are a majority: no worker may have got
// through since, and the last to return must not be evicted when the first do.
func (t *replyDelayTable) isOverloaded(workerCount int, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	recentCount := 0
	for worker, reportedAt := range t.reportedAt {
		if age := now.Sub(reportedAt); age < lateReportDuration {
			recentCount++
		} else if age >= lateMajorityDuration {
			delete(t.reportedAt, worker)
		}
	}
	return recentCount >= max(minLateWorkers, workerCount/lateWorkerDivisor) || len(t.reportedAt) >= max(minLateWorkers, workerCount/2+1)
}

func (m *Manager) detectOverload(committed *committedState, now time.Time) {
	if m.replyDelays.isOverloaded(committed.state.Fleet().CountWorkers(), now) {
		m.witness.RecordOverload(now)
		m.metrics.overloadedScans.Inc()
	}
}
