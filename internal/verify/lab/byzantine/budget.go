package byzantine

import (
	"context"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// The behaviors of this file aim at the memory for blocks that wait for execution. They stop or slow a cluster of
// release 0.2.0, which charges a block to the peer that has delivered it. Their sizes fit the budgets of that release.

const (
	// largeFillerCount blocks of largeFillerBytes fill a peer's budget for unrequested blocks.
	largeFillerCount = 3
	largeFillerBytes = (consensus.WindowBytes + 256<<10) / largeFillerCount
	// Three chains of about fillerChainBlocks fill its budget of 1,536 blocks.
	fillerChainBlocks = 500
	// slotHeightOffset, added to the committed height, gives a height that has a slot. None has slotlessHeightOffset.
	slotHeightOffset, slotlessHeightOffset = 200, 100_000
	// lockStepDelay lets the receiver of a lock run one step. peerFetchDelay also covers its request to the faulty
	// manager, which times out after 200 ms, and its request to the honest ones.
	lockStepDelay, peerFetchDelay = 25 * time.Millisecond, 300 * time.Millisecond
	pollInterval                  = 2 * time.Millisecond
	// repeatedBlocksPerTick gives 1,500 messages a second, of the 20,000 that a stream allows.
	repeatedBlocksPerTick = 15
)

// baseWithholder leads one view. It fills its own budget at one follower, gives the other two a window of empty blocks,
// and resigns, so that the follower must fetch that base. With fillsPeerBudgets, it meanwhile offers the follower
// descendants of the base through both honest peers.
type baseWithholder struct {
	*fillerSender
	fillsPeerBudgets bool
	// isArmed makes the next own view the one of the attack. parent is the last genuine block in it.
	isArmed  bool
	ledSince time.Time
	parent   *peerpb.Block
}

func newBaseWithholder(fillsPeerBudgets bool) func(omissionFault) strategy {
	return func(base omissionFault) strategy {
		w := &baseWithholder{fillerSender: newFillerSender(base, false), fillsPeerBudgets: fillsPeerBudgets}
		w.runAttack = w.withholdBase
		return w
	}
}

func (w *baseWithholder) sendConsensus(to int, message *peerpb.PeerMessage) {
	header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader())
	w.mutex.Lock()
	isOwnBlock := err == nil && w.isArmed && header.IsOpen && w.epoch.isOwnView(header.View)
	if isOwnBlock && w.ledSince.IsZero() {
		w.ledSince = time.Now()
	}
	if isOwnBlock && time.Since(w.ledSince) > peerFetchDelay {
		w.isArmed, w.isWithdrawn, w.claimsToVote, w.parent = false, true, true, message.Block
		for _, index := range w.epoch.listPeers() {
			w.epoch.sendToPeer(index, &peerpb.PeerMessage{Block: message.Block})
		}
	}
	w.mutex.Unlock()
	w.fillerSender.sendConsensus(to, message)
}

func (w *baseWithholder) withholdBase(ctx context.Context) {
	peers := w.epoch.listPeers()
	starved, farSource, nearSource := peers[0], peers[1], peers[2]
	if !w.waitUntil(ctx, func() bool { return w.getCommitted().View != 0 }) {
		return
	}
	fillerView := forge.FindOwnView(w.epoch.signer, w.getCommitted().View+maxViewsAhead-certificate.ManagerCount+1)
	for range largeFillerCount {
		first := certificate.Header{View: fillerView, Height: w.getCommitted().Height + slotHeightOffset}
		w.sendProposals(starved, w.signFiller(first, 1, consensus.WindowBytes/largeFillerCount, false))
		_ = wait.Sleep(ctx, 3*peerFetchDelay)
	}
	hasWithdrawn := w.waitUntil(ctx, func() bool {
		w.isArmed = w.parent == nil
		return !w.isArmed
	})
	if !hasWithdrawn {
		return
	}
	genuine, _ := certificate.DecodeHeader(w.parent.Header.Header)
	first := certificate.Header{View: genuine.View, Height: genuine.Height + 1, ParentHash: forge.HashBlock(w.parent)}
	base := w.signFiller(first, consensus.WindowBlocks*7/8, 0, false)
	w.sendProposals(nearSource, base)
	w.sendProposals(farSource, base)
	w.faulty.countAction(WithheldBases, 1)
	sentAt, topHeight := time.Now(), genuine.Height+uint64(len(base))
	w.waitUntil(ctx, func() bool {
		isVoted := min(w.votedHeights[nearSource], w.votedHeights[farSource]) >= topHeight
		w.claimsToVote = !isVoted && time.Since(sentAt) < peerFetchDelay
		return !w.claimsToVote
	})
	for _, index := range peers {
		w.sendFiller(index, forge.BuildComplaint(w.epoch.signer.SignComplaint(genuine.View)))
	}
	if !w.fillsPeerBudgets {
		return
	}
	skipVotes := w.waitForSkipVotes(ctx, genuine.View)
	if skipVotes == nil {
		return
	}
	// Three chains stay just below the budget of each source. The next blocks of the base reach it.
	first = certificate.Header{View: skipVotes[0].View, Height: topHeight, ParentHash: forge.HashBlock(base[0])}
	for _, filling := range []struct{ source, blockCount int }{{nearSource, fillerChainBlocks - 5}, {farSource, fillerChainBlocks + 2}} {
		for range 3 {
			first.Height += slotlessHeightOffset
			chain, startedAt := w.signFiller(first, filling.blockCount, 0, true), time.Now()
			w.sendFiller(starved, forge.BuildLock(chain[0].Header, skipVotes))
			w.sendRequestedChain(ctx, filling.source, chain, skipVotes)
			_ = wait.Sleep(ctx, peerFetchDelay-time.Since(startedAt))
		}
	}
}

