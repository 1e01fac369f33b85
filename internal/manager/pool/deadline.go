package pool

import (
	"time"

	"github.com/quorate/quorate/internal/state"
)

// SetClock gives the pool the manager's clock. Without one, no command is overdue. Call it before any other method.
func (p *Pool) SetClock(now func() time.Time) { p.now = now }

// SetClockLead tells the pool by how much the manager's clock is ahead of those that set cluster time.
func (p *Pool) SetClockLead(leadMs int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clockLeadMs = leadMs
}

// usesExpiredRight reports whether command relies on a key or proposal that has expired by this manager's clock, but not yet in the
// cluster time of parent. Such a command waits for fresh clock reports, and then fails. No clock lead applies, because an outage
// can look like one.
func (p *Pool) usesExpiredRight(parent *state.State, command *state.Command) bool {
	return parent.UsesRecentlyExpiredRight(command, p.now().UnixMilli())
}

// isOverdue reports whether the deadline of command has passed in real time, but not yet in the cluster time of
// parent, which stands still during an outage. Such a command waits for fresh clock reports, and then expires.
func (p *Pool) isOverdue(parent *state.State, command *state.Command) bool {
	deadlineAtMs := command.Body.DeadlineAtMs
	return deadlineAtMs >= parent.TimeMs() && deadlineAtMs < p.now().UnixMilli()-p.clockLeadMs
}
