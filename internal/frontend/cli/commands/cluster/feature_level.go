package cluster

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/state/spec"
)

// NewFeatureLevelCommand returns `quorate feature-level`.
func NewFeatureLevelCommand(a *app.App) *cobra.Command {
	return &cobra.Command{
		Use:   "feature-level [LEVEL]",
		Short: "Show the feature level, or raise it after all managers have been upgraded",
		Args:  cobra.MaximumNArgs(1),
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
			if len(arguments) == 1 {
				level, err := flagvalue.ParseCount(arguments[0])
				if err != nil {
					return app.NewUsageError("level %q: %w", arguments[0], err)
				}
				return raiseFeatureLevel(ctx, conn, level)
			}
			cluster, err := conn.GetCluster(ctx)
			if err != nil {
				return err
			}
			supported, lines := output.Object{}, []string{fmt.Sprintf("Feature level: %d", cluster.FeatureLevel)}
			for index, reporter := range cluster.Reporters {
				name := cluster.Managers.Managers[index].Name
				supported[name] = reporter.FeatureLevel
				lines = append(lines, fmt.Sprintf("%s reports support for level %d", name, reporter.FeatureLevel))
			}
			return a.PrintLines(output.Object{"feature_level": cluster.FeatureLevel, "supported": supported}, lines...)
		}),
	}
}

const raiseAdvice = "upgrade all managers and workers to this release, and run `quorate feature-level 4`"

// checkRaise refuses the migrations that lose the completions of level 1. They are replayed from logs, so they cannot be corrected.
func checkRaise(currentLevel, level uint32) error {
	if currentLevel == 1 && (level == 2 || level == 3) {
		return fmt.Errorf("a raise from level 1 to level %d can mark completed replicas as failed, so that they run again: %s", level, raiseAdvice)
	}
	return nil
}

// checkRaiseToLevel3 refuses the migration from level 2 if it can narrow the prefix of a deployer. That migration is replayed
// too, and has no event for a volume or a network that leaves a prefix.
func checkRaiseToLevel3(operators []*api.Operator) error {
	for _, operator := range operators {
		if operator.Role == api.Role_ROLE_DEPLOYER && (spec.Scope{Prefix: operator.ServicePrefix}).ExcludesPartialMatches() {
			return fmt.Errorf("a raise from level 2 to level 3 can take volumes and networks out of the prefix %q of operator %q without an event: %s",
				operator.ServicePrefix, operator.Name, raiseAdvice)
		}
	}
	return nil
}

// raiseFeatureLevel also prints the rights that the raise has changed.
func raiseFeatureLevel(ctx context.Context, conn *app.Connection, level uint32) error {
	cluster, err := conn.GetCluster(ctx)
	if err == nil {
		err = checkRaise(cluster.FeatureLevel, level)
	}
	if err == nil && cluster.FeatureLevel == 2 && level == 3 {
		var result *api.QueryResult
		if result, err = conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_OPERATORS}); err == nil {
			err = checkRaiseToLevel3(result.Operators)
		}
	}
	if err != nil {
		return err
	}
	set := &api.SetFeatureLevel{Level: level}
	outcome, err := conn.Execute(ctx, &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: set}})
	if err != nil {
		return err
	}
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, CommandId: outcome.CommandID[:]})
	if err != nil {
		output.PrintLine(conn.Stderr, "Warning: check `quorate events` for rights that have changed, because the read failed: %v", err)
	}
	for _, event := range result.GetEvents() {
		if event.Message != "" {
			conn.PrintNotices([]string{fmt.Sprintf("%s %s: %s", event.Action, event.Target, event.Message)})
		}
	}
	return conn.PrintOutcome(outcome, fmt.Sprint(level))
}
