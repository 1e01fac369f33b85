package witness

import (
	"math/bits"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/state/prefetch"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// Liveness is what a report says about workers.
type Liveness struct {
	// UnresponsiveWorkers are up and cannot act, and ResponsiveWorkers are down and can.
	UnresponsiveWorkers, ResponsiveWorkers []uint32
	Conditions                             []*statepb.WorkerCondition
}

type scannedWorker struct {
	spec     *api.WorkerSpec
	observed *observation
}

// ScanWorkers compares the workers of committed with their heartbeats, and reports whether the manager's link is
// overloaded. The manager calls it several times a second, but only while it is ready and the cluster commits.
// Calls must not overlap.
func (w *Witness) ScanWorkers(committed *state.State, now time.Time) (isOverloaded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.scannedAt) > maxScanGap {
		w.graceStartedAt = now
	}
	if height := committed.GetStatusWaitHeight(); height != w.statusWait.height {
		w.statusWait = statusWait{height: height, observedAt: now}
	}
	hasHeardAllWorkers := w.statusWait.height != 0
	var result Liveness
	workers, servingMask, lateCount := committed.Fleet(), committed.GetServingManagerMask(), 0
	backlog := conditionBacklog{ofRemovedWorkers: w.listStopConditions(workers)}
	graceAge := now.Sub(w.graceStartedAt)
	for index, spec := range workers.ListWorkers() {
		if index%scanBatchWorkers == 0 {
			w.yieldMutex()
		}
		w.prefetchObservationAfter(index)
		observed := w.getScannedObservation(index, spec)
		if observed.firstScanAt.IsZero() {
			if observed.firstScanAt = now; observed.lastSeenAt.IsZero() && observed.suspendedUntil.IsZero() {
				observed.suspendedUntil = w.unseenSuspendedUntil
			}
		}
		// A manager that does not reach the cluster either is no fault of the worker. Otherwise a faulty manager could
		// evict any worker, or exclude it from placement, by withholding its replies while an honest manager is down.
		if permitsLease(observed.unresponsiveManagers & servingMask) {
			observed.reachedQuorumAt = now
		}
		observedAge, lastSeenAge := min(graceAge, now.Sub(observed.firstScanAt), now.Sub(observed.suspendedUntil)), now.Sub(observed.lastSeenAt)
		if observed.hasLateReply && lastSeenAge < overloadHeartbeatTimeout {
			lateCount++
		}
		hasHeardAllWorkers = hasHeardAllWorkers &&
			(workers.IsWorkerDown(index) || observed.lastSeenAt.After(w.statusWait.observedAt) && !observed.hasUnreadyRun)
		timeout := w.overload.getHeartbeatTimeout(observed, now)
		if workers.IsWorkerDown(index) {
			if lastSeenAge <= recentHeartbeatAge && permitsLease(observed.unresponsiveManagers) && len(result.ResponsiveWorkers) < validity.MaxReportWorkers {
				result.ResponsiveWorkers = append(result.ResponsiveWorkers, index)
			}
		} else if w.overload.isUnresponsive(observed, timeout, observedAge, now) && len(result.UnresponsiveWorkers) < validity.MaxReportWorkers {
			result.UnresponsiveWorkers = append(result.UnresponsiveWorkers, index)
		}
		if lastSeenAge <= recentHeartbeatAge {
			// A commit, or the expiry of a claim, may have made the state need what the worker has already stated.
			w.enqueueVolumeUpdates(observed)
			if len(observed.withheldExits) > 0 {
				w.enqueueWorker(observed)
			}
		}
		if lastSeenAge <= recentHeartbeatAge && !committed.IsLevel1() && len(backlog.ofWorkers) < maxBacklogConditions {
			lacksLease := !permitsLease(observed.unresponsiveManagers) && timeout == streampb.HeartbeatTimeout &&
				min(observedAge, observed.lastSeenAt.Sub(observed.leaseLostAt), observed.lastSeenAt.Sub(observed.reachedQuorumAt)) >= missingLeaseTimeout
			if condition := observed.findNewCondition(committed, index, lacksLease, now); condition != nil {
				backlog.ofWorkers = append(backlog.ofWorkers, indexedCondition{index, condition})
			}
		}
	}
	result.Conditions = backlog.selectConditions(committed)
	w.scannedAt, w.liveness, w.conditions = now, result, backlog
	w.statusWait.hasHeardAllWorkers = hasHeardAllWorkers
	if len(w.observations) > workers.CountWorkers() {
		for key := range w.observations {
			if _, found := workers.FindWorkerByKey(key); !found {
				delete(w.observations, key)
				w.scanned = nil
			}
		}
	}
	return w.overload.recordLateWorkers(lateCount, workers.CountWorkers(), now)
}

// SuspendTimeout starts the heartbeat timeout of the worker with key at until, unless a heartbeat arrives first. A concentrator without
// a trunk keeps the worker's connection that long, so the worker has no reason to look for another path.
func (w *Witness) SuspendTimeout(key certificate.PublicKey, until time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if observed := w.observations[key]; observed != nil {
		observed.suspendedUntil = until
	}
}

// SuspendUnseenTimeouts is SuspendTimeout for every worker from which no heartbeat has arrived yet.
func (w *Witness) SuspendUnseenTimeouts(until time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unseenSuspendedUntil = until
}

// permitsLease reports whether a quorum remains without the managers in unresponsiveMask.
func permitsLease(unresponsiveMask uint32) bool {
	return bits.OnesCount32(unresponsiveMask) <= certificate.ManagerCount-certificate.Quorum
}

// prefetchObservationAfter overlaps the cache misses of a later worker with the scan of those before it.
func (w *Witness) prefetchObservationAfter(index uint32) {
	const distance = 4
	if next := int(index) + distance; next < len(w.scanned) {
		prefetch.Object(w.scanned[next].observed)
	}
}

// getScannedObservation saves the lookup by key, and its cache misses, while a worker's spec is unchanged.
func (w *Witness) getScannedObservation(index uint32, spec *api.WorkerSpec) *observation {
	if missingCount := int(index) + 1 - len(w.scanned); missingCount > 0 {
		w.scanned = append(w.scanned, make([]scannedWorker, missingCount)...)
	}
	if w.scanned[index].spec != spec {
		w.scanned[index] = scannedWorker{spec, w.getObservation(certificate.PublicKey(spec.Key))}
	}
	return w.scanned[index].observed
}

// GetLiveness returns the result of the newest scan, or nothing if that scan is outdated.
func (w *Witness) GetLiveness(now time.Time) Liveness {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.scannedAt) > maxScanGap {
		return Liveness{}
	}
	return w.liveness
}
