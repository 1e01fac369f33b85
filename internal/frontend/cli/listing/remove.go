package listing

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// NewRemoveCommand returns a command that sends one operation for each argument.
func NewRemoveCommand(a *app.App, use, summary string, newOperation func(name string) *api.Operation) *cobra.Command {
	return &cobra.Command{
		Use: use, Aliases: []string{"remove"}, Short: summary, Args: cobra.MinimumNArgs(1),
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
			return conn.ExecuteAndPrint(ctx, names, newOperation)
		}),
	}
}
