package report

import (
	"sync"
	"time"
)

// Piggyback lets reports wait for the leader's next block of commands, because a block costs every manager far more
// than a report in it. The wait ends MaxPiggybackDelay after the last such block, so reports never wait in a cluster
// without commands. A nil Piggyback delays nothing.
type Piggyback struct {
	onExpiry func()

	mutex sync.Mutex
	// timer is nil unless reports wait.
	timer *time.Timer
}

// NewPiggyback returns a Piggyback that calls onExpiry when the reports have stopped waiting.
func NewPiggyback(onExpiry func()) *Piggyback { return &Piggyback{onExpiry: onExpiry} }

// RecordCommandBlock records that this manager has proposed a block with commands, and with all pending reports.
func (p *Piggyback) RecordCommandBlock() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer != nil {
		p.timer.Stop()
	}
	p.timer = time.AfterFunc(MaxPiggybackDelay, p.endWait)
}

func (p *Piggyback) endWait() {
	p.mutex.Lock()
	p.timer = nil
	p.mutex.Unlock()
	p.onExpiry()
}

// IsWaiting reports whether a report must not cause a block of its own yet.
func (p *Piggyback) IsWaiting() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.timer != nil
}
