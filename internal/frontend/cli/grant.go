package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
)

var grantListing = listing[*api.Grant]{
	headers: []any{"SERVICE", "PERMISSIONS"},
	getRow:  func(grant *api.Grant) []any { return []any{grant.Service, strings.Join(grant.Permissions, " ")} },
	filters: map[string]filterKey[*api.Grant]{"service": newTextFilter(strings.HasPrefix, (*api.Grant).GetService)},
}

func (a *app) newGrantCommand() *cobra.Command {
	add := &cobra.Command{
		Use: "add SERVICE PERMISSION...", Short: "Grant permissions to a service, which need not exist yet", Args: cobra.MinimumNArgs(2),
		Long: "Grant permissions to a service, which need not exist yet. Every operator who may deploy that service can use them.\n" +
			"A permission is privileged, host-network, host-pid, host-ipc, capability:NAME, bind:PATH, bind-read-only:PATH,\n" +
			"external-volume:NAME or volume-driver:NAME.",
		Example: "  quorate grant add monitoring_exporter bind-read-only:/proc host-pid",
		RunE: a.withSession(func(ctx context.Context, s *session, arguments []string) error {
			return s.updateGrant(ctx, &api.UpdateGrant{Service: arguments[0], AddPermissions: arguments[1:]})
		}),
	}
	remove := &cobra.Command{
		Use: "rm SERVICE PERMISSION...", Aliases: []string{"remove"}, Short: "Revoke permissions that a service no longer uses", Args: cobra.MinimumNArgs(2),
		RunE: a.withSession(func(ctx context.Context, s *session, arguments []string) error {
			return s.updateGrant(ctx, &api.UpdateGrant{Service: arguments[0], RemovePermissions: arguments[1:]})
		}),
	}
	return newGroup("grant", "Let containers use host paths, host namespaces and privileges",
		add, newListCommand(a, "List grants", api.QueryKind_QUERY_KIND_GRANTS, (*api.QueryResult).GetGrants, grantListing), remove)
}

func (s *session) updateGrant(ctx context.Context, update *api.UpdateGrant) error {
	return s.executeAndPrint(ctx, []string{update.Service}, func(string) *api.Operation {
		return &api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: update}}
	})
}
