package cluster

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

func newManagerReplaceCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Replace a manager while the cluster runs",
		Long: "Replace the manager named OLD, which may be down or faulty, by the running manager whose identity file is NEW.\n" +
			"The other three get fresh keys, and every secret is split afresh. After an interruption, run it again to resume.",
	}
	flags := command.Flags()
	recoveryKeyPath := flags.String("recovery-key", "", "split the secrets with the recovery key in this `file`, instead of asking the other three managers")
	voidableSecrets := flags.StringSlice("void-unverified", nil,
		"if the new shares of this `secret` cannot be verified, make it unreadable until 'secret reshare'; may be repeated")
	command.MarkFlagsMutuallyExclusive("recovery-key", "void-unverified")
	cancel := flags.Bool("cancel", false, "abandon the replacement in progress")
	waitTimeout := addWaitTimeoutFlag(command, "the whole replacement")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *cancel {
			return cobra.ExactArgs(0)(command, arguments)
		}
		return cobra.ExactArgs(2)(command, arguments)
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) (err error) {
		if *cancel {
			outcome, err := conn.Execute(ctx, &api.Operation{Kind: &api.Operation_CancelReplacement{CancelReplacement: &api.CancelReplacement{}}})
			if err != nil {
				return err
			}
			return a.PrintLines(app.DescribeOutcome(outcome), "Cancelled the replacement")
		}
		// The first progress report follows the first change of the cluster.
		hasBegun := false
		options := client.ReplaceOptions{OldName: arguments[0], VoidableSecrets: *voidableSecrets, Progress: func(step string) {
			hasBegun = true
			output.PrintLine(a.Stderr, "%s", step)
		}}
		if options.Newcomer, err = bootstrap.LoadIdentity(arguments[1]); err != nil {
			return err
		}
		if *recoveryKeyPath != "" {
			if options.RecoveryKey, err = bootstrap.LoadRecoveryKey(*recoveryKeyPath, conn.Config.Trust); err != nil {
				return err
			}
		}
		ctx, stop := context.WithTimeout(ctx, *waitTimeout)
		defer stop()
		if err := conn.Client.ReplaceManager(ctx, options); err != nil && hasBegun {
			return &app.ExitError{Code: app.ExitNotConverged, Err: fmt.Errorf("the replacement has begun, and the same command resumes it: %w", err)}
		} else if err != nil {
			return err
		}
		epoch := conn.Client.Trust().Current().Epoch()
		return a.PrintLines(output.Object{"old": options.OldName, "new": options.Newcomer.Name, "epoch": epoch},
			fmt.Sprintf("Replaced %s by %s; the epoch is %d", options.OldName, options.Newcomer.Name, epoch))
	})
	return command
}
