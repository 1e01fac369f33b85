package fleet

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
)

// selector yields the workers on which a service starts, or stops, its next tasks.
//
// The target of a start is in the spread group with the fewest tasks of the service, at each level. Among such
// workers it has the fewest tasks of the service, then the fewest tasks in all, then the lowest index. The worker of
// a stop is chosen in the same way, with most instead of fewest.
//
// A selector is built from bitmaps for one turn of one service, so no index per service or per constraint has to be
// maintained. It stays valid only while the caller makes exactly one such change after each advance.
type selector struct {
	fleet    *Fleet
	service  *service
	revision *parsedRevision
	removing bool
	// eligible holds the workers that pass the filters that no placement of this service changes.
	eligible bitmap.Set
	root     group
	arena    wordArena
	groups   []group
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

	// In a leaf, candidates holds the members that may have room, and ties those that share the best counts.
	candidates, ties, tieBuffer bitmap.Set
	filtered                    bool
}

// rank orders workers by tasks of the service, tasks in all, and index, from the high bits down. Lower is better.
type rank uint64

const rankFieldBits = 20

func (r rank) getWorkerIndex() uint32 { return uint32(r % (1 << rankFieldBits)) }

// rankCount maps a count to a value that is lower for the better choice.
func (p *selector) rankCount(count uint32) rank {
	if p.removing {
		return 1<<rankFieldBits - 1 - rank(count)
	}
	return rank(count)
}

// resetSelector returns the block's one selector, which keeps its memory between uses.
func (f *Fleet) resetSelector(s *service, r *parsedRevision) *selector {
	const wordsPerCostUnit = 16
	f.block.searchCost += len(f.allWorkers) / wordsPerCostUnit
	p := &f.getScratch().selector
	*p = selector{fleet: f, service: s, revision: r, arena: wordArena{p.arena.words[:0]}, groups: p.groups[:0]}
	return p
}

func (f *Fleet) newTargetSelector(s *service, r *parsedRevision) *selector {
	p := f.resetSelector(s, r)
	p.root.members, p.eligible = f.allWorkers, f.filterByConstraints(&p.arena, f.schedulable, r)
	for _, port := range r.template.ports {
		p.eligible = f.filterByTerm(&p.arena, p.eligible, port, true)
	}
	p.root.exhausted = len(p.eligible) == 0
	return p
}

// exclude makes workers ineligible, and returns p. It must precede the first peek.
func (p *selector) exclude(workerIndexes []uint32) *selector {
	for _, index := range workerIndexes {
		p.eligible = p.eligible.With(index, false)
	}
	return p
}

func (f *Fleet) newRemovalSelector(s *service) *selector {
	p := f.resetSelector(s, s.config.parsedRevision)
	p.removing, p.eligible = true, p.arena.build(s.taskCounts.AppendMembers)
	p.root.members = p.eligible
	return p
}

// peek returns the best worker.
func (p *selector) peek() (workerIndex uint32, found bool) {
	found = p.rankGroup(&p.root)
	return p.root.best.getWorkerIndex(), found
}

