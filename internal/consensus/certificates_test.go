package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// In these tests manager 1, the leader of view 1, is the faulty manager unless they say otherwise.

// runInBothModes runs test with a faulty leader whose first block ends its view, and with one whose first block is open.
func runInBothModes(t *testing.T, test func(t *testing.T, c *cluster)) {
	t.Run("sole header", func(t *testing.T) { test(t, newSoleBlockCluster(t)) })
	t.Run("open header", func(t *testing.T) { test(t, newCluster(t)) })
}

func TestBlockCommitsInTwoMessageDelays(t *testing.T) {
	c := newCluster(t)
	for range 8 {
		c.requireCommit(2*latency+tick, 0, 1, 2, 3)
	}
	committed := c.members[0].GetCommitted()
	c.runUntil("two seconds have passed", time.Minute, func() bool { return c.Elapsed >= 2*time.Second })
	if idle := c.members[0].GetCommitted(); idle != committed || committed.Height != 8 {
		t.Fatalf("eight commands led to %v, and an idle second to %v; expected height 8", committed, idle)
	}
}

// Manager 0 holds block X and does not vote, so only the votes of each case can end view 1.
func TestWhichVotesEndAView(t *testing.T) {
	type vote struct {
		signer int
		// block is 'X', 'Y', 'Z', or '-' for a skip.
		block byte
	}
	for _, test := range []struct {
		name                  string
		votes                 []vote
		endsView, isCommitted bool
	}{
		{"three block votes commit", []vote{{1, 'X'}, {2, 'X'}, {3, 'X'}}, true, true},
		{"two non-leaders lock", []vote{{2, 'X'}, {3, 'X'}}, true, false},
		{"a block vote and a skip lock", []vote{{2, 'X'}, {3, '-'}}, true, false},
		{"two skips and the header lock", []vote{{2, '-'}, {3, '-'}}, true, false},
		{"the leader's vote does not lock", []vote{{1, 'X'}, {2, 'X'}}, false, false},
		{"the leader's skip does not lock", []vote{{1, '-'}, {2, 'X'}}, false, false},
		{"two skips with the leader's are no certificate", []vote{{1, '-'}, {2, '-'}}, false, false},
		{"a doubled vote is one vote", []vote{{2, 'X'}, {2, 'X'}, {2, '-'}, {1, 'X'}}, false, false},
		{"doubled votes do not block a commit", []vote{{1, 'X'}, {1, 'X'}, {1, '-'}, {1, 'Y'}, {2, 'X'}, {3, 'X'}}, true, true},
		{"a lock on a block that is not held is unusable", []vote{{2, 'Y'}, {3, 'Y'}}, false, false},
		{"three different blocks of non-leaders skip", []vote{{0, 'X'}, {2, 'Y'}, {3, 'Z'}}, true, false},
		{"three different blocks with the leader's do not", []vote{{1, 'X'}, {2, 'Y'}, {3, 'Z'}}, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newSoleBlockCluster(t)
			observer := c.members[0]
			observer.SetVoting(false)
			blocks := map[byte]proposal{'X': c.proposeFirst(0), 'Y': c.proposeFirst(1), 'Z': c.proposeFirst(2)}
			c.deliverNow(1, 0, &peerpb.PeerMessage{Block: blocks['X'].Block})
			for _, cast := range test.votes {
				signed := c.signSkip(cast.signer, 1)
				if cast.block != '-' {
					signed = c.signVote(cast.signer, blocks[cast.block])
				}
				c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: signed})
			}
			if hasEnded, hasCommitted := observer.View() == 2, len(observer.commits) == 1; hasEnded != test.endsView || hasCommitted != test.isCommitted {
				t.Fatalf("ended %t and committed %t, expected %t and %t", hasEnded, hasCommitted, test.endsView, test.isCommitted)
			}
		})
	}
}

