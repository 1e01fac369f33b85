package model

import "fmt"

// step describes a transition of an honest manager.
type step struct {
	action        string
	manager, view int
	block         blockID
}

func (s step) String() string {
	description := fmt.Sprintf("manager %d, view %d: %s", s.manager, s.view, s.action)
	if s.block != noBlock {
		description += " " + s.block.String()
	}
	return description
}

// forEachStep visits every enabled step and its result. No step is timed: a timeout may expire at any moment.
func (r rules) forEachStep(s state, visit func(step, state)) {
	for manager := range managerCount {
		if manager == r.Byzantine {
			continue
		}
		current := int(s.currentViews[manager])
		for view := current + 1; view <= r.Views+1; view++ {
			r.enterView(s, manager, view, visit)
		}
		if current <= r.Views {
			r.proposeBlock(s, manager, current, visit)
			r.voteForBlock(s, manager, current, visit)
			r.voteToSkip(s, manager, current, visit)
		}
		// The remaining steps are permitted but never owed, so progress must not depend on them.
		if r.byzantineActive && current < r.Views {
			r.voteToSkip(s, manager, current+1, visit)
		}
		for view := current + 1; r.byzantineActive && view <= min(current+2, r.Views); view++ {
			r.proposeEarly(s, manager, view, visit)
		}
		for view := 1; r.byzantineActive && r.LateVotes && view < current; view++ {
			r.voteForBlock(s, manager, view, visit)
		}
	}
}

func (r rules) proposeBlock(s state, manager, view int, visit func(step, state)) {
	if v := &s.views[view]; manager != getLeader(view) || v.parents[0] != noBlock || v.votes[manager] != noVote {
		return
	}
	r.forEachParent(s, view, func(s state, parent blockID) {
		s.views[view].parents[0] = parent
		relayJustification(&s, parent, view)
		visit(step{"proposes a child of", manager, view, parent}, s)
	})
}

// proposeEarly extends the block that manager has voted for in its current view or, after a skip vote, any block that
// justifies that view.
func (r rules) proposeEarly(s state, manager, view int, visit func(step, state)) {
	if v := &s.views[view]; manager != getLeader(view) || v.parents[0] != noBlock || v.votes[manager] != noVote {
		return
	}
	propose := func(s state, parent blockID) {
		s.views[view].parents[0], s.views[view].isEarly = parent, true
		visit(step{"proposes early a child of", manager, view, parent}, s)
	}
	current := int(s.currentViews[manager])
	if vote := s.views[current].votes[manager]; vote == skipVote {
		r.forEachParent(s, current, propose)
	} else if vote != noVote {
		propose(s, vote)
	}
}

func (r rules) voteForBlock(s state, manager, view int, visit func(step, state)) {
	if s.views[view].votes[manager] != noVote {
		return
	}
	r.forEachBlock(s, view, func(s state, block blockID) {
		s.views[view].votes[manager] = block
		visit(step{"votes for", manager, view, block}, s)
	})
}

// voteToSkip covers a timeout, joining two other skip votes, and an early skip vote for a suspect's view.
func (r rules) voteToSkip(s state, manager, view int, visit func(step, state)) {
	hasProposed := manager == getLeader(view) && s.views[view].parents[0] != noBlock
	// A leader may always withdraw its proposal, and owes that only if the proposal cannot be justified.
	isUnjustified := s.views[view].isEarly && !r.isJustified(&s, s.views[view].parents[0], view)
	mayWithdraw := (r.byzantineActive || isUnjustified) && r.Variant != NoSkipAfterProposing
	if s.views[view].votes[manager] != noVote || hasProposed && !mayWithdraw {
		return
	}
	s.views[view].votes[manager] = skipVote
	visit(step{"votes to skip", manager, view, noBlock}, s)
}

func (r rules) enterView(s state, manager, view int, visit func(step, state)) {
	s.currentViews[manager] = uint8(view)
	r.forEachParent(s, view, func(s state, parent blockID) {
		if r.Variant != NoJustificationRelay {
			relayJustification(&s, parent, view)
		}
		vote := &s.views[parent.getView()].votes[manager]
		if parent != genesis && parent.getView() == view-1 && *vote == noVote && r.Variant != NoVoteOnLeaving {
			*vote = parent
			visit(step{"votes for and enters on", manager, view, parent}, s)
			return
		}
		visit(step{"enters on", manager, view, parent}, s)
	})
	previous := &s.views[view-1]
	if r.Variant == EnterOnLaterCertificate && r.hasSkip(&s, view-1) {
		previous.relayedSkip = true
		visit(step{"enters on the previous view's skip certificate alone", manager, view, noBlock}, s)
	}
	if r.Variant == EnterOnUnusableLock {
		const slot = blocksPerView - 1
		block := newBlockID(view-1, slot)
		canWithhold := r.byzantineActive && getLeader(view-1) == r.Byzantine && previous.parents[slot] == noBlock
		if (canWithhold || previous.withheld[slot]) && r.hasLock(&s, block) {
			previous.parents[slot], previous.withheld[slot], previous.relayedLocks[slot] = genesis, true, true
			visit(step{"enters on the withheld", manager, view, block}, s)
		}
	}
}
