package model

// Variant changes one rule of the protocol.
type Variant string

// The protocol, and the variants that show why each rule exists.
const (
	Protocol                Variant = "protocol"
	CommitWithTwoVotes      Variant = "commit-with-two-votes"
	SkipWithTwoVotes        Variant = "skip-with-two-votes"
	LeaderCountsInLock      Variant = "leader-counts-in-lock"
	LockWithoutSkipVotes    Variant = "lock-without-skip-votes"
	NoSkipOnThreeBlocks     Variant = "no-skip-on-three-blocks"
	EnterOnLaterCertificate Variant = "enter-on-later-certificate"
	EnterOnUnusableLock     Variant = "enter-on-unusable-lock"
	NoJustificationRelay    Variant = "no-justification-relay"
	NoVoteOnLeaving         Variant = "no-vote-on-leaving"
	NoSkipAfterProposing    Variant = "no-skip-after-proposing"
	NoCheckOfEarlyProposal  Variant = "no-check-of-early-proposal"
)

// rules evaluates the protocol for one behavior of the Byzantine manager.
type rules struct {
	Config
	// byzantineActive means that the Byzantine manager supplies any signature and any block that it can. Otherwise it
	// is silent, and only the steps that honest managers are obliged to take are enabled.
	byzantineActive bool
}

// hasVoted reports whether a vote of manager for expected is available in view.
func (r rules) hasVoted(s *state, view, manager int, expected vote) bool {
	if manager == r.Byzantine {
		return r.byzantineActive
	}
	return s.views[view].votes[manager] == expected
}

func (r rules) countVotes(s *state, view int, expected vote) (count int) {
	for manager := range managerCount {
		if r.hasVoted(s, view, manager, expected) {
			count++
		}
	}
	return count
}

func (r rules) hasCommit(s *state, block blockID) bool {
	count := r.countVotes(s, block.getView(), block)
	return count >= 3 || r.Variant == CommitWithTwoVotes && count == 2
}

// canFormLock reports whether two non-leaders have voted for block or skip. Every commit contains such a pair.
func (r rules) canFormLock(s *state, block blockID) bool {
	view, count := block.getView(), 0
	for manager := range managerCount {
		if manager == getLeader(view) && r.Variant != LeaderCountsInLock {
			continue
		}
		if r.hasVoted(s, view, manager, block) || r.hasVoted(s, view, manager, skipVote) && r.Variant != LockWithoutSkipVotes {
			count++
		}
	}
	return count >= 2
}

func (r rules) canFormSkip(s *state, view int) bool {
	if count := r.countVotes(s, view, skipVote); count >= 3 || r.Variant == SkipWithTwoVotes && count == 2 {
		return true
	}
	// Three different blocks need a Byzantine leader, so that the three non-leaders are the honest managers.
	for slot := range blocksPerView {
		if (rules{Config: r.Config}).countVotes(s, view, newBlockID(view, slot)) == 0 {
			return false
		}
	}
	return r.Variant != NoSkipOnThreeBlocks
}

func (r rules) hasLock(s *state, block blockID) bool {
	return s.views[block.getView()].relayedLocks[block.getSlot()] || r.canFormLock(s, block)
}

func (r rules) hasSkip(s *state, view int) bool {
	return s.views[view].relayedSkip || r.canFormSkip(s, view)
}

// relayJustification records that all honest managers will get the lock of parent and the skip certificates of the
// views between parent and view.
func relayJustification(s *state, parent blockID, view int) {
	if parent != genesis {
		s.views[parent.getView()].relayedLocks[parent.getSlot()] = true
	}
	for between := parent.getView() + 1; between < view; between++ {
		s.views[between].relayedSkip = true
	}
}

// isJustified reports whether the valid block parent has a lock, and each view between it and view a skip certificate.
func (r rules) isJustified(s *state, parent blockID, view int) bool {
	isJustified := parent == genesis || r.hasLock(s, parent)
	for between := parent.getView() + 1; between < view; between++ {
		isJustified = isJustified && r.hasSkip(s, between)
	}
	return isJustified || r.Variant == NoCheckOfEarlyProposal
}

// forEachParent visits each block that a valid block of view can extend, and the state in which an honest manager
// holds that block.
func (r rules) forEachParent(s state, view int, visit func(s state, parent blockID)) {
	for parentView := view - 1; parentView > 0; parentView-- {
		r.forEachBlock(s, parentView, func(s state, block blockID) {
			if r.hasLock(&s, block) {
				visit(s, block)
			}
		})
		if !r.hasSkip(&s, parentView) {
			return
		}
	}
	visit(s, genesis)
}

// forEachBlock visits each valid block of view that an honest manager can obtain, and the state in which one holds it.
// A Byzantine leader's block enters the state only here, when it is first used. A block travels with its justification.
func (r rules) forEachBlock(s state, view int, visit func(s state, block blockID)) {
	for slot, parent := range s.views[view].parents {
		if parent != noBlock && s.views[view].isEarly {
			if r.isJustified(&s, parent, view) {
				s.views[view].isEarly = false
				relayJustification(&s, parent, view)
				visit(s, newBlockID(view, slot))
			}
			return
		}
		if parent != noBlock {
			if !s.views[view].withheld[slot] {
				visit(s, newBlockID(view, slot))
			}
			continue
		}
		if r.byzantineActive && getLeader(view) == r.Byzantine {
			r.forEachParent(s, view, func(s state, parent blockID) {
				s.views[view].parents[slot] = parent
				relayJustification(&s, parent, view)
				visit(s, newBlockID(view, slot))
			})
		}
		return
	}
}

// normalizeState merges states that differ only in whether a certificate was relayed that all can form anyway.
func (r rules) normalizeState(s *state) {
	r.byzantineActive = false
	for view := 1; view <= r.Views; view++ {
		v := &s.views[view]
		v.relayedSkip = v.relayedSkip && !r.canFormSkip(s, view)
		for slot, relayed := range v.relayedLocks {
			v.relayedLocks[slot] = relayed && !r.canFormLock(s, newBlockID(view, slot))
		}
	}
}
