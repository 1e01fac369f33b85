package cluster

import (
	"context"
	"encoding/binary"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// NewNetworkCommand returns `quorate network`.
func NewNetworkCommand(a *app.App) *cobra.Command {
	return app.NewGroup("network", "List and share service networks, and show or change their settings",
		newNetworkListCommand(a), newNetworkShareCommand(a), newNetworkUnshareCommand(a), newNetworkShowCommand(a), newNetworkUpdateCommand(a))
}

func newNetworkShowCommand(a *app.App) *cobra.Command {
	return &cobra.Command{
		Use:   "show",
		Short: "Show the address range, the tunnel and the kind of routes",
		Args:  cobra.NoArgs,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			cluster, err := conn.GetCluster(ctx)
			if err != nil {
				return err
			}
			addressRange, tunnel := cluster.Network.GetAddressRange().FormatPrefix(), cluster.Network.GetTunnel().FormatName()
			if cluster.Network == nil {
				tunnel = api.TunnelKind_TUNNEL_KIND_VXLAN.FormatName()
			}
			result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
			if err != nil {
				return err
			}
			routes, pending := cluster.Network.FormatRoutes(), listPendingWorkers(result.Workers, cluster.Network.GetTunnel())
			lines := []string{"Address range: " + addressRange, "Routes: " + routes, "Tunnel: " + tunnel}
			if len(pending) > 0 {
				lines = append(lines, describePendingWorkers(pending, cluster.Network.GetTunnel()))
			}
			document := output.Object{"address_range": addressRange, "tunnel": tunnel, "pending_workers": pending, "routes": routes}
			return a.PrintLines(document, lines...)
		}),
	}
}

func newNetworkUpdateCommand(a *app.App) *cobra.Command {
	var addressRange, tunnel, routes string
	command := &cobra.Command{
		Use:   "update",
		Short: "Change the address range of new tasks, or the tunnel or the routes between workers",
		Args:  cobra.NoArgs,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			update, err := parseNetworkUpdate(addressRange, tunnel, routes)
			if err != nil {
				return err
			}
			err = conn.ExecuteAndPrint(ctx, []string{"network"}, func(string) *api.Operation {
				return &api.Operation{Kind: &api.Operation_UpdateNetwork{UpdateNetwork: update}}
			})
			if err == nil && update.Tunnel == api.TunnelKind_TUNNEL_KIND_WIREGUARD {
				output.PrintLine(a.Stderr, "VXLAN stays open until 'quorate network show' lists no pending worker.")
			}
			return err
		}),
	}
	command.Flags().StringVar(
		&addressRange,
		"address-range",
		"",
		"a private IPv4 `prefix` of /14 or shorter that no machine uses",
	)
	command.Flags().StringVar(
		&tunnel,
		"tunnel",
		"",
		"wireguard, or vxlan, which is faster and neither encrypts nor authenticates",
	)
	command.Flags().StringVar(&routes, "routes", "", "on-demand, for more than 4,096 container workers; it is permanent, and tasks then reach no outside host in the address range")
	return command
}

func parseNetworkUpdate(addressRange, tunnel, routes string) (*api.UpdateNetwork, error) {
	if addressRange == "" && tunnel == "" && routes == "" {
		return nil, app.NewUsageError("give --address-range, --tunnel or --routes")
	}
	if routes != "" && routes != api.RoutesOnDemandName {
		return nil, app.NewUsageError("--routes is %q, expected %s; a cluster cannot return to a full mesh", routes, api.RoutesOnDemandName)
	}
	update := &api.UpdateNetwork{EnableRoutesOnDemand: routes != ""}
	switch tunnel {
	case "":
	case api.TunnelKind_TUNNEL_KIND_WIREGUARD.FormatName():
		update.Tunnel = api.TunnelKind_TUNNEL_KIND_WIREGUARD
	case api.TunnelKind_TUNNEL_KIND_VXLAN.FormatName():
		update.Tunnel = api.TunnelKind_TUNNEL_KIND_VXLAN
	default:
		return nil, app.NewUsageError("--tunnel is %q, expected wireguard or vxlan", tunnel)
	}
	if addressRange == "" {
		return update, nil
	}
	prefix, err := netip.ParsePrefix(addressRange)
	if err != nil || !prefix.Addr().Is4() {
		return nil, app.NewUsageError(
			"--address-range is %q, expected an IPv4 prefix such as 10.64.0.0/10",
			addressRange,
		)
	}
	update.AddressRange = &api.AddressRange{
		Address:      binary.BigEndian.Uint32(prefix.Addr().AsSlice()),
		PrefixLength: uint32(prefix.Bits()),
	}
	return update, nil
}
