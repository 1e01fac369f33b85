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
	for limits := statepb.GetConditionLimits(committed.ActiveFeatureLevel()); len(remaining) > 0 && len(selected) < limits.Count; remaining = remaining[1:] {
		if next := remaining[0]; committed.Fleet().NeedsCondition(next.index, next.condition) {
			selected, b.ofWorkers = append(selected, next.condition), append(b.ofWorkers, next)
		}
	}
	b.ofWorkers = append(b.ofWorkers, remaining...)
	return statepb.LimitConditions(selected, committed.ActiveFeatureLevel())
}

// AdvanceConditions replaces the conditions of GetLiveness that committed has by further ones of the last scan, and reports whether it has.
func (w *Witness) AdvanceConditions(committed *state.State) (hasAdvanced bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if hasAdvanced = w.canAdvanceConditions(committed); hasAdvanced {
		w.liveness.Conditions = w.conditions.selectConditions(committed)
	}
	return hasAdvanced
}

// canAdvanceConditions examines only the first and the last condition of the report, because each commit calls it.
func (w *Witness) canAdvanceConditions(committed *state.State) bool {
	backlog, count := w.conditions.ofWorkers, len(w.liveness.Conditions)-len(w.conditions.ofRemovedWorkers)
	isApplied := func(reported indexedCondition) bool {
		return !committed.Fleet().NeedsCondition(reported.index, reported.condition)
	}
	return count > 0 && len(backlog) > count && (isApplied(backlog[0]) || isApplied(backlog[count-1]))
}

// HasWaitingConditions reports whether AdvanceConditions would make room for further conditions.
func (w *Witness) HasWaitingConditions(committed *state.State) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.canAdvanceConditions(committed)
}

// countExtraConditionFields returns the fields of conditionCount conditions that a report must take from its status updates.
func countExtraConditionFields(conditionCount int) int {
	return max(0, conditionCount-statepb.Level5MaxReportConditions) * conditionFields
}
