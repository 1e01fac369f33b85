package witness

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

type scannedWorker struct {
	spec     *api.WorkerSpec
	observed *observation
}

// ScanWorkers compares the workers of committed with their heartbeats. The manager calls it several times a
// second, but only while it is ready. Calls must not overlap.
func (w *Witness) ScanWorkers(committed *state.State, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.scannedAt) > maxScanGap {
		w.graceStartedAt = now
	}
	var silentWorkers, heardWorkers []uint32
	isPastGrace := now.Sub(w.graceStartedAt) >= api.SilenceTimeout
	silenceTimeout := w.getSilenceTimeout(now)
	workers := committed.Fleet()
	for index, spec := range workers.ListWorkers() {
		if index%scanBatchWorkers == 0 {
			w.yieldMutex()
		}
		observed := w.getScannedObservation(index, spec)
		if observed.firstScanAt.IsZero() {
			observed.firstScanAt = now
		}
		silence := now.Sub(observed.heardAt)
		if workers.IsWorkerDown(index) {
			if silence <= recentHeartbeatAge && len(heardWorkers) < MaxReportWorkers {
				heardWorkers = append(heardWorkers, index)
			}
		} else if isPastGrace && min(silence, now.Sub(observed.firstScanAt)) >= silenceTimeout && len(silentWorkers) < MaxReportWorkers {
			silentWorkers = append(silentWorkers, index)
		}
	}
	w.scannedAt, w.silentWorkers, w.heardWorkers = now, silentWorkers, heardWorkers
	if len(w.observations) > workers.CountWorkers() {
		for key := range w.observations {
			if _, found := workers.FindWorkerByKey(key); !found {
				delete(w.observations, key)
				w.scanned = nil
			}
		}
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

// GetLiveness returns the result of the newest scan: the indexes of the workers that are up and silent, and of
// those that are down and heard. It returns none if that scan is outdated.
func (w *Witness) GetLiveness(now time.Time) (silentWorkers, heardWorkers []uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.scannedAt) > maxScanGap {
		return nil, nil
	}
	return w.silentWorkers, w.heardWorkers
}

// RecordOverload notes that the manager's own link may be the cause of any silence at now.
func (w *Witness) RecordOverload(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.overloadedAt = now
}

// getSilenceTimeout is finite during an overload too, because the evidence for one comes from workers.
func (w *Witness) getSilenceTimeout(now time.Time) time.Duration {
	if now.Sub(w.overloadedAt) < api.SilenceTimeout {
		return overloadSilenceTimeout
	}
	return api.SilenceTimeout
}
