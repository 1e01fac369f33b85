package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
)

// runWithBacklog gives every block after the warm-up the execution time in costsMs at each manager.
func runWithBacklog(t *testing.T, strategy adversary.Strategy, faulty int, duration time.Duration, costsMs [certificate.ManagerCount]adversary.Milliseconds) *Result {
	network, err := NewNetwork(ReferenceRoundTripsMs...)
	require.NoError(t, err)
	scenario := Scenario{Network: network, Seed: 1, Rate: 100, Duration: duration, Strategy: &strategy, Faulty: faulty}
	result, err := runWithSetup(scenario, func(c *cluster) {
		c.ScheduleAt(WarmUp, func() {
			for index, member := range c.managers {
				member.backlogCost = costsMs[index].Duration()
			}
		})
	})
	require.NoError(t, err)
	t.Log(result)
	return result
}

// The leader is ten times as fast as its followers, so its blocks and votes arrive in time while they fall behind.
func TestLeaderCannotQueueBlocksAtItsFollowers(t *testing.T) {
	t.Parallel()
	for _, costMs := range []adversary.Milliseconds{3, 6, 17} {
		result := runWithBacklog(t, adversary.NewWithholdingStrategy(), 1, time.Minute, [...]adversary.Milliseconds{costMs, costMs / 10, costMs, costMs})
		requireRange(t, "p99", result.P99, 60, 180)
	}
}

func TestSlowFollowerDeposesNoHonestLeader(t *testing.T) {
	t.Parallel()
	silent := adversary.NewWithholdingStrategy()
	silent.Follower.Complains = true
	result := runWithBacklog(t, silent, 0, 30*time.Second, [...]adversary.Milliseconds{3, 3, 3, 6})
	require.Zero(t, result.CountDepositions(0b1110), "depositions while every commit needs the slow follower")
	requireRange(t, "p99", result.P99, 60, 180)

	// The leaders see timely commits, for which the slow follower lacks the third vote.
	selective := silent
	selective.Peers[1].Delays.FollowerVote, selective.Peers[2].Delays.FollowerVote = 0, 0
	result = runWithBacklog(t, selective, 3, 12*time.Second, [...]adversary.Milliseconds{2.9, 2.5, 2.5, 2.5})
	require.Zero(t, result.CountDepositions(0b0111), "depositions while the faulty manager votes only at the leaders")
}

// The faulty manager leads as fast as two followers vote, and casts no vote under the next leader.
func TestLeaderCannotLeaveASlowerFollowerBehind(t *testing.T) {
	t.Parallel()
	for _, slowCostMs := range []adversary.Milliseconds{4.4, 5.8} {
		result := runWithBacklog(t, adversary.NewWithholdingStrategy(), 1, 30*time.Second, [...]adversary.Milliseconds{4, 2.8, 4, slowCostMs})
		require.Zero(t, result.CountDepositions(0b1101), "depositions")
		requireRange(t, "p99", result.P99, 60, 200)
	}
}

func TestFalseClaimOfALagBuildsNoQueue(t *testing.T) {
	t.Parallel()
	for faulty, hidesLag := range map[int]bool{1: false, 3: true} {
		strategy := newComplainingStrategy()
		strategy.Follower.ClaimsLag, strategy.Follower.HidesLagFromLeader = true, hidesLag
		result := runWithBacklog(t, *strategy, faulty, 20*time.Second, [...]adversary.Milliseconds{6, 6, 6, 6})
		require.Zero(t, result.CountDepositions(listHonest(faulty)), "depositions")
		requireRange(t, "p99", result.P99, 60, 130)
	}
}
