package manager

import (
	"log/slog"
	"sync"
	"time"
)

const (
	// slewDivisor makes a slewedClock that is ahead of the wall clock lose one part in this many.
	slewDivisor = 10
	// A lead over the wall clock above minLoggedClockLead is logged every clockLeadLogInterval.
	minLoggedClockLead   = time.Minute
	clockLeadLogInterval = 10 * time.Minute
)

// slewedClock is the time that a manager gives to its peers, clients and workers. It is the wall clock, unless that is
// behind cluster time, which never goes back. It then continues from cluster time at a lower rate, so that sessions are
// valid and timers fire until the wall clock has caught up.
//
// An honest manager's clock has reached every committed cluster time, so a faulty manager cannot advance this clock.
type slewedClock struct {
	getWallTime      func() time.Time
	getClusterTimeMs func() int64
	logger           *slog.Logger

	mutex sync.Mutex
	// baseTime is a cluster time that had committed at observedAt, of which only the monotonic reading is used.
	baseTime, observedAt time.Time
	loggedAt             time.Time
}

func (c *slewedClock) getTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	elapsed := time.Since(c.observedAt)
	minimum := c.baseTime.Add(elapsed - elapsed/slewDivisor)
	if clusterTime := time.UnixMilli(c.getClusterTimeMs()); c.observedAt.IsZero() || clusterTime.After(minimum) {
		c.baseTime, c.observedAt, minimum = clusterTime, time.Now(), clusterTime
	}
	wallTime := c.getWallTime()
	lead := minimum.Sub(wallTime)
	if lead <= 0 {
		return wallTime
	}
	if lead > minLoggedClockLead && time.Since(c.loggedAt) >= clockLeadLogInterval {
		c.loggedAt = time.Now()
		c.logger.Warn("cluster time is ahead of this host's clock: check the clocks of all managers", "lead", lead)
	}
	return minimum
}

// getClusterTimeMs returns the committed cluster time, or 0 without a state.
func (m *Manager) getClusterTimeMs() int64 {
	if committed := m.states.GetLatest(); committed != nil {
		return committed.State.TimeMs()
	}
	return 0
}
