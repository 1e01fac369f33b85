package spec

import (
	"fmt"

	"github.com/quorate/quorate/api"
)

// ContainerTerm is the term of the workers that run containers. No constraint of an operator can name it.
const ContainerTerm Term = "runtime.container"

// GetRuntimeConstraint returns the constraint that keeps task on the workers of its runtime. A worker of an earlier
// release has no runtime, so it never gets a task with a restriction that it would ignore.
func GetRuntimeConstraint(task *api.TaskSpec) Constraint {
	if task.IsContainer() {
		return Constraint{Term: ContainerTerm, Expression: "the worker runs containers"}
	}
	return Constraint{Term: ContainerTerm, Negated: true, Expression: "the worker runs stand-ins"}
}

// SelectRuntime sets the runtime of task if it has none, and checks that a container's image names the exact code.
// current is the service's task spec until now, or nil.
func SelectRuntime(task, current *api.TaskSpec, containerWorkerCount uint64) error {
	if task.SelectsContainers(current, containerWorkerCount) {
		task.Runtime = api.Runtime_RUNTIME_CONTAINER.Enum()
	}
	switch {
	case current.IsContainer() && !task.IsContainer():
		return fmt.Errorf("stand-ins cannot replace the containers of image %s; remove the service first", Quote(current.GetImage()))
	case task.IsContainer() && !task.HasImageDigest() && !task.GetUnresolvedImage():
		return fmt.Errorf("image %s has no digest; give it as NAME@sha256:DIGEST, or set unresolved_image (--no-resolve-image)",
			Quote(task.GetImage()))
	}
	return nil
}
