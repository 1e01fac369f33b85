package pool

import (
	"time"

	"github.com/quorate/quorate/internal/state"
)

// Quarantine takes a pending command whose execution has panicked out of blocks, forwarding and the leader's deadlines for
// quarantineDuration. The later commands of its session wait with it. It then runs again, because it may have expired or
// been canceled, or the state may have changed.
func (p *Pool) Quarantine(command *state.Command, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending := p.entries[command.ID]
	if pending == nil {
		return
	}
	pending.quarantinedUntil, pending.leaderCopy = now.Add(quarantineDuration), leaderCopy{}
	signer := p.backlogs[command.Signer]
	// The leader omits the rest of the signer's commands from the block in which it finds this one.
	signer.limitedAt = now
	// If the command stops panicking, the leader's own quarantine may end up to quarantineDuration later than this one.
	signer.sessions[command.Session].timedFrom = pending.quarantinedUntil.Add(quarantineDuration)
}

func (e *entry) isQuarantined() bool {
	return !e.quarantinedUntil.IsZero() && time.Now().Before(e.quarantinedUntil)
}
