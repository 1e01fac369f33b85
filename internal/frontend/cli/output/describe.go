package output

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// GetNodeName returns the name of node.
func GetNodeName(node *api.WorkerInfo) string { return node.GetSpec().GetName() }

// NamedCount is a number of tasks or services, and the state that they are in.
type NamedCount struct {
	Count uint64
	State string
}

// DescribeCounts describes the counts that are not 0.
func DescribeCounts(counts ...NamedCount) (parts []string) {
	for _, item := range counts {
		if item.Count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", item.Count, item.State))
		}
	}
	return parts
}

// NoEligibleWorkerMessage explains why a global service has no task.
const NoEligibleWorkerMessage = "no worker is eligible"

// DescribePending says how many tasks of service are pending, and why.
func DescribePending(service *api.ServiceInfo) string {
	if service.AwaitsStoppingTasks {
		return fmt.Sprintf("%d pending until stopping tasks have exited: %s", service.PendingTasks, service.PendingReason)
	}
	if service.AwaitsPreemption {
		return fmt.Sprintf("%d pending, and may preempt other tasks: %s", service.PendingTasks, service.PendingReason)
	}
	return fmt.Sprintf("%d pending: %s", service.PendingTasks, service.PendingReason)
}

// DescribeRollout returns the state of the rollout of service, and its message.
func DescribeRollout(service *api.ServiceInfo) string {
	if service.RolloutMessage == "" {
		return apijson.FormatEnum(service.RolloutState)
	}
	return apijson.FormatEnum(service.RolloutState) + ": " + service.RolloutMessage
}
