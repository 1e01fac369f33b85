package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
	"github.com/quorate/quorate/internal/frontend/compose"
)

type stackDeployOptions struct {
	paths                     []string
	prune, dryRun, showValues bool
	wait                      *progress.Options
	image                     *imageOptions
}

func newStackDeployCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "deploy -c FILE [flags] STACK", Aliases: []string{"up"}, Args: cobra.ExactArgs(1),
		Short: "Create or update a stack in one atomic command",
		Example: "  quorate stack deploy -c stack.yml shop\n" +
			"  quorate stack deploy -c stack.yml -c production.yml --prune --dry-run shop",
	}
	options := &stackDeployOptions{wait: progress.AddFlags(command), image: addImageFlags(command)}
	flags := command.Flags()
	addStackFileFlag(command, &options.paths)
	flags.BoolVar(&options.prune, "prune", false, "remove the stack's services that the files no longer have")
	flags.BoolVar(&options.dryRun, "dry-run", false, "show what would change and whether the cluster would accept it, and change nothing")
	flags.BoolVar(&options.showValues, "show-values", false, "include the values of environment variables and volume options in the changes")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// A wrong file is reported even if no cluster is reachable.
		stack, err := loadStack(command.Context(), a, arguments[0], options.paths)
		if list, isList := errors.AsType[*compose.ProblemsError](err); isList && options.dryRun {
			_ = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
				err = addMissingObjects(ctx, conn, list.Stack, err)
				return nil
			})(command, arguments)
		}
		if err != nil {
			return err
		}
		return a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			err := app.RetryAfterChange(func() error { return deployStack(ctx, conn, stack.Clone(), options) })
			if _, isMismatch := errors.AsType[compose.MismatchError](err); isMismatch && options.dryRun {
				err = &app.ExitError{Code: app.ExitRejected, Err: err}
			}
			if err != nil && options.dryRun && !client.IsTransient(err) || client.GetResultCode(err) == api.ResultCode_RESULT_CODE_PERMISSION_DENIED {
				return addMissingObjects(ctx, conn, stack, err)
			}
			return err
		})(command, arguments)
	}
	return command
}

func newStackConfigCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "config -c FILE", Short: "Print the stack files after interpolation and merging", Args: cobra.NoArgs}
	var paths []string
	addStackFileFlag(command, &paths)
	skipInterpolation := command.Flags().Bool("skip-interpolation", false, "leave variables as they are")
	command.RunE = func(command *cobra.Command, _ []string) error {
		files, err := readStackFiles(a, paths)
		if err != nil {
			return err
		}
		merged, notices, err := compose.Merge(command.Context(), files, os.Environ(), *skipInterpolation)
		if err != nil {
			return err
		}
		a.PrintNotices(notices)
		var document output.Object
		if err := yaml.Unmarshal(merged, &document); err != nil {
			return err
		}
		// YAML escapes control characters itself.
		return a.Print(document, func() error { _, err := a.Stdout.Write(merged); return err })
	}
	return command
}

func addStackFileFlag(command *cobra.Command, paths *[]string) {
	command.Flags().StringSliceVarP(paths, "compose-file", "c", nil, "stack `file`, or - for standard input; later files override earlier ones")
	app.RequireFlags(command, "compose-file")
}

func readStackFiles(a *app.App, paths []string) ([]compose.File, error) {
	files := make([]compose.File, len(paths))
	for index, path := range paths {
		content, err := a.ReadInput(path, compose.MaxFileBytes)
		if err != nil {
			return nil, err
		}
		if path == "-" {
			path = "standard input"
		}
		files[index] = compose.File{Path: path, Content: content}
	}
	return files, nil
}

func loadStack(ctx context.Context, a *app.App, name string, paths []string) (*compose.Stack, error) {
	files, err := readStackFiles(a, paths)
	if err != nil {
		return nil, err
	}
	stack, err := compose.Load(ctx, name, files, os.Environ())
	if err != nil {
		return nil, err
	}
	a.PrintNotices(stack.Notices)
	return stack, nil
}

