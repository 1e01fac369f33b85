package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const absent = 3

// markBlock returns the faulty leader's block at path, with mark and on parent, which may be nil.
func (c *cluster) markBlock(path string, mark uint8, parent *peerpb.PeerMessage) *peerpb.PeerMessage {
	original := c.buildBlock(path).Block
	header := lo.Must(certificate.DecodeHeader(original.Header.Header))
	if header.Mark = mark; parent != nil {
		header.ParentHash = certificate.HashHeader(parent.Block.Header.Header)
	}
	return &peerpb.PeerMessage{Block: c.members[faulty].signer.SignProposal(header, original.Payload, original.Justification)}
}

func (m *member) countBlockVotes() int {
	return lo.CountBy(m.sent, func(message *peerpb.PeerMessage) bool {
		return len(message.Vote.GetCheckpoint()) != 0 && int(message.Vote.Signer) == m.signer.Index
	})
}

// newAbsenceCluster returns a cluster with a silent leader, whose other followers have reported absent.
func newAbsenceCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.dropFaultyMessages()
	c.members[absent].isDown = true
	for range 3 {
		c.exchangePings()
	}
	return c
}

func TestManagerDoesNotVoteForABlockThatMarksIt(t *testing.T) {
	c := newCluster(t)
	for _, follower := range honest {
		c.deliverNow(faulty, follower, c.markBlock("a", absent+1, nil))
		require.Equal(t, follower != absent, c.members[follower].countBlockVotes() == 1, "manager %d", follower)
	}
}

func TestOnlyAMarkOfTheAbsentManagerSparesTheComparison(t *testing.T) {
	for mark, expectedCount := range map[uint8]int{0: 0, 2 + 1: 0, absent + 1: 1} {
		c := newAbsenceCluster(t)
		c.deliverNow(faulty, 0, c.markBlock("a", mark, nil))
		require.Equal(t, expectedCount, c.members[0].countBlockVotes(), "mark %d", mark)
	}
}

func TestUnmarkedBlockWaitsForTheCommitOfItsMarkedParent(t *testing.T) {
	c := newAbsenceCluster(t)
	parent := c.markBlock("a", absent+1, nil)
	child := c.markBlock("ab", 0, parent)
	c.deliverNow(faulty, 0, parent)
	c.deliverNow(2, 0, child)
	require.Equal(t, 1, c.members[0].countBlockVotes())
}

// signMarkedChain returns signer's view-change vote for the chain path, whose upper-case blocks mark absent, and the hash of
// each of those blocks.
func (c *cluster) signMarkedChain(signer int, path string) (vote *peerpb.Vote, hashes []certificate.Hash) {
	var ancestors [][]byte
	var tip *peerpb.PeerMessage
	for index, name := range path {
		tip = c.markBlock(strings.ToLower(path[:index+1]), lo.Ternary[uint8](unicode.IsUpper(name), absent+1, 0), tip)
		ancestors, hashes = append(ancestors, tip.Block.Header.Header), append(hashes, certificate.HashHeader(tip.Block.Header.Header))
	}
	vote = c.members[signer].signer.SignViewChange(1, tip.Block.Header)
	vote.Ancestors = ancestors[:len(ancestors)-1]
	return vote, hashes
}

func TestMarksResolveAForkOfTwoFollowers(t *testing.T) {
	const undecided, skipped = "undecided", "skipped"
	for _, test := range []struct{ first, second, expected string }{
		{"aB", "aX", "a"}, {"AB", "XY", skipped},
		{"abC", "aXYZ", "abC"}, {"aBc", "aXYZ", "aBc"},
		{"ab", "ax", undecided}, {"Ab", "Ax", undecided}, {"aBc", "axY", undecided},
	} {
		for _, signers := range [][2]int{{0, 2}, {2, 0}} {
			c := newCluster(t)
			c.members[0].SetVoting(false)
			c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: c.signSkip(faulty, 1)})
			for index, path := range []string{test.first, test.second} {
				vote, _ := c.signMarkedChain(signers[index], path)
				c.deliverNow(2, 0, &peerpb.PeerMessage{Vote: vote})
			}
			var expected []certificate.Hash
			if test.expected != undecided && test.expected != skipped {
				_, hashes := c.signMarkedChain(0, test.expected)
				expected = hashes[len(hashes)-1:]
			}
			require.ElementsMatch(t, expected, c.members[0].ListLockedBlocks(1), "%+v from %v", test, signers)
			require.Equal(t, test.expected == skipped, c.members[0].View() == 2, "%+v from %v", test, signers)
		}
	}
}

