package witness

import (
	"time"

	"github.com/quorate/quorate/internal/wire/streampb"
)

// A worker drops a stream that carries nothing for 6 s, and cannot open another through an overloaded link. It then
// looks unresponsive although it is healthy. Workers see an overload first, as late replies, and say so in their
// heartbeats. A minority that does postpones only its own evictions. A majority postpones all, as it would by being
// down.

// overload holds when a majority of the workers, and when a large group of them, last had late replies, and when
// workers last had to wait for this manager to forward their connections.
type overload struct{ majorityLateAt, groupLateAt, forwardingBacklogAt time.Time }

// RecordForwardingBacklog notes that workers which lack a lease may be waiting for this manager, which is no fault of theirs.
func (w *Witness) RecordForwardingBacklog(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.overload.forwardingBacklogAt = now
}

// recordLateWorkers reports whether lateCount of workerCount workers extend any timeout.
func (o *overload) recordLateWorkers(lateCount, workerCount int, now time.Time) bool {
	if lateCount < max(minLateWorkers, workerCount/lateWorkerDivisor) {
		return false
	}
	if o.groupLateAt = now; 2*lateCount > workerCount {
		o.majorityLateAt = now
	}
	return true
}

// getHeartbeatTimeout is finite during an overload too, because the evidence for one comes from workers.
func (o *overload) getHeartbeatTimeout(observed *observation, now time.Time) time.Duration {
	switch {
	case now.Sub(o.majorityLateAt) < streampb.HeartbeatTimeout:
		return overloadHeartbeatTimeout
	case observed.hasLateReply && now.Sub(o.groupLateAt) < streampb.HeartbeatTimeout:
		return lateGroupHeartbeatTimeout
	}
	return streampb.HeartbeatTimeout
}

// A worker that lacks CPU time or loses packets sends its heartbeats late again and again, while a restart, a pause or a partition
// delays only one. Such a worker is alive, although its lease may keep expiring between two heartbeats.

// recordHeartbeatGap precedes the update of observed for a heartbeat. It ignores a gap that this manager or its trunk may have caused.
func (w *Witness) recordHeartbeatGap(observed *observation, now time.Time) {
	wasListening := observed.suspendedUntil.IsZero() && !observed.lastSeenAt.Before(w.graceStartedAt) && now.Sub(w.scannedAt) <= maxScanGap
	if wasListening && now.Sub(observed.lastSeenAt) >= lateHeartbeatGap {
		observed.lateHeartbeatsAt = [2]time.Time{now, observed.lateHeartbeatsAt[0]}
	}
}

// isUnresponsive reports whether a worker that has been observed for observedAge has been silent or without a lease for timeout,
// or for as long as an overload explains.
func (o *overload) isUnresponsive(observed *observation, timeout, observedAge time.Duration, now time.Time) bool {
	silenceTimeout, leaseTimeout := timeout, timeout
	if now.Sub(o.forwardingBacklogAt) < forwardingLeaseTimeout {
		leaseTimeout = max(timeout, forwardingLeaseTimeout)
	}
	if earlierAt := observed.lateHeartbeatsAt[1]; !earlierAt.IsZero() && observed.lastSeenAt.Sub(earlierAt) < overloadedWorkerTimeout {
		silenceTimeout, leaseTimeout = max(timeout, overloadedWorkerTimeout), overloadHeartbeatTimeout
	}
	return min(observedAge, now.Sub(observed.lastSeenAt)) >= silenceTimeout || min(observedAge, now.Sub(observed.reachedQuorumAt)) >= leaseTimeout
}
