package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// maxResponseBlocks exceeds what an honest manager accepts in one response.
const maxResponseBlocks = 600

// runProbes sends unsolicited messages until the run ends.
func (a *adversary) runProbes() {
	if a.strategy.probeInterval != 0 && a.selectSender() {
		a.sendEach(consensus.AllManagers, 0, a.buildProbe)
	}
	a.simulator.ScheduleAfter(a.simulator.drawDuration(2*cmp.Or(a.strategy.probeInterval, 100*time.Millisecond)), a.runProbes)
}

// buildProbe returns a well-formed message of any kind about a recent block, or nil.
func (a *adversary) buildProbe() *peerpb.PeerMessage {
	sim, target := a.simulator, a.drawRecentBlock()
	if target == nil {
		return nil
	}
	sim.counts["adversary: unsolicited message"]++
	switch sim.random.IntN(12) {
	case 0, 1:
		return &peerpb.PeerMessage{Ping: a.buildFalsePing(target)}
	case 2:
		return &peerpb.PeerMessage{BlockRequest: target.hash[:], RequestedBlockCount: drawElement[uint32](sim, 0, 1, math.MaxUint32)}
	case 3:
		request := &peerpb.SyncRequest{Height: sim.random.Uint64N(max(target.Height, 1)), NeedsSnapshot: sim.drawChance(0.3)}
		if len(a.offers) > 0 && sim.drawChance(0.3) {
			request.SnapshotHeight = lo.Must(certificate.DecodeCheckpoint(drawElement(sim, a.offers...).Manifest.Checkpoint)).Height
			request.ChunkIndex = a.mutateInteger(1)
		}
		return &peerpb.PeerMessage{SyncRequest: request}
	case 4:
		return &peerpb.PeerMessage{SyncResponse: a.buildSyncResponse(&peerpb.SyncRequest{Height: target.Height - min(target.Height, 8)})}
	case 5:
		return &peerpb.PeerMessage{FetchedBlocks: a.buildFetchedBlocks(target, 8)}
	case 6:
		return &peerpb.PeerMessage{Commit: a.buildCommit(target)}
	case 7:
		return &peerpb.PeerMessage{Justification: a.buildJustification(target, target.View+1+sim.random.Uint64N(4))}
	case 8:
		return &peerpb.PeerMessage{Evidence: a.buildFalseEvidence(target)}
	case 9:
		return a.buildComplaint(target.View + sim.random.Uint64N(drawElement[uint64](sim, 4, 32, 1<<20)))
	}
	return &peerpb.PeerMessage{Block: a.buildEarlyProposal(target)}
}

func (a *adversary) buildFalsePing(target *archivedBlock) *peerpb.Ping {
	sim, nonce := a.simulator, a.nonce
	return &peerpb.Ping{
		SentAtUs: int64(a.mutateInteger(0)), EchoUs: sim.drawDuration(sim.Elapsed).Microseconds(), Height: a.mutateInteger(target.Height),
		View: a.mutateInteger(target.View), Commit: a.buildCommit(drawElement(sim, target, nil, nil)), Voting: sim.drawChance(0.7), Starting: sim.drawChance(0.5),
		UnavailablePeers: sim.random.Uint32(),
		RejoinNonce:      drawElement(sim, nil, nonce[:], target.hash[:]), RoundTripsUs: slices.Repeat([]uint32{uint32(a.mutateInteger(1000))}, certificate.ManagerCount),
	}
}

// buildFalseEvidence pairs the votes of an honest manager for target and its parent. It returns nil if there are none.
func (a *adversary) buildFalseEvidence(target *archivedBlock) *api.Evidence {
	var statements []*api.SignedStatement
	for _, block := range a.listChain(target, 2) {
		for _, vote := range block.votes {
			if len(target.votes) > 0 && vote.Signer == target.votes[0].Signer {
				statements = append(statements, extractStatement(vote))
			}
		}
	}
	if len(statements) == 0 {
		return nil
	}
	return &api.Evidence{
		FormatVersion: certificate.EvidenceVersion, Epoch: target.Epoch, Signer: target.votes[0].Signer, First: statements[0], Second: statements[len(statements)-1],
	}
}

