package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

func selectDeadlineRules(st *store.Store) deadlineRules {
	if st.IsBelowLevel5() {
		return level4DeadlineRules{}
	}
	return currentDeadlineRules{}
}

// level4DeadlineRules gives a rollout its bare progress deadline.
type level4DeadlineRules struct{}

func (level4DeadlineRules) getRolloutAllowanceMs(*store.Store, *store.Service) int64 { return 0 }

func (level4DeadlineRules) getStartAllowanceMs(task *api.TaskSpec) int64 {
	return int64(task.GetHealthCheck().GetStartPeriodMs())
}

func (level4DeadlineRules) isRolloutProgress(*store.Store, *store.Service, *store.Task) bool {
	return false
}
