package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A block that carried a large command would delay every block behind it by its transfer time. But the client sends
// the command to all managers anyway. So each manager announces the large commands that it holds, a leader holds one
// back until its peers have announced it, and the block travels without it.

// largeCommand is the additional state of an entry of at least MinLargeCommandBytes.
type largeCommand struct {
	// expectedAt is when the client's upload should have reached every manager.
	expectedAt time.Time
	// isHeldBack is set if the signer's backlog is too large to travel in blocks.
	isHeldBack bool
	// isAwaited is set once a peer has forwarded the command, and so may be timing this manager as the leader.
	isAwaited bool
	// releasers are the peers whose allowance the command counts against.
	releasers     [certificate.ManagerCount]bool
	forwardAt     time.Time
	restoreCounts [certificate.ManagerCount]int
	// needsCopy holds the peers that lacked the command when they were sent its ID as the leader.
	needsCopy [certificate.ManagerCount]bool
}

// recentIDs holds a value for the last maxAnnouncements to 2*maxAnnouncements command IDs that one peer has named.
type recentIDs[Value comparable] struct{ current, previous map[certificate.Hash]Value }

// getValue returns the zero value for an unknown id.
func (r *recentIDs[Value]) getValue(id certificate.Hash) Value {
	return cmp.Or(r.current[id], r.previous[id])
}

func (r *recentIDs[Value]) setValue(id certificate.Hash, value Value) {
	if r.current == nil || len(r.current) >= maxAnnouncements {
		r.current, r.previous = map[certificate.Hash]Value{}, r.current
	}
	r.current[id] = value
}

// IsLarge reports whether command is announced to the peers, and omitted from blocks in transit.
func IsLarge(command *api.SignedCommand) bool { return len(command.Command) >= MinLargeCommandBytes }

// SetBackingOff tells the pool whether the links between the managers are so slow that no large command should travel in a block.
func (p *Pool) SetBackingOff(isBackingOff bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isBackingOff = isBackingOff
}

// markIfLarge completes an entry that has just joined the backlog of signer.
func (p *Pool) markIfLarge(inserted *entry, signer *backlog, now time.Time) {
	if !IsLarge(inserted.command.Signed) {
		return
	}
	signer.largeBytes += len(inserted.command.Signed.Command)
	excessBytes := max(signer.largeBytes-maxInlineSignerBytes, 0)
	expectedAt := now.Add(min(time.Duration(excessBytes)*time.Second/uploadBytesPerSecond, maxUploadDelay))
	if p.isBackingOff {
		expectedAt = now.Add(maxUploadDelay)
	}
	inserted.large = &largeCommand{expectedAt: expectedAt, isHeldBack: excessBytes > 0 || p.isBackingOff, forwardAt: expectedAt.Add(forwardDelay)}
	// An honest leader may lack the command, or hold it back, until then.
	inserted.arrival = expectedAt.Add(maxUploadDelay + 2*forwardingTimeout)
	p.largeEntries[inserted.command.ID] = inserted
}

func (p *Pool) unmarkIfLarge(removed *entry, signer *backlog) {
	if removed.large != nil {
		signer.largeBytes -= len(removed.command.Signed.Command)
		delete(p.largeEntries, removed.command.ID)
		for peer, isReleaser := range removed.large.releasers {
			if isReleaser {
				signer.releasedBytes[peer] -= len(removed.command.Signed.Command)
			}
		}
	}
}

// isBulk reports whether a leader may let e wait, since no follower expects it as soon as a small command.
func (e *entry) isBulk() bool {
	return e.large != nil && e.large.isHeldBack && !slices.Contains(e.large.releasers[:], true) &&
		(!e.isContested || len(e.command.Signed.Command) > maxInlineSignerBytes)
}

// mayPropose reports whether a leader includes the executable command pending in a block with bulkBudget.
func (p *Pool) mayPropose(pending *entry, bulkBudget int) bool {
	return !pending.isBulk() || bulkBudget > 0 && !p.isHeldBack(pending)
}