func TestJustificationsThatFallShortAreRefused(t *testing.T) {
	for name, build := range map[string]func(c *cluster, x, y, z proposal) (lock, skip []*peerpb.Vote){
		"valid lock": func(c *cluster, x, _, _ proposal) (_, _ []*peerpb.Vote) {
			return []*peerpb.Vote{c.signVote(2, x), c.signSkip(3, 1)}, nil
		},
		"valid skip": func(c *cluster, x, y, z proposal) (_, _ []*peerpb.Vote) {
			return nil, []*peerpb.Vote{c.signVote(0, x), c.signVote(2, y), c.signVote(3, z)}
		},
		"lock with the leader": func(c *cluster, x, _, _ proposal) (_, _ []*peerpb.Vote) {
			return []*peerpb.Vote{c.signVote(1, x), c.signVote(2, x)}, nil
		},
		"lock with one signer": func(c *cluster, x, _, _ proposal) (_, _ []*peerpb.Vote) {
			return []*peerpb.Vote{c.signVote(2, x), c.signSkip(2, 1)}, nil
		},
		"lock with one vote": func(c *cluster, x, _, _ proposal) (_, _ []*peerpb.Vote) { return []*peerpb.Vote{c.signVote(2, x)}, nil },
		"lock with a conflicting block": func(c *cluster, x, y, _ proposal) (_, _ []*peerpb.Vote) {
			return []*peerpb.Vote{c.signVote(2, x), c.signVote(3, y)}, nil
		},
		"lock across views": func(c *cluster, x, _, _ proposal) (_, _ []*peerpb.Vote) {
			return []*peerpb.Vote{c.signVote(2, x), c.signSkip(3, 2)}, nil
		},
		"two skips": func(c *cluster, _, _, _ proposal) (_, _ []*peerpb.Vote) {
			return nil, []*peerpb.Vote{c.signSkip(1, 1), c.signSkip(2, 1)}
		},
		"repeated skip": func(c *cluster, _, _, _ proposal) (_, _ []*peerpb.Vote) {
			return nil, []*peerpb.Vote{c.signSkip(1, 1), c.signSkip(1, 1), c.signSkip(2, 1)}
		},
		"skips mixed with a block": func(c *cluster, _, y, _ proposal) (_, _ []*peerpb.Vote) {
			return nil, []*peerpb.Vote{c.signSkip(1, 1), c.signSkip(2, 1), c.signVote(3, y)}
		},
		"two equal blocks": func(c *cluster, _, y, z proposal) (_, _ []*peerpb.Vote) {
			return nil, []*peerpb.Vote{c.signVote(0, y), c.signVote(2, y), c.signVote(3, z)}
		},
		"three blocks with the leader": func(c *cluster, x, y, z proposal) (_, _ []*peerpb.Vote) {
			return nil, []*peerpb.Vote{c.signVote(1, x), c.signVote(2, y), c.signVote(3, z)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSoleBlockCluster(t)
			c.members[0].SetVoting(false)
			x := c.proposeFirst(0)
			lock, skip := build(c, x, c.proposeFirst(1), c.proposeFirst(2))
			justification := &peerpb.Justification{View: 2, Lock: &peerpb.Lock{Header: x.Header, Votes: lock}}
			if skip != nil {
				justification = &peerpb.Justification{View: 2, Skips: []*peerpb.SkipCertificate{{Votes: skip}}}
			}
			c.deliverNow(1, 0, &peerpb.PeerMessage{Block: x.Block, Justification: justification})
			if view, isValid := c.members[0].View(), name == "valid lock" || name == "valid skip"; (view == 2) != isValid {
				t.Fatalf("the manager is in view %d", view)
			}
		})
	}
}

func TestVotesOfAnotherClusterOrEpochNeitherCountNorBlock(t *testing.T) {
	runInBothModes(t, func(t *testing.T, c *cluster) {
		x := c.proposeFirst(0)
		c.deliverNow(1, 0, &peerpb.PeerMessage{Block: x.Block})
		genesis := consensustest.GetGenesis().Current()
		otherCluster := lo.Must(certificate.NewManagers(certificate.Hash{2}, genesis.Set()))
		otherEpoch := lo.Must(certificate.NewManagers(genesis.ClusterID(), consensustest.BuildManagerSet(2, consensustest.GenesisOwners)))
		for _, managers := range []*certificate.Managers{otherCluster, otherEpoch} {
			for signer := 1; signer < certificate.ManagerCount; signer++ {
				foreign := consensustest.NewSigner(c.members[0].signer.Scheme, managers, signer)
				c.deliverNow(1, 0, &peerpb.PeerMessage{Vote: foreign.SignBlockVote(x.checkpoint, x.Header)})
				c.deliverNow(1, 0, &peerpb.PeerMessage{Vote: foreign.SignSkipVote(1)})
			}
		}
		if view := c.members[0].View(); view != 1 {
			t.Fatalf("foreign votes led to view %d", view)
		}
		c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: c.signVote(2, x)})
		c.deliverNow(3, 0, &peerpb.PeerMessage{Vote: c.signVote(3, x)})
		if len(c.members[0].commits) != 1 {
			t.Fatal("the real votes did not commit")
		}
	})
}

