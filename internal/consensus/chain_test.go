package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A path names a block of view 1: "ab" is child b of the first block a. A final period makes it the last of the view.

func (c *cluster) buildBlock(path string) proposal {
	name := strings.TrimSuffix(path, ".")
	parent := c.proposeFirst(uint32(name[0]))
	if len(name) == 1 {
		return parent
	}
	parent = c.buildBlock(name[:len(name)-1])
	payload := []byte{12: 1, 13: name[len(name)-1]}
	block := c.members[faulty].signer.SignProposal(certificate.Header{
		View: 1, Height: uint64(len(name)), ParentView: 1, ParentHash: parent.checkpoint.BlockHash, IsOpen: name == path,
	}, payload, nil)
	execution, err := (&ledger.Ledger{}).Execute(&ledger.State{Hash: parent.checkpoint.StateHash}, nil, uint64(len(name)), payload)
	require.NoError(c.t, err)
	checkpoint := parent.checkpoint
	checkpoint.Index, checkpoint.Height, checkpoint.StateHash = checkpoint.Index+1, checkpoint.Height+1, execution.StateHash
	checkpoint.BlockHash, checkpoint.ParentHash = certificate.HashHeader(block.Header.Header), parent.checkpoint.Hash()
	return proposal{block, checkpoint}
}

func (c *cluster) buildCommit(path string) *api.CommitCertificate {
	block := c.buildBlock(path)
	return forge.BuildCommit(c.signVote(1, block), c.signVote(2, block), c.signVote(3, block))
}

// signClosingVote takes "" for no block, and "abc@a" for block abc with the commit certificate of a.
func (c *cluster) signClosingVote(signer int, description string) *peerpb.Vote {
	path, committed, _ := strings.Cut(description, "@")
	if path == "" {
		return c.signSkip(signer, 1)
	}
	vote := c.members[signer].signer.SignViewChange(1, c.buildBlock(path).Header)
	name, isLast := strings.CutSuffix(path, ".")
	if isLast {
		vote = c.signVote(signer, c.buildBlock(path))
	}
	if committed != "" {
		vote.Commit = c.buildCommit(committed)
	}
	for length := len(committed) + 1; length < len(name); length++ {
		vote.Ancestors = append(vote.Ancestors, c.buildBlock(name[:length]).Header.Header)
	}
	return vote
}

// deliverBlocks and listVotedHeights concern manager 0.
func (c *cluster) deliverBlocks(paths ...string) {
	for _, path := range paths {
		c.deliverNow(faulty, 0, &peerpb.PeerMessage{Block: c.buildBlock(path).Block})
	}
}

func (c *cluster) listVotedHeights() (heights []uint64) {
	for _, sent := range c.members[0].sent {
		if checkpoint, err := certificate.DecodeCheckpoint(sent.Vote.GetCheckpoint()); err == nil {
			heights = append(heights, checkpoint.Height)
		}
	}
	return heights
}

func TestThreeClosingVotesSelectTheBase(t *testing.T) {
	const undecided, skipped = "undecided", "skipped"
	for _, test := range []struct {
		name     string
		votes    map[int]string
		expected string
	}{
		{"the highest of one chain", map[int]string{1: "a", 2: "abc", 3: ""}, "abc"},
		{"no block", map[int]string{1: "", 2: "", 3: ""}, skipped},
		{"a vote for a last block", map[int]string{1: "a", 2: "abc.", 3: "ab"}, "abc."},
		{"a fork gives what two extend", map[int]string{0: "abcd", 2: "abce", 3: "ax"}, "abc"},
		{"a fork of first blocks", map[int]string{0: "ab", 2: "xy", 3: ""}, skipped},
		{"a fork with the leader at level 3", map[int]string{1: "axyz", 2: "ab", 3: ""}, undecided},
		{"a fork of the leader's vote alone", map[int]string{1: "axyz", 2: "ab", 3: ""}, "ab"},
		{"the higher follower beside such a fork", map[int]string{0: "a", 1: "axyz", 3: "abc"}, "abc"},
		{"a fork of the followers with the leader", map[int]string{1: "axyz", 2: "ab", 3: "ax"}, undecided},
		{"a fork of the followers around the leader", map[int]string{0: "ab", 1: "", 3: "ax"}, undecided},
		{"different commits are no fork", map[int]string{1: "abcd@abc", 2: "ab", 3: "abcde@a"}, "abcde"},
		{"the commit is the highest", map[int]string{0: "a", 2: "ab@abcd", 3: ""}, "abcd"},
		{"a chain beside the commit does not count", map[int]string{1: "axyz", 2: "abc@ab", 3: "axy@a"}, "abc"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t)
			c.members[0].SetVoting(false)
			c.members[0].ledger.IsLevel3 = strings.HasSuffix(test.name, "at level 3")
			for signer, description := range test.votes {
				c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: c.signClosingVote(signer, description)})
			}
			var expected []certificate.Hash
			if test.expected != undecided && test.expected != skipped {
				expected = append(expected, c.buildBlock(test.expected).checkpoint.BlockHash)
			}
			if locked, view := c.members[0].ListLockedBlocks(1), c.members[0].View(); !slices.Equal(locked, expected) || (view == 2) != (test.expected == skipped) {
				t.Fatalf("the manager is in view %d with locks on %v, expected %s %v", view, locked, test.expected, expected)
			}
		})
	}
}

