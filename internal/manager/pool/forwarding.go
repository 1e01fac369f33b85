package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// leaderCopy says when a command was sent to the leader of a view. For a large one, that includes its transfer time.
type leaderCopy struct {
	epoch, view uint64
	sentAt      time.Time
}

// SetForwardingBudget makes the pool forward a command only if admitCopy, which charges for it, allows that. A peer drops
// what exceeds its own limit, so a leader must never be timed for such a command. Call it before any other method.
func (p *Pool) SetForwardingBudget(admitCopy func(*state.Command, time.Time) bool) {
	p.admitCopy = admitCopy
}

// HasRunnable reports whether Select would return a command.
func (p *Pool) HasRunnable(parent *state.State, bulkBudget int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, signer := range p.backlogs {
		for key, pending := range signer.sessions {
			if head := p.findProposableHead(parent, key, pending); head != nil && p.mayPropose(head, bulkBudget) {
				return true
			}
		}
	}
	return false
}

// ForwardToLeader returns a few commands that are executable on parent and that the leader of view has not been sent
// yet. oldest is from when it is timed for the first of those that parent still lacks, or zero. That time is no earlier
// than getThrottleEnd, which is until when an honest leader could not have included more commands of a signer, or zero.
// For bulk data and the commands behind it, it is no earlier than bulkTimedFrom.
//
// The leader is not timed for a command before that is forwarded. The signers therefore take turns, or one signer's
// backlog would let it censor the others.
func (p *Pool) ForwardToLeader(
	parent *state.State, view uint64, now, bulkTimedFrom time.Time, getThrottleEnd func(certificate.PublicKey) time.Time,
) (commands []*api.SignedCommand, oldest time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var unsent []unsentCommand
	epoch := parent.Managers().Epoch
	for key, pending := range p.sampleSessions {
		next := p.findHead(parent, key, pending)
		if next == nil {
			continue
		}
		throttleEnd := getThrottleEnd(key.Signer)
		for ; next != nil && next.leaderCopy.isOfView(epoch, view); next = pending.entries[next.command.Body.Sequence+1] {
			if next.leaderCopy.sentAt.Before(throttleEnd) {
				next.leaderCopy.sentAt = throttleEnd
			}
			next.deferLeaderCopy(pending, bulkTimedFrom)
			oldest = getEarlier(oldest, next.leaderCopy.sentAt)
		}
		isDue := next != nil && (next.large == nil || (throttleEnd.Before(now) && p.isDueAtLeader(next, view, now)))
		if isDue {
			unsent = append(unsent, unsentCommand{next, p.backlogs[key.Signer]})
		}
	}
	isNew := func(candidate unsentCommand) bool { return now.Sub(candidate.arrival) < lateCommandAge }
	for len(commands) < maxLeaderCopies {
		if len(commands) >= maxNewLeaderCopies {
			unsent = slices.DeleteFunc(unsent, isNew)
		}
		if len(unsent) == 0 {
			break
		}
		selected := slices.MinFunc(unsent, compareTurns)
		if !p.admitCopy(selected.command, now) {
			unsent = slices.DeleteFunc(unsent, func(other unsentCommand) bool { return other.signer == selected.signer })
			continue
		}
		unsent = slices.DeleteFunc(unsent, func(other unsentCommand) bool { return other == selected })
		selected.signer.lastTurn = p.takeTurn()
		pending := selected.signer.sessions[selected.command.Session]
		selected.leaderCopy = leaderCopy{epoch, view, now.Add(selected.estimateTransferTime())}
		selected.deferLeaderCopy(pending, bulkTimedFrom)
		commands = append(commands, selected.command.Signed)
		oldest = getEarlier(oldest, selected.leaderCopy.sentAt)
		next := pending.entries[selected.command.Body.Sequence+1]
		if next != nil && next.large == nil && selected.large == nil && !next.leaderCopy.isOfView(epoch, view) {
			unsent = append(unsent, unsentCommand{next, selected.signer})
		}
	}
	return commands, oldest
}

