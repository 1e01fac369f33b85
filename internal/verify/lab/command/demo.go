package command

import (
	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/verify/lab/demo"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a taken-over manager attack a live local cluster, in under a minute",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Output = command.OutOrStdout()
			return demo.Run(command.Context(), options)
		},
	}
	command.Flags().DurationVar(&options.AttackDuration, "attack-duration", demo.DefaultAttackDuration, "least time for which each attack runs")
	return command
}
