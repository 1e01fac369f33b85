package worker

import (
	"time"

	"github.com/quorate/quorate/certificate"
)

// listForwarders returns the managers that confirm heartbeats, if the worker reaches two managers and may not act. One of the two
// may confirm nothing, because it is not ready or faulty. In an outage of the managers, no honest one confirms a heartbeat.
func (a *Agent) listForwarders(target int) (indexes []int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	unresponsive, reachedCount := a.guard.GetUnresponsiveManagers(now), 0
	for index, stream := range a.streams {
		if index != target && stream != nil {
			if reachedCount++; unresponsive&(1<<index) == 0 {
				indexes = append(indexes, index)
			}
		}
	}
	if _, err := a.guard.AuthorizeAction(now); err == nil || reachedCount < certificate.Quorum-1 {
		return nil
	}
	return indexes
}
