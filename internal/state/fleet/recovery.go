package fleet

import "github.com/quorate/quorate/api"

// Workers that failed together return one after another. Without a new grace period, the first to return would receive
// the replacements of the tasks on all the others.

// recovery is the end of a shared outage. Until endClockMs, no worker that the outage affected is evicted.
type recovery struct {
	startClockMs, endClockMs int64
	// graceMs is how long the recovery lasts after each return of an affected worker.
	graceMs int64
}

func (f *Fleet) isRecovering() bool { return f.clockMs < f.recovery.endClockMs }

// getFirstUnaffectedClockMs returns the lowest evictionClockMs of a worker that the recovery does not protect.
// An outage marks workers down for up to one heartbeat timeout after its end.
func (f *Fleet) getFirstUnaffectedClockMs() int64 {
	if !f.isRecovering() {
		return 0
	}
	return f.recovery.startClockMs + recoveryGraceMs + evictionDelayMs
}

// awaitsRecovery reports whether the recovery postpones the eviction of w, which is down.
func (f *Fleet) awaitsRecovery(w *worker) bool {
	return w.evictionClockMs < f.getFirstUnaffectedClockMs()
}

// beginRecovery gives every worker that is down a full grace period from now.
func (f *Fleet) beginRecovery() {
	if f.isLevel1() {
		return
	}
	if !f.isRecovering() {
		f.recovery.graceMs = recoveryGraceMs
	}
	f.recovery.startClockMs, f.recovery.endClockMs = max(f.recovery.startClockMs, f.clockMs), f.clockMs+f.recovery.graceMs
}

// beginRestoreRecovery allows for the time that it takes to point each worker at the restored cluster.
func (f *Fleet) beginRestoreRecovery() {
	if !f.isLevel1() {
		f.recovery = recovery{startClockMs: f.clockMs + recoveryGraceMs, endClockMs: f.clockMs + restoreGraceMs, graceMs: restoreGraceMs}
	}
}

// recordReturn begins or extends the recovery of the workers that failed together with returning, which is still down.
// A worker extends a recovery only from the outage itself, so one that keeps failing cannot postpone evictions.
func (f *Fleet) recordReturn(returning *worker) {
	isAffected := f.awaitsRecovery(returning)
	if isAffected {
		f.recovery.endClockMs = f.clockMs + f.recovery.graceMs
	}
	if f.isLevel1() || f.totals.downWorkers == 1 || isAffected && !returning.evicted {
		return
	}
	var peers []*worker
	for _, w := range f.workers.Ascend(0) {
		distanceMs := w.evictionClockMs - returning.evictionClockMs
		if w.down && w != returning && !w.isDraining() && max(distanceMs, -distanceMs) <= evictionDelayMs {
			peers = append(peers, w)
		}
	}
	for _, w := range peers {
		f.beginRecovery()
		if w.evicted {
			// The review cancels each replacement that has found no worker so far.
			next := w.workerStatus
			next.evicted = false
			if next.reviewCause == nil {
				next.reviewCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: returning.spec.GetName()}
			}
			f.setWorkerStatus(f.editWorker(w.index), next)
		}
	}
}

// mayKeepTasks reports whether the tasks on w need no replacement so far.
func (f *Fleet) mayKeepTasks(w *worker) bool {
	return w.keepsTasks() || w.awaitsEviction() && !w.isDraining() && f.awaitsRecovery(w)
}
