package simulation

import (
	"reflect"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// state is a coarse description of one aspect of a run, by which Search tells rare situations from common ones. It holds
// only what the honest managers have sent or used.
type state struct {
	kind   string
	values [6]int
	// level is 0 unless the state is the use of a resource.
	level int
}

type reachedState struct {
	state
	// eventCount includes the event in which the run first reached the state.
	eventCount int
}

func (sim *simulator) recordState(kind string, values ...int) {
	reached := state{kind: kind}
	copy(reached.values[:], values)
	sim.addState(reached)
}

func (sim *simulator) addState(reached state) {
	if sim.recordsStates && !sim.knownStates[reached] {
		sim.knownStates[reached] = true
		sim.states = append(sim.states, reachedState{reached, sim.eventCount + 1})
	}
}

// recordLevel notes the use of a resource. Search prefers the highest levels.
func (sim *simulator) recordLevel(resource string, level int) {
	sim.addState(state{kind: resource, level: level})
}

// recordHeldHeaders notes how many signed headers each honest manager holds. It records
// the exact number, because a full budget behaves differently from a nearly full one.
func (sim *simulator) recordHeldHeaders() {
	// The states before the last branch are known.
	if !sim.recordsStates || len(sim.branches) > 0 {
		return
	}
	for _, m := range sim.machines {
		if m.isHonest() && m.running != nil {
			parents := listHeldParents(m.running)
			sim.recordLevel("held headers", len(parents))
			sim.recordLevel("held headers above one missing block", countLargestTree(parents))
		}
	}
}

// listHeldParents maps the hash of each signed header in the memory of p to that of its parent.
func listHeldParents(p *process) map[certificate.Hash]certificate.Hash {
	visited, parents := map[uintptr]reflect.Value{}, map[certificate.Hash]certificate.Hash{}
	measureHeap(reflect.ValueOf(p.node), visited)
	for _, value := range visited {
		if value.Type() != reflect.TypeFor[*peerpb.SignedHeader]() {
			continue
		}
		encoded := value.Elem().FieldByName("Header").Bytes()
		if header, err := certificate.DecodeHeader(encoded); err == nil {
			parents[certificate.HashHeader(encoded)] = header.ParentHash
		}
	}
	return parents
}

// countLargestTree returns the highest number of keys of parents that descend from one block which is no key.
func countLargestTree(parents map[certificate.Hash]certificate.Hash) (largest int) {
	sizes := map[certificate.Hash]int{}
	for _, root := range parents {
		for parent, found := parents[root]; found; parent, found = parents[root] {
			root = parent
		}
		sizes[root]++
		largest = max(largest, sizes[root])
	}
	return largest
}

// recordViewState describes the view in which an honest manager has just cast a new vote. sent holds its statements.
func (c *checker) recordViewState(key statementKey, sent *statements) {
	sim := c.simulator
	var forkCount, finalCount int
	var parents []certificate.Hash
	var votedBlocks []*archivedBlock
	for _, block := range sim.archive.getView(key.epoch, key.view).blocks {
		if len(block.votes) == 0 {
			continue
		}
		if slices.ContainsFunc(votedBlocks, func(other *archivedBlock) bool { return other.ConflictsWith(&block.Header) }) {
			forkCount++
		}
		if block.IsFirst() {
			parents = append(parents, block.ParentHash)
		}
		if c.final[block.Height].BlockHash == block.hash {
			finalCount++
		}
		votedBlocks = append(votedBlocks[max(0, len(votedBlocks)-maxForkDepth):], block)
	}
	parentCount, ownChainCount := len(lo.Uniq(parents)), countChains(sent.blockVotes)
	hasClosed := lo.Ternary(sent.closingVote.vote != nil, 1, 0)
	sim.recordState("forks of a view", parentCount, min(forkCount, 3), min(finalCount, 2), ownChainCount, min(len(sent.blockVotes), 3), hasClosed)
	if sent.restartCount > 0 {
		sim.recordState("restarts in a view", min(sent.restartCount, 2), min(len(sent.proposals), 2), min(len(sent.blockVotes), 2),
			hasClosed, min(forkCount, 1), min(finalCount, 1))
	}
	c.recordDisagreement()
	if hasClosed == 1 {
		c.recordClosingState(key)
	}
}

// recordDisagreement describes how far the honest managers' views, and the views of their last votes, lie apart.
func (c *checker) recordDisagreement() {
	var views, votedViews []uint64
	for _, m := range c.simulator.machines {
		if m.isHonest() && m.running != nil && m.running.node != nil {
			views = append(views, m.running.node.Describe().View)
			votedViews = append(votedViews, m.running.status.ReadBarrier.View)
		}
	}
	lowest, highest := lo.Min(views), lo.Max(views)
	c.simulator.recordState("views of the managers", int(min(highest-lowest, 3)), lo.Count(views, highest),
		lo.Count(votedViews, highest), len(lo.Uniq(votedViews)), int(min(highest-min(c.highest.View, highest), 3)))
}

// countChains returns the number of runs in votes in which each block extends the one before.
func countChains(votes []sentVote) (count int) {
	votes = votes[max(0, len(votes)-maxForkDepth):]
	for index, next := range votes {
		if index == 0 || next.header.ParentHash != certificate.HashHeader(votes[index-1].vote.Header.Header) {
			count++
		}
	}
	return count
}

// recordClosingState describes how far the honest closing votes of a view disagree, and who leads next.
func (c *checker) recordClosingState(key statementKey) {
	sim := c.simulator
	var headers []certificate.Header
	var heights []uint64
	for _, vote := range sim.archive.getView(key.epoch, key.view).closingVotes {
		header, _ := certificate.DecodeHeader(vote.Header.GetHeader()) // A skip vote has height 0.
		headers, heights = append(headers, header), append(heights, header.Height)
	}
	if len(heights) == 0 {
		return
	}
	uncommittedCount := max(int(slices.Max(heights))-int(c.highest.Height), 0)
	viewsUntilFaultyLeader := certificate.ManagerCount
	if sim.byzantine != nil {
		viewsUntilFaultyLeader = (sim.byzantine.owner + certificate.ManagerCount - int(key.view%certificate.ManagerCount)) % certificate.ManagerCount
	}
	sim.recordState("end of a view", len(heights), len(lo.Uniq(heights)), min(uncommittedCount, 3), viewsUntilFaultyLeader)
	lastBlockCount := lo.CountBy(headers, func(header certificate.Header) bool { return header.Height != 0 && !header.IsOpen })
	nextBlockCount := len(sim.archive.getView(key.epoch, key.view+1).blocks)
	sim.recordState("blocks at the end of a view", len(headers), len(lo.Uniq(headers)), len(lo.Uniq(heights)), lastBlockCount,
		min(nextBlockCount, 1))
}
