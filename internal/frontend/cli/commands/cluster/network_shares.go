package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
)

func newNetworkShareCommand(a *app.App) *cobra.Command {
	share := &api.NetworkShare{}
	command := &cobra.Command{
		Use: "share NETWORK --prefix PREFIX [--host HOST]...", Short: "Let the services under a prefix attach to a network as guests", Args: cobra.ExactArgs(1),
		Long: "Let the services under a prefix attach to a network as guests. Guests and the network's other members reach each other,\n" +
			"but guests do not reach guests. If the share exists, the command replaces its hosts.",
		Example: "  quorate network share public --prefix shop --host shop.example.com --host '*.shop.example.com'",
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, networks []string) error {
			share.Network = networks[0]
			return conn.ExecuteAndPrint(ctx, networks, func(string) *api.Operation {
				return &api.Operation{Kind: &api.Operation_ShareNetwork{ShareNetwork: share}}
			})
		}),
	}
	command.Flags().StringVar(&share.Prefix, "prefix", "", "the `prefix` of the guests' service names")
	command.Flags().StringSliceVar(&share.Hosts, "host", nil, "a `host` name, or *.DOMAIN, that the guests' Traefik rules may have")
	app.RequireFlags(command, "prefix")
	return command
}

func newNetworkUnshareCommand(a *app.App) *cobra.Command {
	var prefix string
	command := &cobra.Command{
		Use: "unshare NETWORK --prefix PREFIX", Short: "Delete a share that has no guests", Args: cobra.ExactArgs(1),
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, networks []string) error {
			return conn.ExecuteAndPrint(ctx, networks, func(network string) *api.Operation {
				return &api.Operation{Kind: &api.Operation_UnshareNetwork{UnshareNetwork: &api.UnshareNetwork{Network: network, Prefix: prefix}}}
			})
		}),
	}
	command.Flags().StringVar(&prefix, "prefix", "", "the `prefix` of the share")
	app.RequireFlags(command, "prefix")
	return command
}

// networkSummary is what the reader's key sees of a network.
type networkSummary struct {
	Name    string         `json:"name"`
	Members []string       `json:"members"`
	Guests  []string       `json:"guests"`
	Shares  []shareSummary `json:"shares"`
}

type shareSummary struct {
	Prefix string   `json:"prefix"`
	Hosts  []string `json:"hosts"`
}

func (s shareSummary) format() string {
	if len(s.Hosts) == 0 {
		return s.Prefix
	}
	return s.Prefix + " (" + strings.Join(s.Hosts, " ") + ")"
}

var networkListing = listing.Definition[*networkSummary]{
	Headers: []any{"NAME", "MEMBERS", "GUESTS", "SHARES"},
	GetRow: func(network *networkSummary) []any {
		return []any{network.Name, len(network.Members), len(network.Guests), strings.Join(lists.Map(network.Shares, shareSummary.format), ", ")}
	},
	Filters: map[string]listing.FilterKey[*networkSummary]{
		"name": listing.NewTextFilter(strings.HasPrefix, func(network *networkSummary) string { return network.Name }),
	},
}

func newNetworkListCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: "List the networks that have a service or a share", Args: cobra.NoArgs}
	printer := networkListing.AddFlags(a, command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		cluster, err := conn.GetCluster(ctx)
		if err != nil {
			return err
		}
		shares, err := conn.ListNetworkShares(ctx, cluster)
		if err != nil {
			return err
		}
		result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES})
		if err != nil {
			return err
		}
		return printer.PrintItems(summarizeNetworks(result.Services, shares))
	})
	return command
}

func summarizeNetworks(services []*api.ServiceInfo, shares []*api.NetworkShare) []*networkSummary {
	networks := map[string]*networkSummary{}
	getNetwork := func(name string) *networkSummary {
		if networks[name] == nil {
			networks[name] = &networkSummary{name, []string{}, []string{}, []shareSummary{}}
		}
		return networks[name]
	}
	for _, service := range services {
		for _, attachment := range service.GetSpec().GetTask().GetNetworks() {
			if network := getNetwork(attachment.Name); attachment.Guest {
				network.Guests = append(network.Guests, service.Spec.Name)
			} else {
				network.Members = append(network.Members, service.Spec.Name)
			}
		}
	}
	for _, share := range shares {
		network := getNetwork(share.Network)
		network.Shares = append(network.Shares, shareSummary{share.Prefix, append([]string{}, share.Hosts...)})
	}
	return slices.SortedFunc(maps.Values(networks), func(a, b *networkSummary) int { return cmp.Compare(a.Name, b.Name) })
}
