package pool

import (
	"cmp"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// Two commands with the same session and sequence number conflict, and only a signer that equivocates sends any. A
// follower forwards its command once, and then times the leader until one of the two is in a block. So the leader keeps
// the command that can run whenever the other can, and does not let that one wait for announcements or for its expiry.

// resolveConflict removes the pending command that conflicts with forwarded, if forwarded is the one to keep.
// It reports whether there was one.
func (p *Pool) resolveConflict(forwarded *state.Command, now time.Time) (hasConflict bool) {
	signer := p.backlogs[forwarded.Signer]
	if signer == nil || signer.sessions[forwarded.Session] == nil {
		return false
	}
	conflicting := signer.sessions[forwarded.Session].entries[forwarded.Body.Sequence]
	if conflicting == nil {
		return false
	}
	conflicting.isContested = true
	if p.compareConflictingCommands(forwarded, conflicting.command) < 0 {
		p.remove(conflicting.command, now)
	}
	return true
}

// compareConflictingCommands puts the command first that fewer conditions can block. One that acknowledges fewer
// results can be blocked by the limit on stored results, and a larger one by the byte budget.
func (p *Pool) compareConflictingCommands(left, right *state.Command) int {
	countObstacles := func(command *state.Command) int {
		lacksTimestamp := p.findPeerTimestamp(command.ID).isMissing(p.committed, command)
		return lo.Count([]bool{p.committed.Classify(command) != state.Executable, p.needsUpload(command), lacksTimestamp}, true)
	}
	return cmp.Or(
		cmp.Compare(countObstacles(left), countObstacles(right)),
		cmp.Compare(right.Body.AcknowledgedSequence, left.Body.AcknowledgedSequence),
		cmp.Compare(p.committed.GetChargedBytes(left), p.committed.GetChargedBytes(right)),
	)
}

// needsUpload reports whether command is too large to travel in a block, and too few managers hold it for a commit.
func (p *Pool) needsUpload(command *state.Command) bool {
	return len(command.Signed.Command) > maxInlineSignerBytes && p.countHolders(command.ID) < certificate.Quorum
}

// findProposableHead is findHead for a leader. A follower does not use it: the leader may not know of the conflict.
func (p *Pool) findProposableHead(parent *state.State, key state.SessionKey, pending *session) *entry {
	nextSequence, _ := parent.GetSessionProgress(key)
	if head := pending.entries[nextSequence]; head == nil ||
		head.isContested && !head.isQuarantined() && parent.Classify(head.command) == state.Executable && !p.usesExpiredRight(parent, head.command) {
		return head
	}
	return p.findHead(parent, key, pending)
}
