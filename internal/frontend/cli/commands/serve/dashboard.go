package serve

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/commands/audit"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/dashboard"
	"github.com/quorate/quorate/internal/frontend/localhttp"
)

const defaultDashboardAddress = "127.0.0.1:7481"

// NewDashboardCommand returns `quorate dashboard`.
func NewDashboardCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a live web page of the cluster on loopback",
		Long:  "Serve a live, read-only web page of the cluster on loopback. Open the address that it prints.",
		Args:  cobra.NoArgs,
	}
	options := addLocalServerFlags(command, defaultDashboardAddress)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		listener, err := localhttp.Listen(options.address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		streams, newToken, err := options.protectHandler(dashboard.NewStreamHandler(ctx, dashboard.Config{
			Reader: conn.Client, Observer: conn.Client,
			GetClaims: func(ctx context.Context) any {
				return audit.NewClusterStatus(nil, conn.Client.GetManagerStatuses(ctx), conn.Client.Trust()).DescribeManagers()
			},
		}))
		if err != nil {
			return err
		}
		url := "http://" + listener.Addr().String() + "/"
		if newToken != "" {
			if err := a.RestrictOutputFile(); err != nil {
				return err
			}
			url += "#token=" + newToken // A browser sends the fragment to no server.
		}
		logger, err := announceServer(a, output.Object{"url": url}, "Dashboard: "+url)
		if err != nil {
			return err
		}
		return localhttp.Serve(ctx, listener, dashboard.New(streams), logger)
	})
	return command
}
