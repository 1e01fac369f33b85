package witness

import (
	"time"

	"github.com/quorate/quorate/certificate"
)

// RecordDuplicateAgent notes that two agents with one instance ID use key.
func (w *Witness) RecordDuplicateAgent(key certificate.PublicKey, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.getObservation(key).duplicateSeenAt = now
}
