package client

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
)

// logRelays ranks the managers as relays of log requests, so that a slow one does not limit the throughput.
type logRelays struct {
	mutex sync.Mutex
	// lastIndex is the manager that last relayed a valid reply.
	lastIndex int
	// latencies holds the duration of each manager's last request, and measuredAt its end.
	latencies  [certificate.ManagerCount]time.Duration
	measuredAt [certificate.ManagerCount]time.Time
}

// listByLatency returns the managers' indexes, the fastest first. A measurement decays, so a manager that was slow is tried again.
func (r *logRelays) listByLatency() (indexes []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var estimates [certificate.ManagerCount]time.Duration
	for index, latency := range r.latencies {
		estimates[index] = max(minLogRelayLatency, latency-time.Since(r.measuredAt[index])/logLatencyDecayDivisor)
		indexes = append(indexes, (r.lastIndex+index)%certificate.ManagerCount)
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(estimates[left], estimates[right]) })
	return indexes
}

// recordReply records that manager index relayed a valid reply in latency, after those of failedIndexes had failed to.
func (r *logRelays) recordReply(index int, latency time.Duration, failedIndexes []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastIndex, r.latencies[index], r.measuredAt[index] = index, latency, time.Now()
	for _, failedIndex := range failedIndexes {
		r.latencies[failedIndex], r.measuredAt[failedIndex] = logRelayTimeout, time.Now()
	}
}
