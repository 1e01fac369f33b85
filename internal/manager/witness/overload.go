package witness

import (
	"time"

	"github.com/quorate/quorate/api"
)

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
