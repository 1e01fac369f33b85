package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
)

// An eviction replaces a task whatever its restart policy. A global task that keepsEvictedSlot leaves assigned is therefore
// replaced if its worker returns without it, as after a reboot, unless it has completed or belongs to a job.

// returnPeriodMs is the time after the return of an evicted worker in which the exits from before it are confirmed.
const returnPeriodMs = 30_000

// beginReturnPeriod returns previous, which may be nil, with the end of that period as its DueClockMs. In any other slot with a
// task, that time has passed.
func beginReturnPeriod(previous *store.RestartState, clockMs int64) *store.RestartState {
	next := store.RestartState{WindowClockMs: clockMs}
	if previous != nil {
		next = *previous
	}
	next.DueClockMs = clockMs + returnPeriodMs
	return &next
}

// hasEndedInEviction reports whether a failure of the task of sl counts as the effect of an eviction.
func (o currentOrchestratorRules) hasEndedInEviction(s *store.Service, sl store.Slot) bool {
	return s.IsGlobal() && !s.Config.Spec.GetJob() &&
		(sl.IsEvicted() || (sl.Restart != nil && sl.Restart.DueClockMs > o.store.ClockMs))
}
