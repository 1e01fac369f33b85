package cluster

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// NewOrchestrationCommand returns `quorate orchestration`.
func NewOrchestrationCommand(a *app.App) *cobra.Command {
	// These commands read nothing first: while every other block panics, a read may time out.
	newCommand := func(use, short, long, confirmation string, operation *api.Operation) *cobra.Command {
		return &cobra.Command{
			Use: use, Short: short, Long: short + ".\n" + long, Args: cobra.NoArgs,
			RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
				outcome, err := conn.Execute(ctx, operation)
				if err != nil {
					return err
				}
				return conn.PrintLines(app.DescribeOutcome(outcome), confirmation)
			}),
		}
	}
	return app.NewGroup("orchestration", "Pause or resume all decisions about tasks and workers",
		newCommand("pause", "Stop starting, stopping and replacing tasks in the whole cluster",
			"Tasks keep running and commands apply, but the cluster records no exit of a task and no failure of a worker, and its\n"+
				"deadlines stand still. Use it when the managers report panics in the execution of blocks. It needs an administrator.",
			"Orchestration is paused. No task is started or replaced until `quorate orchestration resume`.",
			&api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}}),
		newCommand("resume", "End a pause of orchestration",
			"The cluster catches up with the commands and the failures of the pause. Workers that are down get a new grace period.",
			"Orchestration is running.",
			&api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}}))
}
