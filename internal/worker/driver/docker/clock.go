package docker

import (
	"sync"
	"time"
)

// clockMonitor adds up the steps by which the wall clock is set back.
type clockMonitor struct {
	mutex      sync.Mutex
	measuredAt time.Time
	setback    time.Duration
}

// measureSetback returns the total so far. It misses a step that is undone before the next call.
func (m *clockMonitor) measureSetback() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if !m.measuredAt.IsZero() {
		m.setback += max(0, now.Sub(m.measuredAt)-now.Round(0).Sub(m.measuredAt.Round(0)))
	}
	m.measuredAt = now
	return m.setback
}
