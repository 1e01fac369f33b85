package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/apijson"
	"github.com/quorate/quorate/internal/compose"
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

var taskListing = listing[*api.TaskInfo]{
	headers: []any{"ID", "NAME", "IMAGE", "NODE", "DESIRED STATE", "CURRENT STATE", "RUNTIME", "MESSAGE"},
	getRow: func(task *api.TaskInfo) []any {
		var id any = task.Id
		state := apijson.FormatEnum(task.State)
		if task.Id == 0 {
			id = noIdentifier
		} else {
			state += " " + formatAge(task.UpdatedAtMs)
		}
		return []any{
			id, formatTaskName(task.Service, task.Slot), task.Image, task.Worker, getDesiredState(task), state,
			task.Runtime.FormatName(), task.Message,
		}
	},
	filters: map[string]filterKey[*api.TaskInfo]{
		"id":            newTextFilter(strings.EqualFold, func(task *api.TaskInfo) string { return fmt.Sprint(task.Id) }),
		"name":          newTextFilter(strings.HasPrefix, func(task *api.TaskInfo) string { return formatTaskName(task.Service, task.Slot) }),
		"node":          newTextFilter(strings.EqualFold, (*api.TaskInfo).GetWorker),
		"desired-state": newChoiceFilter("accepted ready running shutdown", getDesiredState),
		"state": newChoiceFilter("pending assigned starting running stopping complete failed shutdown lost",
			func(task *api.TaskInfo) string { return apijson.FormatEnum(task.State) }),
	},
	fieldAliases: map[string]string{"Error": "Message"},
}

func formatTaskName(service string, slot uint32) string { return fmt.Sprintf("%s.%d", service, slot) }

func getDesiredState(task *api.TaskInfo) string {
	switch task.State {
	case api.TaskState_TASK_STATE_PENDING, api.TaskState_TASK_STATE_ASSIGNED, api.TaskState_TASK_STATE_STARTING, api.TaskState_TASK_STATE_RUNNING:
		return "running"
	case api.TaskState_TASK_STATE_LOST:
		if task.Assigned {
			return "running"
		}
	default:
	}
	return "shutdown"
}

// newTaskListCommand returns a `ps` command that lists the tasks of newQuery for each argument, or all tasks
// if there is none.
func (a *app) newTaskListCommand(use, summary string, checkArguments cobra.PositionalArgs, newQuery func(name string) *api.Query) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: checkArguments}
	printer := taskListing.addFlags(a, command)
	showsDigests := command.Flags().Bool("no-trunc", false, "show the digests of images")
	addRedundantFlags(command, "no-resolve")
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		queries := mapItems(removeDuplicates(names), newQuery)
		if len(queries) == 0 {
			queries = []*api.Query{{Kind: api.QueryKind_QUERY_KIND_TASKS}}
		}
		var tasks []*api.TaskInfo
		for _, query := range queries {
			result, err := s.read(ctx, query)
			if err != nil {
				return err
			}
			tasks = append(tasks, result.Tasks...)
		}
		for _, task := range tasks {
			if !*showsDigests && !a.useJSON {
				task.Image = removeDigest(task.Image)
			}
		}
		return printer.printItems(tasks)
	})
	return command
}
