package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

// NewServiceCommand returns `quorate service`.
func NewServiceCommand(a *app.App) *cobra.Command {
	group := app.NewGroup("service", "Manage services",
		newServiceCreateCommand(a),
		newServiceUpdateCommand(a),
		newServiceScaleCommand(a),
		newServiceRollbackCommand(a),
		newServicePromoteCommand(a),
		newServicePauseCommand(a),
		newServiceResumeCommand(a),
		newServiceAbortCommand(a),
		newServiceRebalanceCommand(a),
		newServiceMoveCommand(a),
		newServiceRemoveCommand(a),
		newServiceRestoreCommand(a),
		addRemovedFlag(a, listing.NewListCommand(a, "List services", api.QueryKind_QUERY_KIND_SERVICES, (*api.QueryResult).GetServices, serviceListing),
			removedServiceListing, listRestorable((*client.Client).ListRemovedServices)),
		newTaskListCommand(a, "ps [SERVICE...]", "List the tasks of services, by default of all", cobra.ArbitraryArgs, func(name string) *api.Query {
			return &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name}
		}),
		listing.NewInspectCommand(a, "inspect SERVICE...", "Show services and their revisions as JSON", (*app.Connection).GetService),
		newServiceLogsCommand(a),
		newServiceStatsCommand(a),
	)
	return app.SetCompletion(group, a.CompleteNames(api.QueryKind_QUERY_KIND_SERVICES, func(result *api.QueryResult) []string {
		return lists.Map(result.GetServices(), getServiceName)
	}))
}

func newServiceScaleCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "scale SERVICE=REPLICAS...", Short: "Set the replica counts of services, atomically"}
	wait := progress.AddFlags(command)
	var names []string
	var operations []*api.Operation
	replicasByName := map[string]uint32{}
	command.Args = cobra.MatchAll(cobra.MinimumNArgs(1), func(_ *cobra.Command, arguments []string) error {
		for _, argument := range arguments {
			name, count, _ := strings.Cut(argument, "=")
			replicas, err := flagvalue.ParseCount(count)
			if err != nil {
				return fmt.Errorf("argument %q is not SERVICE=REPLICAS: %w", argument, err)
			}
			if slices.Contains(names, name) {
				return fmt.Errorf("service %q is named twice", name)
			}
			names, replicasByName[name] = append(names, name), replicas
			operations = append(operations, &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: name, Replicas: replicas}}})
		}
		return nil
	})
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		outcome, err := conn.Execute(ctx, operations...)
		if err != nil {
			return err
		}
		return progress.WaitAndPrint(ctx, conn, wait, outcome, names, progress.ObserveScale(replicasByName))
	})
	return command
}

func newServiceRollbackCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "rollback SERVICE", Short: "Return a service to an earlier revision", Args: cobra.ExactArgs(1)}
	wait := progress.AddFlags(command)
	revision := command.Flags().Uint64("to-revision", 0, "revision to return to (default: the previous one)")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		return rollBackService(ctx, conn, wait, names[0], *revision)
	})
	return command
}

func rollBackService(ctx context.Context, conn *app.Connection, wait *progress.Options, name string, revision uint64) error {
	outcome, err := conn.Submit(ctx, func(ctx context.Context) client.Outcome { return conn.Client.RollbackService(ctx, name, revision) })
	if err != nil {
		return err
	}
	return progress.WaitAndPrint(ctx, conn, wait, outcome, []string{name}, progress.ObserveRollback)
}

func newServiceRebalanceCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance SERVICE...",
		Short: "Move tasks, within the disruption budget, until they are spread evenly",
		Args:  cobra.MinimumNArgs(1),
	}
	wait := progress.AddFlags(command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		outcome, err := conn.Execute(ctx, lists.Map(names, func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_RebalanceService{RebalanceService: &api.RebalanceService{Name: name}}}
		})...)
		if err != nil {
			return err
		}
		return progress.WaitAndPrint(ctx, conn, wait, outcome, names, progress.ObserveRebalance)
	})
	return command
}

func newServiceRemoveCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "rm SERVICE...", Aliases: []string{"remove"}, Short: "Remove services and stop their tasks", Args: cobra.MinimumNArgs(1),
	}
	wait, isPurge := progress.AddFlags(command), addPurgeFlag(command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		plan, err := planRemoval(ctx, conn, names, *isPurge, api.MakeServiceRemoval, conn.Client.PlanServicePurge)
		if err != nil {
			return err
		}
		outcome, err := conn.Execute(ctx, plan.Operations...)
		if err != nil {
			return err
		}
		err = progress.WaitForGoals(ctx, conn, wait, outcome, progress.ObserveEach(conn, plan.Removed, progress.ObserveRemoval)...)
		if removeRegistrySecrets(ctx, conn, names, *isPurge); err != nil {
			return err
		}
		return conn.PrintOutcome(outcome, names...)
	})
	return command
}
