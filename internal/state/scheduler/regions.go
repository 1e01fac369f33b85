package scheduler

import (
	"strings"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// Region is the workers of one region, and the number of slots of one service whose task is on them.
type Region struct {
	Workers   bitmap.Set
	TaskCount uint32
}

// MeasureRegion returns the region with name, for s. It has no workers if the name is unknown.
func (sc *Scheduler) MeasureRegion(s *store.Service, name string) Region {
	workers, _ := sc.store.WorkerSets.ByTerm.Get(spec.MakeRegionTerm(name))
	return sc.measureWorkers(s, workers)
}

// FindFullestRegion returns the region with the most tasks of s, and among equals the first by name.
func (sc *Scheduler) FindFullestRegion(s *store.Service) (fullest Region) {
	for term, workers := range sc.store.WorkerSets.ByTerm.Ascend(spec.RegionTermPrefix) {
		if !strings.HasPrefix(term, spec.RegionTermPrefix) {
			break
		}
		if region := sc.measureWorkers(s, workers); region.TaskCount > fullest.TaskCount {
			fullest = region
		}
	}
	return fullest
}

func (sc *Scheduler) measureWorkers(s *store.Service, workers bitmap.Set) Region {
	const wordsPerCostUnit = 16
	sc.store.Block.SearchCost += 1 + len(workers)/wordsPerCostUnit
	return Region{workers, s.TaskCounts.Sum(workers)}
}

// IsSchedulable reports whether every worker of region takes new tasks.
func (sc *Scheduler) IsSchedulable(region Region) bool {
	return len(bitmap.AppendDifference(nil, region.Workers, sc.store.WorkerSets.Schedulable)) == 0
}

// Restrict makes all but workers ineligible, and returns p. It must precede the first peek.
func (p *Selector) Restrict(workers bitmap.Set) *Selector {
	p.eligible, p.suspected = p.arena.Intersect(p.eligible, workers), nil
	return p
}
