package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// In these tests the faulty manager leads views 1, 5, 9 and 13. Filler is a chain of its blocks that nobody can execute.

const (
	starved           = 3
	fillerView        = 5
	largeFillerBytes  = consensus.WindowBytes / 3
	withheldBaseCount = consensus.WindowBlocks - 8
)

func (c *cluster) signFaultyChain(chain forge.Chain) []*peerpb.Block {
	return forge.SignChain(c.members[faulty].signer, chain)
}

func (c *cluster) deliverProposals(to int, chain []*peerpb.Block) {
	for _, block := range slices.Backward(chain) {
		c.deliverNow(faulty, to, &peerpb.PeerMessage{Block: block})
	}
}

// signBranch returns the first block of view 1 with withheldBaseCount descendants, newest first. Different variants fork.
func (c *cluster) signBranch(variant byte) []*peerpb.Block {
	first := c.proposeFirst(0).Block
	oldest := certificate.Header{View: 1, Height: 2, ParentHash: forge.HashBlock(first), RejoinNonce: certificate.Hash{variant}}
	emptyCommand := make([]byte, 13)
	return append(c.signFaultyChain(forge.Chain{First: oldest, BlockCount: withheldBaseCount, Payload: emptyCommand}), first)
}

// spendFaultyBudget sends manager to large proposals of a later view, until it keeps no more.
func (c *cluster) spendFaultyBudget(to int) {
	oldest := certificate.Header{View: 13, Height: 10, ParentHash: certificate.Hash{1}}
	c.deliverProposals(to, c.signFaultyChain(forge.Chain{First: oldest, BlockCount: 12, Payload: make([]byte, largeFillerBytes)}))
}

// withholdBase gives base to the followers but starved, which gets none of their block votes either, and resigns.
func (c *cluster) withholdBase(base []*peerpb.Block) {
	c.intercept = func(from, _ int, message *peerpb.PeerMessage) bool {
		checkpoint, err := certificate.DecodeCheckpoint(message.Vote.GetCheckpoint())
		return from != faulty && (err != nil || checkpoint.View > 1)
	}
	c.deliverProposals(0, base)
	c.deliverProposals(2, base)
	resignation := &peerpb.PeerMessage{Complaints: []*peerpb.Vote{c.members[faulty].signer.SignComplaint(1)}}
	c.sendMessage(faulty, resignation, 0, honest...)
}

// lockFiller gives each of recipients a lock on filler of fillerView, and gives source the filler.
func (c *cluster) lockFiller(filler forge.Chain, source int, recipients ...int) {
	filler.First.View, filler.IsClosed = fillerView, true
	chain := c.signFaultyChain(filler)
	for _, to := range recipients {
		c.deliverNow(faulty, to, forge.BuildLock(chain[0].Header, []*peerpb.Vote{c.signSkip(0, fillerView), c.signSkip(2, fillerView)}))
	}
	c.deliverNow(faulty, source, &peerpb.PeerMessage{FetchedBlocks: chain})
}

// requireBaseWithin checks that starved executes the withheld base within roundTripCount round trips of the view change.
func (c *cluster) requireBaseWithin(roundTripCount int) {
	c.t.Helper()
	viewChange := 2 * latency
	limit := viewChange + time.Duration(roundTripCount)*(2*latency+5*tick)
	c.runUntil("the starved manager has the base", limit, func() bool { return c.members[starved].View() > 1 })
	c.requireCommit(time.Second, honest...)
}

func TestWithheldBaseIsFetchedInTwoRoundTrips(t *testing.T) {
	for name, prepare := range map[string]func(c *cluster, base []*peerpb.Block){
		"the leader has spent its budget": func(c *cluster, base []*peerpb.Block) {
			c.spendFaultyBudget(starved)
			for _, block := range base {
				c.deliverNow(faulty, starved, &peerpb.PeerMessage{Block: &peerpb.Block{Header: block.Header}})
			}
		},
		"the follower has executed another fork": func(c *cluster, _ []*peerpb.Block) {
			c.deliverProposals(starved, c.signBranch(2))
		},
		"the follower has every other block": func(c *cluster, base []*peerpb.Block) {
			for pair := range slices.Chunk(base[1:], 2) {
				c.deliverProposals(starved, pair[:1])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			base := c.signBranch(1)
			prepare(c, base)
			c.withholdBase(base)
			c.requireBaseWithin(2)
		})
	}
}

