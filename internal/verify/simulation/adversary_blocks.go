package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// replaceProposal reports whether the adversary sends a tree of its own in the view of a block of its node.
func (a *adversary) replaceProposal(proposal *peerpb.Block) bool {
	header := lo.Must(certificate.DecodeHeader(proposal.Header.Header))
	if !forge.IsOwnView(a.signer, header.View) || header.Epoch != a.getEpoch() {
		return false
	}
	plan := a.getPlan(header.View)
	// A fork starts at the first block, or at any later one.
	if rate := a.strategy.fork * drawElement(a.simulator, 0.5, 1); !plan.isForked && a.blocks[certificate.HashHeader(proposal.Header.Header)] == nil && a.simulator.drawChance(rate) {
		plan.isForked = true
		a.proposeTree(header, proposal)
	}
	if !plan.isForked {
		a.recordBlock(proposal)
	}
	return plan.isForked
}

// proposeTree replaces proposal by up to three branches. Each peer gets a prefix of one, and the rest stays hidden until
// a closing vote or a lock names it.
func (a *adversary) proposeTree(header certificate.Header, proposal *peerpb.Block) {
	sim := a.simulator
	sim.counts["adversary: tree of proposals"]++
	a.branches = nil
	isPeerDown := slices.ContainsFunc(sim.machines, func(m *machine) bool { return m.running == nil })
	if header.IsOpen && (sim.drawChance(0.02) || isPeerDown && sim.drawChance(0.2)) {
		sim.counts["adversary: chain beyond the window"]++
		// Neither its own votes nor, while it controls the network, the honest ones may commit a part of the chain.
		const all = consensus.AllManagers
		*a.getPlan(header.View) = viewPlan{isForked: true, delay: 500 * time.Millisecond, delayedTo: [...]consensus.PeerSet{all, all, all, all}}
		a.sendBranch(all, 0, a.extendBranch(nil, consensus.WindowBlocks+4, header, proposal))
		return
	}
	for range drawElement(sim, 1, 2, 2, 2, 3) {
		var branch []*archivedBlock
		if len(a.branches) > 0 {
			trunk := drawElement(sim, a.branches...)
			branch = slices.Clone(trunk[:sim.random.IntN(len(trunk))])
		}
		count := 1
		if header.IsOpen || a.drawCorruption() {
			count += sim.random.IntN(4)
		}
		a.branches = append(a.branches, a.extendBranch(branch, count, header, proposal))
	}
	for peer := range certificate.ManagerCount {
		for attempt := range drawElement(sim, 0, 1, 1, 1, 1, 2, 2) {
			branch := drawElement(sim, a.branches...)
			if sim.drawChance(0.4) {
				branch = branch[:1+sim.random.IntN(len(branch))]
			}
			if attempt > 0 {
				branch = branch[sim.random.IntN(len(branch)):]
			}
			a.sendBranch(consensus.SelectPeer(peer), a.drawDelay(), branch)
		}
	}
}

// extendBranch appends count blocks to branch. If branch is empty, the first takes the position of proposal, which has
// header.
func (a *adversary) extendBranch(branch []*archivedBlock, count int, header certificate.Header, proposal *peerpb.Block) []*archivedBlock {
	sim, endsOpen := a.simulator, header.IsOpen && a.simulator.drawChance(0.6)
	for index := range count {
		payload, justification := proposal.Payload, proposal.Justification
		if a.strategy.hidesCommits {
			justification = nil
		}
		var parent *archivedBlock
		if len(branch) > 0 {
			parent, payload, justification = branch[len(branch)-1], nil, nil
		} else if other := a.drawRecentBlock(); other != nil && other.View < header.View && sim.drawChance(0.3) {
			parent, justification = other, a.buildJustification(other, header.View)
		}
		if parent != nil {
			header.Height, header.ParentView, header.ParentHash = parent.Height+1, parent.View, parent.hash
		}
		if sim.drawChance(0.3 / float64(count)) {
			payload = sim.workload.ForgePayload(payload)
		}
		// A random nonce makes the block differ from its siblings. A real one tries to end a rejoin too early.
		if header.IsOpen, header.RejoinNonce = index < count-1 || endsOpen, a.nonce; a.nonce.IsZero() || sim.drawChance(0.5) {
			binary.LittleEndian.PutUint64(header.RejoinNonce[:], sim.random.Uint64())
		}
		header.Mark = a.drawMark(header.Mark)
		branch = append(branch, a.recordBlock(a.signer.SignProposal(header, payload, justification)))
	}
	return branch
}

// drawMark returns the Mark of a header that follows one with previous. A quarter of the headers change it.
func (a *adversary) drawMark(previous uint8) uint8 {
	if a.simulator.drawChance(0.25) {
		return uint8(a.simulator.random.IntN(certificate.ManagerCount + 1))
	}
	return previous
}

func (a *adversary) sendBranch(peers consensus.PeerSet, delay time.Duration, branch []*archivedBlock) {
	for _, block := range branch {
		a.sendEach(peers, delay, func() *peerpb.PeerMessage { return &peerpb.PeerMessage{Block: block.message} })
	}
}

// drawRecentBlock returns nil if it draws a block of another epoch, or if there is none.
func (a *adversary) drawRecentBlock() *archivedBlock {
	if len(a.ordered) == 0 {
		return nil
	}
	if drawn := drawElement(a.simulator, a.ordered[max(0, len(a.ordered)-drawElement(a.simulator, 1, 4, 16)):]...); drawn.Epoch == a.getEpoch() {
		return drawn
	}
	return nil
}

// buildEarlyProposal returns a child of parent in one of the adversary's next views, which its node may never enter.
func (a *adversary) buildEarlyProposal(parent *archivedBlock) *peerpb.Block {
	sim := a.simulator
	header := certificate.Header{View: forge.FindOwnView(a.signer, parent.View+1), Height: parent.Height + 1, ParentView: parent.View, ParentHash: parent.hash, IsOpen: sim.drawChance(0.5)}
	binary.LittleEndian.PutUint64(header.RejoinNonce[:], sim.random.Uint64())
	if sim.drawChance(0.5) {
		return a.signer.SignProposal(header, nil, a.buildJustification(parent, header.View))
	}
	// A block in the middle of a view needs no justification, so only the limits on a peer keep it out of memory.
	header.View += certificate.ManagerCount * sim.random.Uint64N(drawElement[uint64](sim, 4, 1000))
	header.ParentView, header.Height = header.View, header.Height+sim.random.Uint64N(drawElement[uint64](sim, 256, 100_000))
	return a.signer.SignProposal(header, nil, nil)
}
