package witness

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// A worker drops a stream that carries nothing for 6 s, and cannot open another through an overloaded link. It then
// looks unresponsive although it is healthy. Workers see an overload first, as late replies, and say so in their
// heartbeats. A minority that does postpones only its own evictions. A majority postpones all, as it would by being
// down.

// overload holds when a majority of the workers, and when a large group of them, last had late replies, and when
// workers last had to wait for this manager to forward their connections.
type overload struct{ majorityLateAt, groupLateAt, forwardingBacklogAt time.Time }

// RecordForwardingBacklog notes that this manager has refused the worker with key a forwarded connection, for the rate of all workers.
// That worker backs off, and the handshakes of others may be waiting too, so their missing leases are no fault of theirs.
func (w *Witness) RecordForwardingBacklog(key certificate.PublicKey, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.overload.forwardingBacklogAt = now
	if observed := w.observations[key]; observed != nil {
		observed.forwardingRefusedAt = now
	}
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
// delays only one. Such a worker is alive, although its lease may keep expiring between two heartbeats. A worker whose link keeps
// failing is late too, so the longer heartbeat timeout covers only one outage in minOutageInterval.

// recordHeartbeatGap precedes the update of observed for a heartbeat. It ignores a gap that this manager or its trunk may have caused.
// A gap on a forwarded stream extends no timeout, because a faulty forwarder can cause it.
func (w *Witness) recordHeartbeatGap(observed *observation, isForwarded bool, now time.Time) {
	if !observed.suspendedUntil.IsZero() || observed.lastSeenAt.Before(w.graceStartedAt) || now.Sub(w.scannedAt) > maxScanGap {
		return
	}
	gap := now.Sub(observed.lastSeenAt)
	if gap >= lateHeartbeatGap && !isForwarded {
		observed.lateHeartbeatsAt = [2]time.Time{now, observed.lateHeartbeatsAt[0]}
	}
	if gap >= streampb.HeartbeatTimeout {
		observed.outageEndedAt = now
	}
}

// isUnresponsive reports whether a worker that has been observed for observedAge has been silent or without a lease for timeout,
// or for as long as an overload explains.
func (o *overload) isUnresponsive(observed *observation, timeout, observedAge time.Duration, now time.Time) bool {
	silenceTimeout, leaseTimeout := timeout, timeout
	if now.Sub(o.forwardingBacklogAt) < streampb.HeartbeatTimeout || isWithin(observed.forwardingRefusedAt, now, forwardingLeaseTimeout) {
		leaseTimeout = max(timeout, forwardingLeaseTimeout)
	}
	if isWithin(observed.lateHeartbeatsAt[1], observed.lastSeenAt, overloadedWorkerTimeout) {
		leaseTimeout = overloadHeartbeatTimeout
		if !isWithin(observed.outageEndedAt, observed.lastSeenAt, minOutageInterval) {
			silenceTimeout = max(timeout, overloadedWorkerTimeout)
		}
	}
	return min(observedAge, now.Sub(observed.lastSeenAt)) >= silenceTimeout || min(observedAge, now.Sub(observed.reachedQuorumAt)) >= leaseTimeout
}

// isWithin reports whether start is set, and less than interval before end. It saves a scan the slow subtraction of a zero time.
func isWithin(start, end time.Time, interval time.Duration) bool {
	return !start.IsZero() && end.Sub(start) < interval
}
