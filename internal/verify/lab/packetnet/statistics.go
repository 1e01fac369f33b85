package packetnet

import (
	"sync/atomic"
	"time"
)

type counters struct {
	lost, overflowed atomic.Int64
	lateness         [latenessBucketCount]atomic.Int64
}

// Statistics counts packets, and states how accurately they were delayed.
type Statistics struct {
	// Lost packets were dropped at random, and Overflowed ones by a full queue.
	Delivered, Lost, Overflowed int64
	// Lateness is the time from when a packet was due until the receiving kernel had processed it.
	MedianLateness, P99Lateness time.Duration
}

// TakeStatistics returns the statistics of the time since its last call.
func (n *Network) TakeStatistics() (statistics Statistics) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	lateness := make([]int64, latenessBucketCount)
	for _, host := range n.hosts {
		statistics.Lost += host.counters.lost.Swap(0)
		statistics.Overflowed += host.counters.overflowed.Swap(0)
		for bucket := range lateness {
			count := host.counters.lateness[bucket].Swap(0)
			lateness[bucket] += count
			statistics.Delivered += count
		}
	}
	findQuantile := func(fraction float64) time.Duration {
		bucket := 0
		for remaining := fraction * float64(statistics.Delivered); remaining > 0; bucket++ {
			remaining -= float64(lateness[bucket])
		}
		return time.Duration(bucket) * latenessResolution
	}
	statistics.MedianLateness, statistics.P99Lateness = findQuantile(0.5), findQuantile(0.99)
	return statistics
}
