package witness

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// ScanWorkers compares the workers of committed with their heartbeats. The manager calls it several times a
// second, but only while it is ready.
func (w *Witness) ScanWorkers(committed *state.State, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.scannedAt) > maxScanGap {
		w.graceStartedAt = now
	}
	w.scannedAt = now
	w.silentWorkers, w.heardWorkers = nil, nil
	isPastGrace := now.Sub(w.graceStartedAt) >= api.SilenceTimeout
	workers := committed.Fleet()
	for index, spec := range workers.ListWorkers() {
		observed := w.getObservation(certificate.PublicKey(spec.Key))
		if observed.firstScanAt.IsZero() {
			observed.firstScanAt = now
		}
		silence := now.Sub(observed.heardAt)
		if workers.IsWorkerDown(index) {
			if silence <= recentHeartbeatAge && len(w.heardWorkers) < MaxReportWorkers {
				w.heardWorkers = append(w.heardWorkers, index)
			}
		} else if isPastGrace && min(silence, now.Sub(observed.firstScanAt)) >= api.SilenceTimeout && len(w.silentWorkers) < MaxReportWorkers {
			w.silentWorkers = append(w.silentWorkers, index)
		}
	}
	if len(w.observations) > workers.CountWorkers() {
		for key := range w.observations {
			if _, found := workers.FindWorkerByKey(key); !found {
				delete(w.observations, key)
			}
		}
	}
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
