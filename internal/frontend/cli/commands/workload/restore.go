package workload

import (
	"context"
	"fmt"

	"github.com/samber/lo"
	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

// NewRestoreCommand returns `quorate restore`.
func NewRestoreCommand(a *app.App) *cobra.Command {
	return app.NewGroup("restore", "Complete the restore of a cluster that has volumes", newRestoreFinishCommand(a))
}

func newRestoreFinishCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "finish [--without WORKER]... [--without-newer WORKER]...", Args: cobra.NoArgs,
		Short: "Compare the workers' copies with the backup, and let tasks with volumes start",
		Long: "Compare the workers' copies with the backup, and let tasks with volumes start. First join the workers that are newer than the backup.\n" +
			"The command waits up to --timeout for the workers' reports. An instance that has moved since the backup is lost until `quorate volume select`.",
	}
	finish, options := &api.FinishRestore{}, progress.AddFlags(command)
	command.Flags().StringSliceVar(&finish.WithoutWorkers, "without", nil, "state that this `worker` is off, so that its report is not awaited; may be repeated")
	command.Flags().StringSliceVar(&finish.WithoutNewerWorkers, "without-newer", nil,
		"state that this `worker` is off and newer than the backup, so that no instance is created until it joins; may be repeated")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		if err := requireVolumeObjects(ctx, conn); err != nil {
			return err
		}
		if !options.Detach {
			waitForReports(ctx, conn, finish.WithoutWorkers)
		}
		outcome, err := conn.Execute(ctx, &api.Operation{Kind: &api.Operation_FinishRestore{FinishRestore: finish}})
		if err != nil {
			return err
		}
		if options.Detach {
			return conn.PrintOutcome(outcome)
		}
		if err := progress.WaitForGoals(ctx, conn, options, outcome, progress.ObserveConversion(conn)); err != nil {
			return err
		}
		document, lines := app.DescribeOutcome(outcome), []string{"The restore is finished."}
		lost, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, OnlyLost: true})
		if err != nil {
			// The exit code must report the command's outcome.
			output.PrintLine(a.Stderr, "Warning: the lost instances cannot be read; `quorate volume ps` lists them: %v", err)
		} else {
			document["lost_instances"] = output.NewArray(lost.VolumeInstances)
		}
		return a.PrintLines(document, append(lines, lists.Map(lost.GetVolumeInstances(), func(instance *api.VolumeInstanceInfo) string {
			return fmt.Sprintf("%s is lost: %s", getInstanceName(instance), instance.Message)
		})...)...)
	})
	return command
}

// waitForReports waits until each worker but withoutWorkers has reported its copies, at most for --timeout. The rejection of
// the command then names those that have not.
func waitForReports(ctx context.Context, conn *app.Connection, withoutWorkers []string) {
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	_ = wait.Until(ctx, reportPollInterval, func() bool {
		cluster, err := conn.GetCluster(ctx)
		volumes := cluster.GetVolumes()
		return err != nil || cluster.OrchestrationPause != nil ||
			int(volumes.GetAwaitedWorkerCount()) <= len(withoutWorkers) && lo.Every(withoutWorkers, volumes.GetAwaitedWorkers())
	})
}
