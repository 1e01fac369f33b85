package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/apijson"
)

var nodeListing = listing[*api.WorkerInfo]{
	headers: []any{"NAME", "STATUS", "AVAILABILITY", "REGION", "TASKS", "CPUS", "MEMORY", "RUNTIME", "LABELS", "MESSAGE"},
	getRow: func(node *api.WorkerInfo) []any {
		spec := node.GetSpec()
		return []any{
			spec.GetName(), getNodeStatus(node), apijson.FormatEnum(node.Availability), spec.GetRegion(), node.TaskCount,
			formatCPUs(node.ReservedCpuMillis) + "/" + formatCPUs(spec.GetCpuMillis()),
			formatMemory(node.ReservedMemoryMib) + "/" + formatMemory(spec.GetMemoryMib()),
			spec.GetRuntime().FormatName(), formatLabels(spec.GetLabels()), node.Message,
		}
	},
	filters: map[string]filterKey[*api.WorkerInfo]{
		"id":           newTextFilter(strings.HasPrefix, getNodeName),
		"name":         newTextFilter(strings.HasPrefix, getNodeName),
		"region":       newTextFilter(strings.EqualFold, func(node *api.WorkerInfo) string { return node.GetSpec().GetRegion() }),
		"label":        newLabelFilter(getNodeLabels),
		"node.label":   newLabelFilter(getNodeLabels),
		"status":       newChoiceFilter("down ready", getNodeStatus),
		"availability": newChoiceFilter("active drain pause", func(node *api.WorkerInfo) string { return apijson.FormatEnum(node.Availability) }),
		"role":         newChoiceFilter("manager worker", func(*api.WorkerInfo) string { return "worker" }),
		"membership":   newChoiceFilter("accepted pending", func(*api.WorkerInfo) string { return "accepted" }),
	},
	fieldAliases: map[string]string{"Hostname": "Name"},
}

func getNodeName(node *api.WorkerInfo) string { return node.GetSpec().GetName() }

func getNodeLabels(node *api.WorkerInfo) []*api.Label { return node.GetSpec().GetLabels() }

func getNodeStatus(node *api.WorkerInfo) string {
	if node.Down {
		return "down"
	}
	return "ready"
}

var errFixedRole = errors.New("a cluster has exactly four managers, which are not workers: change one with `quorate manager replace`")

// newRoleChangeCommand explains why a command of Swarm does not exist.
func newRoleChangeCommand(verb string) *cobra.Command {
	return &cobra.Command{Use: verb, Hidden: true, RunE: func(*cobra.Command, []string) error { return &exitError{exitUsage, errFixedRole} }}
}

var availabilityValue = newChoiceValue(map[string]api.Availability{
	"active": api.Availability_AVAILABILITY_ACTIVE,
	"pause":  api.Availability_AVAILABILITY_PAUSE,
	"drain":  api.Availability_AVAILABILITY_DRAIN,
})

func (a *app) newNodeCommand() *cobra.Command {
	group := newGroup("node", "Manage workers",
		newListCommand(a, "List workers", api.QueryKind_QUERY_KIND_WORKERS, (*api.QueryResult).GetWorkers, nodeListing),
		newInspectCommand(a, "inspect NODE...", "Show workers as JSON", (*session).getWorker),
		a.newTaskListCommand("ps [NODE...]", "List the tasks of workers, by default of all", cobra.ArbitraryArgs, newWorkerTasksQuery),
		a.newNodeChangeCommand("drain", "Move all tasks off workers", &api.UpdateWorker{Availability: api.Availability_AVAILABILITY_DRAIN.Enum()}),
		a.newNodeChangeCommand("activate", "Let workers accept tasks again", &api.UpdateWorker{Availability: api.Availability_AVAILABILITY_ACTIVE.Enum()}),
		a.newNodeUpdateCommand(),
		a.newNodeRemoveCommand(),
		newRoleChangeCommand("promote"), newRoleChangeCommand("demote"),
	)
	return setCompletion(group, a.completeNames(api.QueryKind_QUERY_KIND_WORKERS, func(result *api.QueryResult) []string {
		return mapItems(result.GetWorkers(), getNodeName)
	}))
}

