package cli

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/frontend/dashboard"
	"github.com/quorate/quorate/internal/frontend/localhttp"
)

const defaultDashboardAddress = "127.0.0.1:7481"

func (a *app) newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a live web page of the cluster on loopback",
		Long:  "Serve a live, read-only web page of the cluster on loopback. Open the address that it prints.",
		Args:  cobra.NoArgs,
	}
	options := addLocalServerFlags(command, defaultDashboardAddress)
	command.RunE = a.withSession(func(ctx context.Context, s *session, _ []string) error {
		listener, err := localhttp.Listen(options.address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		streams, newToken, err := options.protectHandler(dashboard.NewStreamHandler(ctx, dashboard.Config{
			Reader: s.client,
			GetClaims: func(ctx context.Context) any {
				return newClusterStatus(nil, s.client.GetManagerStatuses(ctx), s.client.Trust()).describeManagers()
			},
		}))
		if err != nil {
			return err
		}
		url := "http://" + listener.Addr().String() + "/"
		if newToken != "" {
			if err := a.restrictOutputFile(); err != nil {
				return err
			}
			url += "#token=" + newToken // A browser sends the fragment to no server.
		}
		if err := a.printLines(object{"url": url}, "Dashboard: "+url); err != nil {
			return err
		}
		return localhttp.Serve(ctx, listener, dashboard.New(streams), slog.New(slog.NewTextHandler(a.stderr, nil)))
	})
	return command
}
