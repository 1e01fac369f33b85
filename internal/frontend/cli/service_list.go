package cli

import (
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/apijson"
	"github.com/quorate/quorate/internal/frontend/compose"
)

var serviceListing = listing[*api.ServiceInfo]{
	headers: []any{"NAME", "MODE", "REPLICAS", "IMAGE", "RUNTIME", "PORTS", "STATUS"},
	getRow: func(service *api.ServiceInfo) []any {
		spec := service.GetSpec()
		return []any{
			spec.GetName(), getServiceMode(service), fmt.Sprintf("%d/%d", service.RunningTasks, service.DesiredTasks),
			removeDigest(spec.GetTask().GetImage()), spec.GetTask().GetRuntime().FormatName(),
			joinItems(spec.GetTask().GetPorts(), formatPort), describeServiceStatus(service),
		}
	},
	filters: map[string]filterKey[*api.ServiceInfo]{
		"id":    newTextFilter(strings.HasPrefix, getServiceName),
		"name":  newTextFilter(strings.HasPrefix, getServiceName),
		"stack": newTextFilter(isEqual, func(service *api.ServiceInfo) string { return service.GetSpec().GetStack() }),
		"status": newChoiceFilter("degraded ready", func(service *api.ServiceInfo) string {
			if service.RunningTasks+service.CompletedTasks < service.DesiredTasks {
				return "degraded"
			}
			return "ready"
		}),
		"mode":  newChoiceFilter("global replicated", getServiceMode),
		"label": newLabelFilter(func(service *api.ServiceInfo) []*api.Label { return compose.ListSwarmLabels(service.Spec) }),
	},
}

func getServiceName(service *api.ServiceInfo) string { return service.GetSpec().GetName() }

func getServiceMode(service *api.ServiceInfo) string {
	if service.GetSpec().GetGlobal() {
		return "global"
	}
	return "replicated"
}

// namedCount is a number of tasks or services, and the state that they are in.
type namedCount struct {
	count uint64
	state string
}

// describeCounts describes the counts that are not 0.
func describeCounts(counts ...namedCount) (parts []string) {
	for _, item := range counts {
		if item.count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", item.count, item.state))
		}
	}
	return parts
}

// describeServiceStatus says all that is unusual about service.
func describeServiceStatus(service *api.ServiceInfo) string {
	var parts []string
	if service.PendingTasks > 0 {
		parts = append(parts, describePending(service))
	}
	if service.RolloutState != api.RolloutState_ROLLOUT_STATE_NONE && service.RolloutState != api.RolloutState_ROLLOUT_STATE_COMPLETED {
		parts = append(parts, describeRollout(service))
	}
	if service.UpdatedTasks < service.RunningTasks {
		parts = append(parts, fmt.Sprintf("%d/%d updated", service.UpdatedTasks, service.DesiredTasks))
	}
	parts = append(parts, describeCounts(
		namedCount{uint64(service.StartingTasks), "starting"}, namedCount{uint64(service.CompletedTasks), "complete"},
		namedCount{uint64(service.LostTasks), "on down workers"}, namedCount{uint64(service.RestartingTasks), "restarting"},
		namedCount{uint64(service.FailedTasks), "failed"})...)
	if service.RunningTasks+service.CompletedTasks < service.DesiredTasks && service.LastFailure != "" {
		parts = append(parts, "last failure: "+service.LastFailure)
	}
	if service.GetSpec().GetGlobal() && service.DesiredTasks == 0 {
		parts = append(parts, noEligibleWorkerMessage)
	}
	return strings.Join(parts, "; ")
}

const noEligibleWorkerMessage = "no worker is eligible"

func describePending(service *api.ServiceInfo) string {
	return fmt.Sprintf("%d pending: %s", service.PendingTasks, service.PendingReason)
}

func describeRollout(service *api.ServiceInfo) string {
	if service.RolloutMessage == "" {
		return apijson.FormatEnum(service.RolloutState)
	}
	return apijson.FormatEnum(service.RolloutState) + ": " + service.RolloutMessage
}
