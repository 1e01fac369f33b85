package virtual

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// runScenario runs a light load on the reference network, as changed by configure. It requires that no honest manager is
// accused, and that the leaders rotate.
func runScenario(t *testing.T, configure func(*Scenario)) *Result {
	t.Helper()
	network, err := NewNetwork(ReferenceRoundTripsMs...)
	require.NoError(t, err)
	scenario := Scenario{Network: network, Seed: 1, Rate: 150, Duration: 20 * time.Second}
	configure(&scenario)
	result, err := Run(scenario)
	require.NoError(t, err)
	t.Log(result)
	if result.Accused != 0 && (scenario.Strategy == nil || result.Accused != consensus.SelectPeer(scenario.Faulty)) {
		t.Errorf("the managers in the set %04b are accused", result.Accused)
	}
	for index, term := range result.Terms {
		if term.End-term.Start > 10*time.Second || index > 0 && term.GetLeader() == result.Terms[index-1].GetLeader() {
			t.Errorf("the term %+v is longer than 10 s, or has the leader of the one before", term)
		}
	}
	return result
}

func requireRange(t *testing.T, name string, value time.Duration, minimumMs, maximumMs int64) {
	t.Helper()
	if value.Milliseconds() < minimumMs || value.Milliseconds() >= maximumMs {
		t.Errorf("%s is %v, expected %d to %d ms", name, value, minimumMs, maximumMs)
	}
}

func requireDepositions(t *testing.T, result *Result, leaders consensus.PeerSet, expected int) {
	t.Helper()
	if count := result.CountDepositions(leaders); count != expected {
		t.Errorf("the managers in the set %04b were deposed %d times, expected %d", leaders, count, expected)
	}
}

func newComplainingStrategy() *adversary.Strategy {
	strategy := adversary.NewWithholdingStrategy()
	strategy.Follower.Complains = true
	return &strategy
}

func TestFaultFreeLatencyIsNearTheFloorAndRepeatable(t *testing.T) {
	t.Parallel()
	result := runScenario(t, func(*Scenario) {})
	requireRange(t, "p99", result.P99, 60, 66)
	if repeated := runScenario(t, func(*Scenario) {}); !reflect.DeepEqual(result, repeated) {
		t.Error("the same scenario gave another result")
	}
}

func TestStoppedLeaderIsReplacedWithin150Milliseconds(t *testing.T) {
	t.Parallel()
	for _, stopsAt := range []time.Duration{2 * time.Second, 9 * time.Second} {
		result := runScenario(t, func(s *Scenario) { s.LeaderStopsAt, s.Duration, s.Rate = stopsAt, stopsAt+time.Second, 400 })
		requireRange(t, "the commit gap", result.LongestCommitGap, 50, 150)
		requireDepositions(t, result, consensus.AllManagers, 1)
	}
}

// The faulty manager complains about every view, so one honest complaint would depose a leader.
func TestNoiseDeposesNoHonestLeader(t *testing.T) {
	t.Parallel()
	for name, noise := range map[string]Noise{
		"jitter":             {Jitter: 5 * time.Millisecond},
		"loss":               {Jitter: 5 * time.Millisecond, LossPercent: 1},
		"rare loss":          {LossPercent: 0.1},
		"long pauses":        {MeanPauseInterval: 2 * time.Second, MaxPause: 100 * time.Millisecond},
		"garbage collection": {MeanPauseInterval: 2 * time.Second, MaxPause: 20 * time.Millisecond},
		"scheduling":         {MeanPauseInterval: 50 * time.Millisecond, MaxPause: 10 * time.Millisecond},
		"load":               {CommandCost: 1500 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runScenario(t, func(s *Scenario) { s.Noise, s.Strategy, s.Rate = noise, newComplainingStrategy(), 400 })
			requireDepositions(t, result, consensus.AllManagers, 0)
		})
	}
}

func TestOneManagerDeposesNoLeaderOnAnyNetwork(t *testing.T) {
	t.Parallel()
	for _, roundTripsMs := range [][]float64{ReferenceRoundTripsMs, {0, 0, 0, 0, 0, 0}, {20, 60, 20, 20, 60, 20}, {20, 40, 200, 30, 200, 200}} {
		for faulty := range 4 {
			t.Run(fmt.Sprint(roundTripsMs, faulty), func(t *testing.T) {
				t.Parallel()
				strategy := newComplainingStrategy()
				strategy.Leader.SuccessorOffset, strategy.RoundTripPeriod = 4, 4000
				strategy.Peers[(faulty+1)%4].ReportErrors = [4]adversary.Milliseconds{300, 300, 300, 300}
				result := runScenario(t, func(s *Scenario) {
					s.Network, _ = NewNetwork(roundTripsMs...)
					s.Strategy, s.Faulty, s.Rate = strategy, faulty, 60
				})
				requireDepositions(t, result, consensus.AllManagers&^consensus.SelectPeer(faulty), 0)
			})
		}
	}
}

