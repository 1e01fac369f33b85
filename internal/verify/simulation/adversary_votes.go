package simulation

import (
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// maxForgedSkips limits the skip certificates in a justification of the adversary.
const maxForgedSkips = 40

func (a *adversary) reactToVote(honest *peerpb.Vote) {
	sim, view, plan := a.simulator, honest.View, a.getPlan(honest.View)
	for later := view + 1; later <= view+1+consensus.MaxEarlySkips && !plan.hasSeenVote; later++ {
		if sim.drawChance(a.strategy.skipEarly) {
			a.sendComplaints(later)
		}
	}
	for later := view; later <= view+consensus.MaxEarlySkips && !plan.hasSeenVote && a.strategy.skipsAll; later++ {
		a.sendEach(consensus.AllManagers, 0, func() *peerpb.PeerMessage { return &peerpb.PeerMessage{Vote: a.signer.SignSkipVote(later)} })
	}
	plan.hasSeenVote = true
	if len(honest.Checkpoint) != 0 {
		named := a.recordBlock(&peerpb.Block{Header: honest.Header})
		if plan.remainingVotes--; plan.remainingVotes <= 0 {
			a.sendComplaints(view)
		} else if len(named.votes) == 1 {
			a.sendEach(plan.voteTo, 0, func() *peerpb.PeerMessage { return &peerpb.PeerMessage{Vote: a.signBlockVote(named)} })
		}
		if named.IsOpen && !a.drawCorruption() {
			return
		}
	}
	a.sendEach(a.drawPeers(a.strategy.close), a.drawDelay(), func() *peerpb.PeerMessage {
		if sim.drawChance(0.3) {
			// The copy may overtake the original.
			return &peerpb.PeerMessage{Vote: a.replaceAttachments(honest)}
		}
		return &peerpb.PeerMessage{Vote: a.signClosingVote(view, a.drawBlock(view))}
	})
	a.sendEach(a.drawPeers(a.strategy.certify), a.drawDelay(), func() *peerpb.PeerMessage {
		sim.counts["adversary: certificate"]++
		if base := a.drawBlock(view); base != nil {
			return &peerpb.PeerMessage{Justification: a.buildJustification(base, view+1)}
		}
		return forge.BuildSkip(view, a.drawVotes(view, nil, certificate.Quorum))
	})
}

func (a *adversary) sendComplaints(view uint64) {
	if plan := a.getPlan(view); !plan.hasComplained {
		plan.hasComplained = true
		a.sendEach(plan.complainTo, a.drawDelay(), func() *peerpb.PeerMessage { return a.buildComplaint(view) })
	}
}

func (a *adversary) buildComplaint(view uint64) *peerpb.PeerMessage {
	signVote := drawElement(a.simulator, a.signer.SignComplaint, a.signer.SignComplaint, a.signer.SignSkipVote)
	return forge.BuildComplaint(signVote(view))
}

// drawBlock returns a block of view, often a recent one, or nil, which stands for a skip.
func (a *adversary) drawBlock(view uint64) *archivedBlock {
	blocks := a.getView(a.getEpoch(), view).blocks
	if len(blocks) == 0 || a.simulator.drawChance(0.25) {
		return nil
	}
	return drawElement(a.simulator, blocks[max(0, len(blocks)-drawElement(a.simulator, 4, len(blocks))):]...)
}

// signBlockVote signs the true outcome of target if an honest vote has shown it and the strategy allows a commit, and
// otherwise a false one.
func (a *adversary) signBlockVote(target *archivedBlock) *peerpb.Vote {
	checkpoint := certificate.Checkpoint{ClusterID: target.ClusterID, Epoch: target.Epoch, View: target.View, Height: target.Height, BlockHash: target.hash}
	if len(target.votes) > 0 && !a.strategy.hidesCommits {
		checkpoint = lo.Must(certificate.DecodeCheckpoint(target.votes[0].Checkpoint))
	}
	return a.signer.SignBlockVote(checkpoint, target.message.Header)
}

// signClosingVote closes view on target, or on no block if that is nil.
func (a *adversary) signClosingVote(view uint64, target *archivedBlock) *peerpb.Vote {
	switch {
	case target == nil:
		return a.signer.SignSkipVote(view)
	case a.drawCorruption():
		if other := a.drawRecentBlock(); other != nil {
			target = other
		}
	case !target.IsOpen:
		return a.replaceAttachments(a.signBlockVote(target))
	}
	return a.replaceAttachments(a.signer.SignViewChange(view, target.message.Header))
}

// buildCommit adds the adversary's vote to two honest ones for target. It returns nil if target is nil or lacks them, or
// if the strategy hides commits.
func (a *adversary) buildCommit(target *archivedBlock) *api.CommitCertificate {
	if target == nil || a.strategy.hidesCommits || len(target.votes) < certificate.Quorum-1 {
		return nil
	}
	if target.commit == nil {
		target.commit = forge.CompleteCommit(a.signer, target.votes[0], target.votes[1])
	}
	return target.commit
}

// replaceAttachments returns vote with any commit certificate of its view, or none, and the ancestors that this requires.
func (a *adversary) replaceAttachments(vote *peerpb.Vote) *peerpb.Vote {
	if vote.Header == nil {
		return vote
	}
	named, anchor := a.recordBlock(&peerpb.Block{Header: vote.Header}), a.drawBlock(vote.View)
	replaced := &peerpb.Vote{Signer: vote.Signer, View: vote.View, Checkpoint: vote.Checkpoint, Signature: vote.Signature, Header: vote.Header, Commit: a.buildCommit(anchor)}
	for parent := a.blocks[named.ParentHash]; parent != nil && parent.View == named.View && (replaced.Commit == nil || parent.Height > anchor.Height); parent = a.blocks[parent.ParentHash] {
		replaced.Ancestors = append(replaced.Ancestors, parent.message.Header.Header)
	}
	if a.drawCorruption() {
		replaced.Ancestors = replaced.Ancestors[:len(replaced.Ancestors)/2]
	}
	slices.Reverse(replaced.Ancestors)
	return replaced
}

// drawVotes returns up to count closing votes of view: honest ones, and often the adversary's for target.
func (a *adversary) drawVotes(view uint64, target *archivedBlock, count int) []*peerpb.Vote {
	sim := a.simulator
	votes := slices.Clone(a.getView(a.getEpoch(), view).closingVotes)
	if target != nil && a.drawCorruption() {
		votes = slices.Clone(target.votes)
	}
	sim.random.Shuffle(len(votes), func(first, second int) { votes[first], votes[second] = votes[second], votes[first] })
	votes = votes[:min(len(votes), count-drawElement(sim, 0, 1, 1))]
	for index, vote := range votes {
		if sim.drawChance(0.5) {
			votes[index] = a.replaceAttachments(vote)
		}
	}
	own, isRepeated := a.signClosingVote(view, target), a.drawCorruption()
	for isFirst := true; len(votes) < count && (isFirst || isRepeated); isFirst = false {
		votes = append(votes, own)
	}
	return votes
}

// buildJustification claims that view may extend base, with any kind of lock.
func (a *adversary) buildJustification(base *archivedBlock, view uint64) *peerpb.Justification {
	sim, built := a.simulator, &peerpb.Justification{View: min(view, base.View+1+maxForgedSkips)}
	switch kind, isLast := sim.random.IntN(3), !base.IsOpen || a.drawCorruption(); {
	case kind == 0 && isLast && a.buildCommit(base) != nil:
		built.Commit, built.CommitHeader = base.commit, base.message.Header
	case kind <= 1 && isLast:
		built.Lock = &peerpb.Lock{Header: base.message.Header, Votes: a.drawVotes(base.View, drawElement(sim, base, nil), certificate.Quorum-1)}
	default:
		built.ClosingVotes = a.drawVotes(base.View, base, certificate.Quorum)
	}
	for skipped := base.View + 1; skipped < built.View; skipped++ {
		votes := a.drawVotes(skipped, nil, certificate.Quorum)
		if len(votes) < certificate.Quorum || a.drawCorruption() {
			built.View = skipped
			break
		}
		built.Skips = append(built.Skips, &peerpb.SkipCertificate{Votes: votes})
	}
	return built
}