// advance accounts for a start or stop on the worker that peek returned.
func (p *selector) advance() {
	for g := &p.root; g != nil; g = g.bestChild {
		if g.ranked = false; p.removing {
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
func (p *selector) rankGroup(g *group) bool {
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

func (p *selector) isLeaf(g *group) bool { return g.level == len(p.revision.placement.Spread) }

// expandGroup computes the candidates of a leaf, or splits another group by the values of its attribute.
func (p *selector) expandGroup(g *group) {
	if g.expanded {
		return
	}
	g.expanded = true
	if p.isLeaf(g) {
		g.candidates = p.arena.intersect(g.members, p.eligible)
		g.tieBuffer = p.arena.build(func(words bitmap.Set) bitmap.Set { return append(words, g.candidates...) })
		return
	}
	attribute, start := p.revision.placement.Spread[g.level], len(p.groups)
	addChild := func(members bitmap.Set) {
		p.fleet.block.searchCost++
		if len(members) > 0 {
			p.groups = append(p.groups, group{members: members, level: g.level + 1, taskCount: p.service.taskCounts.Sum(members)})
		}
	}
	prefix := spec.GetValuePrefix(attribute)
	for term, members := range p.fleet.workersByTerm.Ascend(prefix) {
		if !strings.HasPrefix(term, prefix) {
			break
		}
		if g.level > 0 || p.removing {
			members = p.arena.intersect(g.members, members)
		}
		addChild(members)
	}
	addChild(p.fleet.filterByTerm(&p.arena, g.members, attribute, true))
	g.children = slices.Clip(p.groups[start:])
}

func (p *selector) rankChildren(g *group) {
	const childrenPerCostUnit = 32
	for g.bestChild = nil; g.bestChild == nil && !g.exhausted; {
		p.fleet.block.searchCost += len(g.children) / childrenPerCostUnit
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

func (p *selector) rankLeaf(g *group) {
	for {
		if len(g.ties) == 0 {
			if p.collectTies(g); g.exhausted {
				return
			}
		}
		index := g.ties[0].First()
		if p.removing || p.fleet.hasRoom(p.fleet.workers.Get(index), p.revision, 0) {
			g.best = g.best>>rankFieldBits<<rankFieldBits | rank(index)
			return
		}
		g.dropFirstTie()
		position, _ := slices.BinarySearchFunc(g.candidates, index/bitmap.WordSize, func(word bitmap.Word, index uint32) int {
			return int(word.Index) - int(index)
		})
		g.candidates[position].Bits &^= 1 << (index % bitmap.WordSize)
		// Usually every candidate has room. Once one lacks it, checking all is cheaper than meeting them one by one.
		if !g.filtered {
			p.fleet.filterByResources(g.candidates, p.revision.template.demand)
			g.filtered, g.ties = true, nil
		}
	}
}

// collectTies finds, in one pass, all candidates with the best counts. A change makes its worker worse, so the
// rest remain the best until each has been used.
func (p *selector) collectTies(g *group) {
	cursor, best := p.service.taskCounts.NewCursor(), ^rank(0)
	limit := p.revision.spec.GetPlacement().GetMaxReplicasPerWorker()
	g.ties = g.tieBuffer[:0]
	for _, word := range g.candidates {
		if word.Bits == 0 {
			continue
		}
		serviceCount, mask := cursor.Seek(word.Index).SelectExtreme(word.Bits, p.removing)
		counts := p.rankCount(serviceCount) << (2 * rankFieldBits)
		if counts > best || p.removing && serviceCount == 0 || !p.removing && limit != 0 && serviceCount >= limit {
			continue
		}
		totalCount, mask := p.fleet.loads.Get(word.Index).getTaskCounts().SelectExtreme(mask, p.removing)
		if counts |= p.rankCount(totalCount) << rankFieldBits; counts < best {
			best, g.ties = counts, g.ties[:0]
		}
		if counts == best {
			g.ties = append(g.ties, bitmap.Word{Index: word.Index, Bits: mask})
		}
	}
	g.best, g.exhausted = best, len(g.ties) == 0
}

func (g *group) dropFirstTie() {
	if g.ties[0].Bits &= g.ties[0].Bits - 1; g.ties[0].Bits == 0 {
		g.ties = g.ties[1:]
	}
}

// listCountsAround returns the service's task counts in each spread group of a worker, outermost first, and on the
// worker itself.
func (p *selector) listCountsAround(workerIndex uint32) (counts []uint32) {
	for g := &p.root; !p.isLeaf(g); {
		p.expandGroup(g)
		g = &g.children[slices.IndexFunc(g.children, func(child group) bool { return child.members.Has(workerIndex) })]
		counts = append(counts, g.taskCount)
	}
	return append(counts, p.service.taskCounts.Get(workerIndex))
}
