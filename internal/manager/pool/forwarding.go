package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// leaderCopy says when a command was sent to the leader of a view. For a large one, that includes its transfer time.
type leaderCopy struct {
	epoch, view uint64
	sentAt      time.Time
	// isOmitted is set if the leader was sent only the ID of the command.
	isOmitted bool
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
			if head := p.findProposableHead(parent, key, pending); head != nil && p.mayPropose(head, bulkBudget) &&
				!head.peerTimestamp.isMissing(parent, head.command) {
				return true
			}
		}
	}
	return false
}

// ForwardToLeader returns a few commands that are executable on parent and that the leader of view has not been sent
// yet. oldest is from when it is timed for the first of those that parent still lacks, or zero. That time restarts
// while isThrottled says that a signer's commands may have to wait, and as far as the limits of blocks excuse the leader.
//
// The leader is not timed for a command before that is forwarded. The signers therefore take turns, or one signer's
// backlog would let it censor the others. The time of a call does not depend on the length of the sessions.
func (p *Pool) ForwardToLeader(
	parent *state.State, view uint64, now time.Time, isThrottled func(certificate.PublicKey) bool,
) (commands []*api.SignedCommand, oldest time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var unsent []*entry
	p.timestamps.forwarded = nil
	epoch := parent.Managers().Epoch
	recordTime := func(sentAt time.Time) {
		if oldest.IsZero() || sentAt.Before(oldest) {
			oldest = sentAt
		}
	}
	for key, pending := range p.sampleSessions {
		next := p.findHead(parent, key, pending)
		if next != nil && next.stampedView != (epochView{epoch, view}) && parent.GetTimestampDeadline(next.command) != 0 {
			// The command may have been sent before it needed a timestamp.
			next.leaderCopy = leaderCopy{}
		}
		if next != nil && next.leaderCopy.isOfView(epoch, view) {
			if isThrottled(key.Signer) {
				pending.timedFrom = lo.Latest(pending.timedFrom, now)
			}
			// The later commands of a session are timed no sooner than its first.
			pending.timedFrom = lo.Latest(pending.timedFrom, p.getExcuseEnd(next))
			recordTime(lo.Latest(next.leaderCopy.sentAt, pending.timedFrom))
			next = pending.findUnsent(next)
		}
		isDue := next != nil && (next.large == nil || (!isThrottled(next.command.Signer) && p.isDueAtLeader(next, view, now)))
		if isDue {
			unsent = append(unsent, next)
		}
	}
	for len(unsent) > 0 && len(commands) < maxLeaderCopies {
		selected := slices.MinFunc(unsent, p.compareTurns)
		command, signer := selected.command, p.backlogs[selected.command.Signer]
		isAdmitted := p.admitCopy(command, now)
		unsent = slices.DeleteFunc(unsent, func(other *entry) bool {
			return other == selected || !isAdmitted && other.command.Signer == command.Signer
		})
		if !isAdmitted {
			continue
		}
		p.turnCount++
		signer.lastTurn = p.turnCount
		sentAt, pending := now.Add(selected.estimateTransferTime()), signer.sessions[command.Session]
		// A command waits for a large one before it.
		if previous := pending.entries[command.Body.Sequence-1]; previous != nil && previous.leaderCopy.sentAt.After(sentAt) {
			sentAt = previous.leaderCopy.sentAt
		}
		selected.leaderCopy, commands = leaderCopy{epoch: epoch, view: view, sentAt: sentAt}, append(commands, command.Signed)
		pending.unsentSequence = command.Body.Sequence + 1
		p.timestamps.forwarded = append(p.timestamps.forwarded, selected)
		recordTime(sentAt)
	}
	return commands, oldest
}

func (c leaderCopy) isOfView(epoch, view uint64) bool { return c.epoch == epoch && c.view == view }

// findUnsent returns the first command after head that the leader who holds head has not been sent. It returns nil if
// there is none, or if the next call has to continue the search.
func (s *session) findUnsent(head *entry) *entry {
	s.unsentSequence = max(s.unsentSequence, head.command.Body.Sequence+1)
	for range maxSkippedCopies {
		next := s.entries[s.unsentSequence]
		if next == nil || !next.leaderCopy.isOfView(head.leaderCopy.epoch, head.leaderCopy.view) {
			return next
		}
		s.unsentSequence++
	}
	return nil
}

// compareTurns puts the signer first that has waited longest for its turn, and then the older command.
func (p *Pool) compareTurns(left, right *entry) int {
	return cmp.Or(cmp.Compare(p.backlogs[left.command.Signer].lastTurn, p.backlogs[right.command.Signer].lastTurn), compareArrival(left, right))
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
