package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// A fault that needs several rare steps in a row is out of reach of independent seeds, because their probabilities
// multiply. Search therefore replays a run up to a state that few runs have reached, and continues it with other random
// numbers. It knows no fault: the states are those of states.go.

const (
	// freshSeedShare of the runs start from a new seed.
	freshSeedShare = 0.1
	// A branch precedes its state by up to maxRewindEvents, because the messages in transit have been drawn before.
	maxRewindEvents = 300
	// With levelExponent, a tenth more of a resource gets about twice the runs.
	levelExponent = 16
	// replacementChance is the probability that a run replaces the stored way to a state, so that no way stays for good.
	replacementChance = 0.2
)

// Branch replaces the random numbers of a run after its first EventCount events.
type Branch struct {
	EventCount int
	Seed       uint64
}

// Path determines a run. Its branches are in the order of their events.
type Path struct {
	Seed     uint64
	Branches []Branch
}

// String returns the form that ParsePath reads: the seed, and ",EVENTS:SEED" for each branch.
func (p Path) String() string {
	var text strings.Builder
	fmt.Fprint(&text, p.Seed)
	for _, branch := range p.Branches {
		fmt.Fprintf(&text, ",%d:%d", branch.EventCount, branch.Seed)
	}
	return text.String()
}

// ParsePath reads the result of Path.String.
func ParsePath(text string) (path Path, err error) {
	parts := strings.Split(text, ",")
	_, err = fmt.Sscanf(parts[0], "%d", &path.Seed)
	for index := 1; index < len(parts) && err == nil; index++ {
		var branch Branch
		_, err = fmt.Sscanf(parts[index], "%d:%d", &branch.EventCount, &branch.Seed)
		path.Branches = append(path.Branches, branch)
	}
	return path, err
}

// cutBranches returns the branches that lead up to eventCount events.
func (p Path) cutBranches(eventCount int) []Branch {
	return slices.DeleteFunc(slices.Clone(p.Branches), func(branch Branch) bool { return branch.EventCount >= eventCount })
}

// takeBranch applies the next branch of the run if it is due.
func (sim *simulator) takeBranch() {
	if len(sim.branches) == 0 || sim.branches[0].EventCount > sim.eventCount {
		return
	}
	sim.source.Seed(sim.branches[0].Seed, uint64(sim.eventCount))
	sim.branches = sim.branches[1:]
	sim.printTrace("the run branches")
	if sim.onBranch != nil {
		sim.onBranch()
	}
}

// knownState is a state that some run has reached, with one way to it.
type knownState struct {
	path       Path
	eventCount int
	level      int
	// visitCount counts the runs that have reached the state anew, or have started from it.
	visitCount int
}

// getWeight prefers rare states, and among the uses of one resource, the highest.
func (s *knownState) getWeight() float64 {
	return math.Pow(float64(1+s.level), levelExponent) / float64(s.visitCount*s.visitCount)
}

type searcher struct {
	random *rand.Rand
	known  map[state]*knownState
	// statesByKind holds the known states of each of kinds. Both are in the order of discovery.
	kinds        []string
	statesByKind map[string][]*knownState
}

// Search makes up to runCount runs, and returns the first violation with its path. The report sums up all runs. seed
// determines the whole search.
func Search(seed uint64, runCount int, options Options) (total Report, _ error) {
	s := searcher{random: rand.New(rand.NewPCG(seed, 0x5e)), known: map[state]*knownState{}, statesByKind: map[string][]*knownState{}}
	total = Report{Counts: map[string]int{}, Peaks: map[string]int{}}
	options.recordsStates = true
	for runNumber := 1; runNumber <= runCount; runNumber++ {
		path := s.drawPath()
		options.Branches = path.Branches
		report, err := Run(path.Seed, options)
		total.addRun(report)
		total.Counts["search: runs"]++
		if err != nil {
			return total, fmt.Errorf("search %d, run %d, path %s: %w", seed, runNumber, path, err)
		}
		s.recordStates(path, report.states)
		total.Peaks["states in a search"] = len(s.known)
	}
	return total, nil
}

func (s *searcher) drawPath() Path {
	if len(s.kinds) == 0 || s.random.Float64() < freshSeedShare {
		return Path{Seed: uint64(s.random.Uint32())}
	}
	// Each kind gets the same effort, however many states it has.
	start := s.drawState(s.statesByKind[s.kinds[s.random.IntN(len(s.kinds))]])
	start.visitCount++
	eventCount := start.eventCount
	if s.random.IntN(2) == 0 {
		eventCount = max(1, eventCount-s.random.IntN(maxRewindEvents))
	}
	branch := Branch{EventCount: eventCount, Seed: uint64(s.random.Uint32())}
	return Path{Seed: start.path.Seed, Branches: append(start.path.cutBranches(eventCount), branch)}
}

// drawState returns one of candidates with a probability in proportion to its weight.
func (s *searcher) drawState(candidates []*knownState) (drawn *knownState) {
	totalWeight := 0.0
	for _, candidate := range candidates {
		totalWeight += candidate.getWeight()
		if s.random.Float64()*totalWeight <= candidate.getWeight() {
			drawn = candidate
		}
	}
	return drawn
}

// recordStates counts the states that the run of path has reached after its last branch. The others are only replayed.
func (s *searcher) recordStates(path Path, reached []reachedState) {
	replayedCount := 0
	if len(path.Branches) > 0 {
		replayedCount = path.Branches[len(path.Branches)-1].EventCount
	}
	for _, next := range reached {
		if next.eventCount <= replayedCount {
			continue
		}
		known := s.known[next.state]
		if known == nil {
			known = &knownState{level: next.level}
			s.known[next.state] = known
			if s.statesByKind[next.kind] == nil {
				s.kinds = append(s.kinds, next.kind)
			}
			s.statesByKind[next.kind] = append(s.statesByKind[next.kind], known)
		}
		known.visitCount++
		if known.visitCount == 1 || s.random.Float64() < replacementChance {
			known.path, known.eventCount = path, next.eventCount
		}
	}
}
