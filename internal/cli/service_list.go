package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/apijson"
)

var serviceListing = listing[*api.ServiceInfo]{
	headers: []any{"NAME", "MODE", "REPLICAS", "IMAGE", "PORTS", "STATUS"},
	getRow: func(service *api.ServiceInfo) []any {
		spec := service.GetSpec()
		mode := "replicated"
		if spec.GetGlobal() {
			mode = "global"
		}
		return []any{
			spec.GetName(), mode, fmt.Sprintf("%d/%d", service.RunningTasks, service.DesiredTasks),
			spec.GetTask().GetImage(), joinItems(spec.GetTask().GetPorts(), formatPort), describeServiceStatus(service),
		}
	},
}

// describeServiceStatus says what is unusual about service, if anything.
func describeServiceStatus(service *api.ServiceInfo) string {
	switch {
	case service.PendingTasks > 0:
		return describePending(service)
	case service.RolloutState != api.RolloutState_ROLLOUT_STATE_NONE && service.RolloutState != api.RolloutState_ROLLOUT_STATE_COMPLETED:
		return describeRollout(service)
	case service.RunningTasks < service.DesiredTasks:
		return service.LastFailure
	default:
		return ""
	}
}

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
	headers: []any{"ID", "NAME", "IMAGE", "NODE", "DESIRED STATE", "CURRENT STATE", "MESSAGE"},
	getRow: func(task *api.TaskInfo) []any {
		var id any = task.Id
		state := apijson.FormatEnum(task.State)
		if task.Id == 0 {
			id = "-"
		} else {
			state += " " + formatAge(task.UpdatedAtMs)
		}
		return []any{id, formatTaskName(task.Service, task.Slot), task.Image, task.Worker, getDesiredState(task), state, task.Message}
	},
}

func formatTaskName(service string, slot uint32) string { return fmt.Sprintf("%s.%d", service, slot) }

func getDesiredState(task *api.TaskInfo) string {
	switch task.State {
	case api.TaskState_TASK_STATE_PENDING, api.TaskState_TASK_STATE_ASSIGNED, api.TaskState_TASK_STATE_STARTING, api.TaskState_TASK_STATE_RUNNING:
		return "running"
	default:
		return "shutdown"
	}
}

// taskFilterKeys maps each key of --filter to the value of a task that it compares.
var taskFilterKeys = newChoiceValue(map[string]func(*api.TaskInfo) string{
	"desired-state": getDesiredState,
	"state":         func(task *api.TaskInfo) string { return apijson.FormatEnum(task.State) },
	"node":          (*api.TaskInfo).GetWorker,
})

// newTaskListCommand returns a `ps` command that lists the tasks of newQuery for each argument, or all tasks
// if there is none.
func (a *app) newTaskListCommand(use, summary string, checkArguments cobra.PositionalArgs, newQuery func(name string) *api.Query) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: checkArguments}
	quiet := command.Flags().BoolP("quiet", "q", false, "print only task IDs")
	// As in Docker, a task must match one value of each key.
	type filter struct {
		getValue func(*api.TaskInfo) string
		values   []string
	}
	filters := map[string]filter{}
	valueType[*api.Label]{"filter", func(text string) (*api.Label, error) {
		condition, err := parseLabel(text)
		if err != nil {
			return nil, err
		}
		getValue, err := taskFilterKeys.parse(condition.Key)
		filters[condition.Key] = filter{getValue, append(filters[condition.Key].values, condition.Value)}
		return condition, err
	}}.bind(command.Flags(), "filter,f", "show only tasks with KEY=VALUE, where KEY is "+taskFilterKeys.name, func(*api.Label) {})

	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		queries := mapItems(names, newQuery)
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
		for _, condition := range filters {
			tasks = slices.DeleteFunc(tasks, func(task *api.TaskInfo) bool { return !slices.Contains(condition.values, condition.getValue(task)) })
		}
		if *quiet {
			tasks = slices.DeleteFunc(tasks, func(task *api.TaskInfo) bool { return task.Id == 0 })
		}
		return taskListing.print(a, tasks, *quiet)
	})
	return command
}
