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
	return app.NewGroup("network", "Show or change the address range and the tunnel of all service networks",
		newNetworkShowCommand(a), newNetworkUpdateCommand(a))
}

func newNetworkShowCommand(a *app.App) *cobra.Command {
	return &cobra.Command{
		Use:   "show",
		Short: "Show the address range and the tunnel",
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
			lines, pending := []string{"Address range: " + addressRange, "Tunnel: " + tunnel}, listPendingWorkers(result.Workers, cluster.Network.GetTunnel())
			if len(pending) > 0 {
				lines = append(lines, describePendingWorkers(pending, cluster.Network.GetTunnel()))
			}
			return a.PrintLines(output.Object{"address_range": addressRange, "tunnel": tunnel, "pending_workers": pending}, lines...)
		}),
	}
}

func newNetworkUpdateCommand(a *app.App) *cobra.Command {
	var addressRange, tunnel string
	command := &cobra.Command{
		Use:   "update",
		Short: "Change the address range of new tasks, or the tunnel between workers",
		Args:  cobra.NoArgs,
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
			update, err := parseNetworkUpdate(addressRange, tunnel)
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
	return command
}

func parseNetworkUpdate(addressRange, tunnel string) (*api.UpdateNetwork, error) {
	if addressRange == "" && tunnel == "" {
		return nil, app.NewUsageError("give --address-range or --tunnel")
	}
	update := &api.UpdateNetwork{}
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
