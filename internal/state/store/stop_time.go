package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// GetMaxStopMs returns the longest time that a worker takes to stop a task: the stop delay with its extension, and the grace period.
func (st *Store) GetMaxStopMs(task *api.TaskSpec) int64 { return st.getRules().getMaxStopMs(task) }

func (currentRules) getMaxStopMs(task *api.TaskSpec) int64 { return getExtendedStopMs(task) }

func getExtendedStopMs(task *api.TaskSpec) int64 {
	if task.HasExtensibleStopDelay() {
		return api.MaxDefaultStopDelay.Milliseconds() + spec.GetStopGracePeriodMs(task)
	}
	return spec.GetUnextendedStopMs(task)
}
