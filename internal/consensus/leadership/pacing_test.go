package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Manager 3 is faulty. It withdraws its claim just before each round of this follower's pings.
func TestClaimOfALagThatIsWithdrawnBetweenTwoPingsIsRelayed(t *testing.T) {
	const leader, faulty, blockCount = 2, 3, 100
	f := newFixture(0)
	f.startTerm(leader)
	f.RecordBacklog(faulty, blockCount, 0)
	f.executeBlock(f.now, 6*millisecond, Execution{})
	require.True(t, f.GetNextExecutionTime().After(f.now), "the follower does not pause")
	f.RecordBacklog(faulty, 0, 0)
	for _, expected := range []uint64{blockCount, 0} {
		for _, recipient := range []int{faulty, leader} {
			require.EqualValues(t, expected, f.TakeClaimedBacklog(f.now, recipient), "recipient %d", recipient)
		}
	}
	f.RecordBacklog(leader, blockCount, blockCount)
	require.Zero(t, f.TakeClaimedBacklog(f.now, leader), "the leader's claim circulates")
}

// The follower executes each block in no time, so only the load can excuse the leader's interval.
func TestBlocksLengthenWithTheLoadWithinTheDeadlineOfAFollower(t *testing.T) {
	const leaderIndex = 2
	leader, follower := newFixture(leaderIndex), newFixture(0)
	leader.startTerm(leaderIndex)
	follower.startTerm(leaderIndex)
	runLoad := func(load float64) (interval time.Duration) {
		for end := leader.now.Add(4 * time.Second); leader.now.Before(end); {
			leader.RecordProposal(leader.now)
			interval = leader.GetNextProposalTime().Sub(leader.now)
			execution := Execution{EstimatedCost: time.Duration(load * float64(interval))}
			leader.RecordCommit(leader.now, leader.executeBlock(time.Time{}, 0, execution), leader.now, leader.now)
			leader.advanceTime(interval)
			follower.advanceTime(interval)
			sentAt := follower.now.Add(-interval - follower.network.roundTrips[0][leaderIndex])
			follower.RecordCommit(follower.now, follower.executeBlock(sentAt, 0, execution), follower.now, follower.now)
		}
		return interval
	}
	shortest, longest := leader.getBlockInterval(0), leader.network.commitDelay/loadedBlocksPerCommitDelay
	require.Equal(t, shortest, runLoad(0.05))
	require.InEpsilon(t, longest/2, runLoad(fullLoad/2), 0.05)
	require.Equal(t, longest, runLoad(2*fullLoad))
	runLoad(0)
	require.Equal(t, shortest, runLoad(0))
	require.Zero(t, follower.peers[leaderIndex].overdue.sumDelays(follower.now))
}

func TestCatchUpDoesNotLengthenTheBlockInterval(t *testing.T) {
	f := newFixture(0)
	for range 100 {
		f.executeBlock(time.Time{}, millisecond, Execution{EstimatedCost: 10 * millisecond, IsFinal: true})
	}
	require.Greater(t, f.load.value, fullLoad, "a lagging follower must allow for the load")
	f.startTerm(0)
	f.RecordProposal(f.now)
	require.Equal(t, f.getBlockInterval(0), f.GetNextProposalTime().Sub(f.now))
}
