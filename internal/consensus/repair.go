package consensus

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// requestBlocks asks for the needed blocks whose payloads are missing: first the peers that have referred to one, and
// after a timeout everyone.
func (c *Core) requestBlocks() {
	for _, missing := range c.pending {
		if !missing.isNeeded || missing.message != nil || missing.status != blockPending {
			continue
		}
		if missing.neededAt.IsZero() {
			missing.neededAt = c.now
		}
		if !c.isDue(missing.neededAt.Add(c.getFetchDelay(missing))) {
			continue
		}
		if missing.requestedAt.IsZero() {
			missing.requestedAt = c.now
		}
		if c.isDue(missing.requestedAt.Add(c.GetTimeout())) {
			missing.holders, missing.requested, missing.requestedAt = AllManagers, 0, c.now
			c.scheduleWake(c.now.Add(c.GetTimeout()))
		}
		if unasked := missing.holders &^ missing.requested; unasked != 0 {
			c.sendMessage(unasked, &api.PeerMessage{BlockRequest: missing.hash[:]})
			missing.requested |= unasked
		}
	}
}

// getFetchDelay returns how long a proposal in transit may take. The next leader does not wait for the transfer of a
// locked block: its peers have received and executed it, and already count the time until its own proposal.
func (c *Core) getFetchDelay(missing *block) time.Duration {
	if certificate.GetLeader(missing.view+1) == c.self && c.findLock(missing) != nil {
		return fetchDelay
	}
	return fetchDelay + time.Duration(missing.header.PayloadSize)*fetchDelayPerByte
}

// serveBlock sends a block to one peer at most once in a base timeout.
func (c *Core) serveBlock(to int, hash certificate.Hash) {
	target := c.blocks[hash]
	if target == nil || target.message == nil || c.now.Sub(target.servedAt[to]) < minTimeout {
		return
	}
	target.servedAt[to] = c.now
	c.sendMessage(SelectPeer(to), &api.PeerMessage{Block: target.message})
}

// ReceivePing handles the consensus fields of a ping of this epoch.
func (c *Core) ReceivePing(arrivedAt time.Time, from int, ping *api.Ping) {
	c.now = arrivedAt
	c.reportInvalid(from, c.receiveCommit(from, ping.Commit, maxHeightsAhead))
	peer := &c.peers[from]
	peer.view, peer.rejoinNonce = ping.View, certificate.Hash{}
	if len(ping.RejoinNonce) == len(peer.rejoinNonce) && certificate.Hash(ping.RejoinNonce) != peer.committedNonce {
		peer.rejoinNonce = certificate.Hash(ping.RejoinNonce)
	}
	if ping.View < c.view && c.now.Sub(c.enteredAt) > c.GetTimeout() {
		c.resendPeriodically(SelectPeer(from))
	}
}

// resendPeriodically repairs what a peer has discarded, for example while it was far behind.
func (c *Core) resendPeriodically(to PeerSet) {
	for index := range certificate.ManagerCount {
		if peer := &c.peers[index]; to.Contains(index) && index != c.self && c.isDue(peer.resentAt.Add(2*c.GetTimeout())) {
			peer.resentAt = c.now
			c.ResendState(index)
		}
	}
}

// ResendState sends a peer the justification of the current view and this manager's uncommitted votes. A block vote
// carries its header, with which the peer fetches the payload.
func (c *Core) ResendState(to int) {
	if c.view == 0 {
		return
	}
	c.sendMessage(SelectPeer(to), &api.PeerMessage{Commit: c.highestCommit, Justification: c.buildJustification(c.tip, c.findNextView(c.tip.view))})
	for _, vote := range c.listOwnVotes(max(c.root.view+1, max(c.view, maxViewsAhead)-maxViewsAhead)) {
		c.sendMessage(SelectPeer(to), &api.PeerMessage{Vote: vote})
	}
}

func (c *Core) listOwnVotes(firstView uint64) []*api.Vote {
	var votes []*api.Vote
	for _, current := range c.listRoundsFrom(firstView) {
		if c.self < 0 {
			break
		}
		for _, vote := range [...]*api.Vote{current.blockVotes[c.self], current.skipVotes[c.self]} {
			if vote != nil {
				votes = append(votes, vote)
			}
		}
	}
	return votes
}
