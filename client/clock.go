package client

import (
	"errors"
	"time"
)

var errClockJumped = errors.New("the managers' clocks have just jumped ahead of this client's")

// clockFilter keeps a short jump of the managers' clocks, which cluster time does not follow, from dating a session. The cluster
// would hold that session's commands until its time had caught up.
type clockFilter struct {
	// leadMs is how far the last accepted clock was ahead of the local one.
	leadMs int64
	// jumpedAt is since when the managers' clocks have been further ahead, or zero.
	jumpedAt time.Time
}

// acceptClock reports whether clockMs, the managers' time at the local time now, may date a command.
func (f *clockFilter) acceptClock(clockMs int64, now time.Time) bool {
	leadMs := clockMs - now.UnixMilli()
	if leadMs-f.leadMs > maxClockJump.Milliseconds() {
		if f.jumpedAt.IsZero() {
			f.jumpedAt = now
		}
		if now.Sub(f.jumpedAt) < clockJumpDelay {
			return false
		}
	}
	*f = clockFilter{leadMs: leadMs}
	return true
}
