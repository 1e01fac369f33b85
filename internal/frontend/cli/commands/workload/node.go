package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
	"github.com/quorate/quorate/internal/wire/apijson"
)

var nodeListing = listing.Definition[*api.WorkerInfo]{
	Headers: []any{"NAME", "STATUS", "AVAILABILITY", "REGION", "TASKS", "CPUS", "MEMORY", "GPUS", "RUNTIME", "LABELS", "MESSAGE"},
	GetRow: func(node *api.WorkerInfo) []any {
		spec := node.GetSpec()
		return []any{
			spec.GetName(), getNodeStatus(node), apijson.FormatEnum(node.Availability), spec.GetRegion(), node.TaskCount,
			output.FormatCPUs(node.ReservedCpuMillis) + "/" + output.FormatCPUs(spec.GetCpuMillis()),
			output.FormatMemory(node.ReservedMemoryMib) + "/" + output.FormatMemory(spec.GetMemoryMib()), formatGPUs(node),
			spec.GetRuntime().FormatName(), output.FormatLabels(spec.GetLabels()), node.Message,
		}
	},
	Filters: map[string]listing.FilterKey[*api.WorkerInfo]{
		"id":           listing.NewTextFilter(strings.HasPrefix, output.GetNodeName),
		"name":         listing.NewTextFilter(strings.HasPrefix, output.GetNodeName),
		"region":       listing.NewTextFilter(strings.EqualFold, func(node *api.WorkerInfo) string { return node.GetSpec().GetRegion() }),
		"label":        listing.NewLabelFilter(getNodeLabels),
		"node.label":   listing.NewLabelFilter(getNodeLabels),
		"status":       listing.NewChoiceFilter("down impaired ready", getNodeStatus),
		"availability": listing.NewChoiceFilter("active drain pause", func(node *api.WorkerInfo) string { return apijson.FormatEnum(node.Availability) }),
		"role":         listing.NewChoiceFilter("manager worker", func(*api.WorkerInfo) string { return "worker" }),
		"membership":   listing.NewChoiceFilter("accepted pending", func(*api.WorkerInfo) string { return "accepted" }),
	},
	FieldAliases: map[string]string{"Hostname": "Name"},
}

// formatGPUs returns the reserved and the total number of GPUs, or "" if node has none.
func formatGPUs(node *api.WorkerInfo) string {
	if node.GetSpec().GetGpus() == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", node.ReservedGpus, node.Spec.Gpus)
}

func getNodeLabels(node *api.WorkerInfo) []*api.Label { return node.GetSpec().GetLabels() }

func getNodeStatus(node *api.WorkerInfo) string {
	switch {
	case node.Down:
		return "down"
	case node.Problem.BlocksTasks() || node.Problem.GetIsSuspected():
		return "impaired"
	}
	return "ready"
}

var errFixedRole = errors.New("a cluster has exactly four managers, which are not workers: change one with `quorate manager replace`")

// newRoleChangeCommand explains why a command of Swarm does not exist.
func newRoleChangeCommand(verb string) *cobra.Command {
	return &cobra.Command{Use: verb, Hidden: true, RunE: func(*cobra.Command, []string) error { return &app.ExitError{Code: app.ExitUsage, Err: errFixedRole} }}
}

var availabilityValue = flagvalue.NewChoice(map[string]api.Availability{
	"active": api.Availability_AVAILABILITY_ACTIVE,
	"pause":  api.Availability_AVAILABILITY_PAUSE,
	"drain":  api.Availability_AVAILABILITY_DRAIN,
})

// NewNodeCommand returns `quorate node`.
func NewNodeCommand(a *app.App) *cobra.Command {
	group := app.NewGroup("node", "Manage workers",
		newNodeListCommand(a),
		listing.NewInspectCommand(a, "inspect NODE...", "Show workers as JSON", (*app.Connection).GetWorker),
		newTaskListCommand(a, "ps [NODE...]", "List the tasks of workers, by default of all", cobra.ArbitraryArgs, app.NewWorkerTasksQuery),
		newNodeChangeCommand(a, "drain", "Move all tasks off workers", &api.UpdateWorker{Availability: api.Availability_AVAILABILITY_DRAIN.Enum()}),
		newNodeChangeCommand(a, "activate", "Let workers accept tasks again", &api.UpdateWorker{Availability: api.Availability_AVAILABILITY_ACTIVE.Enum()}),
		newNodeUpdateCommand(a),
		newNodeRemoveCommand(a),
		newRoleChangeCommand("promote"), newRoleChangeCommand("demote"),
	)
	return app.SetCompletion(group, a.CompleteNames(api.QueryKind_QUERY_KIND_WORKERS, func(result *api.QueryResult) []string {
		return lists.Map(result.GetWorkers(), output.GetNodeName)
	}))
}

