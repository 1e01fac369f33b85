package witness

import (
	"slices"

	"github.com/quorate/quorate/certificate"
)

// AreTasksLive reports whether each of taskIDs has started and not exited, according to the worker with key.
func (w *Witness) AreTasksLive(key certificate.PublicKey, taskIDs []uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	observed := w.observations[key]
	return observed != nil && !slices.ContainsFunc(taskIDs, func(id uint64) bool {
		_, isLive := observed.liveTasks[id]
		return !isLive
	})
}
