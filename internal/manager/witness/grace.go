package witness

import "time"

// RestartGrace makes the scans of the next api.SilenceTimeout report no worker as silent. The manager calls it when the
// silence may be its own fault.
func (w *Witness) RestartGrace(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.graceStartedAt = now
}
