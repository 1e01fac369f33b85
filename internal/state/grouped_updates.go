package state

import (
	"slices"
	"sync"

	"github.com/quorate/quorate/internal/state/prefetch"
)

// groupedUpdates merges the status updates of a block's reports by task. It keeps its memory.
type groupedUpdates struct {
	// taskIDs is sorted, and claims has what the reports claim about each.
	taskIDs []uint64
	claims  []taskClaims

	// parsed has the claim of each status update, in the order of the block.
	parsed           []claim
	entries, scratch []updateEntry
}

// updateEntry stands for a status update. position is its index in groupedUpdates.parsed.
type updateEntry struct {
	taskID           uint64
	position, signer int32
}

var groupedUpdatesPool = sync.Pool{New: func() any { return new(groupedUpdates) }}

func (g *groupedUpdates) groupByTask(reports []Report) {
	const prefetchDistance = 8
	g.taskIDs, g.claims, g.parsed, g.entries = g.taskIDs[:0], g.claims[:0], g.parsed[:0], g.entries[:0]
	for _, report := range reports {
		updates := report.Body.StatusUpdates
		for index, update := range updates {
			prefetch.Object(updates[min(index+prefetchDistance, len(updates)-1)])
			g.entries = append(g.entries, updateEntry{update.GetTaskId(), int32(len(g.parsed)), int32(report.Signer)})
			g.parsed = append(g.parsed, parseClaim(update))
		}
	}
	g.sortEntries()
	for index, entry := range g.entries {
		if index == 0 || entry.taskID != g.entries[index-1].taskID {
			g.taskIDs, g.claims = append(g.taskIDs, entry.taskID), append(g.claims, taskClaims{})
		}
		merged := &g.claims[len(g.claims)-1][entry.signer]
		*merged = merged.merge(g.parsed[entry.position])
	}
}

// sortEntries is a stable radix sort by task ID. A comparison sort takes several times as long, for its mispredicted branches.
func (g *groupedUpdates) sortEntries() {
	var differingBits uint64
	for _, entry := range g.entries {
		differingBits |= entry.taskID ^ g.entries[0].taskID
	}
	g.scratch = slices.Grow(g.scratch[:0], len(g.entries))[:len(g.entries)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var offsets [256]int32
		for _, entry := range g.entries {
			offsets[byte(entry.taskID>>shift)]++
		}
		var sum int32
		for digit, count := range offsets {
			offsets[digit], sum = sum, sum+count
		}
		for _, entry := range g.entries {
			digit := byte(entry.taskID >> shift)
			g.scratch[offsets[digit]] = entry
			offsets[digit]++
		}
		g.entries, g.scratch = g.scratch, g.entries
	}
}
