package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
)

// sendLargeCommandBeforeEachHandover sends one command of the colluding client near the end of each term of leaders.
func (c *cluster) sendLargeCommandBeforeEachHandover(leaders consensus.PeerSet, lastView uint64) {
	if terms := c.result.Terms; len(terms) > 0 {
		term := terms[len(terms)-1]
		if term.View > lastView && leaders.Contains(term.GetLeader()) && c.Elapsed >= term.Start+leadership.FullTerm-60*time.Millisecond {
			lastView = term.View
			c.sendCommand(operatorCount, &command{size: adversary.MaxClientCommandBytes}, [...]bool{true, true, true, true})
		}
	}
	c.ScheduleAfter(5*time.Millisecond, func() { c.sendLargeCommandBeforeEachHandover(leaders, lastView) })
}

func TestLargeBlockBeforeAHandoverExcusesNoSilentSuccessor(t *testing.T) {
	t.Parallel()
	for faulty := 1; faulty <= 2; faulty++ {
		for _, delay := range []adversary.Milliseconds{120, 440} {
			t.Run(fmt.Sprintf("manager %d, first block after %v ms", faulty, delay), func(t *testing.T) {
				t.Parallel()
				strategy := adversary.NewWithholdingStrategy()
				strategy.HonestFor, strategy.Leader.FirstBlockDelay = 19_000, delay
				network, err := NewNetwork(ReferenceRoundTripsMs...)
				require.NoError(t, err)
				scenario := Scenario{Network: network, Seed: 1, Rate: 100, Duration: time.Minute, Strategy: &strategy, Faulty: faulty}
				result, err := runWithSetup(scenario, func(c *cluster) { c.sendLargeCommandBeforeEachHandover(listHonest(faulty), 0) })
				require.NoError(t, err)
				t.Log(result)
				requireRange(t, "p99", result.P99, 60, 110)
			})
		}
	}
}

// addLargeCommandsToLastBlocks gives the faulty manager a payload of large commands near the end of each of its terms.
func (c *cluster) addLargeCommandsToLastBlocks(lastView uint64) {
	if terms := c.result.Terms; len(terms) > 0 {
		term := terms[len(terms)-1]
		if term.View > lastView && term.GetLeader() == c.Faulty && c.Elapsed >= term.Start+leadership.FullTerm-5*time.Millisecond {
			lastView = term.View
			var recipients [4]bool
			recipients[c.Faulty] = true
			for range 3 {
				c.sendCommand(operatorCount, &command{size: 2_000_000}, recipients)
			}
		}
	}
	c.ScheduleAfter(time.Millisecond, func() { c.addLargeCommandsToLastBlocks(lastView) })
}

func TestWithheldLargeLastBlockDelaysFewCommands(t *testing.T) {
	t.Parallel()
	strategy := newComplainingStrategy()
	strategy.Leader.SuccessorOffset, strategy.Peers[1].StarvedAfter = 3, 8900
	network, err := NewNetwork(ReferenceRoundTripsMs...)
	require.NoError(t, err)
	scenario := Scenario{Network: network, Seed: 1, Rate: 100, Duration: time.Minute, Strategy: strategy, Faulty: 2}
	result, err := runWithSetup(scenario, func(c *cluster) { c.addLargeCommandsToLastBlocks(0) })
	require.NoError(t, err)
	t.Log(result)
	requireRange(t, "p99", result.P99, 60, 110)
}
