package workload

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/cli/specflags"
	"github.com/quorate/quorate/internal/frontend/compose"
	"github.com/quorate/quorate/internal/frontend/jobs"
)

var serviceListing = listing.Definition[*api.ServiceInfo]{
	Headers: []any{"NAME", "MODE", "REPLICAS", "IMAGE", "RUNTIME", "PORTS", "STATUS"},
	GetRow: func(service *api.ServiceInfo) []any {
		spec := service.GetSpec()
		return []any{
			spec.GetName(), getServiceMode(service), fmt.Sprintf("%d/%d", service.RunningTasks, service.DesiredTasks),
			removeDigest(spec.GetTask().GetImage()), spec.GetTask().GetRuntime().FormatName(),
			lists.Join(spec.GetTask().GetPorts(), specflags.FormatPort), describeServiceStatus(service),
		}
	},
	Filters: map[string]listing.FilterKey[*api.ServiceInfo]{
		"id":    listing.NewTextFilter(strings.HasPrefix, getServiceName),
		"name":  listing.NewTextFilter(strings.HasPrefix, getServiceName),
		"stack": listing.NewTextFilter(listing.IsEqual, func(service *api.ServiceInfo) string { return service.GetSpec().GetStack() }),
		"status": listing.NewChoiceFilter("degraded ready", func(service *api.ServiceInfo) string {
			if service.RunningTasks+service.CompletedTasks < service.DesiredTasks {
				return "degraded"
			}
			return "ready"
		}),
		"mode":  listing.NewChoiceFilter("global global-job replicated replicated-job", getServiceMode),
		"label": listing.NewLabelFilter(func(service *api.ServiceInfo) []*api.Label { return compose.ListSwarmLabels(service.Spec) }),
	},
}

func getServiceName(service *api.ServiceInfo) string { return service.GetSpec().GetName() }

func getServiceMode(service *api.ServiceInfo) string {
	mode := "replicated"
	if service.GetSpec().GetGlobal() {
		mode = "global"
	}
	if service.GetSpec().GetJob() {
		mode += "-job"
	}
	return mode
}

// describeServiceStatus says all that is unusual about service.
func describeServiceStatus(service *api.ServiceInfo) string {
	parts := listServiceConditions(service)
	if service.GetJobStatus().GetIsSuspended() {
		parts = slices.Insert(parts, 0, "schedule suspended")
	} else if jobs.IsIdle(service) {
		parts = slices.Insert(parts, 0, "scheduled: "+jobs.FormatSchedule(service.Spec.Schedule))
	}
	return strings.Join(parts, "; ")
}

// listServiceConditions returns the parts of describeServiceStatus that do not concern a schedule itself.
func listServiceConditions(service *api.ServiceInfo) (parts []string) {
	if failure := jobs.DescribeLastFailure(service); failure != "" {
		parts = append(parts, failure)
	}
	if service.PendingTasks > 0 {
		parts = append(parts, output.DescribePending(service))
	}
	if service.RolloutState != api.RolloutState_ROLLOUT_STATE_NONE && service.RolloutState != api.RolloutState_ROLLOUT_STATE_COMPLETED {
		parts = append(parts, output.DescribeRollout(service))
	}
	if service.UpdatedTasks < service.RunningTasks {
		parts = append(parts, fmt.Sprintf("%d/%d updated", service.UpdatedTasks, service.DesiredTasks))
	}
	parts = append(parts, output.DescribeCounts(
		output.NamedCount{Count: uint64(service.StartingTasks), State: "starting"}, output.NamedCount{Count: uint64(service.CompletedTasks), State: "complete"},
		output.NamedCount{Count: uint64(service.LostTasks), State: "on down workers"}, output.NamedCount{Count: uint64(service.RestartingTasks), State: "restarting"},
		output.NamedCount{Count: uint64(service.FailedTasks), State: "failed"})...)
	if service.RunningTasks+service.CompletedTasks < service.DesiredTasks && service.LastFailure != "" {
		parts = append(parts, "last failure: "+service.LastFailure)
	}
	if service.GetSpec().GetGlobal() && service.DesiredTasks == 0 && !jobs.IsIdle(service) {
		parts = append(parts, output.NoEligibleWorkerMessage)
	}
	return parts
}
