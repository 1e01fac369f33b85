package access

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
)

var grantListing = listing.Definition[*api.Grant]{
	Headers: []any{"SERVICE", "PERMISSIONS"},
	GetRow:  func(grant *api.Grant) []any { return []any{grant.Service, strings.Join(grant.Permissions, " ")} },
	Filters: map[string]listing.FilterKey[*api.Grant]{"service": listing.NewTextFilter(strings.HasPrefix, (*api.Grant).GetService)},
}

// NewGrantCommand returns `quorate grant`.
func NewGrantCommand(a *app.App) *cobra.Command {
	add := &cobra.Command{
		Use: "add SERVICE PERMISSION...", Short: "Grant permissions to a service, which need not exist yet", Args: cobra.MinimumNArgs(2),
		Long: "Grant permissions to a service, which need not exist yet. Every operator who may deploy that service can use them.\n" +
			"A permission is privileged, host-network, host-pid, host-ipc, capability:NAME, bind:PATH, bind-read-only:PATH,\n" +
			"bind-host-control:PATH, external-volume:NAME, volume-driver:NAME, sysctl:NAME, ulimit:NAME, port:NUMBER[/udp], long-stop,\n" +
			"device:PATH, swarm-api or priority:high.\n" +
			"A read-only mount in /proc, /run or /dev/shm, or of a .sock file, needs bind-host-control:PATH.",
		Example: "  quorate grant add monitoring_exporter bind-host-control:/proc host-pid",
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
			return updateGrant(ctx, conn, &api.UpdateGrant{Service: arguments[0], AddPermissions: arguments[1:]})
		}),
	}
	remove := &cobra.Command{
		Use: "rm SERVICE PERMISSION...", Aliases: []string{"remove"}, Short: "Revoke permissions that a service no longer uses", Args: cobra.MinimumNArgs(2),
		RunE: a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
			return updateGrant(ctx, conn, &api.UpdateGrant{Service: arguments[0], RemovePermissions: arguments[1:]})
		}),
	}
	return app.NewGroup("grant", "Let containers use host paths, host namespaces and privileges",
		add, listing.NewListCommand(a, "List grants", api.QueryKind_QUERY_KIND_GRANTS, (*api.QueryResult).GetGrants, grantListing), remove)
}

func updateGrant(ctx context.Context, conn *app.Connection, update *api.UpdateGrant) error {
	return conn.ExecuteAndPrint(ctx, []string{update.Service}, func(string) *api.Operation {
		return &api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: update}}
	})
}
