package consensus

import (
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// One complaint does not end a view, so a leader can starve one follower. The other two then pass on what the leader
// sends them, which saves that follower's region a fetch and the wait for a third vote.

// listStarvedPeers returns the followers that have complained about the current view and, for a message that isSmall,
// those that the policy names.
func (c *Core) listStarvedPeers(current *round, isSmall bool) (starved PeerSet) {
	if current.view != c.view || c.getLeader() == c.self || !c.isVoting {
		return 0
	}
	for peer, complaint := range current.complaints {
		if complaint != nil || (isSmall && c.policy.NeedsEcho(c.now, peer)) {
			starved |= SelectPeer(peer)
		}
	}
	return starved &^ SelectPeer(c.getLeader()) &^ SelectPeer(c.self)
}

// echoBlock passes on target, for which this manager is voting, to the starved peers that have not voted for it.
func (c *Core) echoBlock(current *round, target *block) {
	voted := current.findSlot(target.Height)
	c.pushToNonVoters(c.listStarvedPeers(current, len(target.payload) <= maxEchoBytes), voted, target)
	c.echoLeaderVote(current, voted)
}

// echoVotedChain passes on the blocks that this manager had voted for before a peer's complaint arrived. Its closing vote
// may make them the base, which that peer would otherwise have to fetch before the next view.
func (c *Core) echoVotedChain(current *round) {
	recipients := c.listStarvedPeers(current, false)
	for _, own := range current.own.blockVotes {
		voted, target := current.findSlot(own.header.Height), c.blocks[own.header.hash]
		if voted != nil && target.isValid() {
			c.pushToNonVoters(recipients, voted, target)
		}
	}
}

func (c *Core) pushToNonVoters(recipients PeerSet, voted *slot, target *block) {
	for peer, vote := range voted.votes {
		if recipients.Contains(peer) && vote == nil && peer != target.source && !target.pushedTo.Contains(peer) {
			target.pushedTo |= SelectPeer(peer)
			c.pushBlock(peer, target)
		}
	}
}

// echoLeaderVote passes on the leader's vote for target once the block is valid.
func (c *Core) echoLeaderVote(current *round, target *slot) {
	recipients, vote := c.listStarvedPeers(current, true), target.votes[c.getLeader()]
	if recipients != 0 && vote != nil && c.blocks[target.hash].isValid() {
		c.sendMessage(recipients, &peerpb.PeerMessage{Vote: vote})
	}
}
