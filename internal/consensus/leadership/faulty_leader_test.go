package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitsOfEarlierBlocksDoNotRestartTheWaitForABlockOrForWork(t *testing.T) {
	for name, describe := range map[string]func(*fixture) Progress{
		"a vote": func(f *fixture) Progress { return Progress{OldestVotedAt: f.now} },
		"work":   (*fixture).awaitWork,
	} {
		f := newFixture(0)
		f.startTerm(2)
		start, progress := f.now, describe(f)
		progress.Head, progress.HasUncommittedVote, progress.IsWindowFull = f.head, true, true
		for hasFailed := false; !hasFailed && f.now.Sub(start) < time.Minute; hasFailed, _ = f.CheckLeader(f.now, &progress) {
			f.advanceTime(100 * millisecond)
			f.RecordCommit(f.now, &Block{}, f.now, f.now)
		}
		require.Equal(t, drainTimeout+200*millisecond, f.now.Sub(start), name)
	}
}

func TestProvenFaultyManagerNeverLeads(t *testing.T) {
	f := newFixture(0)
	f.startTerm(2)
	f.RecordEvidence(2)
	require.True(t, f.HasLeaderFailed(), "in the view in which the evidence arrives")
	for range 3 {
		f.advanceTime(time.Hour)
		f.startTerm(2)
		require.True(t, f.HasLeaderFailed(), "in a later view")
		f.leaveView(0, 1)
	}
	requireMilliseconds(t, blockTimeoutMs, f.GetTimeout(0))

	f.advanceTime(time.Hour)
	f.deposeLeader(1, 0, 3)
	f.deposeLeader(3, 0, 1)
	f.startTerm(0)
	require.Equal(t, 1, f.ChooseSuccessor(f.now), "although all others are excluded")
}

func TestEvidenceAgainstSeveralManagersBansNone(t *testing.T) {
	f := newFixture(0)
	f.RecordEvidence(1)
	f.RecordEvidence(2)
	f.startTerm(2)
	require.False(t, f.HasLeaderFailed())
}

func TestExcludedLeaderDoesNotRegainTheLeadFromItsSuccessor(t *testing.T) {
	const leader, successor = 2, 1
	failSuccessor := func(f *fixture) {
		f.EnterView(f.now, successor, true)
		f.advanceTime(time.Second)
		f.leaveView(leader, 3)
		f.EnterView(f.now, leader, true)
	}
	f := newFixture(0)
	f.startTerm(leader)
	failSuccessor(f)
	require.False(t, f.HasLeaderFailed(), "a leader that is not excluded was refused")

	f = newFixture(0)
	f.deposeLeader(leader, leader)
	failSuccessor(f)
	require.True(t, f.HasLeaderFailed())
	f.leaveView(0, 3)
	failSuccessor(f)
	require.False(t, f.HasLeaderFailed(), "a second view was refused without a commit")
}

// A distant manager sees a view end before its own timeout, and must not choose that leader again.
func TestComplaintOfThePreviousLeaderExcusesNothingAfterAFullTerm(t *testing.T) {
	f := newFixture(3)
	f.startTerm(1)
	f.advanceTime(FullTerm)
	f.EnterView(f.now, 2, false)
	f.leaveView(0, 1)
	require.True(t, f.IsExcluded(f.now, 2))
}

// Blocks arrive twice as fast as the follower executes them until the queue has its length, and then equally fast.
func TestLongQueueOfUncertifiedBlocksCountsAsLate(t *testing.T) {
	const cost = 4 * millisecond
	for _, test := range []struct {
		queueLength                      int
		isCertifiedByOthers, isDeposable bool
	}{{16, false, false}, {32, false, true}, {64, true, false}} {
		f := newFixture(0)
		f.startTerm(2)
		start := f.now
		for index := range 500 {
			arrivedAt := start.Add(max(time.Duration(index-test.queueLength)*cost, time.Duration(index)*cost/2))
			block := &Block{ArrivedAt: arrivedAt, WorkSentAt: arrivedAt.Add(-40 * millisecond)}
			f.RecordExecution(f.now, block, f.head, Execution{})
			f.advanceTime(cost)
			f.Resume(f.now, time.Time{})
			f.head = block
			certifiedAt := f.now
			if test.isCertifiedByOthers {
				certifiedAt = arrivedAt.Add(60 * millisecond)
			}
			f.RecordCommit(f.now, block, block.ArrivedAt, certifiedAt)
		}
		require.Equal(t, test.isDeposable, f.HasLeaderFailed(), "%+v", test)
	}
}

func TestLeaderCannotHoldABlockForTheTimeOfItsExecution(t *testing.T) {
	const leader, cost = 2, 10 * millisecond
	measureOverdueTime := func(blockDelay, voteDelay time.Duration) time.Duration {
		f := newFixture(0)
		f.startTerm(leader)
		sentAt, dueAt := f.now, f.now.Add(f.getBlockDelay(0, 0))
		f.advanceTime(dueAt.Add(blockDelay).Sub(f.now))
		block := f.executeBlock(sentAt, cost, Execution{})
		f.RecordCommit(f.now, block, dueAt.Add(voteDelay), f.now)
		return f.peers[leader].overdue.sumDelays(f.now)
	}
	require.Zero(t, measureOverdueTime(cost, costFactor*cost))
	require.Equal(t, 2*cost, measureOverdueTime(costFactor*cost, costFactor*cost))
}
