package takeover

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// messageForger forges one block in a view, and hides the true chain from there on. A peer that saw both would hold
// evidence, which no restart clears, and would never execute another block of the stolen manager.
type messageForger struct {
	signer *consensus.Signer
	mutex  sync.Mutex
	// forgedBlocks holds the forged block of each view.
	forgedBlocks map[uint64]*forgedBlock
	// sentHeights holds the height of the newest true block of each view that any peer has been sent.
	sentHeights map[uint64]uint64
}

func newMessageForger(signer *consensus.Signer) *messageForger {
	return &messageForger{signer: signer, forgedBlocks: map[uint64]*forgedBlock{}, sentHeights: map[uint64]uint64{}}
}

// forgedBlock keeps its payload because a peer that reconnects gets the block again, and another payload would be evidence.
type forgedBlock struct {
	height  uint64
	payload []byte
}

// forgeMessage puts payload, unless it is nil, into the stolen manager's proposals and gossip.
func (f *messageForger) forgeMessage(payload *statepb.Payload, message *peerpb.PeerMessage) *peerpb.PeerMessage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	message = message.CloneVT()
	message.Block = f.forgeBlock(payload, message.Block)
	for index, block := range message.FetchedBlocks {
		message.FetchedBlocks[index] = f.forgeBlock(nil, block)
	}
	message.FetchedBlocks = slices.DeleteFunc(message.FetchedBlocks, func(block *peerpb.Block) bool { return block == nil })
	// The stolen manager's own replica reports the conflict if a peer shows it the forged header.
	message.Evidence = nil
	if f.isOfForgedView(message.Vote) {
		message.Vote = nil
	}
	if slices.ContainsFunc(message.Justification.GetClosingVotes(), f.isOfForgedView) {
		message.Justification = nil
	}
	if payload != nil && len(message.Gossip) > 0 {
		message.Gossip = api.AppendEncoded(message.Gossip, &statepb.Gossip{Commands: payload.Commands})
	}
	return message
}

func (f *messageForger) isOfForgedView(vote *peerpb.Vote) bool {
	return f.forgedBlocks[vote.GetView()] != nil
}

// forgeBlock returns the block to send instead of block, or nil for none. payload, unless it is nil, replaces that of
// the next block that no peer has been sent.
func (f *messageForger) forgeBlock(payload *statepb.Payload, block *peerpb.Block) *peerpb.Block {
	header, err := certificate.DecodeHeader(block.GetHeader().GetHeader())
	if err != nil || peerpb.GetLeader(header.View) != stolenIndex {
		return block
	}
	hasTrueHeader := func(vote *peerpb.Vote) bool { return vote.Signer == stolenIndex && f.isOfForgedView(vote) }
	if slices.ContainsFunc(block.Justification.GetClosingVotes(), hasTrueHeader) {
		return nil
	}
	if payload != nil && f.forgedBlocks[header.View] == nil && header.Height > f.sentHeights[header.View] {
		f.forgedBlocks[header.View] = &forgedBlock{height: header.Height, payload: api.Encode(payload)}
	}
	switch forged := f.forgedBlocks[header.View]; {
	case forged == nil || header.Height < forged.height:
		f.sentHeights[header.View] = max(f.sentHeights[header.View], header.Height)
		return block
	case header.Height == forged.height:
		return f.signer.SignProposal(header, forged.payload, block.Justification)
	default:
		return nil
	}
}

func TestForgerSendsOneBlockForEachHeight(t *testing.T) {
	signer := consensustest.NewGenesisSigner(consensus.Ed25519{}, stolenIndex)
	forger := newMessageForger(signer)
	truePayload := []byte("true payload")
	signBlock := func(height uint64) *peerpb.Block {
		return signer.SignProposal(certificate.Header{View: stolenIndex, Height: height}, truePayload, nil)
	}
	sendBlock := func(height uint64, payload *statepb.Payload) []byte {
		return forger.forgeMessage(payload, &peerpb.PeerMessage{Block: signBlock(height)}).Block.GetPayload()
	}
	first := &statepb.Payload{Commands: []*api.SignedCommand{{Command: []byte("first")}}}
	second := &statepb.Payload{Commands: []*api.SignedCommand{{Command: []byte("second")}}}

	require.Equal(t, truePayload, sendBlock(1, nil))
	require.Equal(t, truePayload, sendBlock(1, first), "another peer has the true block")
	require.Equal(t, api.Encode(first), sendBlock(2, first))
	require.Equal(t, api.Encode(first), sendBlock(2, second), "another peer has the first forgery")
	require.Nil(t, sendBlock(3, second), "the true chain is hidden after the forgery")

	fetched := forger.forgeMessage(nil, &peerpb.PeerMessage{FetchedBlocks: []*peerpb.Block{signBlock(3), signBlock(2)}}).FetchedBlocks
	require.Len(t, fetched, 1)
	require.Equal(t, api.Encode(first), fetched[0].Payload)

	justification := &peerpb.Justification{ClosingVotes: []*peerpb.Vote{{Signer: stolenIndex, View: stolenIndex, Header: signBlock(2).Header}}}
	later := signer.SignProposal(certificate.Header{View: stolenIndex + certificate.ManagerCount, Height: 2}, truePayload, justification)
	require.Empty(t, api.Encode(forger.forgeMessage(nil, &peerpb.PeerMessage{Block: later, Evidence: &api.Evidence{Signer: stolenIndex}})))
}