func TestLeaderThatMarksAnAvailableFollowerGetsAComplaint(t *testing.T) {
	c := newCluster(t)
	for range time.Minute / pingInterval {
		c.Elapsed += pingInterval
		c.exchangePings()
	}
	c.deliverNow(faulty, 0, c.markBlock("a", absent+1, nil))
	require.True(t, c.members[0].policy.HasLeaderFailed())
}

// Release 0.4.0 cannot decode such a header, and would suspect a manager that passes it on.
func TestMarksAreNeitherSignedNorAcceptedBelowLevel5(t *testing.T) {
	isMarked := func(committed consensus.OpaqueCommitted) bool {
		return lo.Must(certificate.DecodeHeader(committed.Block.Header.Header)).Mark != 0
	}
	for _, isLevel4 := range []bool{false, true} {
		c := newCluster(t)
		for _, each := range c.members {
			each.ledger.IsLevel4 = isLevel4
		}
		c.members[absent].isDown = true
		c.runLoad(time.Second)
		require.NotEmpty(t, c.members[0].commits)
		require.Equal(t, !isLevel4, slices.ContainsFunc(c.members[0].commits, isMarked))
	}

	c := newCluster(t)
	c.members[0].ledger.IsLevel4 = true
	c.deliverNow(2, 0, c.markBlock("a", absent+1, nil))
	require.Zero(t, c.members[0].countBlockVotes())
	require.Equal(t, -1, c.findSuspect(0), "the sender may have executed the raise")
}

// The manager has missed the raise, which is among those blocks.
func TestManagerBelowLevel5CatchesUpOnMarkedBlocks(t *testing.T) {
	c := newCluster(t)
	lagging := c.members[absent]
	lagging.isDown, lagging.ledger.IsLevel4 = true, true
	c.runLoad(400 * time.Millisecond)
	commits := c.members[0].commits
	c.restartMember(absent)
	lagging.ReceiveFinal(c.GetTime(), 0, &peerpb.SyncEntry{Commit: commits[len(commits)-1].Proof.Certificate})
	for _, final := range slices.Backward(commits) {
		lagging.ReceiveFinal(c.GetTime(), 0, &peerpb.SyncEntry{Block: final.Block})
	}
	c.stepMember(absent)
	require.Len(t, lagging.commits, len(commits))
}

// The faulty manager lets views fail during the outage, which doubles the timeouts, and stops when the marked one returns.
func TestMarkedBlocksOfAnOutageDelayTheNextCommitByOneShortTimeout(t *testing.T) {
	c := newCluster(t)
	c.runLoad(time.Second)
	c.members[absent].isDown = true
	c.runLoad(300 * time.Millisecond)
	c.dropFaultyMessages()
	signer, view := c.members[faulty].signer, c.members[0].View()
	for range 10 * time.Second / tick {
		for c.runTick(); view <= c.members[0].View(); view++ {
			c.sendMessage(faulty, &peerpb.PeerMessage{Complaints: []*peerpb.Vote{signer.SignComplaint(view)}, Vote: signer.SignSkipVote(view)}, 0, 0, 2)
		}
	}
	c.restartMember(absent)
	c.members[faulty].isDown = true
	c.requireCommit(600*time.Millisecond, 0, 2)
}
