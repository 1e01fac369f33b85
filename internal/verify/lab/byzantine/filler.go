package byzantine

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// fillerSender is the base of the behaviors that send filler: signed blocks of the faulty manager's own views, which no
// manager can execute.
type fillerSender struct {
	omissionFault
	runAttack func(context.Context)
	isStarted bool

	mutex sync.Mutex
	// skipVotes holds the peers' skip votes for the faulty manager's views, by view.
	skipVotes map[uint64][]*peerpb.Vote
	// votedHeights holds the height of each peer's last block vote.
	votedHeights [certificate.ManagerCount]uint64
	// isWithdrawn replaces all output of the manager with pings, whose field Voting is claimsToVote.
	isWithdrawn, claimsToVote bool
}

func newFillerSender(base omissionFault, isWithdrawn bool) *fillerSender {
	return &fillerSender{omissionFault: base, skipVotes: map[uint64][]*peerpb.Vote{}, isWithdrawn: isWithdrawn}
}

func (f *fillerSender) handleTick(time.Time) {
	if f.isStarted {
		return
	}
	f.isStarted = true
	f.faulty.startBackgroundTask(func(ctx context.Context) {
		defer context.AfterFunc(ctx, f.mode.cancel)()
		f.runAttack(f.mode.ctx)
	})
}

// editPeerMessage records the peers' votes, and changes nothing.
func (f *fillerSender) editPeerMessage(message *peerpb.PeerMessage) bool {
	vote := message.Vote
	if vote == nil {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	checkpoint, err := certificate.DecodeCheckpoint(vote.Checkpoint)
	if err == nil {
		f.votedHeights[vote.Signer] = checkpoint.Height
	}
	isKnown := slices.ContainsFunc(f.skipVotes[vote.View], func(known *peerpb.Vote) bool { return known.Signer == vote.Signer })
	if vote.Header == nil && !vote.IsComplaint && f.epoch.isOwnView(vote.View) && !isKnown {
		f.skipVotes[vote.View] = append(f.skipVotes[vote.View], vote)
	}
	return false
}

func (f *fillerSender) sendConsensus(to int, message *peerpb.PeerMessage) {
	f.mutex.Lock()
	isWithdrawn, claimsToVote := f.isWithdrawn, f.claimsToVote
	f.mutex.Unlock()
	if !isWithdrawn {
		f.omissionFault.sendConsensus(to, message)
	} else if message.Ping != nil {
		ping := message.Ping.CloneVT()
		ping.Commit, ping.Height, ping.Voting = nil, 0, claimsToVote
		f.epoch.sendToPeer(to, &peerpb.PeerMessage{Ping: ping})
	}
}

func (*fillerSender) sendGossip(int, *statepb.Gossip) {}

// waitUntil polls condition under the mutex, and reports whether it became true before ctx ended.
func (f *fillerSender) waitUntil(ctx context.Context, condition func() bool) bool {
	for wait.Sleep(ctx, pollInterval) == nil {
		f.mutex.Lock()
		isTrue := condition()
		f.mutex.Unlock()
		if isTrue {
			return true
		}
	}
	return false
}

// waitForSkipVotes returns two peers' skip votes for the highest own view that has them, once it exceeds minView. It
// returns nil when ctx ends.
func (f *fillerSender) waitForSkipVotes(ctx context.Context, minView uint64) (votes []*peerpb.Vote) {
	f.waitUntil(ctx, func() bool {
		for view, candidates := range f.skipVotes {
			if view > minView && len(candidates) >= certificate.Witnesses {
				minView, votes = view, slices.Clone(candidates[:certificate.Witnesses])
			}
		}
		return votes != nil
	})
	return votes
}

func (f *fillerSender) getCommitted() certificate.Checkpoint {
	checkpoint, _ := certificate.DecodeCheckpoint(f.epoch.getCommit().GetCheckpoint())
	return checkpoint
}

// signFiller returns blockCount blocks of payloadBytes from the position of first on, newest first. A zero
// first.ParentHash is replaced with one that names no block.
func (f *fillerSender) signFiller(first certificate.Header, blockCount, payloadBytes int, isClosed bool) []*peerpb.Block {
	if first.ParentHash.IsZero() {
		rand.Read(first.ParentHash[:])
	}
	chain := forge.Chain{First: first, BlockCount: blockCount, Payload: make([]byte, payloadBytes), IsClosed: isClosed}
	return forge.SignChain(f.epoch.signer, chain)
}

func (f *fillerSender) sendFiller(to int, message *peerpb.PeerMessage) {
	f.faulty.countAction(FillerBytes, f.epoch.sendToPeer(to, message)*message.SizeVT())
}

// sendProposals sends chain, which is newest first, in the order of its heights.
func (f *fillerSender) sendProposals(to int, chain []*peerpb.Block) {
	for _, block := range slices.Backward(chain) {
		f.sendFiller(to, &peerpb.PeerMessage{Block: block})
	}
}

// sendRequestedChain makes manager to request chain, and responds.
func (f *fillerSender) sendRequestedChain(ctx context.Context, to int, chain []*peerpb.Block, skipVotes []*peerpb.Vote) {
	f.sendFiller(to, forge.BuildLock(chain[0].Header, skipVotes))
	_ = wait.Sleep(ctx, lockStepDelay)
	f.sendFiller(to, &peerpb.PeerMessage{FetchedBlocks: chain})
	_ = wait.Sleep(ctx, 2*lockStepDelay)
}