// readStackInputs returns the services that belong to a stack or have a name that it could take, all secrets, and the cluster.
func readStackInputs(ctx context.Context, conn *app.Connection, name string) (*api.QueryResult, error) {
	queries := [...]*api.Query{
		{Kind: api.QueryKind_QUERY_KIND_SERVICES, Stack: name},
		{Kind: api.QueryKind_QUERY_KIND_SERVICES, ServicePrefix: name + "_"},
		{Kind: api.QueryKind_QUERY_KIND_SECRETS},
		{Kind: api.QueryKind_QUERY_KIND_CLUSTER},
	}
	var results [len(queries)]*api.QueryResult
	var reads errgroup.Group
	for index, query := range queries {
		reads.Go(func() (err error) {
			results[index], err = conn.Read(ctx, query)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(results[1].Services, func(service *api.ServiceInfo) bool { return service.GetSpec().GetStack() == name })
	return &api.QueryResult{Services: append(results[0].Services, others...), Secrets: results[2].Secrets, Cluster: results[3].Cluster}, nil
}

func deployStack(ctx context.Context, conn *app.Connection, stack *compose.Stack, options *stackDeployOptions) error {
	current, err := readStackInputs(ctx, conn, stack.Name)
	if err != nil {
		return err
	}
	if err := adaptStackToShares(ctx, conn, stack, current.Cluster); err != nil {
		return err
	}
	if err := checkExternalNetworks(ctx, conn, stack, current); err != nil {
		return err
	}
	isJob := map[string]bool{}
	for _, service := range stack.Services {
		if err := compose.CheckFeatureLevel(service, current.Cluster); err != nil {
			return err
		}
		isJob[service.Name] = compose.AdaptJob(service, current.Cluster)
	}
	conn.PrintNotices(stack.AdaptToCluster(current.Services, current.Cluster))
	portNotices, err := assignPortNumbers(ctx, conn, stack.Services, current.Services, current.Cluster)
	if err != nil {
		return err
	}
	conn.PrintNotices(portNotices)
	stack.Notices = append(stack.Notices, portNotices...)
	if err := applyImageOptionsToStack(ctx, conn, options.image, stack, current); err != nil {
		return err
	}
	if err := checkRenamesBelowLevel5(ctx, conn, stack, current, options.prune); err != nil {
		return err
	}
	// The reads have followed any reconfiguration, so the client's trust names the current managers.
	sealer := compose.Sealer{Trust: conn.Client.Trust(), OperatorKey: conn.Config.Key}
	if current.Cluster.GetFeatureLevel() >= 3 {
		sealer.CompareValue = func(info *api.SecretInfo, value []byte) (bool, error) {
			return conn.Client.CompareSecret(ctx, info, value)
		}
	}
	plan, err := stack.PlanDeploy(current.Services, current.Secrets, sealer, options.prune)
	if err != nil {
		return err
	}
	if err := plan.RestrictToCluster(current.Cluster); err != nil {
		return err
	}
	if slices.ContainsFunc(current.Secrets, hasUnreadableVersion) {
		if err := runSecretCheck(ctx, conn, conn.Client.CheckSecretOperations, plan.Operations); err != nil {
			return err
		}
	}
	skippedJobs := listSkippedJobs(plan, current.Services)
	conn.PrintNotices(skippedJobs)
	if stack.Notices = append(stack.Notices, skippedJobs...); !options.showValues {
		plan.HideValues()
	}
	if options.dryRun {
		return dryRunPlan(ctx, conn, stack, plan, current.Cluster)
	}
	outcome, err := conn.ExecuteIf(ctx, plan.Preconditions, plan.Operations...)
	if err != nil {
		return err
	}
	var observers []progress.Observer
	for _, change := range plan.Changes {
		switch {
		case change.Kind != compose.KindService || change.Action == compose.ActionKeep:
		case change.Action == compose.ActionRemove:
			observers = append(observers, progress.ObserveRemoval(conn, change.Name))
		case isJob[change.Name]:
			observers = append(observers, progress.ObserveJob(conn, change.Name))
		default:
			observers = append(observers, progress.ObserveDeploy(conn, change.Name))
		}
	}
	if err := progress.WaitForGoals(ctx, conn, options.wait, outcome, observers...); err != nil {
		return err
	}
	return printStackChanges(conn.App, app.DescribeOutcome(outcome), stack, plan, false)
}

func hasUnreadableVersion(info *api.SecretInfo) bool {
	return slices.ContainsFunc(info.Versions, func(version *api.SecretVersionInfo) bool { return !version.IsReadable() })
}

// checkExternalNetworks reads all services only if those in current, which are the stack's own, lack an external network.
func checkExternalNetworks(ctx context.Context, conn *app.Connection, stack *compose.Stack, current *api.QueryResult) error {
	prefix := current.Cluster.GetReader().GetServicePrefix()
	if stack.CheckExternalNetworks(current.Services, prefix) == nil {
		return nil
	}
	all, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES})
	if err != nil {
		return err
	}
	return stack.CheckExternalNetworks(all.Services, prefix)
}

// dryRunPlan prints the changes of plan, and fails as its deploy would.
func dryRunPlan(ctx context.Context, conn *app.Connection, stack *compose.Stack, plan *compose.Plan, cluster *api.ClusterInfo) error {
	var admissionErr error
	if cluster.GetFeatureLevel() >= 3 {
		ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
		defer cancel()
		admissionErr = conn.Client.DryRun(ctx, plan.Operations...)
	} else {
		const notice = "below feature level 3, a dry run does not check the role, the grants or the quotas"
		conn.PrintNotices([]string{notice})
		stack.Notices = append(stack.Notices, notice)
	}
	// The JSON document of a failure is that of its error.
	if admissionErr == nil || !conn.UseJSON {
		if err := printStackChanges(conn.App, output.Object{"dry_run": true}, stack, plan, true); err != nil {
			return err
		}
	}
	if admissionErr != nil {
		return fmt.Errorf("the deploy would be %w", admissionErr)
	}
	return nil
}

// printStackChanges prints a line for each service and secret, and with showFields one for each changed field.
func printStackChanges(a *app.App, document output.Object, stack *compose.Stack, plan *compose.Plan, showFields bool) error {
	var lines []string
	for _, change := range plan.Changes {
		line := fmt.Sprintf("%-9s %s %s", change.Action, change.Kind, change.Name)
		switch change.Action {
		case compose.ActionKeep:
			line += " (not in the files; --prune removes it)"
		case compose.ActionRelease:
			line += " (now external; it no longer belongs to the stack)"
		}
		lines = append(lines, line)
		for _, field := range change.Fields {
			if showFields && change.Action == compose.ActionCreate {
				lines = append(lines, fmt.Sprintf("    %s: %s", field.Path, field.New))
			} else if showFields {
				lines = append(lines, fmt.Sprintf("    %s: %s -> %s", field.Path, cmp.Or(field.Old, "(unset)"), cmp.Or(field.New, "(unset)")))
			}
		}
	}
	document["stack"], document["changes"], document["notices"] = stack.Name, plan.Changes, append([]string{}, stack.Notices...)
	return a.PrintLines(document, lines...)
}
