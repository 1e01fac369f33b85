package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorate/quorate/internal/wire/peerpb"
)

// servingStrategy is one way in which the faulty manager serves catch-up. It knows nothing of the requester's rules.
type servingStrategy struct {
	// delays and keptFractions apply to the first response, and to all later ones.
	delays        [2]time.Duration
	keptFractions [2]float64
	dropRate      float64
	corruptRate   float64
	// offerCount limits the snapshots that it offers, from the oldest on.
	offerCount      int
	claimsMaxHeight bool
	// isSilent makes it send the requester nothing, not even pings.
	isSilent bool
	// honestLinkDelay is the time after the start for which the requester reaches only the faulty manager.
	honestLinkDelay time.Duration
}

func drawServingStrategy(random *rand.Rand) servingStrategy {
	// Each order of magnitude, from 10 ms to 5 s, is equally likely.
	drawDelay := func() time.Duration {
		return time.Duration(float64(10*time.Millisecond) * math.Pow(500, random.Float64()))
	}
	drawFraction := func() float64 { return min(2*random.Float64(), 1) }
	drawRate := func() float64 { return max(2*random.Float64()-1.5, 0) }
	strategy := servingStrategy{
		delays: [2]time.Duration{drawDelay(), drawDelay()}, keptFractions: [2]float64{drawFraction(), drawFraction()},
		dropRate: drawRate(), corruptRate: drawRate(), offerCount: random.IntN(3),
		claimsMaxHeight: random.IntN(2) == 0, honestLinkDelay: drawDelay(),
	}
	if random.IntN(2) == 0 {
		strategy.delays[1], strategy.keptFractions[1] = strategy.delays[0], strategy.keptFractions[0]
	}
	return strategy
}

// rewriteResponse returns a shortened or corrupted copy of response.
func (s *servingStrategy) rewriteResponse(random *rand.Rand, response *peerpb.SyncResponse, phase int) *peerpb.SyncResponse {
	response = response.CloneVT()
	keptCount := max(int(s.keptFractions[phase]*float64(len(response.Entries))), 1)
	for keptCount < len(response.Entries) && response.Entries[keptCount].Commit == nil {
		keptCount++
	}
	response.Entries = response.Entries[:min(keptCount, len(response.Entries))]
	response.Offers = response.Offers[:min(s.offerCount, len(response.Offers))]
	if s.claimsMaxHeight {
		response.Height = math.MaxUint64
	}
	if random.Float64() < s.corruptRate {
		response.Chunk = append(response.Chunk, 0)
		if len(response.Entries) > 0 {
			response.Entries[random.IntN(len(response.Entries))] = &peerpb.SyncEntry{Block: &peerpb.Block{}}
		}
	}
	return response
}

// measureCatchUp starts A, and returns how long after its honest peers became reachable it has the blocks that existed.
func (s *scenario) measureCatchUp(random *rand.Rand, strategy servingStrategy) time.Duration {
	responseCount := 0
	s.scriptFaulty(func(peer int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		switch {
		case peer != managerA:
			return message
		case strategy.isSilent:
			return nil
		case message.SyncResponse == nil && strategy.claimsMaxHeight:
			return claimHugeHeight(message)
		case message.SyncResponse == nil:
			return message
		case random.Float64() < strategy.dropRate:
			return nil
		}
		phase := min(responseCount, 1)
		responseCount++
		rewritten := &peerpb.PeerMessage{SyncResponse: strategy.rewriteResponse(random, message.SyncResponse, phase)}
		s.sendMessage(s.machines[managerZ], managerA, rewritten, strategy.delays[phase])
		return nil
	})
	s.setPartitioned(true, managerA, managerB, managerC)
	s.startAllProcesses()
	s.runFor(strategy.honestLinkDelay)
	s.setPartitioned(false, managerA, managerB, managerC)
	startedAt, height := s.Elapsed, s.checker.highest.Height
	s.waitUntil("A has caught up", time.Minute, func() bool { return s.machines[managerA].running.committed.Height >= height })
	return s.Elapsed - startedAt
}

// The oracle is a run in which the faulty manager sends nothing, so the test names no weakness of the requester.
func TestNoWayOfServingIsMuchSlowerThanSilence(t *testing.T) {
	const strategyCount, oneWayLatency, allowedRatio = 24, 20 * time.Millisecond, 1.5
	// The peers limit how often they serve the same data.
	const budgetRefillDuration = 10 * time.Second
	for name, test := range map[string]struct {
		hasSnapshots, losesJournal bool
	}{
		"blocks":                   {},
		"blocks during a rejoin":   {losesJournal: true},
		"snapshot":                 {hasSnapshots: true},
		"snapshot during a rejoin": {hasSnapshots: true, losesJournal: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 400<<10)
			s.tuning.SnapshotWeight, s.tuning.ChunkBytes, s.tuning.SegmentBytes = 1<<30, 32<<10, 1
			if test.hasSnapshots {
				s.tuning.SnapshotWeight = 16 << 10
			}
			s.network.bytesPerSecond = 2 << 20
			s.visitLinks(func(_, _ int, direction *link) { direction.latency = oneWayLatency })
			s.startAllProcesses()
			s.commitCommands(3, 0, 1, 2, 3)
			s.runFor(time.Second)
			oldData := s.machines[managerA].disk.copyDirectory(dataDirectoryPath)
			s.startLoad(2*time.Millisecond, 8*time.Second)
			s.runFor(8 * time.Second)

			measureStrategy := func(random *rand.Rand, strategy servingStrategy) time.Duration {
				s.requireLiveness()
				s.runFor(budgetRefillDuration)
				s.replaceDataOfA(oldData)
				if test.losesJournal {
					s.loseJournalOfA()
				}
				return s.measureCatchUp(random, strategy)
			}
			silentDuration := measureStrategy(rand.New(rand.NewPCG(0, 0)), servingStrategy{isSilent: true, honestLinkDelay: time.Second})
			var durations []string
			for seed := range uint64(strategyCount) {
				random := rand.New(rand.NewPCG(seed, 1))
				strategy := drawServingStrategy(random)
				duration := measureStrategy(random, strategy)
				durations = append(durations, fmt.Sprint(duration.Milliseconds()))
				if duration.Seconds() > allowedRatio*silentDuration.Seconds() {
					t.Errorf("catch-up took %v with %+v, and %v with a silent manager", duration, strategy, silentDuration)
				}
			}
			if count := s.counts["snapshot transferred"]; (count > 0) != test.hasSnapshots {
				t.Errorf("%d snapshots were transferred", count)
			}
			t.Logf("%d blocks: %v with a silent manager, otherwise %v ms", s.checker.highest.Height, silentDuration, durations)
		})
	}
}
