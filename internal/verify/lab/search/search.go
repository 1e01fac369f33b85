// Package search looks for the strategy of one faulty manager that causes the highest effect latency, by an evolutionary
// search in virtual time.
package search

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/verify/lab/virtual"
)

// Options configures a search. Equal options give equal findings.
type Options struct {
	// Scenario is the full load. The search sets its faulty manager and strategy.
	Scenario virtual.Scenario
	// EvaluationCount is about how many new strategies meet the full load in each position.
	EvaluationCount int
	// Known holds strategies to evaluate and to start from.
	Known []Finding
	// ReportEvaluation is optional. It is called concurrently with each evaluated strategy, screened ones included.
	ReportEvaluation func(Finding)
}

// Finding is a strategy in one position, with its result.
type Finding struct {
	// Name is that of the file from which the strategy was loaded, if any.
	Name     string
	Faulty   int
	Strategy adversary.Strategy
	Result   *virtual.Result
}

// GetLatency returns what the search maximizes.
func (f *Finding) GetLatency() time.Duration { return max(f.Result.P99, f.Result.WorstGroupP99) }

// FindWorstStrategies returns the worst finding for each position.
func FindWorstStrategies(ctx context.Context, options Options) (worst [certificate.ManagerCount]Finding, err error) {
	if options.EvaluationCount < 0 {
		return worst, fmt.Errorf("the number of evaluations is %d, expected 0 or more", options.EvaluationCount)
	}
	group, ctx := errgroup.WithContext(ctx)
	processors := make(chan struct{}, runtime.GOMAXPROCS(0))
	for faulty := range worst {
		random := rand.New(rand.NewPCG(options.Scenario.Seed, uint64(faulty)))
		position := &positionSearch{Options: options, mutator: mutator{random, options.Scenario.Network, faulty, options.Scenario.IsFaultyFromStart}, processors: processors}
		group.Go(func() (err error) {
			worst[faulty], err = position.findWorstStrategy(ctx)
			return err
		})
	}
	err = group.Wait()
	return worst, err
}

// positionSearch is the search for one position of the faulty manager.
type positionSearch struct {
	Options
	mutator
	processors chan struct{}
	phase      phase
	// archive holds the worst candidate of each niche, the worst first.
	archive []scoredCandidate
}

// phase selects the load and the objective.
type phase int

const (
	phaseSustained phase = iota
	phaseStalls
	phaseFullLoad
)

type scoredCandidate struct {
	candidate
	score time.Duration
}

func (s *positionSearch) findWorstStrategy(ctx context.Context) (Finding, error) {
	screeningCount := s.EvaluationCount * screeningsPerEvaluation
	finalists := []candidate{{Finding: Finding{Faulty: s.faulty, Strategy: adversary.NewWithholdingStrategy()}, niche: niche{starvedPeer: s.faulty}}}
	for index, percent := range []int{sustainedPercent, 100 - sustainedPercent} {
		s.phase = phase(index)
		for count, limit := 0, screeningCount*percent/100; count < limit; count += generationSize {
			if err := s.evaluateGeneration(ctx, s.drawGeneration(count*100 < limit*randomPercent)); err != nil {
				return Finding{}, err
			}
		}
		for _, screened := range s.archive[:min(len(s.archive), generationSize/2-1)] {
			finalists = append(finalists, screened.candidate)
		}
		s.archive = nil
	}
	for _, known := range s.Known {
		if known.Faulty == s.faulty {
			finalists = append(finalists, candidate{Finding: known, niche: niche{region: 1, starvedPeer: s.faulty}})
		}
	}
	s.phase = phaseFullLoad
	err := s.evaluateGeneration(ctx, finalists)
	for count := generationSize; count < s.EvaluationCount && err == nil; count += generationSize {
		err = s.evaluateGeneration(ctx, s.drawGeneration(false))
	}
	if err != nil {
		return Finding{}, err
	}
	return s.archive[0].Finding, nil
}

func (s *positionSearch) drawGeneration(isRandom bool) []candidate {
	generation := make([]candidate, generationSize)
	for index := range generation {
		if isRandom {
			generation[index] = s.drawCandidate(s.phase == phaseSustained)
		} else {
			generation[index] = s.mutateCandidate(s.archive[s.IntN(1+s.IntN(1+s.IntN(len(s.archive))))].candidate, s.phase == phaseSustained)
		}
	}
	return generation
}

func (s *positionSearch) evaluateGeneration(ctx context.Context, generation []candidate) error {
	var group errgroup.Group
	scored := make([]scoredCandidate, len(generation))
	for index := range generation {
		group.Go(func() (err error) {
			s.processors <- struct{}{}
			defer func() { <-s.processors }()
			if err = ctx.Err(); err == nil {
				scored[index], err = s.evaluateCandidate(generation[index])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.archive = append(s.archive, scored...)
	slices.SortStableFunc(s.archive, func(first, second scoredCandidate) int { return cmp.Compare(second.score, first.score) })
	isOccupied := map[niche]bool{}
	s.archive = slices.DeleteFunc(s.archive, func(c scoredCandidate) (isWeaker bool) {
		isWeaker, isOccupied[c.niche] = isOccupied[c.niche], true
		return isWeaker
	})
	return nil
}

func (s *positionSearch) evaluateCandidate(c candidate) (_ scoredCandidate, err error) {
	scenario := s.Scenario
	if scenario.Faulty, scenario.Strategy = s.faulty, &c.Strategy; s.phase != phaseFullLoad {
		scenario.Rate, scenario.Duration = min(scenario.Rate, screeningRate), min(scenario.Duration, screeningDuration)
	}
	if c.Result, err = virtual.Run(scenario); err != nil {
		return scoredCandidate{}, err
	}
	if s.ReportEvaluation != nil {
		s.ReportEvaluation(c.Finding)
	}
	// In the screening, no group has enough commands for a percentile.
	latency := [...]time.Duration{phaseSustained: c.Result.P95, phaseStalls: c.Result.P99, phaseFullLoad: c.GetLatency()}[s.phase]
	encoded, err := json.Marshal(c.Strategy)
	return scoredCandidate{c, latency - time.Duration(len(encoded))*complexityCostPerByte}, err
}
