package pool

import (
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// The limits of a block can make an honest leader postpone a command, so a follower then restarts the leader's time for
// it. The signer's own commands excuse any delay. Those of other signers may come from keys that collude with the leader,
// so they excuse at most maxDisplacementTime.

// displacementTimes holds until when other signers may have left no room for a command of each kind.
type displacementTimes struct{ small, large, bulk time.Time }

// BlockUsage says which limits a valid block has reached.
type BlockUsage struct {
	// SaturatedSigners have reached their limit for one block.
	SaturatedSigners []certificate.PublicKey
	// IsFull means that another command may not have fitted. IsFullOfSmallCommands means that the small ones among the first
	// commands of its signers fill it, which Select takes before all others.
	IsFull, IsFullOfSmallCommands bool
}

// RecordBlock records that this manager has executed a block with commands at now.
func (p *Pool) RecordBlock(commands []*state.Command, usage BlockUsage, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range usage.SaturatedSigners {
		if signer := p.backlogs[key]; signer != nil {
			signer.limitedAt = now
		}
	}
	for _, command := range commands {
		if !usage.IsFull && !IsLarge(command.Signed) {
			continue
		}
		if signer := p.backlogs[command.Signer]; signer != nil && usage.IsFull {
			signer.limitedAt, signer.servedAt = now, now
		} else if signer != nil {
			signer.servedAt = now
		}
	}
	if usage.IsFull {
		p.displaced.large = now
	}
	if usage.IsFullOfSmallCommands {
		p.displaced.small = now
	}
}

// RecordFullBulkWindow records that the uncommitted blocks leave no room for a bulk command at now. The leader may see them
// commit later than this manager.
func (p *Pool) RecordFullBulkWindow(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.displaced.bulk = now.Add(forwardDelay)
}

// getExcuseEnd returns until when the limits of blocks excuse a leader that has been sent pending.
func (p *Pool) getExcuseEnd(pending *entry) time.Time {
	signer, displacedUntil := p.backlogs[pending.command.Signer], p.displaced.small
	if pending.large != nil {
		displacedUntil = p.displaced.large
		if pending.large.isHeldBack {
			displacedUntil = lo.Latest(displacedUntil, p.displaced.bulk)
		}
	}
	turnDueAt := lo.Latest(pending.leaderCopy.sentAt, signer.servedAt).Add(maxDisplacementTime)
	return lo.Latest(signer.limitedAt, lo.Earliest(displacedUntil, turnDueAt))
}
