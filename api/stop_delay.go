package api

import "time"

// StopHoldFeatureLevel is the first level at which a worker may extend a default stop delay, because the managers' timers allow for it.
const StopHoldFeatureLevel = 6

// MaxDefaultStopDelay bounds that extension. It covers a sender and a replacement's worker that learn of changes as late as
// their leases permit, one after the other.
const MaxDefaultStopDelay = 10 * time.Second

// HasExtensibleStopDelay reports whether workers forward connections to a task with t, and t leaves the stop delay to its worker.
func (t *TaskSpec) HasExtensibleStopDelay() bool {
	if !t.IsContainer() || t.StopDelayMs != nil {
		return false
	}
	for _, port := range t.Ports {
		if port.Ingress != 0 {
			return true
		}
	}
	return len(t.Networks) > 0
}
