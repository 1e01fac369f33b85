package witness

import (
	"slices"

	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// All workers can have a new condition at once, as after the raise of a feature level. A large fleet is scanned much less often
// than reports commit, so a scan collects the conditions for several reports. Every manager reports them in the order of the
// workers' indexes, which lets two reports agree.

// indexedCondition is the condition of the worker with index.
type indexedCondition struct {
	index     uint32
	condition *statepb.WorkerCondition
}

// conditionBacklog holds the conditions of the last scan.
type conditionBacklog struct {
	ofRemovedWorkers []*statepb.WorkerCondition
	ofWorkers        []indexedCondition
}

// selectConditions drops the conditions that committed has from the start of the backlog, and returns those of the next report.
func (b *conditionBacklog) selectConditions(committed *state.State) []*statepb.WorkerCondition {
	selected, remaining := slices.Clone(b.ofRemovedWorkers), b.ofWorkers
	b.ofWorkers = b.ofWorkers[:0]
	for ; len(remaining) > 0 && len(selected) < statepb.Level5MaxReportConditions; remaining = remaining[1:] {
		if next := remaining[0]; committed.Fleet().NeedsCondition(next.index, next.condition) {
			selected, b.ofWorkers = append(selected, next.condition), append(b.ofWorkers, next)
		}
	}
	b.ofWorkers = append(b.ofWorkers, remaining...)
	return statepb.LimitConditions(selected, committed.IsBelowLevel5())
}

// AdvanceConditions replaces the conditions of GetLiveness that committed has by further ones of the last scan.
func (w *Witness) AdvanceConditions(committed *state.State) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.conditions.ofRemovedWorkers)+len(w.conditions.ofWorkers) > len(w.liveness.Conditions) {
		w.liveness.Conditions = w.conditions.selectConditions(committed)
	}
}