// newNodeChangeCommand returns a command that applies change to each named or filtered worker, and waits if that is a drain.
func newNodeChangeCommand(a *app.App, verb, summary string, change *api.UpdateWorker) *cobra.Command {
	command := &cobra.Command{Use: verb + " NODE... | --filter KEY=VALUE", Short: summary}
	wait, filters := progress.AddFlags(command), &listing.FilterSet[*api.WorkerInfo]{}
	filters.BindFilterFlag(command.Flags(), "instead of names, select all workers", nodeListing.Filters)
	volumes := &volumeDrain{}
	if verb == "drain" {
		volumes.addFlags(command)
	}
	command.Args = func(_ *cobra.Command, names []string) error {
		if (len(names) == 0) == (len(filters.Given) == 0) {
			return errors.New("expected either the names of workers or --filter")
		}
		return nil
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		if err := volumes.checkOptions(ctx, conn); err != nil {
			return err
		}
		var outcome client.Outcome
		err := app.RetryAfterChange(func() (err error) {
			preconditions := &api.Preconditions{}
			if len(filters.Given) > 0 {
				if names, err = selectWorkers(ctx, conn, filters, preconditions); err != nil {
					return err
				}
			}
			outcome, err = conn.ExecuteIf(ctx, preconditions, lists.Map(names, func(name string) *api.Operation {
				update := change.CloneVT()
				update.Name = name
				return &api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: update}}
			})...)
			return err
		})
		if err != nil {
			return err
		}
		if err := volumes.moveVolumes(ctx, conn, wait, outcome, names); err != nil {
			return err
		}
		if change.GetAvailability() != api.Availability_AVAILABILITY_DRAIN {
			return conn.PrintOutcome(outcome, names...)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := progress.WaitForGoals(ctx, conn, wait, outcome, progress.ObserveEach(conn, names, progress.ObserveDrains(ctx, conn, names))...); err != nil {
			return err
		}
		if err := volumes.checkRemainingVolumes(ctx, conn, outcome, names, wait.Detach); err != nil {
			return err
		}
		return conn.PrintOutcome(outcome, names...)
	})
	return command
}

// selectWorkers returns the names of the workers that filters select, and adds them to preconditions. A filter that matches
// none is an error.
func selectWorkers(
	ctx context.Context, conn *app.Connection, filters *listing.FilterSet[*api.WorkerInfo], preconditions *api.Preconditions,
) ([]string, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
	if err != nil {
		return nil, err
	}
	nodes, err := filters.SelectItems(result.Workers)
	if err != nil {
		return nil, &client.RejectedError{Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: err.Error() + ", so no worker was changed"}
	}
	for _, node := range nodes {
		preconditions.ExpectWorker(node)
	}
	return lists.Map(nodes, output.GetNodeName), nil
}

func newNodeUpdateCommand(a *app.App) *cobra.Command {
	change := &api.UpdateWorker{}
	command := newNodeChangeCommand(a, "update", "Change the availability, labels or GPU count of workers", change)
	flags := command.Flags()
	availabilityValue.Bind(flags, "availability", "pause keeps the tasks and accepts no new ones; drain moves them",
		func(availability api.Availability) { change.Availability = &availability })
	flagvalue.Count.Bind(flags, "gpus", "number of GPUs that tasks may reserve", func(count uint32) { change.Gpus = &count })
	flagvalue.Label.Bind(flags, "label-add", "add or replace a label, KEY=VALUE",
		func(label *api.Label) { change.AddLabels = flagvalue.SetLabel(change.AddLabels, label) })
	flagvalue.List.Bind(flags, "label-rm", "remove a label by its key",
		func(key string) { change.RemoveLabels = append(change.RemoveLabels, key) })
	flagvalue.Type[string]{Name: "worker", Parse: func(role string) (string, error) {
		if !strings.EqualFold(role, "worker") {
			return "", errFixedRole
		}
		return role, nil
	}}.Bind(flags, "role", "accepted as in Docker; every node is a worker", func(string) {})
	command.MarkFlagsOneRequired("availability", "label-add", "label-rm", "gpus", "role")
	return command
}

func newNodeRemoveCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "rm NODE...", Aliases: []string{"remove"}, Short: "Remove workers and revoke their keys", Args: cobra.MinimumNArgs(1),
	}
	force := command.Flags().BoolP("force", "f", false, "remove a worker that is up and has tasks")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		return removeWorkers(ctx, conn, names, *force)
	})
	return command
}