// The filler descends from the base, and the starved manager holds a lock on it while each honest peer holds its blocks.
func TestFillerAtHonestPeersDoesNotBlockTheBase(t *testing.T) {
	c := newCluster(t)
	base := c.signBranch(1)
	c.deliverProposals(starved, base[len(base)-1:])
	for index, source := range slices.Repeat([]int{0, 2}, 6) {
		oldest := certificate.Header{Height: uint64(index+1) << 20, ParentHash: forge.HashBlock(base[0])}
		filler := forge.Chain{First: oldest, BlockCount: 2 * consensus.WindowBlocks}
		c.lockFiller(filler, source, source, starved)
		// A peer of release 0.2.0 serves blocks that it has not executed.
		filler.First.View, filler.IsClosed = fillerView, true
		c.deliverNow(source, starved, &peerpb.PeerMessage{FetchedBlocks: c.signFaultyChain(filler)})
	}
	c.withholdBase(base)
	c.requireBaseWithin(1)
}

func TestFillerCostsOnlyTheBudgetOfItsAttester(t *testing.T) {
	const leader = 2
	for _, blockCount := range []int{9, 20} {
		c := newCluster(t)
		c.dropFaultyMessages()
		c.requireCommit(time.Second, honest...)
		require.EqualValues(t, leader, c.members[starved].View())
		oldest := certificate.Header{Height: 1 << 20, ParentHash: certificate.Hash{1}}
		c.lockFiller(forge.Chain{First: oldest, BlockCount: blockCount, Payload: make([]byte, largeFillerBytes)}, leader, honest...)
		c.runLoad(time.Second)
		for range 10 {
			c.requireCommit(2*latency+5*tick, honest...)
		}
		_, _, leaderBytes := c.members[leader].CountHeld()
		require.InDelta(t, 3*consensus.WindowBytes, leaderBytes, largeFillerBytes)
		_, _, followerBytes := c.members[starved].CountHeld()
		require.Less(t, followerBytes, largeFillerBytes)
	}
}

// The faulty manager is the first to send the certificate, and serves nothing.
func TestFinalBlockIsFetchedFromItsSigners(t *testing.T) {
	c := newCluster(t)
	final := c.buildBlock("a")
	c.intercept = func(from, _ int, message *peerpb.PeerMessage) bool { return from != faulty && message.Vote == nil }
	c.deliverProposals(2, []*peerpb.Block{final.Block})
	c.deliverProposals(3, []*peerpb.Block{final.Block})
	c.deliverNow(faulty, 0, &peerpb.PeerMessage{Commit: c.buildCommit("a")})
	c.runUntil("the block has committed", 2*latency+5*tick, func() bool { return len(c.members[0].commits) == 1 })
}

// Two skip votes lock a chain that nobody has voted for. The third arrives while the manager executes that chain.
func TestExecutionForALockEndsWithItsView(t *testing.T) {
	c := newCluster(t)
	chain, observer := c.signBranch(1), c.members[0]
	last := certificate.Header{View: 1, Height: uint64(len(chain) + 1), ParentHash: forge.HashBlock(chain[0])}
	chain = append(c.signFaultyChain(forge.Chain{First: last, BlockCount: 1, IsClosed: true}), chain...)
	observer.SetVoting(false)
	c.deliverNow(faulty, 0, forge.BuildLock(chain[0].Header, []*peerpb.Vote{c.signSkip(2, 1), c.signSkip(3, 1)}))
	observer.Receive(c.GetTime(), faulty, &peerpb.PeerMessage{Epoch: 1, FetchedBlocks: chain})
	observer.Step(c.GetTime())
	_, _, bytesBefore := observer.CountHeld()
	require.NotZero(t, bytesBefore)
	c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: c.signSkip(0, 1)})
	_, _, bytesAfter := observer.CountHeld()
	require.EqualValues(t, 2, observer.View())
	require.Equal(t, bytesBefore, bytesAfter)
}