func TestProposalWithoutSkipCertificateGetsNoVote(t *testing.T) {
	c := newSoleBlockCluster(t)
	x := c.proposeFirst(0)
	c.deliverNow(2, 0, &peerpb.PeerMessage{Block: x.Block, Vote: c.signVote(2, x)})
	header, _ := certificate.DecodeHeader(x.Header.Header)
	header.View = 2
	c.deliverNow(2, 0, &peerpb.PeerMessage{Block: c.members[2].signer.SignProposal(header, nil, &peerpb.Justification{View: 2})})
	if slices.ContainsFunc(c.members[0].sent, func(sent *peerpb.PeerMessage) bool { return sent.Vote.GetView() == 2 && sent.Vote.Header != nil }) {
		t.Fatal("the manager voted for a block that passes over the lock of view 1")
	}
}

func TestManagerThatLeavesOnALockStillVotes(t *testing.T) {
	c := newSoleBlockCluster(t)
	x := c.proposeFirst(0)
	c.members[0].Receive(c.GetTime(), 2, &peerpb.PeerMessage{Epoch: 1, Vote: c.signVote(2, x)})
	c.deliverNow(3, 0, &peerpb.PeerMessage{Vote: c.signVote(3, x), Block: x.Block})
	if len(c.members[0].commits) != 1 {
		t.Fatal("the lock did not become a commit")
	}
}

func TestEquivocationLeavesEvidenceAndCommitsContinue(t *testing.T) {
	runInBothModes(t, func(t *testing.T, c *cluster) {
		for variant, to := range []int{0, 2, 3} {
			c.sendMessage(1, &peerpb.PeerMessage{Block: c.proposeFirst(uint32(variant)).Block}, 0, to)
		}
		limit := 4*latency + 2*tick
		if !c.proposesSoleBlocks {
			// A vote for an open header closes no view, so complaints and closing votes follow it.
			limit += 2 * latency
		}
		c.requireCommit(limit, 0, 2, 3)
		for _, index := range []int{0, 2, 3} {
			witness := c.members[index]
			misbehavior, err := certificate.CheckEvidence(witness.evidence[0], func(signer uint32, domain certificate.Domain, message, signature []byte) bool {
				return witness.signer.Scheme.Verify(witness.Managers(), signer, domain, message, signature)
			})
			if err != nil || misbehavior.FaultySigner != 1 || c.findSuspect(index) != 1 {
				t.Errorf("manager %d has evidence %+v (%v) and suspects %d", index, misbehavior, err, c.findSuspect(index))
			}
		}
	})
}

func TestCertificateCompletedAtOneManagerReachesTheOthers(t *testing.T) {
	t.Run("skip", func(t *testing.T) {
		c := newSoleBlockCluster(t)
		c.dropFaultyMessages()
		c.members[3].SetVoting(false)
		c.submitCommand()
		c.runUntil("two managers have skipped", time.Second, func() bool {
			return c.members[0].History().LastSkipVoteView == 1 && c.members[2].History().LastSkipVoteView == 1
		})
		c.sendMessage(1, &peerpb.PeerMessage{Vote: c.signSkip(1, 1)}, 0, 3)
		c.runUntil("manager 3 has left view 1 without a vote", time.Second, func() bool { return c.members[3].View() == 2 })
		c.members[3].SetVoting(true)
		c.requireCommit(4*latency, 0, 2, 3)
	})
	t.Run("lock", func(t *testing.T) {
		c := newSoleBlockCluster(t)
		x := c.proposeFirst(0)
		c.members[2].SetVoting(false)
		c.members[3].isDown = true
		c.sendMessage(faulty, &peerpb.PeerMessage{Block: x.Block}, 0, 0, 2)
		c.sendMessage(faulty, &peerpb.PeerMessage{Vote: c.signVote(3, x)}, 0, 0)
		c.runUntil("manager 2 has learned the lock from manager 0", 2*latency+2*tick, func() bool { return c.members[2].View() == 2 })
	})
	t.Run("commit", func(t *testing.T) {
		c := newSoleBlockCluster(t)
		x := c.proposeFirst(0)
		c.sendMessage(1, &peerpb.PeerMessage{Block: x.Block}, 0, 0, 3)
		c.sendMessage(1, &peerpb.PeerMessage{Vote: c.signVote(1, x)}, 0, 3)
		c.deliverNow(1, 2, &peerpb.PeerMessage{Block: c.proposeFirst(1).Block})
		c.requireCommit(8*latency, 0, 2, 3)
		if first := c.members[2].commits[0].Checkpoint; first != x.checkpoint {
			t.Fatalf("manager 2 committed %+v, and manager 3 another block", first)
		}
	})
}

