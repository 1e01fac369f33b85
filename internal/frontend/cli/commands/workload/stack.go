package workload

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
)

// NewStackCommand returns `quorate stack`.
func NewStackCommand(a *app.App) *cobra.Command {
	group := app.NewGroup("stack", "Manage groups of services from Compose files",
		newStackDeployCommand(a),
		newStackConfigCommand(a),
		addRemovedFlag(a, newStackListCommand(a), removedStackListing, listRemovedStacks),
		newStackServicesCommand(a),
		newStackTasksCommand(a),
		newStackRemoveCommand(a),
		newStackRestoreCommand(a),
	)
	return app.SetCompletion(group, a.CompleteNames(api.QueryKind_QUERY_KIND_SERVICES, func(result *api.QueryResult) []string {
		return lists.Map(summarizeStacks(result.GetServices()), func(stack stackSummary) string { return stack.Name })
	}))
}

type stackSummary struct {
	Name         string `json:"name"`
	Services     int    `json:"services"`
	RunningTasks uint64 `json:"running_tasks"`
	DesiredTasks uint64 `json:"desired_tasks"`
}

// summarizeStacks groups services by stack, in name order.
func summarizeStacks(services []*api.ServiceInfo) []stackSummary {
	stacks := map[string]stackSummary{}
	for _, service := range services {
		if name := service.GetSpec().GetStack(); name != "" {
			sum := stacks[name]
			stacks[name] = stackSummary{name, sum.Services + 1, sum.RunningTasks + uint64(service.RunningTasks), sum.DesiredTasks + uint64(service.DesiredTasks)}
		}
	}
	return lists.Map(slices.Sorted(maps.Keys(stacks)), func(name string) stackSummary { return stacks[name] })
}

var stackListing = listing.Definition[stackSummary]{
	Headers: []any{"NAME", "SERVICES", "REPLICAS"},
	GetRow: func(stack stackSummary) []any {
		return []any{stack.Name, stack.Services, fmt.Sprintf("%d/%d", stack.RunningTasks, stack.DesiredTasks)}
	},
}

func newStackListCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: "List stacks", Args: cobra.NoArgs}
	printer := stackListing.AddFlags(a, command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES})
		if err != nil {
			return err
		}
		return printer.PrintItems(summarizeStacks(result.Services))
	})
	return command
}

// requireStackNames accepts the arguments that countArguments accepts, unless one is empty: a query without a stack
// matches every service.
func requireStackNames(countArguments cobra.PositionalArgs) cobra.PositionalArgs {
	return cobra.MatchAll(countArguments, func(_ *cobra.Command, names []string) error {
		if slices.Contains(names, "") {
			return fmt.Errorf("the stack name is empty")
		}
		return nil
	})
}

func newStackNotFoundError(name string) error {
	return &client.RejectedError{Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: fmt.Sprintf("stack %q does not exist", name)}
}

// listStackServices returns the services of a stack that exists.
func listStackServices(ctx context.Context, conn *app.Connection, name string) ([]*api.ServiceInfo, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Stack: name})
	if err == nil && len(result.Services) == 0 {
		err = newStackNotFoundError(name)
	}
	return result.GetServices(), err
}

func newStackServicesCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "services STACK", Short: "List the services of a stack", Args: requireStackNames(cobra.ExactArgs(1))}
	printer := serviceListing.AddFlags(a, command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		services, err := listStackServices(ctx, conn, names[0])
		if err != nil {
			return err
		}
		return printer.PrintItems(services)
	})
	return command
}

func newStackTasksCommand(a *app.App) *cobra.Command {
	command := newTaskListCommand(a, "ps STACK", "List the tasks of a stack", requireStackNames(cobra.ExactArgs(1)), func(name string) *api.Query {
		return &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Stack: name}
	})
	command.PreRunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		_, err := listStackServices(ctx, conn, names[0])
		return err
	})
	return command
}
