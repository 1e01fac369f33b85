package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newClusterWithDownWorkers has just marked downCount workers down, which are too few to pause the evictions.
func newClusterWithDownWorkers(t *testing.T, downCount uint32) *cluster {
	c, report := newCluster(t), &statepb.Report{}
	for index := range downCount {
		c.applyOperations(buildAddWorker(fmt.Sprint("a", index)), buildAddWorker(fmt.Sprint("b", index)))
		report.UnresponsiveWorkers = append(report.UnresponsiveWorkers, index)
	}
	for range 2 {
		c.executeReports(report, 0, 1, 2)
	}
	require.EqualValues(t, downCount, c.countPendingEvictions())
	return c
}

func (c *cluster) countPendingEvictions() int { return c.state.getStore().EvictionQueue.Len() }

func TestFirstManagerToResumeAfterAnOutageEvictsNoWorker(t *testing.T) {
	c := newClusterWithDownWorkers(t, 1)
	for range store.EvictionDelayMs/1000 - 1 {
		c.advanceTime(1000, 0, 1, 2, 3)
	}
	c.advanceTime(1000, 0, 1)
	c.clockMs += 20_000
	c.advanceTime(500, 2)
	require.Equal(t, 1, c.countPendingEvictions(), "after the reports of the first manager")
	for range store.RecoveryGraceMs / 1000 {
		c.advanceTime(1000, 0, 1, 2)
		require.Equal(t, 1, c.countPendingEvictions(), "within the grace period")
	}
	c.advanceTime(1000, 0, 1, 2)
	require.Zero(t, c.countPendingEvictions())
}

func TestManagerWhoseClockIsAlwaysAheadCountsTowardsEvictions(t *testing.T) {
	c := newClusterWithDownWorkers(t, 1)
	for range (orchestrator.MinManagerOutageMs + store.RecoveryGraceMs + store.EvictionDelayMs) / 1000 {
		c.advanceTime(1000, 0, 1)
		reports := c.buildReports(&statepb.Report{}, 2)
		reports[0].Body.ClockMs += 60_000
		c.executeBlock(reports)
	}
	require.Zero(t, c.countPendingEvictions())
}

func TestTwoManagersAloneRefillNoRateLimitOfEvictions(t *testing.T) {
	c := newClusterWithDownWorkers(t, 15)
	for range store.EvictionDelayMs / 1000 {
		c.advanceTime(1000, 0, 1, 2, 3)
	}
	require.Equal(t, 5, c.countPendingEvictions(), "at the end of the delay")
	c.advanceTime(1000, 0, 1)
	require.Equal(t, 5, c.countPendingEvictions(), "after the reports of two managers")
	c.executeReports(&statepb.Report{}, 2)
	require.Zero(t, c.countPendingEvictions())
}
