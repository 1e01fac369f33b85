package consensus

import (
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// One complaint does not end a view, so a leader can starve one follower. The other two then pass on what the leader
// sends them, which saves that follower's region a fetch and the wait for a third vote.

// listStarvedPeers returns the followers that have complained about the current view or, if includesFetchers, that keep
// requesting its blocks.
func (c *Core) listStarvedPeers(current *round, includesFetchers bool) (starved PeerSet) {
	if current.view != c.view || c.getLeader() == c.self || !c.isVoting {
		return 0
	}
	for peer, complaint := range current.complaints {
		if complaint != nil || includesFetchers && c.timers.blockRequestCounts[peer] >= starvedRequestCount {
			starved |= SelectPeer(peer)
		}
	}
	return starved &^ SelectPeer(c.getLeader()) &^ SelectPeer(c.self)
}

// relayBlock passes on target, which is about to be executed for a vote, to those that have not voted for it.
func (c *Core) relayBlock(target *block) {
	current := c.findRound(target.View)
	if current == nil || target.isRelayed || target.header.IsSole() {
		return
	}
	target.isRelayed = true
	recipients, voted := c.listStarvedPeers(current, len(target.payload) <= maxParallelFetchBytes), current.findSlot(target.Height)
	if voted == nil || voted.hash != target.hash {
		return
	}
	for peer, vote := range voted.votes {
		if recipients.Contains(peer) && vote == nil && peer != target.source {
			c.serveBlocks(peer, target.hash, 0)
		}
	}
}

// relayLeaderVote passes on the leader's vote for target once the block is valid, because the recipients take the sender
// of a vote for a holder of its block.
func (c *Core) relayLeaderVote(current *round, target *slot) {
	recipients, vote := c.listStarvedPeers(current, true), target.votes[c.getLeader()]
	if recipients != 0 && vote != nil && !target.header.IsSole() && c.blocks[target.hash].isValid() {
		c.sendMessage(recipients, &peerpb.PeerMessage{Vote: vote})
	}
}