// respondToRequest responds to a request in message, from the peer in slot, before any honest manager can.
func (a *adversary) respondToRequest(slot int, message *peerpb.PeerMessage) {
	isRequest := message.BlockRequest != nil || message.SyncRequest != nil || message.Ping.GetStarting()
	if !isRequest || a.unservedPeers.Contains(slot) || !a.simulator.drawChance(a.strategy.serve) {
		return
	}
	a.simulator.counts["adversary: response"]++
	if message.BlockRequest != nil && a.fixedResponse != nil {
		a.sendFixedResponse(slot, a.blocks[certificate.Hash(message.BlockRequest)])
		return
	}
	response := &peerpb.PeerMessage{Epoch: a.getEpoch()}
	switch {
	case message.BlockRequest != nil:
		response.FetchedBlocks = a.buildFetchedBlocks(a.blocks[certificate.Hash(message.BlockRequest)], int(message.RequestedBlockCount))
	case message.SyncRequest != nil:
		response.SyncResponse = a.buildSyncResponse(message.SyncRequest)
	default:
		response.StartupReply = &peerpb.StartupReply{}
		if target := a.findCertifiableBlock(); target != nil {
			votes := slices.Concat(target.votes, a.getView(target.Epoch, target.View).closingVotes)
			votes = slices.DeleteFunc(votes, func(vote *peerpb.Vote) bool { return int(vote.Signer) != slot })
			response.StartupReply = &peerpb.StartupReply{Commit: a.buildCommit(drawElement(a.simulator, target, nil)), Proposal: target.message.Header, Votes: votes}
		}
	}
	if a.drawCorruption() {
		response = a.mutateMessage(a.signer, response)
	}
	a.simulator.sendMessage(a.sender.machine, slot, response, a.drawDelay())
}

// responseShape makes each response copyCount copies of the requested block and its ancestors, blockCount in all.
type responseShape struct{ blockCount, copyCount int }

// sendFixedResponse sends nothing if requested is nil.
func (a *adversary) sendFixedResponse(slot int, requested *archivedBlock) {
	response := &peerpb.PeerMessage{}
	for _, block := range a.listChain(requested, a.fixedResponse.blockCount) {
		response.FetchedBlocks = append(response.FetchedBlocks, block.message)
	}
	for index := 0; requested != nil && index < a.fixedResponse.copyCount; index++ {
		a.sendEach(consensus.SelectPeer(slot), 0, func() *peerpb.PeerMessage { return response })
	}
}

// buildFetchedBlocks returns tip with too few or too many ancestors, sometimes without their justifications or payloads.
func (a *adversary) buildFetchedBlocks(tip *archivedBlock, requestedCount int) (blocks []*peerpb.Block) {
	sim := a.simulator
	for _, block := range a.listChain(tip, drawElement(sim, 1, max(requestedCount, 1), requestedCount+4)) {
		message := block.message
		if sim.drawChance(0.1) {
			message = &peerpb.Block{Header: message.Header, Payload: drawElement(sim, message.Payload, nil)}
		}
		blocks = append(blocks, message)
	}
	return blocks
}

// findCertifiableBlock returns the newest block of the epoch whose commit certificate the adversary can complete, or nil.
func (a *adversary) findCertifiableBlock() *archivedBlock {
	for _, block := range slices.Backward(a.ordered) {
		if block.Epoch == a.getEpoch() && len(block.votes) >= certificate.Quorum-1 {
			return block
		}
	}
	return nil
}

// buildSyncResponse returns a false chunk, offers of snapshots that it does not serve, or a certificate that no honest
// manager may have, with all or some of its blocks.
func (a *adversary) buildSyncResponse(request *peerpb.SyncRequest) *peerpb.SyncResponse {
	sim, tip := a.simulator, a.findCertifiableBlock()
	response := &peerpb.SyncResponse{Height: a.mutateInteger(request.Height), Continued: sim.drawChance(0.3)}
	switch {
	case request.SnapshotHeight != 0:
		response.SnapshotHeight, response.ChunkIndex, response.Chunk = request.SnapshotHeight, request.ChunkIndex, make([]byte, sim.random.IntN(513))
	case tip == nil || tip.Height <= request.Height || sim.drawChance(0.3):
		for _, offer := range a.offers {
			if offer = offer.CloneVT(); sim.drawChance(0.5) {
				offer.Proof = nil
			}
			offer.Manifest.ChainWeight += drawElement[uint64](sim, 0, 0, 1)
			response.Offers = append(response.Offers, offer)
		}
	default:
		response.Entries = []*peerpb.SyncEntry{{Commit: a.buildCommit(tip)}}
		count := int(min(tip.Height-request.Height, maxResponseBlocks))
		for _, block := range a.listChain(tip, drawElement(sim, count, count, count-1, 1)) {
			response.Entries = append(response.Entries, &peerpb.SyncEntry{Block: block.message})
		}
	}
	return response
}
