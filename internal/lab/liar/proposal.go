package liar

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// getRotation returns a number that rises by one with each of a leader's views.
func getRotation(view uint64) uint64 { return view / certificate.ManagerCount }

// censor keeps the victim's commands from the manager, whose blocks are then valid and timely without them.
type censor struct{ obstructor }

func (c *censor) editClientRequest(s *stream, request *api.ClientRequest) bool {
	if s.PeerKey() != c.mode.behavior.Victim || len(request.Commands) == 0 {
		return false
	}
	c.liar.countAction(CensoredCommands, len(request.Commands))
	request.Commands = nil
	return true
}

func (c *censor) editPeerMessage(message *api.PeerMessage) bool {
	return editGossip(message, func(gossip *api.Gossip) bool {
		count := len(gossip.Commands)
		gossip.Commands = slices.DeleteFunc(gossip.Commands, func(signed *api.SignedCommand) bool {
			command := &api.Command{}
			return command.UnmarshalVT(signed.Command) == nil && bytes.Equal(command.SignerKey, c.mode.behavior.Victim[:])
		})
		if len(gossip.Commands) == count {
			return false
		}
		c.liar.countAction(CensoredCommands, count-len(gossip.Commands))
		return true
	})
}

// equivocator tells each peer something else, in every view. It begins as leader, because once it is caught its
// views are skipped.
type equivocator struct {
	obstructor
	hasProposed atomic.Bool
}

// sendProposal cycles through three splits: three different blocks; two peers against one; and a skip vote for one.
func (e *equivocator) sendProposal(to int, block *api.Block, header certificate.Header) {
	e.hasProposed.Store(true)
	rotation := getRotation(header.View)
	position := (uint64(e.epoch.getPeerOffset(to)) + rotation/3) % 3
	switch split := rotation % 3; {
	case position == 0 || position == 1 && split != 0:
		e.obstructor.sendProposal(to, block, header)
	case split == 2:
		e.liar.countAction(ConflictingVotes, e.epoch.sendToPeer(to, &api.PeerMessage{Vote: e.epoch.signer.SignSkipVote(header.View)}))
	default:
		// Both rivals are valid: one executes nothing, and the other differs only in its header.
		payload := block.Payload
		if header.RejoinNonce[0] ^= byte(position); position == 2 {
			payload = nil
		}
		rival := e.epoch.signer.SignProposal(header, payload, block.Justification)
		e.liar.countAction(ConflictingProposals, e.epoch.sendToPeer(to, &api.PeerMessage{Block: rival}))
	}
}

// sendVote gives one peer the true vote, one a skip vote, and one a vote for a false state. Every fourth rotation
// each peer then gets the true vote too, so that it holds two.
func (e *equivocator) sendVote(to int, vote *api.Vote) {
	checkpoint, err := certificate.DecodeCheckpoint(vote.Checkpoint)
	if err != nil || e.epoch.isOwnView(vote.View) || !e.hasProposed.Load() {
		e.obstructor.sendVote(to, vote)
		return
	}
	var conflicting *api.Vote
	switch (uint64(e.epoch.getPeerOffset(to)) + vote.View) % 3 {
	case 1:
		conflicting = e.epoch.signer.SignSkipVote(vote.View)
	case 2:
		checkpoint.AssignmentsRoot[0] ^= 1
		conflicting = e.epoch.signer.SignBlockVote(checkpoint, vote.Header)
	}
	if conflicting != nil {
		e.liar.countAction(ConflictingVotes, e.epoch.sendToPeer(to, &api.PeerMessage{Vote: conflicting}))
	}
	if conflicting == nil || getRotation(vote.View)%4 == 0 {
		e.epoch.sendToPeer(to, &api.PeerMessage{Vote: vote})
	}
}

// blockWithholder sends each of its blocks to two peers, to one or to none, in turn, and never to the next leader.
// All get its vote, which carries the header, so locks form on blocks that a peer lacks. It serves no block request.
type blockWithholder struct{ obstructor }

func (w *blockWithholder) sendProposal(to int, block *api.Block, header certificate.Header) {
	if uint64(w.epoch.getPeerOffset(to)) <= getRotation(header.View)%3 {
		w.liar.countAction(WithheldBlocks, 1)
		return
	}
	w.obstructor.sendProposal(to, block, header)
}

// ForgedService is the name of the service that ForgeCommands and ForgeOrders try to start.
const ForgedService = "forged"

// commandForger proposes and gossips commands that no operator has signed.
type commandForger struct {
	obstructor
	gossipedAt  time.Time
	gossipCount uint64
}

// forgeCommand signs a deployment with the manager's key. It names that key as the signer if variant is even, and
// otherwise that of the first administrator.
func (f *commandForger) forgeCommand(variant uint64) *api.SignedCommand {
	clusterID, ownKey := f.epoch.trust.ClusterID(), f.epoch.signer.Key.Public()
	expiry := time.Now().Add(time.Minute).Truncate(time.Second).UnixMilli()
	spec := &api.ServiceSpec{Name: ForgedService, Task: &api.TaskSpec{Image: ForgedService}}
	command := &api.Command{
		ClusterId: clusterID[:], SignerKey: ownKey[:], SessionId: make([]byte, 16), Sequence: 1, SessionExpiresAtMs: expiry, DeadlineAtMs: expiry,
		Operations: []*api.Operation{{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}},
	}
	if variant%2 == 1 {
		command.SignerKey = f.epoch.trust.Genesis().Administrators[0].Key
	}
	return certificate.SignCommand(f.epoch.signer.Key, command)
}

func (f *commandForger) sendProposal(to int, block *api.Block, header certificate.Header) {
	// Concatenated encodings merge, so this appends one command.
	addition := &api.Payload{Commands: []*api.SignedCommand{f.forgeCommand(getRotation(header.View))}}
	forged := f.epoch.signer.SignProposal(header, api.AppendEncoded(slices.Clone(block.Payload), addition), block.Justification)
	f.liar.countAction(ForgedCommands, f.epoch.sendToPeer(to, &api.PeerMessage{Block: forged}))
}

// sendVote drops the vote for the manager's true block, whose header would be evidence of two proposals.
func (f *commandForger) sendVote(to int, vote *api.Vote) {
	if !f.epoch.isOwnView(vote.View) {
		f.obstructor.sendVote(to, vote)
	}
}

func (f *commandForger) handleTick(now time.Time) {
	if now.Sub(f.gossipedAt) < forgedCommandInterval {
		return
	}
	f.gossipedAt = now
	f.gossipCount++
	gossip := api.Encode(&api.Gossip{Commands: []*api.SignedCommand{f.forgeCommand(f.gossipCount)}})
	for _, index := range f.epoch.listPeers() {
		f.liar.countAction(ForgedCommands, f.epoch.sendToPeer(index, &api.PeerMessage{Gossip: gossip}))
	}
}