// newPeerBudgetFiller returns a manager that never leads. It gives each peer large filler, and sends its lock to the
// other two, so that they might fetch it from that honest peer.
func newPeerBudgetFiller(base omissionFault) strategy {
	f := newFillerSender(base, true)
	f.runAttack = f.fillPeerBudgets
	return f
}

func (f *fillerSender) fillPeerBudgets(ctx context.Context) {
	peers := f.epoch.listPeers()
	for fillerView := uint64(0); f.waitUntil(ctx, func() bool { return f.getCommitted().View > fillerView }); {
		skipVotes := f.waitForSkipVotes(ctx, f.getCommitted().View)
		if skipVotes == nil {
			return
		}
		lockView, height := skipVotes[0].View, f.getCommitted().Height+slotlessHeightOffset
		fillerView = lockView + maxViewsAhead
		var tops [len(peers)]*peerpb.Block
		for index, source := range peers {
			chain := f.signFiller(certificate.Header{View: fillerView, Height: height}, largeFillerCount, largeFillerBytes, false)
			top := certificate.Header{View: lockView, Height: height, ParentHash: forge.HashBlock(chain[0])}
			tops[index] = f.signFiller(top, 1, 0, true)[0]
			f.sendRequestedChain(ctx, source, []*peerpb.Block{tops[index], chain[0]}, skipVotes)
			for _, block := range chain[1:] {
				_ = wait.Sleep(ctx, peerFetchDelay/2)
				f.sendFiller(source, &peerpb.PeerMessage{FetchedBlocks: []*peerpb.Block{block}})
			}
		}
		for index, source := range peers {
			for _, recipient := range peers {
				if recipient != source {
					f.sendFiller(recipient, forge.BuildLock(tops[index].Header, skipVotes))
				}
			}
			_ = wait.Sleep(ctx, 4*peerFetchDelay)
		}
	}
}

// newDisplacementFlooder returns a manager that never leads. It fills its budget at one peer with descendants of a
// requested block, and then repeats that block, which does not fit.
func newDisplacementFlooder(base omissionFault) strategy {
	f := newFillerSender(base, true)
	f.runAttack = f.repeatRequestedBlock
	return f
}

func (f *fillerSender) repeatRequestedBlock(ctx context.Context) {
	const slotBlockCount = 100
	recipient := f.epoch.listPeers()[0]
	for {
		skipVotes := f.waitForSkipVotes(ctx, f.getCommitted().View)
		if skipVotes == nil {
			return
		}
		first := certificate.Header{View: skipVotes[0].View, Height: f.getCommitted().Height + slotlessHeightOffset}
		repeated := f.signFiller(first, 1, 0, true)
		first.ParentHash = forge.HashBlock(repeated[0])
		for range 3 {
			first.Height += slotlessHeightOffset
			f.sendRequestedChain(ctx, recipient, f.signFiller(first, fillerChainBlocks, 0, true), skipVotes)
		}
		// Unrequested blocks displace nothing, so they fill the budget exactly.
		first.Height = f.getCommitted().Height + slotHeightOffset - slotBlockCount/2
		f.sendProposals(recipient, f.signFiller(first, slotBlockCount, 0, false))
		f.sendFiller(recipient, forge.BuildLock(repeated[0].Header, skipVotes))
		_ = wait.Sleep(ctx, lockStepDelay)
		for f.getCommitted().View < first.View && wait.Sleep(ctx, tickInterval) == nil {
			for range repeatedBlocksPerTick {
				f.sendFiller(recipient, &peerpb.PeerMessage{Block: repeated[0], FetchedBlocks: repeated})
			}
		}
	}
}
