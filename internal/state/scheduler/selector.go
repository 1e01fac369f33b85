package scheduler

import (
	"slices"
	"strings"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/prefetch"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// Selector yields the workers on which a service starts, or stops, its next tasks.
//
// The target of a start is in the spread group with the fewest tasks of the service, at each level. Among such
// workers it has the fewest tasks of the service, then the fewest tasks in all, then the lowest index. The worker of
// a stop is chosen in the same way, with most instead of fewest.
//
// A selector is built from bitmaps for one turn of one service, so no index per service or per constraint has to be
// maintained. It stays valid only while the caller makes exactly one such change after each advance.
type Selector struct {
	scheduler *Scheduler
	service   *store.Service
	revision  *store.ParsedRevision
	Removing  bool
	// hasAdvanced is set once the selector has yielded a worker, which makes further ones likely.
	hasAdvanced bool
	// eligible holds the workers that pass the filters that no placement of this service changes.
	eligible bitmap.Set
	// suspected holds the further such workers that become eligible once no other has room.
	suspected bitmap.Set
	root      group
	arena     bitmap.Arena
	groups    []group
	// followers is the argument of RequireRoomFor.
	followers []*store.ParsedRevision
	// accepts is nil, or replaces the check for room.
	accepts func(*store.Worker) bool
}

// group is a node of the spread tree: the workers that share the values of the first level attributes.
type group struct {
	members   bitmap.Set
	taskCount uint32
	level     int
	expanded  bool
	exhausted bool
	// ranked is set while best and bestChild are current.
	ranked    bool
	best      rank
	bestChild *group
	children  []group

	// In a leaf, candidates holds the members that may have room, and ties the first of those that share the best counts.
	candidates, ties, tieBuffer bitmap.Set
	// filtered is set once candidates is the group's own copy, without the workers that lack CPU or memory.
	filtered bool
}

// rank orders workers by tasks of the service, tasks in all, and index, from the high bits down. Lower is better.
type rank uint64

const rankFieldBits = 20

func (r rank) getWorkerIndex() uint32 { return uint32(r % (1 << rankFieldBits)) }

// rankCount maps a count to a value that is lower for the better choice.
func (p *Selector) rankCount(count uint32) rank {
	if p.Removing {
		return 1<<rankFieldBits - 1 - rank(count)
	}
	return rank(count)
}

var selectorPool = sync.Pool{New: func() any { return new(Selector) }}

// ReleaseMemory returns the selector to its pool. Call it at the end of a block.
func (sc *Scheduler) ReleaseMemory() {
	if sc.selector != nil {
		sc.selector.scheduler, sc.selector.service = nil, nil
		sc.selector.arena.Reset()
		selectorPool.Put(sc.selector)
		sc.selector = nil
	}
}

// resetSelector returns the block's one selector, which keeps its memory between uses.
func (sc *Scheduler) resetSelector(s *store.Service, r *store.ParsedRevision) *Selector {
	const wordsPerCostUnit = 16
	sc.store.Block.SearchCost += len(sc.store.WorkerSets.All) / wordsPerCostUnit
	if sc.selector == nil {
		sc.selector = selectorPool.Get().(*Selector)
	}
	p := sc.selector
	*p = Selector{scheduler: sc, service: s, revision: r, arena: p.arena, groups: p.groups[:0]}
	p.arena.Trim()
	return p
}

// NewTargetSelector returns a selector of the workers on which s starts tasks of r. It invalidates the previous selector.
func (sc *Scheduler) NewTargetSelector(s *store.Service, r *store.ParsedRevision) *Selector {
	p := sc.resetSelector(s, r)
	p.root.members, p.eligible = sc.store.WorkerSets.All, sc.store.WorkerSets.FilterByConstraints(&p.arena, sc.store.WorkerSets.Schedulable, r)
	p.eligible = sc.store.WorkerSets.FilterByHostPorts(&p.arena, p.eligible, r.Template)
	sc.store.Block.SearchCost += sc.store.MeasureHostPortCost(r.Template)
	if suspected := sc.store.WorkerSets.Suspected; len(suspected) > 0 && spec.GetBlockingScope(r.Template.Spec) == api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS {
		p.eligible, p.suspected = p.arena.Subtract(p.eligible, suspected), p.arena.Intersect(p.eligible, suspected)
	}
	p.root.exhausted = len(p.eligible) == 0
	return p
}

// Exclude makes workers ineligible, and returns p. It must precede the first peek.
func (p *Selector) Exclude(workerIndexes []uint32) *Selector {
	for _, index := range workerIndexes {
		p.eligible, p.suspected = p.eligible.With(index, false), p.suspected.With(index, false)
	}
	return p
}

// NewRemovalSelector returns a selector of the workers from which a scale-down of s takes tasks. It invalidates the
// previous selector.
func (sc *Scheduler) NewRemovalSelector(s *store.Service) *Selector {
	p := sc.resetSelector(s, s.Config.ParsedRevision)
	p.Removing, p.eligible = true, p.arena.Build(s.TaskCounts.AppendMembers)
	p.root.members = p.eligible
	for _, word := range p.eligible {
		sc.store.WorkerSets.PrefetchTaskCounts(word.Index)
	}
	return p
}

// Peek returns the best worker.
func (p *Selector) Peek() (workerIndex uint32, found bool) {
	if found = p.rankGroup(&p.root); !found && len(p.suspected) > 0 {
		p.eligible, p.suspected, p.root = p.suspected, nil, group{members: p.root.members}
		found = p.rankGroup(&p.root)
	}
	return p.root.best.getWorkerIndex(), found
}

// Advance accounts for a start or stop on the worker that peek returned.
func (p *Selector) Advance() {
	p.hasAdvanced = true
	for g := &p.root; g != nil; g = g.bestChild {
		if g.ranked = false; p.Removing {
			g.taskCount--
		} else {
			g.taskCount++
		}
		if g.bestChild == nil {
			g.dropFirstTie()
		}
	}
}

// rankGroup sets g.best, and reports whether the group has a worker to offer.
func (p *Selector) rankGroup(g *group) bool {
	if !g.ranked && !g.exhausted {
		if p.expandGroup(g); p.isLeaf(g) {
			p.rankLeaf(g)
		} else {
			p.rankChildren(g)
		}
		g.ranked = true
	}
	return !g.exhausted
}

func (p *Selector) isLeaf(g *group) bool { return g.level == len(p.revision.Placement.Spread) }

// expandGroup computes the candidates of a leaf, or splits another group by the values of its attribute.
func (p *Selector) expandGroup(g *group) {
	if g.expanded {
		return
	}
	g.expanded = true
	if p.isLeaf(g) {
		// The members of the root include all eligible workers.
		g.candidates = p.eligible
		if g.level > 0 {
			g.candidates = p.arena.Intersect(g.members, p.eligible)
		}
		return
	}
	attribute, start := p.revision.Placement.Spread[g.level], len(p.groups)
	addChild := func(members bitmap.Set) {
		p.scheduler.store.Block.SearchCost++
		if len(members) > 0 {
			p.groups = append(p.groups, group{members: members, level: g.level + 1, taskCount: p.service.TaskCounts.Sum(members)})
		}
	}
	prefix := spec.GetValuePrefix(attribute)
	for term, members := range p.scheduler.store.WorkerSets.ByTerm.Ascend(prefix) {
		if !strings.HasPrefix(term, prefix) {
			break
		}
		if g.level > 0 || p.Removing {
			members = p.arena.Intersect(g.members, members)
		}
		addChild(members)
	}
	addChild(p.scheduler.store.WorkerSets.FilterByTerm(&p.arena, g.members, attribute, true))
	g.children = slices.Clip(p.groups[start:])
}

func (p *Selector) rankChildren(g *group) {
	const childrenPerCostUnit = 32
	for g.bestChild = nil; g.bestChild == nil && !g.exhausted; {
		p.scheduler.store.Block.SearchCost += len(g.children) / childrenPerCostUnit
		bestCount := ^rank(0)
		for index := range g.children {
			if child := &g.children[index]; !child.exhausted {
				bestCount = min(bestCount, p.rankCount(child.taskCount))
			}
		}
		g.exhausted = bestCount == ^rank(0)
		for index := range g.children {
			child := &g.children[index]
			if p.rankCount(child.taskCount) == bestCount && p.rankGroup(child) && (g.bestChild == nil || child.best < g.best) {
				g.best, g.bestChild = child.best, child
			}
		}
	}
}

func (p *Selector) rankLeaf(g *group) {
	for {
		if len(g.ties) == 0 {
			if p.collectTies(g); g.exhausted {
				return
			}
		}
		index := g.ties[0].First()
		w := p.scheduler.store.Workers.Get(index)
		prefetch.Object(w)
		if p.hasAdvanced {
			g.prefetchSecondTie(p.scheduler.store)
		}
		if p.Removing || p.hasRoom(w) {
			g.best = g.best>>rankFieldBits<<rankFieldBits | rank(index)
			return
		}
		p.dropCandidate(g, index)
	}
}

// dropCandidate removes the first tie of g, the worker with index, which has no room.
func (p *Selector) dropCandidate(g *group, index uint32) {
	g.dropFirstTie()
	// Usually every candidate has room. Once one lacks it, checking all is cheaper than meeting them one by one.
	if !g.filtered {
		g.candidates = p.arena.Build(func(words bitmap.Set) bitmap.Set { return append(words, g.candidates...) })
		p.scheduler.store.IndexFreeResources(g.candidates)
		p.scheduler.store.FilterByResources(g.candidates, p.revision.Template.Demand)
		g.filtered, g.ties = true, nil
		if !p.scheduler.store.IsBelowLevel5() {
			// In a full fleet, this filter is most of the cost of each woken service.
			p.scheduler.store.Block.SearchCost += len(g.candidates)
		}
	}
	position, _ := slices.BinarySearchFunc(g.candidates, index/bitmap.WordSize, func(word bitmap.Word, index uint32) int {
		return int(word.Index) - int(index)
	})
	g.candidates[position].Bits &^= 1 << (index % bitmap.WordSize)
}

// growTieBuffer sets how many words of ties the next pass keeps. Most turns start one task, so the first pass keeps one
// word, and each further pass keeps more. A removal keeps all: other removals of the turn do not change their order.
func (p *Selector) growTieBuffer(g *group) {
	const growthFactor = 4
	wordCount := min(max(growthFactor*len(g.tieBuffer), 1), len(g.candidates))
	if p.Removing {
		wordCount = len(g.candidates)
	}
	if wordCount > len(g.tieBuffer) {
		g.tieBuffer = p.arena.Allocate(wordCount)
	}
}

// collectTies finds, in one pass, the first candidates with the best counts. A change makes its worker worse, so the
// rest remain the best until each has been used.
func (p *Selector) collectTies(g *group) {
	workerSets := &p.scheduler.store.WorkerSets
	cursor, best := p.service.TaskCounts.NewCursor(), ^rank(0)
	limit := p.revision.Spec.GetPlacement().GetMaxReplicasPerWorker()
	p.growTieBuffer(g)
	ties := g.tieBuffer[:0]
	// A word can add a tie only if its counts are below bound, which its load level nearly always rules out.
	bound := best
	for rest := g.candidates; len(rest) > 0; {
		word := rest[0]
		if !p.Removing && rank(workerSets.GetLoadLevel(word.Index))<<rankFieldBits >= bound {
			rest = rest.SkipTo(workerSets.SeekLoadLevel(word.Index+1, uint32((bound+1<<rankFieldBits-1)>>rankFieldBits)))
			continue
		}
		if rest = rest[1:]; word.Bits == 0 {
			continue
		}
		serviceCount, mask := cursor.Seek(word.Index).SelectExtreme(word.Bits, p.Removing)
		counts := p.rankCount(serviceCount) << (2 * rankFieldBits)
		if counts >= bound || (p.Removing && serviceCount == 0) || (!p.Removing && limit != 0 && serviceCount >= limit) {
			continue
		}
		totalCount, mask := workerSets.GetTaskCounts(word.Index).SelectExtreme(mask, p.Removing)
		counts |= p.rankCount(totalCount) << rankFieldBits
		if counts >= bound {
			continue
		}
		if counts < best {
			best, ties = counts, ties[:0]
		}
		ties = append(ties, bitmap.Word{Index: word.Index, Bits: mask})
		bound = best + rank(store.CountIf(len(ties) < cap(ties)))
	}
	g.ties, g.best, g.exhausted = ties, best, len(ties) == 0
}

// prefetchSecondTie loads the worker that g probably yields after its next one.
func (g *group) prefetchSecondTie(st *store.Store) {
	word := g.ties[0]
	if word.Bits &= word.Bits - 1; word.Bits == 0 && len(g.ties) > 1 {
		word = g.ties[1]
	}
	if word.Bits != 0 {
		prefetch.Object(st.Workers.Get(word.First()))
	}
}

func (g *group) dropFirstTie() {
	if g.ties[0].Bits &= g.ties[0].Bits - 1; g.ties[0].Bits == 0 {
		g.ties = g.ties[1:]
	}
}

// ListCountsAround returns the service's task counts in each spread group of a worker, outermost first, and on the
// worker itself.
func (p *Selector) ListCountsAround(workerIndex uint32) (counts []uint32) {
	for g := &p.root; !p.isLeaf(g); {
		p.expandGroup(g)
		g = &g.children[slices.IndexFunc(g.children, func(child group) bool { return child.members.Has(workerIndex) })]
		counts = append(counts, g.taskCount)
	}
	return append(counts, p.service.TaskCounts.Get(workerIndex))
}
