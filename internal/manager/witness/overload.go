package witness

import (
	"time"

	"github.com/quorate/quorate/internal/wire/streampb"
)

// A worker drops a stream that carries nothing for 6 s, and cannot open another through an overloaded link. It then
// looks unresponsive although it is healthy. Workers see an overload first, as late replies, and say so in their
// heartbeats. A minority that does postpones only its own evictions. A majority postpones all, as it would by being
// down.

// overload holds when a majority of the workers, and when a large group of them, last had late replies.
type overload struct{ majorityLateAt, groupLateAt time.Time }

// recordLateWorkers reports whether lateCount of workerCount workers extend any timeout.
func (o *overload) recordLateWorkers(lateCount, workerCount int, now time.Time) bool {
	if lateCount < max(minLateWorkers, workerCount/lateWorkerDivisor) {
		return false
	}
	if o.groupLateAt = now; 2*lateCount > workerCount {
		o.majorityLateAt = now
	}
	return true
}

// getHeartbeatTimeout is finite during an overload too, because the evidence for one comes from workers.
func (o *overload) getHeartbeatTimeout(observed *observation, now time.Time) time.Duration {
	switch {
	case now.Sub(o.majorityLateAt) < streampb.HeartbeatTimeout:
		return overloadHeartbeatTimeout
	case observed.hasLateReply && now.Sub(o.groupLateAt) < streampb.HeartbeatTimeout:
		return lateGroupHeartbeatTimeout
	}
	return streampb.HeartbeatTimeout
}
