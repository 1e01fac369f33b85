package driver

import (
	"context"

	"github.com/quorate/quorate/api"
)

// TaskUsage is a sample of the resource use of a task.
type TaskUsage struct {
	Identity
	Sample *api.TaskUsage
}

// UsageReader is implemented by a Driver that can measure its tasks.
type UsageReader interface {
	// ReadUsage samples the running tasks of service, or of all services if it is empty. It omits those that it cannot
	// sample before ctx ends, and then returns the first error too. It may overlap with any other call.
	ReadUsage(ctx context.Context, service string) ([]TaskUsage, error)
}
