package workload

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

var secretListing = listing.Definition[*api.SecretInfo]{
	Headers: []any{"NAME", "VERSION", "CREATED", "UPDATED", "LABELS"},
	GetRow: func(secret *api.SecretInfo) []any {
		return []any{secret.Name, getNewestVersion(secret), output.FormatAge(secret.CreatedAtMs), output.FormatAge(secret.UpdatedAtMs), output.FormatLabels(secret.Labels)}
	},
	Filters: map[string]listing.FilterKey[*api.SecretInfo]{
		"id":    listing.NewTextFilter(strings.HasPrefix, (*api.SecretInfo).GetName),
		"name":  listing.NewTextFilter(strings.HasPrefix, (*api.SecretInfo).GetName),
		"label": listing.NewLabelFilter((*api.SecretInfo).GetLabels),
	},
	FieldAliases: map[string]string{"CreatedAt": "Created", "UpdatedAt": "Updated"},
}

// NewSecretCommand returns `quorate secret`.
func NewSecretCommand(a *app.App) *cobra.Command {
	group := app.NewGroup("secret", "Manage secrets, which no single manager can read",
		newSecretWriteCommand(a, "create", "Create a secret from a file, or from standard input with -", api.WriteMode_WRITE_MODE_CREATE),
		newSecretWriteCommand(a, "update", "Add a version of a secret, and roll the services that use it", api.WriteMode_WRITE_MODE_UPDATE),
		addRemovedFlag(a, listing.NewListCommand(a, "List secrets", api.QueryKind_QUERY_KIND_SECRETS, (*api.QueryResult).GetSecrets, secretListing),
			removedSecretListing, listRestorable((*client.Client).ListRemovedSecrets)),
		listing.NewInspectCommand(a, "inspect SECRET...", "Show secrets, without their values, as JSON", (*app.Connection).GetSecret),
		newSecretRemoveCommand(a),
		newSecretRestoreCommand(a),
		newSecretReshareCommand(a),
	)
	return group
}

func getNewestVersion(secret *api.SecretInfo) (newest uint64) {
	for _, version := range secret.GetVersions() {
		newest = max(newest, version.Version)
	}
	return newest
}

func newSecretRemoveCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "rm SECRET...", Aliases: []string{"remove"}, Short: "Remove secrets that no service uses", Args: cobra.MinimumNArgs(1)}
	isPurge := addPurgeFlag(command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		var warnings []string
		for _, name := range names {
			result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: name, MatchRollbackTarget: true})
			if err != nil {
				return err
			}
			for _, service := range result.Services {
				warnings = append(warnings, fmt.Sprintf("the rollback target of service %s uses secret %s, so a rollback fails until it is created again", getServiceName(service), name))
			}
		}
		plan, err := planRemoval(ctx, conn, names, *isPurge, api.MakeSecretRemoval, conn.Client.PlanSecretPurge)
		if err != nil {
			return err
		}
		outcome, err := conn.Execute(ctx, plan.Operations...)
		if err != nil {
			return err
		}
		if err := conn.PrintOutcome(outcome, names...); err != nil {
			return err
		}
		for _, warning := range warnings {
			output.PrintLine(a.Stderr, "Warning: %s", warning)
		}
		return nil
	})
	return command
}
