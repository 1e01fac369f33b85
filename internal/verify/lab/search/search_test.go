package search

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/lab/virtual"
)

func newScenario(t *testing.T, rate float64, duration time.Duration) virtual.Scenario {
	network, err := virtual.NewNetwork(virtual.ReferenceRoundTripsMs...)
	require.NoError(t, err)
	return virtual.Scenario{Network: network, Seed: 1, Rate: rate, Duration: duration}
}

func TestWorstKnownStrategiesStayWithinTheDocumentedLatency(t *testing.T) {
	t.Parallel()
	findings, err := LoadFindings("../../../../examples/strategies")
	require.NoError(t, err)
	for _, found := range findings {
		t.Run(found.Name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, 400, time.Minute)
			scenario.Seed, scenario.Faulty, scenario.Strategy = 3, found.Faulty, &found.Strategy
			result, err := virtual.Run(scenario)
			require.NoError(t, err)
			honest := consensus.AllManagers &^ consensus.SelectPeer(found.Faulty)
			if result.P99 > 110*time.Millisecond || result.WorstGroupP99 > 130*time.Millisecond ||
				result.Max > 500*time.Millisecond || result.Accused&honest != 0 || result.CountDepositions(honest) > 0 {
				t.Errorf("%s, with the accused managers %04b", result, result.Accused)
			}
		})
	}
}

// No leader gives more than 100 ms when the faulty manager only withholds its help.
func TestShortSearchFindsMoreThanWithholding(t *testing.T) {
	t.Parallel()
	worst, err := FindWorstStrategies(t.Context(), Options{Scenario: newScenario(t, 20, 15*time.Second), EvaluationCount: 2})
	require.NoError(t, err)
	if latency := max(worst[1].GetLatency(), worst[2].GetLatency()); latency <= 100*time.Millisecond {
		t.Errorf("the worst latency is %v, expected more than 100 ms", latency)
	}
}

func TestMutationsGiveValidStrategies(t *testing.T) {
	for _, network := range []virtual.Network{{}, newScenario(t, 1, time.Second).Network} {
		m := mutator{rand.New(rand.NewPCG(1, 2)), network, 2, true}
		for index := range 200 {
			c := m.drawCandidate(index%2 == 0)
			for range 200 {
				require.NoError(t, c.Strategy.Validate())
				c = m.mutateCandidate(c, index%4 == 0)
			}
		}
	}
}
