package workload

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

func newSecretReshareCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "reshare --recovery-key FILE", Args: cobra.NoArgs,
		Short: "Give the managers new shares of the secrets that they cannot read",
		Long: "Give the managers new shares of each secret version that has none, as after `manager replace --void-unverified`.\n" +
			"The recovery key never leaves this process. After an interruption, run it again to resume.",
	}
	recoveryKeyPath := command.Flags().String("recovery-key", "", "recovery key `file`")
	app.RequireFlags(command, "recovery-key")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		recoveryKey, err := bootstrap.LoadRecoveryKey(*recoveryKeyPath, conn.Config.Trust)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, reshareTimeout)
		defer cancel()
		count, err := conn.Client.ReshareSecrets(ctx, recoveryKey)
		if err != nil && count > 0 {
			return &app.ExitError{Code: app.ExitNotConverged, Err: fmt.Errorf("%d secret versions have new shares, but: %w", count, err)}
		} else if err != nil {
			return err
		}
		return a.PrintLines(output.Object{"reshared_secret_versions": count}, fmt.Sprintf("The managers have new shares of %d secret versions.", count))
	})
	return command
}
