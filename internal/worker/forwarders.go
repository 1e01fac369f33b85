package worker

import (
	"time"

	"github.com/quorate/quorate/certificate"
)

// listForwarders returns the managers that confirm heartbeats if a lease needs exactly one more, such as target. A worker with a
// lease returns none, and so does one in an outage of the managers, which then confirm no heartbeat.
func (a *Agent) listForwarders(target int) (indexes []int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unresponsive := a.guard.GetUnresponsiveManagers(time.Now())
	for index := range certificate.ManagerCount {
		if index != target && unresponsive&(1<<index) == 0 {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) != certificate.Quorum-1 {
		return nil
	}
	return indexes
}
