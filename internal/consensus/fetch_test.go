package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// largePayloadBytes is above the size at which a response to a block request ends.
const largePayloadBytes = 1<<20 + 1

// signUnrootedChain returns a last block of lockView and 99 ancestors in ancestorView, newest first. No block has the
// hash that the oldest names as its parent.
func (c *cluster) signUnrootedChain(lockView, ancestorView uint64, variant int) []*peerpb.Block {
	signer := c.members[peerpb.GetLeader(lockView)].signer
	oldest := certificate.Header{View: ancestorView, Height: 10, ParentHash: certificate.Hash{1, byte(variant), byte(variant >> 8)}}
	ancestors := forge.SignChain(signer, forge.Chain{First: oldest, BlockCount: 99})
	last := certificate.Header{View: lockView, Height: 109, ParentHash: forge.HashBlock(ancestors[0])}
	return append(forge.SignChain(signer, forge.Chain{First: last, BlockCount: 1, IsClosed: true}), ancestors...)
}

// The leader of a skipped view can lock any header with two skip votes, and then supplies its ancestors. Every held
// block adds to the cost of each commit.
func TestFetchedAncestorsOfUnusableLocksAreBoundedAndExpire(t *testing.T) {
	const sender, lockView = 2, 2
	for name, ancestorView := range map[string]uint64{"same view": lockView, "distant view": lockView + 1<<40} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.requireCommit(time.Second, 0)
			skipVotes := []*peerpb.Vote{c.signSkip(1, lockView), c.signSkip(3, lockView)}
			for variant := range 500 {
				chain := c.signUnrootedChain(lockView, ancestorView, variant)
				c.deliverNow(sender, 0, forge.BuildLock(chain[0].Header, skipVotes))
				c.deliverNow(sender, 0, &peerpb.PeerMessage{FetchedBlocks: chain})
			}
			if _, blockCount, _ := c.members[0].CountHeld(); blockCount > 2000 {
				t.Errorf("the manager holds %d blocks, expected at most 2000", blockCount)
			}
			c.members[sender].isDown = true
			c.Elapsed += 9 * time.Second
			c.exchangePings()
			c.submitCommand()
			c.runUntil("a later view has committed", time.Second, func() bool { return c.members[0].GetCommitted().View > lockView })
			if _, blockCount, _ := c.members[0].CountHeld(); blockCount > 8 {
				t.Errorf("the manager holds %d blocks after the view, expected at most 8", blockCount)
			}
		})
	}
}

func TestReturningManagerFetchesALongUncommittedChainInFewRoundTrips(t *testing.T) {
	const returning, minDepth = 3, consensus.WindowBlocks + 32
	c := newCluster(t)
	c.runLoad(100 * time.Millisecond)
	// Its pings continue, so the timeouts stay capped and each view lengthens the chain. No checkpoint gets three
	// votes, because the faulty manager casts only skip votes.
	c.members[faulty].SetVoting(false)
	c.intercept = func(from, to int, _ *peerpb.PeerMessage) bool {
		return from != faulty && from != returning && to != returning
	}
	observer := c.members[0]
	for start := c.GetTime(); observer.GetReadBarrier().Height < observer.GetCommitted().Height+minDepth; {
		if c.GetTime().Sub(start) > time.Hour {
			t.Fatalf("the chain ends at %v above the commit %v, expected %d blocks", observer.GetReadBarrier(), observer.GetCommitted(), minDepth)
		}
		c.sendMessage(faulty, &peerpb.PeerMessage{Vote: c.signSkip(faulty, observer.View())}, 0, 0, 2)
		c.runLoad(50 * tick)
		c.Elapsed += 450 * tick
		c.exchangePings()
	}
	c.dropFaultyMessages()
	c.restartMember(returning)
	c.members[returning].sent = nil
	c.exchangePings()
	tip := observer.GetReadBarrier()
	c.runUntil("the manager has executed the chain", 700*time.Millisecond, func() bool { return c.members[returning].View() >= tip.View })
	c.requireCommit(9*time.Second, honest...)
	requests := slices.DeleteFunc(c.members[returning].sent, func(sent *peerpb.PeerMessage) bool { return sent.BlockRequest == nil })
	if len(requests) == 0 || len(requests) > 10 {
		t.Errorf("the manager sent %d requests for %d blocks, expected 1 to 10", len(requests), minDepth)
	}
}

// The faulty leader ends its term with a large block that one follower lacks. Its complaint about the next view reaches
// only that follower, which may still be in the old view and take it for the choice of a successor.
func TestWithholdingALargeBlockDoesNotDeposeTheNextLeader(t *testing.T) {
	for _, starved := range honest {
		for complaintDelay := tick; complaintDelay < 6*latency; complaintDelay += 7 * tick {
			c := newCluster(t)
			c.requireCommit(time.Second, 0, 1, 2, 3)
			c.Elapsed += 9 * time.Second
			c.exchangePings()
			var requestedAt time.Time
			proposedAt, copyCount := c.GetTime().Add(tick), 0
			c.intercept = func(from, to int, message *peerpb.PeerMessage) bool {
				if from != faulty && message.SizeVT() >= largePayloadBytes {
					copyCount++
				}
				if from == starved && message.BlockRequest != nil && requestedAt.IsZero() {
					requestedAt = c.GetTime()
				}
				return from != faulty || to != starved && message.Block != nil
			}
			c.submitted++
			c.members[faulty].ledger.Submit(c.GetTime(), ledger.Command{Number: c.submitted, Body: make([]byte, largePayloadBytes)})
			complaint := &peerpb.PeerMessage{Complaints: []*peerpb.Vote{c.members[faulty].signer.SignComplaint(successor)}}
			c.sendMessage(faulty, complaint, complaintDelay, starved)
			c.runLoad(300 * time.Millisecond)
			c.requireCommit(2*latency+3*tick, honest...)
			if delay, limit := requestedAt.Sub(proposedAt), 2*latency+3*tick; requestedAt.IsZero() || delay > limit || copyCount != 1 {
				t.Errorf("manager %d requested the block after %v and got %d copies, expected at most %v and 1 copy", starved, delay, copyCount, limit)
			}
			for _, index := range honest {
				if c.members[index].policy.IsExcluded(c.GetTime(), successor) {
					t.Errorf("manager %d excludes the successor after a complaint to manager %d with a delay of %v", index, starved, complaintDelay)
				}
			}
			c.requireNoHonestSuspect()
		}
	}
}