// The chain of a closing vote is unsigned. If a gap in it counted as a fork, a relay could select a base below a commit.
func TestClosingVoteWithABrokenChainIsInvalid(t *testing.T) {
	for name, alter := range map[string]func(c *cluster, vote *peerpb.Vote){
		"no ancestors":           func(_ *cluster, vote *peerpb.Vote) { vote.Ancestors = nil },
		"a gap at the end":       func(_ *cluster, vote *peerpb.Vote) { vote.Ancestors = vote.Ancestors[1:] },
		"no commit":              func(_ *cluster, vote *peerpb.Vote) { vote.Commit = nil },
		"a conflicting ancestor": func(c *cluster, vote *peerpb.Vote) { vote.Ancestors[0] = c.buildBlock("ax").Header.Header },
		"a forged commit":        func(_ *cluster, vote *peerpb.Vote) { vote.Commit.Signatures = vote.Commit.Signatures[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.members[0].SetVoting(false)
			votes := []*peerpb.Vote{c.signClosingVote(0, "a"), c.signClosingVote(2, "abcd@a"), c.signClosingVote(3, "a")}
			alter(c, votes[1])
			c.deliverNow(faulty, 0, &peerpb.PeerMessage{Justification: &peerpb.Justification{View: 2, ClosingVotes: votes}})
			if locked := c.members[0].ListLockedBlocks(1); len(locked) != 0 || c.findSuspect(0) != faulty {
				t.Fatalf("the manager has locks on %v and accuses %d", locked, c.findSuspect(0))
			}
		})
	}
}

func TestVoteForAHeaderOfAnotherViewIsInvalid(t *testing.T) {
	c := newCluster(t)
	c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: c.members[2].signer.SignViewChange(2, c.buildBlock("a").Header)})
	if suspect := c.findSuspect(0); suspect != 2 {
		t.Fatalf("the manager accuses %d, expected the sender", suspect)
	}
}

func TestRestartedLeaderDoesNotRepeatItsFirstProposal(t *testing.T) {
	c := newCluster(t)
	c.proposeFirst(0)
	// The power fails between the proposal and the vote.
	c.members[1].syncedCount = 1
	c.restartMember(1)
	c.stepMember(1)
	for _, output := range c.members[1].journal[1:] {
		if len(output.Signed.Proposals) > 0 {
			t.Fatal("the leader signed a second first block for its view")
		}
	}
}

// The votes of view 1 are lost, so the block that ends the epoch commits through a child in a later view.
func TestEndOfAnEpochHasNoChildInItsView(t *testing.T) {
	c := newCluster(t)
	c.requireCommit(time.Second, 0, 1, 2, 3)
	c.intercept = func(_, _ int, message *peerpb.PeerMessage) bool {
		return len(message.Vote.GetCheckpoint()) == 0 || message.Vote.View > 1
	}
	c.submitted++
	for _, target := range c.members {
		target.ledger.Submit(c.GetTime(), ledger.Command{Number: c.submitted, NextManagers: consensustest.BuildManagerSet(2, consensustest.GenesisOwners)})
	}
	observer := c.members[0]
	observer.commits = nil
	if c.runLoad(3 * latency); !observer.IsEpochEnding() {
		t.Fatal("the vote for the end of the epoch does not stop leases")
	}
	c.runUntil("the end of the epoch has committed", time.Second, func() bool { return len(observer.commits) > 0 })
	if ending, child := observer.commits[0].Checkpoint, observer.commits[1].Checkpoint; child.View == ending.View || child.Height != ending.Height {
		t.Errorf("the child of %+v is %+v, expected the same height in a later view", ending, child)
	}
	if suspect := c.findSuspect(0); suspect != -1 {
		t.Errorf("commands in flight got manager %d accused", suspect)
	}
}

func TestOpenHeaderEndsNoView(t *testing.T) {
	c := newCluster(t)
	open := c.buildBlock("a")
	c.deliverBlocks("a")
	for _, justification := range []*peerpb.Justification{
		{View: 2, Lock: &peerpb.Lock{Header: open.Header, Votes: []*peerpb.Vote{c.signVote(2, open), c.signVote(3, open)}}},
		{View: 2, Commit: c.buildCommit("a"), CommitHeader: open.Header},
		{View: 2, Commit: c.buildCommit("a")},
	} {
		if c.deliverNow(faulty, 0, &peerpb.PeerMessage{Justification: justification}); c.members[0].View() != 1 {
			t.Fatalf("%v ended the view", justification)
		}
	}
}

