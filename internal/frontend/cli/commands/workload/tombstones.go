package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

var removalHeaders = []any{"REMOVED", "BY", "EXPIRES"}

func describeRemoval(removedAtMs int64, remover string, expiresAtMs int64) []any {
	return []any{output.FormatAge(removedAtMs), remover, output.FormatTime(expiresAtMs)}
}

// newTombstoneListing returns the listing of tombstones with the further columns that getCells fills.
func newTombstoneListing(headers []any, getCells func(*api.Tombstone) []any) listing.Definition[*api.Tombstone] {
	return listing.Definition[*api.Tombstone]{
		Headers: slices.Concat([]any{"NAME"}, headers, removalHeaders),
		GetRow: func(tombstone *api.Tombstone) []any {
			return slices.Concat([]any{tombstone.Name}, getCells(tombstone), describeRemoval(tombstone.RemovedAtMs, tombstone.Remover, tombstone.ExpiresAtMs))
		},
		Filters: map[string]listing.FilterKey[*api.Tombstone]{
			"id":    listing.NewTextFilter(strings.HasPrefix, (*api.Tombstone).GetName),
			"name":  listing.NewTextFilter(strings.HasPrefix, (*api.Tombstone).GetName),
			"stack": listing.NewTextFilter(listing.IsEqual, (*api.Tombstone).GetStack),
		},
	}
}

var removedServiceListing = newTombstoneListing([]any{"MODE", "REPLICAS", "IMAGE"}, func(tombstone *api.Tombstone) []any {
	spec, replicas := tombstone.Service, ""
	if !spec.GetGlobal() {
		replicas = fmt.Sprint(spec.GetReplicas())
	}
	return []any{getServiceMode(&api.ServiceInfo{Spec: spec}), replicas, removeDigest(spec.GetTask().GetImage())}
})

var removedSecretListing = newTombstoneListing([]any{"VERSION"}, func(tombstone *api.Tombstone) []any {
	return []any{getNewestVersion(tombstone.Secret)}
})

type removedStackSummary struct {
	Name        string   `json:"name"`
	Services    []string `json:"services"`
	Secrets     []string `json:"secrets"`
	RemovedAtMs int64    `json:"removed_at_ms"`
	Remover     string   `json:"remover"`
	ExpiresAtMs int64    `json:"expires_at_ms"`
}

var removedStackListing = listing.Definition[removedStackSummary]{
	Headers: slices.Concat([]any{"NAME", "SERVICES", "SECRETS"}, removalHeaders),
	GetRow: func(stack removedStackSummary) []any {
		return append([]any{stack.Name, len(stack.Services), len(stack.Secrets)}, describeRemoval(stack.RemovedAtMs, stack.Remover, stack.ExpiresAtMs)...)
	},
}

func listRemovedStacks(ctx context.Context, c *client.Client) ([]removedStackSummary, error) {
	stacks, err := c.ListRemovedStacks(ctx)
	return lists.Map(stacks, func(stack *client.RemovedStack) removedStackSummary {
		first, getName := stack.GetFirstRemoval(), (*api.Tombstone).GetName
		return removedStackSummary{stack.Name, lists.Map(stack.Services, getName), lists.Map(stack.Secrets, getName), first.RemovedAtMs, first.Remover, first.ExpiresAtMs}
	}), err
}

// listRestorable adapts list to addRemovedFlag. It omits the names that are in use again, whose `rm --purge` would remove the new object.
func listRestorable(
	list func(*client.Client, context.Context, string) ([]*api.Tombstone, error),
) func(context.Context, *client.Client) ([]*api.Tombstone, error) {
	return func(ctx context.Context, c *client.Client) ([]*api.Tombstone, error) {
		tombstones, err := list(c, ctx, "")
		return slices.DeleteFunc(tombstones, (*api.Tombstone).GetIsNameInUse), err
	}
}

// addRemovedFlag returns the `ls` command with --removed, under which it prints the result of listRemoved instead.
func addRemovedFlag[M any](
	a *app.App, command *cobra.Command, definition listing.Definition[M], listRemoved func(context.Context, *client.Client) ([]M, error),
) *cobra.Command {
	isRemoved := command.Flags().Bool("removed", false, "list instead what was removed in the last 24 hours, and can be restored")
	listExisting := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*isRemoved {
			return listExisting(command, arguments)
		}
		printer, err := definition.ReuseFlags(a, command)
		if err != nil {
			return err
		}
		return a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
			defer cancel()
			items, err := listRemoved(ctx, conn.Client)
			if err != nil {
				return err
			}
			return printer.PrintItems(items)
		})(command, arguments)
	}
	return command
}

// restorePlanner reads the tombstones of names.
type restorePlanner func(c *client.Client, ctx context.Context, options client.RestoreOptions, names ...string) (*client.RestorePlan, error)

