package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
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

func (level4DeadlineRules) getRolloutAllowanceMs(*store.Service) int64 { return 0 }

func (level4DeadlineRules) getStartAllowanceMs(task *api.TaskSpec) int64 {
	return int64(task.GetHealthCheck().GetStartPeriodMs())
}

func (level4DeadlineRules) isRolloutProgress(*store.Service, *store.Task) bool { return false }

// prefersGlobalTasks reports whether global tasks get their resources before replicas. Below feature level 5, the service that
// is reconciled first gets them.
func prefersGlobalTasks(st *store.Store) bool { return !st.IsBelowLevel5() }

// recordsCountChanges reports whether a rollback sees a change of only the replica count. Below feature level 5 it does not.
func recordsCountChanges(st *store.Store) bool { return !st.IsBelowLevel5() }

// normalizeService validates service by the rules of the store's feature level.
func normalizeService(st *store.Store, service *api.ServiceSpec) (*api.ServiceSpec, error) {
	switch {
	case st.IsLevel1():
		return spec.NormalizeServiceAtLevel1(service)
	case st.IsBelowLevel5():
		return spec.NormalizeServiceAtLevel4(service)
	}
	return spec.NormalizeService(service)
}
