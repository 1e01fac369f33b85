package workload

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

func newServicePromoteCommand(a *app.App) *cobra.Command {
	return newUpdateDecisionCommand(a, "promote", "Continue an update beyond its ready canaries", (*api.ServiceInfo).MakePromotion, progress.ObserveDeploy)
}

func newServiceAbortCommand(a *app.App) *cobra.Command {
	return newUpdateDecisionCommand(a, "abort", "Roll back an unfinished update", (*api.ServiceInfo).MakeAbort, progress.ObserveRollback)
}

// newUpdateDecisionCommand returns a command whose operation names the revision that it has read, or that --revision states.
func newUpdateDecisionCommand(
	a *app.App, verb, summary string, makeOperation func(*api.ServiceInfo) *api.Operation, observe progress.ObserverConstructor,
) *cobra.Command {
	command := &cobra.Command{Use: verb + " SERVICE", Short: summary}
	wait := progress.AddFlags(command)
	revision := command.Flags().Uint64("revision", 0, "reject the command unless this is the revision of the update (default: the current one)")
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(*cobra.Command, []string) error {
		if *revision == 0 && command.Flags().Changed("revision") {
			return errors.New("--revision is 0, expected the revision that `service inspect` shows")
		}
		return nil
	})
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		service, err := conn.GetService(ctx, names[0])
		if err != nil {
			return err
		}
		if *revision != 0 {
			service.Revision = *revision
		}
		return controlRollout(ctx, conn, wait, names[0], makeOperation(service), observe)
	})
	return command
}

func newServicePauseCommand(a *app.App) *cobra.Command {
	return &cobra.Command{
		Use: "pause SERVICE", Short: "Let an update or a rollback finish its current batch, and begin no other", Args: cobra.ExactArgs(1),
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
			operation := &api.Operation{Kind: &api.Operation_PauseService{PauseService: &api.PauseService{Name: names[0]}}}
			return controlRollout(ctx, conn, &progress.Options{Detach: true}, names[0], operation, progress.ObserveDeploy)
		}),
	}
}

func newServiceResumeCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "resume SERVICE", Short: "Continue a paused update or rollback", Args: cobra.ExactArgs(1)}
	wait := progress.AddFlags(command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		operation := &api.Operation{Kind: &api.Operation_ResumeService{ResumeService: &api.ResumeService{Name: names[0]}}}
		return controlRollout(ctx, conn, wait, names[0], operation, progress.ObserveDeploy)
	})
	return command
}

func controlRollout(
	ctx context.Context, conn *app.Connection, wait *progress.Options, name string, operation *api.Operation, observe progress.ObserverConstructor,
) error {
	cluster, err := conn.GetCluster(ctx)
	if err != nil {
		return err
	}
	if cluster.FeatureLevel < api.WorkloadControlsFeatureLevel {
		return &client.RejectedError{
			Code: api.ResultCode_RESULT_CODE_INVALID, Message: fmt.Sprintf("the command needs `quorate feature-level %d`", api.WorkloadControlsFeatureLevel),
		}
	}
	outcome, err := conn.Execute(ctx, operation)
	if err != nil {
		return err
	}
	return progress.WaitAndPrint(ctx, conn, wait, outcome, []string{name}, observe)
}