// At the start, the first ping from a distant region arrives last.
func TestDistantManagerDoesNotComplainAboutAPeerBeforeItsFirstPing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		result := runScenario(t, func(s *Scenario) {
			s.Network, _ = NewNetwork(20, 40, 200, 30, 200, 200)
			s.Strategy, s.Faulty, s.Rate, s.Seed, s.Duration = newComplainingStrategy(), 1, 10, seed, time.Second
			s.Strategy.HonestFor = 13_000
		})
		requireDepositions(t, result, consensus.AllManagers, 0)
	}
}

func TestSuccessorHasTimeToFetchItsBaseFromADistantManager(t *testing.T) {
	t.Parallel()
	strategy := newComplainingStrategy()
	strategy.HonestFor = 19_000
	for _, near := range []int{0, 2} {
		strategy.Peers[near].RoundTripError, strategy.Peers[near].Delays.Block = 168, adversary.Never
	}
	result := runScenario(t, func(s *Scenario) {
		s.Network, _ = NewNetwork(20, 40, 200, 30, 200, 200)
		s.Strategy, s.Faulty, s.Rate, s.IsFaultyFromStart = strategy, 1, 50, true
	})
	requireDepositions(t, result, consensus.SelectPeer(1), 1)
	requireDepositions(t, result, consensus.AllManagers, 1)
}

// The successor holds one branch of a fork, and gets the other from a relay, before it knows that this is its base.
func TestSuccessorKeepsTheRelayedBranchOfAFork(t *testing.T) {
	t.Parallel()
	strategy := newComplainingStrategy()
	strategy.HonestFor, strategy.Follower.SendsNonces = 19_000, true
	strategy.Leader = adversary.Leader{SuccessorOffset: 2, Failure: adversary.Fork, FailureAfter: 8800}
	strategy.Peers[2].Delays.Block, strategy.Peers[3].Delays.Block = adversary.Never, 4.5
	result := runScenario(t, func(s *Scenario) {
		s.Strategy, s.Seed, s.Rate = strategy, 5, 50
		s.CertifiedRoundTrips = roundtrip.Matrix{48_500, 48_000, 48_000, 30_600, 50_600, 35_600}
	})
	requireDepositions(t, result, consensus.SelectPeer(0), 1)
	requireRange(t, "the commit gap", result.LongestCommitGap, 30, 150)
}

func TestFaultyLeaderIsDeposedOnce(t *testing.T) {
	t.Parallel()
	const faulty = 1
	for name, configure := range map[string]func(*adversary.Strategy){
		"delays commands by 6 ms": func(s *adversary.Strategy) { s.Commands.Delays = [4]adversary.Milliseconds{6, 6, 6, 6} },
		"delays every tenth command": func(s *adversary.Strategy) {
			s.Commands = adversary.Commands{Delays: [4]adversary.Milliseconds{40, 40, 40, 40}, ExemptPercent: 90}
		},
		"censors a region": func(s *adversary.Strategy) { s.Commands.Delays[3] = adversary.Never },
		"pauses":           func(s *adversary.Strategy) { s.Leader.BurstPeriod, s.Leader.BurstLength = 500, 35 },
		"pads its reports": func(s *adversary.Strategy) { s.Padding.StatusUpdateCount = adversary.MaxPaddingStatusUpdates },
		"withholds its votes": func(s *adversary.Strategy) {
			s.Peers[0].Delays.LeaderVote, s.Peers[2].Delays.LeaderVote, s.Peers[3].Delays.LeaderVote = adversary.Never, adversary.Never, adversary.Never
		},
		"hides a chain": func(s *adversary.Strategy) { s.Leader.Failure, s.Peers[0].Delays = adversary.Stall, adversary.Delays{} },
		"forks":         func(s *adversary.Strategy) { s.Leader.Failure = adversary.Fork },
		"gives large blocks to one follower": func(s *adversary.Strategy) {
			s.Client = adversary.Client{CommandsPerSecond: 1000, CommandBytes: adversary.MaxClientCommandBytes, Recipients: [4]bool{faulty: true}}
			s.Peers[2].Delays.Block, s.Peers[3].Delays.Block = adversary.Never, adversary.Never
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			strategy := newComplainingStrategy()
			strategy.HonestFor = 20_000
			configure(strategy)
			result := runScenario(t, func(s *Scenario) { s.Strategy, s.Faulty = strategy, faulty })
			requireDepositions(t, result, consensus.SelectPeer(faulty), 1)
			requireDepositions(t, result, consensus.AllManagers, 1)
			requireRange(t, "the highest latency", result.Max, 60, 500)
		})
	}
}

func TestInvalidScenarioIsRefused(t *testing.T) {
	for _, scenario := range []Scenario{
		{Rate: 400}, {Rate: 1e9, Duration: time.Hour}, {Rate: 1, Duration: time.Second, Faulty: 4},
		{Rate: 1, Duration: time.Second, Noise: Noise{MaxPause: time.Second}},
	} {
		if _, err := Run(scenario); err == nil {
			t.Errorf("Run accepted %+v", scenario)
		}
	}
	for _, roundTripsMs := range [][]float64{{1, 2, 3}, {1, 2, 3, 4, 5, -6}} {
		if _, err := NewNetwork(roundTripsMs...); err == nil {
			t.Errorf("NewNetwork accepted %v", roundTripsMs)
		}
	}
}
