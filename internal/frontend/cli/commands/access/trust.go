package access

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// NewTrustCommand returns `quorate trust`.
func NewTrustCommand(a *app.App) *cobra.Command {
	return app.NewGroup("trust", "Export the public data by which others recognize this cluster", &cobra.Command{
		Use:   "export",
		Short: "Print the trust file: the genesis and all reconfigurations",
		Args:  cobra.NoArgs,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			// The read follows any reconfiguration that the configuration lacks.
			if _, err := conn.GetCluster(ctx); err != nil {
				return fmt.Errorf("the current manager set is unknown: %w", err)
			}
			trust := conn.Client.Trust()
			text := strings.TrimSpace(string(bootstrap.EncodeTrust(trust)))
			return a.PrintLines(output.Object{"cluster_id": trust.ClusterID(), "epoch": trust.Current().Epoch(), "trust": text}, text)
		}),
	})
}
