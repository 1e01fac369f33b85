package liar

import (
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// skipSender is the base of the strategies that vote to skip every honest view, and leave no evidence of it.
type skipSender struct{ obstructor }

func (s skipSender) sendSkipVote(to int, vote *api.Vote) {
	s.liar.countAction(UnjustifiedSkipVotes, s.epoch.sendToPeer(to, &api.PeerMessage{Vote: vote}))
}

// sendProposal replaces the manager's own block vote in the parent's lock by the skip vote that the peers already
// hold. The lock stays valid, and no peer sees two votes for one view.
func (s skipSender) sendProposal(to int, block *api.Block, header certificate.Header) {
	block = &api.Block{Header: block.Header, Payload: block.Payload, Justification: block.Justification.CloneVT()}
	votes := block.Justification.GetLock().GetVotes()
	for index, vote := range votes {
		if int(vote.Signer) == s.epoch.signer.Index {
			votes[index] = s.epoch.signer.SignSkipVote(vote.View)
		}
	}
	s.obstructor.sendProposal(to, block, header)
}

// skipFlooder demands a view change in every honest view, thousands of times a second.
type skipFlooder struct {
	skipSender
	voteCount uint64
}

// handleTick alternates between the views for which peers verify and keep votes, and ever more distant ones.
func (f *skipFlooder) handleTick(time.Time) {
	currentView := f.epoch.getView()
	for sentCount := 0; sentCount < skipVotesPerTick; f.voteCount++ {
		view := currentView + f.voteCount/2%(maxViewsAhead+1)
		if f.voteCount%2 == 1 {
			view = currentView + maxViewsAhead + f.voteCount
		}
		if view == 0 || f.epoch.isOwnView(view) {
			continue
		}
		vote := f.epoch.signer.SignSkipVote(view)
		for _, index := range f.epoch.listPeers() {
			f.sendSkipVote(index, vote)
		}
		sentCount++
	}
}

// framer makes each next leader look slow. It lets the two other peers finish a view first, so that their timers run
// while the next leader still waits: they alone get its blocks, and its early skip votes, which halve a lock. The same
// skip votes second any suspicion of an honest leader.
type framer struct {
	skipSender
	mutex sync.Mutex
	// skippedView is the highest view for which skip votes have been sent.
	skippedView uint64
}

func (f *framer) sendProposal(to int, block *api.Block, header certificate.Header) {
	if to == certificate.GetLeader(header.View+1) {
		f.liar.countAction(WithheldBlocks, 1)
		return
	}
	f.skipSender.sendProposal(to, block, header)
}

func (f *framer) sendVote(to int, vote *api.Vote) {
	f.sendEarlySkipVotes()
	if to != certificate.GetLeader(vote.View+1) || !f.epoch.areAllPeersVoting() {
		f.skipSender.sendVote(to, vote)
	}
}

func (f *framer) handleTick(time.Time) { f.sendEarlySkipVotes() }

func (f *framer) sendEarlySkipVotes() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	currentView := f.epoch.getView()
	// The manager may have sent a true vote in the current view before the behavior began.
	for view := max(f.skippedView, currentView) + 1; view <= currentView+certificate.ManagerCount; view++ {
		if f.skippedView = view; f.epoch.isOwnView(view) {
			continue
		}
		vote := f.epoch.signer.SignSkipVote(view)
		for _, index := range f.epoch.listPeers() {
			if index != certificate.GetLeader(view+1) {
				f.sendSkipVote(index, vote)
			}
		}
	}
}