// Manager 0 skips view 1 and, early, view 2, which the faulty manager completes. Its leader, manager 2, is still in
// view 1.
func TestEarlySkipOfTheNextViewLeavesThisOneResolvable(t *testing.T) {
	runInBothModes(t, func(t *testing.T, c *cluster) {
		c.dropFaultyMessages()
		c.members[0].ComplainAbout(2)
		c.sendMessage(1, &peerpb.PeerMessage{Vote: c.signSkip(1, 2)}, 0, 0, 2, 3)
		c.runUntil("view 2 has a skip certificate", time.Second, func() bool { return c.members[3].History().LastSkipVoteView == 2 })
		for range 3 * latency / tick {
			c.runTick()
		}
		if view := c.members[3].View(); view != 1 {
			t.Fatalf("the certificate of view 2 moved a manager past the unresolved view 1, to view %d", view)
		}
		c.requireCommit(time.Second, 0, 2, 3)
	})
}

func TestFloodOfVotesAndProposalsIsBounded(t *testing.T) {
	runInBothModes(t, func(t *testing.T, c *cluster) {
		first := c.proposeFirst(0)
		header, _ := certificate.DecodeHeader(first.Header.Header)
		target, faulty := c.members[0], c.members[1].signer
		message, largePayload := &peerpb.PeerMessage{Epoch: 1}, make([]byte, validity.MaxPayloadBytes)
		for view := range uint64(1_000_000) {
			message.Vote, message.Block = faulty.SignSkipVote(view), nil
			if view%20 == 0 {
				header.RejoinNonce = certificate.Hash{byte(view), byte(view >> 8), byte(view >> 16)}
				header.View = 1 + 4*(view/20%2)*view
				payload := largePayload[:0]
				if view < 400 {
					payload = largePayload
				}
				message.Block = faulty.SignProposal(header, payload, first.Justification)
			}
			target.Receive(c.GetTime(), 1, message)
		}
		if rounds, blocks, pendingBytes := target.CountHeld(); rounds > 20 || blocks > 5 || pendingBytes > 32<<20 {
			t.Fatalf("the manager holds %d rounds, %d blocks and %d payload bytes", rounds, blocks, pendingBytes)
		}
		c.requireCommit(time.Second, 0, 2, 3)
	})
}

// The other branch may become the base, and fetching it then would delay the next view.
func TestFollowerKeepsTheEchoedBranchOfAFork(t *testing.T) {
	c := newCluster(t)
	first, second, third := c.proposeFirst(1), c.proposeFirst(2), c.proposeFirst(3)
	c.deliverNow(faulty, 2, &peerpb.PeerMessage{Block: first.Block})
	_, initialCount, _ := c.members[2].CountHeld()
	c.deliverNow(faulty, 2, &peerpb.PeerMessage{Block: third.Block})
	c.deliverNow(0, 2, &peerpb.PeerMessage{Block: second.Block})
	if _, blockCount, _ := c.members[2].CountHeld(); blockCount != initialCount+1 {
		t.Errorf("the follower holds %d more blocks, expected only the echoed one", blockCount-initialCount)
	}
}

// The successor has voted for one branch of a fork, and its peers for another, which they echo before it is the base.
func TestSuccessorExtendsTheRelayedBranchOfAForkWithoutAFetch(t *testing.T) {
	const successor = 2
	c := newCluster(t)
	ownBranch, base := c.proposeFirst(1), c.proposeFirst(2)
	// The successor's complaint makes the peers echo the block for which they vote.
	c.members[successor].ComplainAbout(1)
	c.runLoad(latency + tick)
	c.deliverNow(faulty, successor, &peerpb.PeerMessage{Block: ownBranch.Block})
	c.deliverNow(faulty, 0, &peerpb.PeerMessage{Block: base.Block})
	c.deliverNow(faulty, 3, &peerpb.PeerMessage{Block: base.Block})
	// The votes expose the fork after one delay, and end the view after two. A fetch would take two more.
	c.runUntil("the successor has proposed", 3*latency, func() bool { return c.members[successor].History().LastProposalView == 2 })
	for _, sent := range c.members[successor].sent {
		require.Nil(t, sent.BlockRequest, "the successor has requested a block")
		if header, err := certificate.DecodeHeader(sent.Block.GetHeader().GetHeader()); err == nil && header.View == 2 && header.IsFirst() {
			require.Equal(t, base.checkpoint.BlockHash, header.ParentHash)
		}
	}
	c.requireCommit(time.Second, honest...)
}