// deferLeaderCopy times the leader for e no earlier than for the previous command of its session, nor, if e may be bulk
// data to the leader, before bulkTimedFrom.
func (e *entry) deferLeaderCopy(pending *session, bulkTimedFrom time.Time) {
	previous := pending.entries[e.command.Body.Sequence-1]
	if previous != nil && e.leaderCopy.sentAt.Before(previous.leaderCopy.sentAt) {
		e.leaderCopy.sentAt = previous.leaderCopy.sentAt
	}
	if e.large != nil && e.large.isHeldBack && e.leaderCopy.sentAt.Before(bulkTimedFrom) {
		e.leaderCopy.sentAt = bulkTimedFrom
	}
}

func (c leaderCopy) isOfView(epoch, view uint64) bool { return c.epoch == epoch && c.view == view }

// unsentCommand is the first command of its session that the leader has not been sent.
type unsentCommand struct {
	*entry
	signer *backlog
}

// compareTurns puts the signer first that has waited longest for its turn, and its oldest command.
func compareTurns(left, right unsentCommand) int {
	if left.signer != right.signer {
		return cmp.Compare(left.signer.lastTurn, right.signer.lastTurn)
	}
	return compareArrival(left.entry, right.entry)
}

// takeTurn returns a backlog.lastTurn that follows those of all signers.
func (p *Pool) takeTurn() uint64 {
	p.turnCount++
	return p.turnCount
}

// getEarlier returns the earlier of two times, of which first may be zero for none.
func getEarlier(first, second time.Time) time.Time {
	if first.IsZero() || second.Before(first) {
		return second
	}
	return first
}

// resolveRival removes the pending command with the sequence number of forwarded, if that may have to wait while
// forwarded can run. It reports whether there was such a rival. A peer forwards a command only once, and then times this
// manager until one of the two is in a block.
func (p *Pool) resolveRival(forwarded *state.Command, now time.Time) (hasRival bool) {
	signer := p.backlogs[forwarded.Signer]
	if signer == nil || signer.sessions[forwarded.Session] == nil {
		return false
	}
	rival := signer.sessions[forwarded.Session].entries[forwarded.Body.Sequence]
	if rival == nil {
		return false
	}
	if p.isOverdue(p.committed, forwarded) {
		return true
	}
	isBlocked := rival.isBulk() || p.isOverdue(p.committed, rival.command) ||
		(p.committed.Classify(forwarded) == state.Executable && p.committed.Classify(rival.command) != state.Executable)
	// A command can be blocked later for acknowledging too few results, or when a peer withdraws its announcement.
	order := cmp.Compare(forwarded.Body.AcknowledgedSequence, rival.command.Body.AcknowledgedSequence)
	mayBeBlocked := !IsLarge(forwarded.Signed) && (order > 0 || (order == 0 && rival.large != nil))
	rival.isContested = true
	if isBlocked || mayBeBlocked {
		p.remove(rival.command, now)
	}
	return true
}

// hasForwardingReserve admits a forwarded command beyond the pool's limits if it is executable, or follows a pending
// command of a session that can progress.
func (p *Pool) hasForwardingReserve(signer *backlog, command *state.Command, pending *session) bool {
	if len(signer.sessions) >= forwardedLimitFactor*maxSignerSessions || signer.commandCount >= forwardedLimitFactor*maxSignerCommands ||
		signer.byteCount >= forwardedLimitFactor*maxSignerBytes || p.byteCount >= forwardedLimitFactor*maxBytes {
		return false
	}
	return p.committed.Classify(command) == state.Executable ||
		pending.entries[command.Body.Sequence-1] != nil && p.findHead(p.committed, command.Session, pending) != nil
}

// sampleSessions iterates over at most maxSampledSessions sessions, which the order of maps chooses at random.
func (p *Pool) sampleSessions(yield func(state.SessionKey, *session) bool) {
	remaining := maxSampledSessions
	for _, signer := range p.backlogs {
		share := max(1, maxSampledSessions/len(p.backlogs))
		for key, pending := range signer.sessions {
			if remaining--; remaining < 0 || !yield(key, pending) {
				return
			}
			if share--; share == 0 {
				break
			}
		}
	}
}