// addRestoreAction makes command execute the plan for its arguments, and wait for the restored services.
func addRestoreAction(a *app.App, command *cobra.Command, planRestore restorePlanner) *cobra.Command {
	wait, options := progress.AddFlags(command), client.RestoreOptions{}
	command.Flags().BoolVar(&options.RunsJobs, "run-jobs", false, "restore jobs as they were, so that they run again")
	command.Flags().BoolVar(&options.AcceptsLosses, "accept-losses", false, "restore what remains, if a secret's value, a volume or a part of the stack is gone")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		plan, outcome, err := executeRestore(ctx, conn, func(ctx context.Context) (*client.RestorePlan, error) {
			return planRestore(conn.Client, ctx, options, names...)
		})
		if err != nil {
			return err
		}
		if err := progress.WaitForGoals(ctx, conn, wait, outcome, progress.ObserveEach(conn, plan.Services, progress.ObserveDeploy)...); err != nil {
			return err
		}
		return conn.PrintOutcome(outcome, slices.Concat(plan.Services, plan.Secrets)...)
	})
	return command
}

func executeRestore(
	ctx context.Context, conn *app.Connection, planRestore func(context.Context) (*client.RestorePlan, error),
) (*client.RestorePlan, client.Outcome, error) {
	readCtx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	plan, err := planRestore(readCtx)
	if err != nil {
		return nil, client.Outcome{}, err
	}
	outcome := plan.Execute(func(operations []*api.Operation) (outcome client.Outcome) {
		outcome, err = conn.Execute(ctx, operations...)
		return outcome
	})
	if incomplete, found := errors.AsType[*client.IncompleteRestoreError](outcome.Err); found {
		err = &app.CommandError{Outcome: *conn.Applied, Err: &app.ExitError{Code: app.ExitNotConverged, Err: incomplete}}
	}
	if conn.Applied != nil {
		conn.PrintNotices(plan.Notices)
	}
	return plan, outcome, err
}

func newServiceRestoreCommand(a *app.App) *cobra.Command {
	return addRestoreAction(a, &cobra.Command{
		Use: "restore SERVICE...", Short: "Undo the removal of services, and of the secrets that they use", Args: cobra.MinimumNArgs(1),
	}, (*client.Client).PlanServiceRestore)
}

func newStackRestoreCommand(a *app.App) *cobra.Command {
	return addRestoreAction(a, &cobra.Command{
		Use: "restore STACK", Short: "Undo the removal of a stack, with its replica counts and secrets", Args: requireStackNames(cobra.ExactArgs(1)),
	}, func(c *client.Client, ctx context.Context, options client.RestoreOptions, names ...string) (*client.RestorePlan, error) {
		return c.PlanStackRestore(ctx, options, names[0])
	})
}

func newSecretRestoreCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "restore SECRET...", Short: "Undo the removal of secrets", Args: cobra.MinimumNArgs(1)}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		plan, outcome, err := executeRestore(ctx, conn, func(ctx context.Context) (*client.RestorePlan, error) {
			return conn.Client.PlanSecretRestore(ctx, names...)
		})
		if err != nil {
			return err
		}
		return conn.PrintOutcome(outcome, plan.Secrets...)
	})
	return command
}

func addPurgeFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("purge", false, "make the removal final, or an earlier one; otherwise it can be undone for 24 hours")
}

// planRemoval returns the plan of planPurge if isPurge is set, and otherwise one that only removes names.
func planRemoval(
	ctx context.Context, conn *app.Connection, names []string, isPurge bool,
	makeRemoval func(name string) *api.Operation, planPurge func(context.Context, ...string) (client.PurgePlan, error),
) (client.PurgePlan, error) {
	if !isPurge {
		return client.PurgePlan{Operations: lists.Map(names, makeRemoval), Removed: names}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	return planPurge(ctx, names...)
}

// stackPurges holds the names whose tombstones `stack rm --purge` deletes, beside those that it creates itself.
type stackPurges struct {
	// isEnabled is false without --purge, and below the feature level of tombstones.
	isEnabled                 bool
	serviceNames, secretNames []string
}

// addStack adds the tombstones of a stack, and returns their number.
func (p *stackPurges) addStack(ctx context.Context, conn *app.Connection, stackName string) (count int, err error) {
	if !p.isEnabled {
		return 0, nil
	}
	for kind, names := range map[api.QueryKind]*[]string{
		api.QueryKind_QUERY_KIND_REMOVED_SERVICES: &p.serviceNames, api.QueryKind_QUERY_KIND_REMOVED_SECRETS: &p.secretNames,
	} {
		result, err := conn.Read(ctx, &api.Query{Kind: kind, Stack: stackName})
		if err != nil {
			return 0, err
		}
		*names, count = append(*names, lists.Map(result.Tombstones, (*api.Tombstone).GetName)...), count+len(result.Tombstones)
	}
	return count, nil
}

// listEarlierPurges returns the purges of the tombstones that exist already.
func (p *stackPurges) listEarlierPurges() []*api.Operation {
	return slices.Concat(lists.Map(p.serviceNames, api.MakeServicePurge), lists.Map(p.secretNames, api.MakeSecretPurge))
}

// listRemovals returns the removal of name, and its purge if that is enabled.
func (p *stackPurges) listRemovals(name string, makeRemoval, makePurge func(name string) *api.Operation) []*api.Operation {
	if p.isEnabled {
		return []*api.Operation{makeRemoval(name), makePurge(name)}
	}
	return []*api.Operation{makeRemoval(name)}
}