func newWorkerTasksQuery(name string) *api.Query {
	return &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Worker: name}
}

func (s *session) getWorker(ctx context.Context, name string) (*api.WorkerInfo, error) {
	result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Worker: name})
	if err != nil {
		return nil, err
	}
	return getOnlyItem(result.Workers, "worker", name)
}

// newNodeChangeCommand returns a command that applies change to each named or filtered worker, and waits if that is a drain.
func (a *app) newNodeChangeCommand(verb, summary string, change *api.UpdateWorker) *cobra.Command {
	command := &cobra.Command{Use: verb + " NODE... | --filter KEY=VALUE", Short: summary}
	wait, filters := addWaitFlags(command), &filterSet[*api.WorkerInfo]{}
	filters.bindFilterFlag(command.Flags(), "instead of names, select all workers", nodeListing.filters)
	command.Args = func(_ *cobra.Command, names []string) error {
		if (len(names) == 0) == (len(filters.given) == 0) {
			return errors.New("expected either the names of workers or --filter")
		}
		return nil
	}
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) (err error) {
		if len(names) == 0 {
			if names, err = s.selectWorkers(ctx, filters); err != nil {
				return err
			}
		}
		outcome, err := s.execute(ctx, mapItems(names, func(name string) *api.Operation {
			update := change.CloneVT()
			update.Name = name
			return &api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: update}}
		})...)
		if err != nil {
			return err
		}
		wait.detach = wait.detach || change.GetAvailability() != api.Availability_AVAILABILITY_DRAIN
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return s.waitAndPrint(ctx, wait, outcome, names, s.observeDrains(ctx, names))
	})
	return command
}

// selectWorkers returns the names of the workers that filters select. A filter that matches none is an error.
func (s *session) selectWorkers(ctx context.Context, filters *filterSet[*api.WorkerInfo]) ([]string, error) {
	result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
	if err != nil {
		return nil, err
	}
	nodes, err := filters.selectItems(result.Workers)
	if err != nil {
		return nil, &client.RejectedError{Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: err.Error() + ", so no worker was changed"}
	}
	return mapItems(nodes, getNodeName), nil
}

func (a *app) newNodeUpdateCommand() *cobra.Command {
	change := &api.UpdateWorker{}
	command := a.newNodeChangeCommand("update", "Change the availability or labels of workers", change)
	flags := command.Flags()
	availabilityValue.bind(flags, "availability", "pause keeps the tasks and accepts no new ones; drain moves them",
		func(availability api.Availability) { change.Availability = &availability })
	labelValue.bind(flags, "label-add", "add or replace a label, KEY=VALUE",
		func(label *api.Label) { change.AddLabels = setLabel(change.AddLabels, label) })
	listValue.bind(flags, "label-rm", "remove a label by its key",
		func(key string) { change.RemoveLabels = append(change.RemoveLabels, key) })
	valueType[string]{"worker", func(role string) (string, error) {
		if !strings.EqualFold(role, "worker") {
			return "", errFixedRole
		}
		return role, nil
	}}.bind(flags, "role", "accepted as in Docker; every node is a worker", func(string) {})
	command.MarkFlagsOneRequired("availability", "label-add", "label-rm", "role")
	return command
}

func (a *app) newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rm NODE...", Aliases: []string{"remove"}, Short: "Remove workers and revoke their keys", Args: cobra.MinimumNArgs(1),
	}
	force := command.Flags().BoolP("force", "f", false, "remove a worker that is up and has tasks")
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		return s.executeAndPrint(ctx, names, func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: name, Force: *force}}}
		})
	})
	return command
}
