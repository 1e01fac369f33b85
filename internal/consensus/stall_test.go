package consensus_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// stallProfile makes each manager hold all its messages for a random time of up to maxDuration, once in meanInterval.
type stallProfile struct{ meanInterval, maxDuration time.Duration }

var stallProfiles = []stallProfile{
	{2 * time.Second, 150 * time.Millisecond},
	{5 * time.Second, 400 * time.Millisecond},
	{20 * time.Second, 200 * time.Millisecond},
}

// runWithStalls runs two minutes of load, in which the liar also delays every message by liarDelay. It returns the
// fraction of each manager's views that produced no committed block.
func runWithStalls(t *testing.T, profile stallProfile, liarDelay time.Duration) (skippedFractions [certificate.ManagerCount]float64) {
	c, random := newCluster(t), rand.New(rand.NewPCG(1, uint64(profile.meanInterval)))
	var stalledUntil [certificate.ManagerCount]time.Time
	c.intercept = func(from, to int, message *api.PeerMessage) bool {
		delay := max(0, stalledUntil[from].Sub(c.now))
		if from == liar {
			delay += liarDelay
		}
		c.sendMessage(from, message, delay, to)
		return false
	}
	const step = 6 * tick
	for range 2 * time.Minute / step {
		for index := range stalledUntil {
			if random.Int64N(int64(profile.meanInterval/step)) == 0 && c.now.After(stalledUntil[index]) {
				stalledUntil[index] = c.now.Add(time.Duration(random.Int64N(int64(profile.maxDuration))))
			}
		}
		c.runLoad(step)
	}
	var blockCounts [certificate.ManagerCount]float64
	for _, committed := range c.members[0].commits {
		blockCounts[certificate.GetLeader(committed.Checkpoint.View)]++
	}
	for index, count := range blockCounts {
		skippedFractions[index] = 1 - count*certificate.ManagerCount/float64(c.members[0].View())
	}
	t.Logf("%d blocks, skipped fractions %.3f", len(c.members[0].commits), skippedFractions)
	return skippedFractions
}

func TestHonestLeadersThatAllStallKeepTheirViews(t *testing.T) {
	for _, profile := range stallProfiles {
		t.Run(fmt.Sprint(profile.meanInterval), func(t *testing.T) {
			t.Parallel()
			mean := 0.0
			for _, fraction := range runWithStalls(t, profile, 0) {
				mean += fraction / certificate.ManagerCount
			}
			if mean > 0.08 {
				t.Errorf("%.1f%% of the views were skipped, expected at most 8%%", 100*mean)
			}
		})
	}
}

func TestSlowLeaderIsSkippedAmongLeadersThatStall(t *testing.T) {
	for _, profile := range stallProfiles {
		t.Run(fmt.Sprint(profile.meanInterval), func(t *testing.T) {
			t.Parallel()
			if fraction := runWithStalls(t, profile, 70*time.Millisecond)[liar]; fraction < 0.85 {
				t.Errorf("%.1f%% of the liar's views were skipped, expected at least 85%%", 100*fraction)
			}
		})
	}
}
