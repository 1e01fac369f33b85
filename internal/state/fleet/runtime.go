package fleet

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

func (f *Fleet) countContainerWorkers() int {
	workers, _ := f.workersByTerm.Get(spec.ContainerTerm)
	return workers.Count()
}

// selectRuntime decides whether the tasks of next are containers or stand-ins. existing may be nil.
func (f *Fleet) selectRuntime(existing *service, next *api.ServiceSpec) error {
	var current *api.TaskSpec
	if existing != nil {
		current = existing.config.spec.GetTask()
	}
	if err := spec.SelectRuntime(next.GetTask(), current, uint64(f.countContainerWorkers())); err != nil {
		return reject(api.ResultCode_RESULT_CODE_INVALID, "service %q: %v", next.GetName(), err)
	}
	return nil
}

// ListActiveTaskSpecs returns the task specs that a service runs, or may start without a further command. They may
// repeat, and must not be modified.
func (f *Fleet) ListActiveTaskSpecs(name string) []*api.TaskSpec {
	s, err := f.findServiceByName(name)
	if err != nil {
		return nil
	}
	specs := []*api.TaskSpec{s.config.fallback.GetSpec().GetTask()}
	for r := range s.config.listSlotRevisions() {
		specs = append(specs, r.spec.GetTask())
	}
	for _, use := range s.uses {
		specs = append(specs, use.template.spec)
	}
	return specs
}

// ListRevisions returns the revisions that a service keeps, which must not be modified.
func (f *Fleet) ListRevisions(name string) []*api.Revision {
	s, err := f.findServiceByName(name)
	if err != nil {
		return nil
	}
	return s.config.revisions
}
