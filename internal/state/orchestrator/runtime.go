package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// selectRuntime decides whether the tasks of next are containers or simulated tasks. existing may be nil.
func (o *Orchestrator) selectRuntime(existing *store.Service, next *api.ServiceSpec) error {
	var current *api.TaskSpec
	if existing != nil {
		current = existing.Config.Spec.GetTask()
	}
	if err := spec.SelectRuntime(next.GetTask(), current, uint64(o.store.WorkerSets.CountContainerWorkers())); err != nil {
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q: %v", next.GetName(), err)
	}
	return nil
}