func TestVotesOfOneViewFormOneChain(t *testing.T) {
	c := newCluster(t)
	c.deliverBlocks("abc", "ab", "a", "x", "axyz", "axy", "ax")
	if heights := c.listVotedHeights(); !slices.Equal(heights, []uint64{1, 2, 3}) {
		t.Fatalf("the manager voted at heights %v, expected 1 to 3", heights)
	}
}

func TestVotesStopAtTheWindow(t *testing.T) {
	c := newCluster(t)
	for length := range consensus.WindowBlocks + 2 {
		c.deliverBlocks(strings.Repeat("a", length+1))
	}
	countBefore := len(c.listVotedHeights())
	c.deliverNow(2, 0, &peerpb.PeerMessage{Commit: c.buildCommit("a")})
	if countAfter := len(c.listVotedHeights()); countBefore != consensus.WindowBlocks || countAfter != countBefore+1 {
		t.Fatalf("%d votes before the first commit and %d after, with a window of %d", countBefore, countAfter, consensus.WindowBlocks)
	}
}

func TestOneComplaintBindsNobodyAndTwoCloseTheView(t *testing.T) {
	c := newCluster(t)
	c.deliverBlocks("a")
	c.Elapsed += 10 * time.Second
	c.stepMember(0)
	c.Elapsed += 10 * time.Second
	c.deliverNow(2, 0, &peerpb.PeerMessage{Complaints: []*peerpb.Vote{c.members[0].signer.SignComplaint(1)}})
	c.deliverBlocks("ab")
	c.deliverNow(2, 0, &peerpb.PeerMessage{Complaints: []*peerpb.Vote{c.members[2].signer.SignComplaint(1)}})
	closing := c.members[0].sent[len(c.members[0].sent)-1]
	if !closing.Vote.GetHeader().EqualVT(c.buildBlock("ab").Header) || len(closing.Vote.Checkpoint) != 0 || len(closing.Complaints) != 2 {
		t.Fatalf("the last message is %v, expected a view-change vote for the second block with both complaints", closing)
	}
	c.restartMember(0)
	c.deliverBlocks("abc")
	if heights := c.listVotedHeights(); slices.Max(heights) != 2 {
		t.Fatalf("the manager voted at heights %v, expected none after its closing vote", heights)
	}
}

func TestNoSignatureLeavesBeforeItsSync(t *testing.T) {
	c := newCluster(t)
	c.members[0].isDiskStalled = true
	c.deliverBlocks("a")
	c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: c.signVote(2, c.buildBlock("a"))})
	c.members[0].ResendState(2)
	c.deliverNow(3, 0, &peerpb.PeerMessage{Vote: c.signVote(3, c.buildBlock("a"))})
	if heights := c.listVotedHeights(); len(heights) != 0 || len(c.members[0].commits) != 0 {
		t.Fatalf("before the sync, votes for heights %v were sent and %d blocks committed", heights, len(c.members[0].commits))
	}
	c.members[0].isDiskStalled = false
	if c.stepMember(0); len(c.members[0].commits) != 1 {
		t.Fatal("the synced vote did not complete the certificate")
	}
}

func TestReadBarrierIsTheHighestVote(t *testing.T) {
	c := newCluster(t)
	c.deliverBlocks("a", "ab")
	for _, committed := range []string{"a", "ab"} {
		c.deliverNow(2, 0, &peerpb.PeerMessage{Commit: c.buildCommit(committed)})
		if isReleased := c.members[0].GetCommitted().Reaches(c.members[0].GetReadBarrier()); isReleased != (committed == "ab") {
			t.Errorf("the commit of %s releases reads: %t", committed, isReleased)
		}
	}
}

func TestRestartedLeaderResignsWithoutARejoin(t *testing.T) {
	c := newCluster(t)
	c.runLoad(100 * time.Millisecond)
	leader := c.members[1]
	leader.isDiskStalled = true
	c.runLoad(15 * time.Millisecond)
	c.restartMember(1)
	c.exchangePings()
	leader.sent = nil
	if consensus.ProvesStaleLog(leader.signer, leader.History(), c.members[0].BuildStartupReply(1)) {
		t.Error("a proposal that was never journaled proves the journal stale")
	}
	c.requireCommit(6*latency, 0, 1, 2, 3)
	if slices.ContainsFunc(leader.sent, func(sent *peerpb.PeerMessage) bool { return sent.Block != nil }) {
		t.Error("the leader proposed again after its restart")
	}
	leader.syncedCount -= 12
	if c.restartMember(1); !consensus.ProvesStaleLog(leader.signer, leader.History(), c.members[0].BuildStartupReply(1)) {
		t.Error("lost votes do not prove the journal stale")
	}
}

