package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/compose"
)

type stackDeployOptions struct {
	paths         []string
	prune, dryRun bool
	wait          *waitOptions
}

func (a *app) newStackDeployCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "deploy -c FILE [flags] STACK", Aliases: []string{"up"}, Args: cobra.ExactArgs(1),
		Short: "Create or update a stack in one atomic command",
		Example: "  quorate stack deploy -c stack.yml shop\n" +
			"  quorate stack deploy -c stack.yml -c production.yml --prune --dry-run shop",
	}
	options := &stackDeployOptions{wait: addWaitFlags(command)}
	flags := command.Flags()
	flags.StringSliceVarP(&options.paths, "compose-file", "c", nil, "stack `file`, or - for standard input; later files override earlier ones")
	flags.BoolVar(&options.prune, "prune", false, "remove the stack's services that the files no longer have")
	flags.BoolVar(&options.dryRun, "dry-run", false, "show what would change, and change nothing")
	requireFlags(command, "compose-file")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// A wrong file is reported even if no cluster is reachable.
		stack, err := a.loadStack(command.Context(), arguments[0], options.paths)
		if err != nil {
			return err
		}
		return a.withSession(func(ctx context.Context, s *session, _ []string) error {
			return s.deployStack(ctx, stack, options)
		})(command, arguments)
	}
	return command
}

func (a *app) loadStack(ctx context.Context, name string, paths []string) (*compose.Stack, error) {
	files := make([]compose.File, len(paths))
	for index, path := range paths {
		content, err := a.readInput(path, compose.MaxFileBytes)
		if err != nil {
			return nil, err
		}
		if path == "-" {
			path = "standard input"
		}
		files[index] = compose.File{Path: path, Content: content}
	}
	stack, err := compose.Load(ctx, name, files, os.Environ())
	if err != nil {
		return nil, err
	}
	for index, notice := range stack.Notices {
		label := ""
		if index == 0 {
			label = "Notice:"
		}
		printLine(a.stderr, "%-7s %s", label, notice)
	}
	return stack, nil
}

// readStackInputs returns the services that belong to a stack or have a name that it could take, and all secrets.
func (s *session) readStackInputs(ctx context.Context, name string) ([]*api.ServiceInfo, []*api.SecretInfo, error) {
	queries := [...]*api.Query{
		{Kind: api.QueryKind_QUERY_KIND_SERVICES, Stack: name},
		{Kind: api.QueryKind_QUERY_KIND_SERVICES, ServicePrefix: name + "_"},
		{Kind: api.QueryKind_QUERY_KIND_SECRETS},
	}
	var results [len(queries)]*api.QueryResult
	var reads errgroup.Group
	for index, query := range queries {
		reads.Go(func() (err error) {
			results[index], err = s.read(ctx, query)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	}
	others := slices.DeleteFunc(results[1].Services, func(service *api.ServiceInfo) bool { return service.GetSpec().GetStack() == name })
	return append(results[0].Services, others...), results[2].Secrets, nil
}

func (s *session) deployStack(ctx context.Context, stack *compose.Stack, options *stackDeployOptions) error {
	services, secrets, err := s.readStackInputs(ctx, stack.Name)
	if err != nil {
		return err
	}
	// The reads have followed any handover, so the client's trust names the current managers.
	plan, err := stack.PlanDeploy(services, secrets, compose.Sealer{Trust: s.client.Trust(), OperatorKey: s.config.Key}, options.prune)
	if err != nil {
		return err
	}
	if options.dryRun {
		return s.printStackChanges(object{"dry_run": true}, stack, plan, true)
	}
	outcome, err := s.execute(ctx, plan.Operations...)
	if err != nil {
		return err
	}
	var observers []observer
	for _, change := range plan.Changes {
		switch {
		case change.Kind != compose.KindService || change.Action == compose.ActionKeep:
		case change.Action == compose.ActionRemove:
			observers = append(observers, s.observeRemoval(change.Name))
		default:
			observers = append(observers, s.observeDeploy(change.Name))
		}
	}
	if err := s.waitForGoals(ctx, options.wait, outcome, observers...); err != nil {
		return err
	}
	return s.printStackChanges(describeOutcome(outcome), stack, plan, false)
}

// printStackChanges prints a line for each service and secret, and with showFields one for each changed field.
func (a *app) printStackChanges(document object, stack *compose.Stack, plan *compose.Plan, showFields bool) error {
	var lines []string
	for _, change := range plan.Changes {
		line := fmt.Sprintf("%-9s %s %s", change.Action, change.Kind, change.Name)
		if change.Action == compose.ActionKeep {
			line += " (not in the files; --prune removes it)"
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
	return a.printLines(document, lines...)
}
