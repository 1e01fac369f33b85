package cluster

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
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/state"
)

// NewFeatureLevelCommand returns `quorate feature-level`.
func NewFeatureLevelCommand(a *app.App) *cobra.Command {
	var options raiseOptions
	command := &cobra.Command{
		Use:   "feature-level [LEVEL]",
		Short: "Show the feature level, or raise it after all managers and workers have been upgraded",
		Args:  cobra.MaximumNArgs(1),
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
			if len(arguments) == 1 {
				level, err := flagvalue.ParseCount(arguments[0])
				if err != nil {
					return app.NewUsageError("level %q: %w", arguments[0], err)
				}
				return raiseFeatureLevel(ctx, conn, level, options)
			}
			if options != (raiseOptions{}) {
				return app.NewUsageError("--dry-run and --accept-losses need a LEVEL")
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
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "list the keys that the raise adds to mounts, and what it cannot convert, and change nothing")
	command.Flags().BoolVar(&options.AcceptsLosses, "accept-losses", false, "raise although an earlier level has not kept all that the conversion needs")
	return command
}

type raiseOptions struct {
	client.RaiseOptions
	isDryRun bool
}

// describeRaisePlan returns one line for each added key, accepted loss and warning of plan.
func describeRaisePlan(plan *api.RaisePlan, includesLosses bool) (lines []string) {
	for _, added := range plan.GetAddedMountKeys() {
		var keys []string
		if added.Volume != "" {
			keys = append(keys, fmt.Sprintf("volume: %q", added.Volume))
		}
		if added.Instance != 0 {
			keys = append(keys, fmt.Sprintf("instance: %d", added.Instance))
		} else if added.InstanceMode != api.InstanceMode_INSTANCE_MODE_UNSPECIFIED {
			keys = append(keys, "instance: "+strings.ToLower(strings.TrimPrefix(added.InstanceMode.String(), "INSTANCE_MODE_")))
		}
		lines = append(lines, fmt.Sprintf("service %q gets `%s` in its mount at %s; add that to its stack file after the raise",
			added.Service, strings.Join(keys, ", "), added.Target))
	}
	if includesLosses {
		lines = append(lines, plan.GetLosses()...)
	}
	return append(lines, plan.GetWarnings()...)
}

// printRestorePlan says what the restore of a backup below the newest feature level converts.
func printRestorePlan(a *app.App, plan *api.RaisePlan) {
	level := state.FeatureLevel
	if len(plan.GetObstacles()) > 0 {
		level = api.VolumeObjectsFeatureLevel - 1
	}
	output.PrintLine(a.Stderr, "The backup is restored at feature level %d, so every manager, worker and client needs this release. "+
		"To return to an earlier release, run its `quorate backup restore` with another --output-dir.", level)
	if level < api.VolumeObjectsFeatureLevel {
		output.PrintLine(a.Stderr, "Warning: level %d cannot see volumes that were created or moved at level %d, so their replicas would start empty or on older data. "+
			"If the old cluster was raised, restore a later backup.", level, api.VolumeObjectsFeatureLevel)
	}
	for _, obstacle := range plan.GetObstacles() {
		output.PrintLine(a.Stderr, "Before `quorate feature-level %d`: %s", state.FeatureLevel, obstacle)
	}
	for _, line := range describeRaisePlan(plan, true) {
		output.PrintLine(a.Stderr, "Note: %s", line)
	}
}

// checkRaise prints the reasons of a refusal one to a line.
func checkRaise(ctx context.Context, conn *app.Connection, level uint32, options client.RaiseOptions) (*api.RaisePlan, error) {
	plan, err := conn.Client.CheckRaise(ctx, level, options)
	refusal, isRefused := errors.AsType[*client.RaiseRefusedError](err)
	if !isRefused {
		return plan, err
	}
	for _, reason := range refusal.Reasons {
		output.PrintLine(conn.Stderr, "- %s", reason)
	}
	message := fmt.Sprintf("the raise to feature level %d cannot convert the items above", level)
	if refusal.IsOverridable {
		message += "; follow their remedies, or pass --accept-losses"
	}
	return plan, &client.RejectedError{Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: message}
}

// raiseFeatureLevel also prints the rights that the raise has changed.
func raiseFeatureLevel(ctx context.Context, conn *app.Connection, level uint32, options raiseOptions) error {
	plan, err := checkRaise(ctx, conn, level, options.RaiseOptions)
	if err != nil {
		return err
	}
	set := &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: level}}}
	lines := describeRaisePlan(plan, options.AcceptsLosses)
	if options.isDryRun {
		if err := checkManagerLevels(ctx, conn, level); err != nil {
			return err
		}
		return conn.PrintLines(output.Object{"feature_level": level, "plan": plan}, append(lines, fmt.Sprintf("The cluster can be raised to feature level %d.", level))...)
	}
	outcome, err := conn.Execute(ctx, set)
	if err != nil {
		return err
	}
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, CommandId: outcome.CommandID[:]})
	if err != nil {
		output.PrintLine(conn.Stderr, "Warning: check `quorate events` for rights that have changed, because the read failed: %v", err)
	}
	for _, event := range result.GetEvents() {
		if event.Message != "" {
			lines = append(lines, fmt.Sprintf("%s %s: %s", event.Action, event.Target, event.Message))
		}
	}
	conn.PrintNotices(lines)
	return conn.PrintOutcome(outcome, fmt.Sprint(level))
}

// checkManagerLevels repeats the cluster's own check of a raise, which a dry run below feature level 3 cannot ask for.
func checkManagerLevels(ctx context.Context, conn *app.Connection, level uint32) error {
	cluster, err := conn.GetCluster(ctx)
	if err != nil {
		return err
	}
	if level < cluster.FeatureLevel {
		return fmt.Errorf("feature level %d is below the cluster's level %d, which never falls", level, cluster.FeatureLevel)
	}
	for index, reporter := range cluster.Reporters {
		if level > max(cluster.FeatureLevel, reporter.FeatureLevel) {
			return fmt.Errorf("manager %q has not reported support for feature level %d; upgrade it first", cluster.Managers.Managers[index].Name, level)
		}
	}
	return nil
}
