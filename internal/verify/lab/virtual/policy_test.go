package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

func repeatDelay(delay adversary.Milliseconds) [4]adversary.Milliseconds {
	return [4]adversary.Milliseconds{delay, delay, delay, delay}
}

func listHonest(faulty int) consensus.PeerSet {
	return consensus.AllManagers &^ consensus.SelectPeer(faulty)
}

// The faulty manager lengthens its links only as far as it would still rank second, and then uses the longer deadlines.
func TestInflatedRoundTripsLengthenNoDeadline(t *testing.T) {
	t.Parallel()
	strategy := newComplainingStrategy()
	strategy.Peers[0].RoundTripError, strategy.Peers[2].RoundTripError, strategy.Peers[3].RoundTripError = 39, 29, 9
	strategy.HonestFor, strategy.Commands.Delays = 19_000, repeatDelay(25)
	result := runScenario(t, func(s *Scenario) { s.Strategy, s.Faulty = strategy, 1 })
	requireDepositions(t, result, consensus.SelectPeer(1), 1)
	requireRange(t, "p99", result.P99, 80, 110)
}

// The faulty manager reports true round trips to the manager that chooses it, and long ones to those that time it.
func TestClaimedRoundTripsLengthenNoDeadlineWithoutCertification(t *testing.T) {
	t.Parallel()
	strategy := newComplainingStrategy()
	strategy.Peers[0].ReportErrors[0], strategy.Peers[3].ReportErrors[3] = 900, 900
	strategy.HonestFor, strategy.Commands.Delays = 19_000, repeatDelay(850)
	result := runScenario(t, func(s *Scenario) {
		s.Strategy, s.Faulty, s.IsFaultyFromStart, s.IsUncertified = strategy, 1, true, true
	})
	requireRange(t, "the highest latency", result.Max, 80, 500)
}

func TestCommitsContinueWithAWrongMatrix(t *testing.T) {
	t.Parallel()
	for _, factors := range []struct{ honest, faulty float64 }{{0.1, 0.1}, {10, 10}, {0.1, 10}} {
		for faulty := range 4 {
			t.Run(fmt.Sprint(factors, faulty), func(t *testing.T) {
				t.Parallel()
				strategy := newComplainingStrategy()
				strategy.HonestFor, strategy.Leader.Failure = 19_000, adversary.Stall
				result := runScenario(t, func(s *Scenario) {
					s.Strategy, s.Faulty, s.Rate = strategy, faulty, 50
					for link, ends := range roundtrip.Links {
						factor := factors.honest
						if ends[0] == faulty || ends[1] == faulty {
							factor = factors.faulty
						}
						s.CertifiedRoundTrips[link] = uint32(factor * ReferenceRoundTripsMs[link] * 1000)
					}
				})
				requireRange(t, "the commit gap", result.LongestCommitGap, 0, 2000)
			})
		}
	}
}

func TestStarvedFollowerGetsAnEcho(t *testing.T) {
	t.Parallel()
	strategy := newComplainingStrategy()
	strategy.Peers[1].Delays.Block, strategy.Peers[1].Delays.LeaderVote = adversary.Never, adversary.Never
	result := runScenario(t, func(s *Scenario) { s.Strategy, s.Faulty = strategy, 2 })
	requireRange(t, "p99", result.P99, 80, 89)
}

// The faulty leader withholds the end of each term from its successor, and then seconds any complaint about it.
func TestWithheldLastBlocksDoNotDeposeTheSuccessor(t *testing.T) {
	t.Parallel()
	for faulty, offset := range map[int]int{1: 2, 2: 1} {
		t.Run(fmt.Sprint("manager ", faulty), func(t *testing.T) {
			t.Parallel()
			strategy := newComplainingStrategy()
			strategy.Leader.SuccessorOffset, strategy.Peers[(faulty+offset)%4].StarvedAfter = offset, 9030
			result := runScenario(t, func(s *Scenario) { s.Strategy, s.Faulty, s.Duration = strategy, faulty, time.Minute })
			requireDepositions(t, result, listHonest(faulty), 0)
			requireRange(t, "the highest latency", result.Max, 80, map[int]int64{1: 145, 2: 125}[faulty])
		})
	}
}

func TestLeaderThatAvoidsItsTermsIsNotChosenAgain(t *testing.T) {
	t.Parallel()
	for name, leader := range map[string]adversary.Leader{
		"ends them early": {Failure: adversary.EndEarly, FailureAfter: 200},
		"resigns":         {Failure: adversary.Resign},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			strategy := adversary.NewWithholdingStrategy()
			strategy.HonestFor, strategy.Leader = 19_000, leader
			result := runScenario(t, func(s *Scenario) { s.Strategy, s.Faulty, s.Duration = &strategy, 2, 50*time.Second })
			requireDepositions(t, result, listHonest(2), 0)
			if limit := 10; len(result.Terms) > limit {
				t.Errorf("there were %d terms, expected at most %d", len(result.Terms), limit)
			}
		})
	}
}

func TestFalseRejoinsShortenOnlyAFewTerms(t *testing.T) {
	t.Parallel()
	strategy := newComplainingStrategy()
	strategy.HonestFor, strategy.Follower.SendsNonces = 19_000, true
	result := runScenario(t, func(s *Scenario) { s.Strategy, s.Rate, s.Duration = strategy, 50, 50*time.Second })
	if count := len(result.Terms); count < 10 || count > 12 {
		t.Errorf("there were %d terms, expected the 8 planned ones and 2 to 4 more", count)
	}
}

// Every commit needs the distant region, and the colluding client's backlog would fill the window of the next leader.
func TestBulkDataDoesNotDeposeAnHonestLeader(t *testing.T) {
	t.Parallel()
	strategy := newComplainingStrategy()
	strategy.HonestFor = 20_000
	strategy.Client = adversary.Client{CommandsPerSecond: 1000, CommandBytes: 2_000_000, Recipients: [4]bool{0: true}}
	result := runScenario(t, func(s *Scenario) {
		s.Network, _ = NewNetwork(20, 40, 200, 30, 200, 200)
		s.Strategy, s.Faulty, s.Duration = strategy, 1, 20*time.Second
	})
	requireDepositions(t, result, listHonest(1), 0)
}