// isHeldBack reports whether a leader waits for announcements of the bulk command pending: for all three until the upload
// should have ended or a peer awaits it, then for the two that a commit needs, and after forwardingTimeout for none.
func (p *Pool) isHeldBack(pending *entry) bool {
	holderCount, overdue := p.countHolders(pending.command.ID), time.Since(pending.large.expectedAt)
	if overdue < 0 && !pending.large.isAwaited {
		return holderCount < certificate.ManagerCount
	}
	return overdue < forwardingTimeout && holderCount < certificate.Quorum
}

// isDueAtLeader reports whether a follower may now send the leader of view the large command pending, and time it.
// A command that could travel in a block is due at once. Another one is due when its upload should have ended and the
// other followers hold it, of which an honest one has told the leader so.
func (p *Pool) isDueAtLeader(pending *entry, view uint64, now time.Time) bool {
	if !pending.large.isHeldBack {
		return true
	}
	followerCount := p.countHolders(pending.command.ID)
	if p.announced[peerpb.GetLeader(view)].getValue(pending.command.ID) {
		followerCount--
	}
	return followerCount >= certificate.Quorum && now.Sub(pending.large.expectedAt) >= forwardDelay
}

// estimateTransferTime returns how much longer than a small command e may need to reach the leader and return.
func (e *entry) estimateTransferTime() time.Duration {
	size := time.Duration(len(e.command.Signed.Command))
	switch {
	case e.large == nil:
		return 0
	case e.large.isHeldBack:
		return size * time.Second / uploadBytesPerSecond
	}
	return size * time.Second / inlineBytesPerSecond
}

// MarkAwaited notes that peer has forwarded commands. A client must not be able to make this manager, as the leader, hold
// them back for longer than peer waits. So each peer can release a few bytes of each signer without announcements.
func (p *Pool) MarkAwaited(peer int, commands []*state.Command) (isAnyLarge bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, command := range commands {
		pending := p.largeEntries[command.ID]
		if pending == nil || pending.large.releasers[peer] {
			continue
		}
		isAnyLarge, pending.large.isAwaited = true, true
		size, releasedBytes := len(command.Signed.Command), &p.backlogs[command.Signer].releasedBytes[peer]
		// The peer may have seen its earlier commands commit before this manager has.
		if size <= maxInlineSignerBytes && *releasedBytes+size <= 2*maxInlineSignerBytes {
			pending.large.releasers[peer] = true
			*releasedBytes += size
		}
	}
	return isAnyLarge
}

// countHolders includes this manager.
func (p *Pool) countHolders(id certificate.Hash) int {
	holderCount := 1
	for peer := range p.announced {
		if p.announced[peer].getValue(id) {
			holderCount++
		}
	}
	return holderCount
}

// RecordAnnouncements notes which large commands peer holds, and which it does not hold after all.
func (p *Pool) RecordAnnouncements(peer int, held, missing []certificate.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range held {
		p.announced[peer].setValue(id, true)
	}
	for _, id := range missing {
		delete(p.announced[peer].current, id)
		delete(p.announced[peer].previous, id)
		p.cancelOmittedCopy(peer, id)
	}
}

// ListLargeToForward returns the large commands that peer should have announced by now, and has not. It returns each
// at most once for each peer in largeForwardInterval.
func (p *Pool) ListLargeToForward(now time.Time) (commands [certificate.ManagerCount][]*api.SignedCommand) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	byteCount := 0
	for id, pending := range p.largeEntries {
		if byteCount >= maxForwardBytes {
			break
		}
		key, forwardAt := pending.command.Session, pending.large.forwardAt
		if p.countHolders(id) == certificate.ManagerCount-1 {
			// Unless the fourth manager leads, the command commits meanwhile, and its block is the only copy sent.
			forwardAt = forwardAt.Add(forwardingTimeout)
		}
		if now.Before(forwardAt) || p.findHead(p.committed, key, p.backlogs[key.Signer].sessions[key]) == nil {
			continue
		}
		if p.countHolders(id) < certificate.ManagerCount && !p.admitCopy(pending.command, now) {
			continue
		}
		pending.large.forwardAt = now.Add(largeForwardInterval)
		byteCount += len(pending.command.Signed.Command)
		for peer := range commands {
			if !p.announced[peer].getValue(id) {
				commands[peer] = append(commands[peer], pending.command.Signed)
			}
		}
	}
	return commands
}
