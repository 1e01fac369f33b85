package byzantine

import (
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// chainExtender ends every view without a commit, so the uncommitted chain grows while an honest manager is down. Once
// in each chainPeriod of that outage it votes, so that one certificate covers the whole chain. Otherwise its peers get only
// pings without certificates: it never helps a returning manager.
type chainExtender struct {
	omissionFault
	// completeAt is the last time at which all peers were voting.
	completeAt   time.Time
	isCommitting atomic.Bool
}

func (e *chainExtender) handleTick(now time.Time) {
	if e.completeAt.IsZero() || e.epoch.areAllPeersVoting() {
		e.completeAt = now
	}
	e.isCommitting.Store(now.Sub(e.completeAt)%chainPeriod > chainPeriod-chainCommitDuration)
}

func (e *chainExtender) sendConsensus(to int, message *peerpb.PeerMessage) {
	if ping := message.Ping; ping != nil {
		e.epoch.sendToPeer(to, &peerpb.PeerMessage{Ping: &peerpb.Ping{SentAtUs: ping.SentAtUs, EchoUs: ping.EchoUs, Height: ping.Height, View: ping.View, Voting: true}})
	}
}

func (*chainExtender) sendGossip(int, *statepb.Gossip) {}

// editPeerMessage responds to the honest votes and complaints, and changes nothing.
func (e *chainExtender) editPeerMessage(message *peerpb.PeerMessage) bool {
	_, err := certificate.DecodeCheckpoint(message.Vote.GetCheckpoint())
	switch signer := e.epoch.signer; {
	case err == nil && e.isCommitting.Load():
		e.broadcastVote(ChainCommitVotes, forge.JoinBlockVote(signer, message.Vote))
	case message.Vote != nil:
		e.broadcastVote(UnjustifiedComplaints, signer.SignSkipVote(message.Vote.View))
	case len(message.Complaints) > 0:
		e.broadcastVote(UnjustifiedComplaints, signer.SignSkipVote(message.Complaints[0].View))
	}
	return false
}

func (e *chainExtender) broadcastVote(action Action, vote *peerpb.Vote) {
	for _, index := range e.epoch.listPeers() {
		e.faulty.countAction(action, e.epoch.sendToPeer(index, &peerpb.PeerMessage{Vote: vote}))
	}
}