func TestManagerWithLostDataSignsNothingBelowItsJournal(t *testing.T) {
	c := newCluster(t)
	c.deliverBlocks("a", "ab")
	c.deliverNow(2, 0, &peerpb.PeerMessage{Commit: c.buildCommit("ab")})
	target := c.members[0]
	blocks, summary := target.Summarize()
	target.journal, target.syncedCount, target.commits, target.sent = []consensus.Output{{Blocks: blocks, Signed: summary}}, 1, nil, nil
	c.restartMember(0)
	c.deliverBlocks("x")
	c.deliverNow(2, 0, &peerpb.PeerMessage{Complaints: []*peerpb.Vote{c.members[faulty].signer.SignComplaint(1)}})
	if !target.IsRecovering() || len(target.journal) != 1 {
		t.Fatalf("the manager signed %v before it had caught up", target.journal[1:])
	}
}

func TestRejoinedManagerOnlySkipsTheViewsThatItMayHaveSkipped(t *testing.T) {
	c := newCluster(t)
	c.runLoad(100 * time.Millisecond)
	rejoined := c.members[0]
	rejoined.syncedCount = 0
	c.restartMember(0)
	rejoined.SetFloor()
	c.runLoad(10 * time.Second)
	c.members[3].isDown = true
	c.requireCommit(3*time.Second, 0, 1, 2)
	for _, output := range rejoined.journal {
		for _, vote := range output.Signed.Votes {
			if vote.Signer == 0 && !vote.IsComplaint && (vote.View == 1 || vote.View <= 1+consensus.MaxEarlySkips && vote.Header != nil) {
				t.Fatalf("with floor 1, the manager signed %v", vote)
			}
		}
	}
}

func TestVoteWithAFalseOutcomeCountsForNothingAndIsAccused(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		c := newCluster(t)
		falsified := c.buildBlock("a")
		falsified.checkpoint.StateHash[0]++
		c.deliverBlocks("a")
		c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: c.signVote(2, c.buildBlock("a"))})
		votes := []*peerpb.Vote{c.signVote(faulty, falsified), c.signVote(3, c.buildBlock("a"))}
		if isLate {
			slices.Reverse(votes)
		}
		if c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: votes[0]}); (len(c.members[0].commits) == 1) != isLate {
			t.Fatalf("the vote of manager %d led to %d commits", votes[0].Signer, len(c.members[0].commits))
		}
		if c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: votes[1]}); c.findSuspect(0) != faulty {
			t.Errorf("the manager accuses %d, expected the false voter", c.findSuspect(0))
		}
	}
}

func TestAttachedLocksAreBounded(t *testing.T) {
	c := newSoleBlockCluster(t)
	requested, skipVotes := c.proposeFirst(0), []*peerpb.Vote{c.signSkip(0, 1), c.signSkip(2, 1)}
	c.deliverNow(faulty, 0, &peerpb.PeerMessage{Vote: c.signVote(faulty, requested)})
	for variant := range uint32(5000) {
		justification := &peerpb.Justification{View: 2, Lock: &peerpb.Lock{Header: c.proposeFirst(variant + 1).Header, Votes: skipVotes}}
		c.deliverNow(faulty, 0, &peerpb.PeerMessage{Block: &peerpb.Block{Header: requested.Header, Justification: justification}})
	}
	if _, blockCount, _ := c.members[0].CountHeld(); blockCount > 8 || len(c.members[0].ListLockedBlocks(1)) > 8 {
		t.Errorf("the manager holds %d blocks and %d locks, expected at most 8 of each", blockCount, len(c.members[0].ListLockedBlocks(1)))
	}
}

func TestRepeatedBlockRequestsAreNotAmplified(t *testing.T) {
	// Without probes, a copy also counts as in transit.
	for _, returnsProbes := range []bool{false, true} {
		c := newCluster(t)
		c.deliverBlocks("a", "ab")
		hash, servedCount := c.buildBlock("ab").checkpoint.BlockHash, 0
		for range 10_000 {
			c.Elapsed += tick
			if returnsProbes {
				c.members[0].policy.RecordRoundTrip(c.GetTime(), faulty, 2*latency)
			}
			c.deliverNow(faulty, 0, &peerpb.PeerMessage{BlockRequest: hash[:], RequestedBlockCount: 100})
		}
		for _, sent := range c.members[0].sent {
			servedCount += len(sent.FetchedBlocks)
		}
		if servedCount < 2 || servedCount > 16 {
			t.Errorf("10,000 requests in 10 s got responses with %d blocks, expected 2 to 16 (returnsProbes %t)", servedCount, returnsProbes)
		}
	}
}
