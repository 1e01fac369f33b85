package workload

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
)

var secretListing = listing.Definition[*api.SecretInfo]{
	Headers: []any{"NAME", "VERSION", "CREATED", "UPDATED", "LABELS"},
	GetRow: func(secret *api.SecretInfo) []any {
		var newest uint64
		for _, version := range secret.Versions {
			newest = max(newest, version.Version)
		}
		return []any{secret.Name, newest, output.FormatAge(secret.CreatedAtMs), output.FormatAge(secret.UpdatedAtMs), output.FormatLabels(secret.Labels)}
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
		listing.NewListCommand(a, "List secrets", api.QueryKind_QUERY_KIND_SECRETS, (*api.QueryResult).GetSecrets, secretListing),
		listing.NewInspectCommand(a, "inspect SECRET...", "Show secrets, without their values, as JSON", (*app.Connection).GetSecret),
		newSecretRemoveCommand(a),
	)
	return group
}

func newRemoveSecretOperation(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveSecret{RemoveSecret: &api.RemoveSecret{Name: name}}}
}

func newSecretRemoveCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "rm SECRET...", Aliases: []string{"remove"}, Short: "Remove secrets that no service uses", Args: cobra.MinimumNArgs(1)}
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
		if err := conn.ExecuteAndPrint(ctx, names, newRemoveSecretOperation); err != nil {
			return err
		}
		for _, warning := range warnings {
			output.PrintLine(a.Stderr, "Warning: %s", warning)
		}
		return nil
	})
	return command
}

func newSecretWriteCommand(a *app.App, verb, summary string, mode api.WriteMode) *cobra.Command {
	command := &cobra.Command{Use: verb + " SECRET FILE|-", Short: summary, Args: cobra.ExactArgs(2)}
	var addedLabels []*api.Label
	flagvalue.Label.Bind(command.Flags(), "label,l", "secret label, KEY=VALUE", func(label *api.Label) { addedLabels = append(addedLabels, label) })
	wait := &progress.Options{}
	if mode == api.WriteMode_WRITE_MODE_UPDATE {
		wait = progress.AddFlags(command)
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) error {
		name := arguments[0]
		value, err := a.ReadInput(arguments[1], api.MaxSecretBytes)
		if err != nil {
			return err
		}
		if len(value) == 0 {
			return fmt.Errorf("the value of secret %q is empty", name)
		}
		var outcome client.Outcome
		if err := app.RetryAfterChange(func() (err error) {
			outcome, err = writeSecret(ctx, conn, name, value, mode, addedLabels)
			return err
		}); err != nil {
			return err
		}
		var observers []progress.Observer
		if mode == api.WriteMode_WRITE_MODE_UPDATE && !wait.Detach {
			if observers, err = observeConsumers(ctx, conn, name); err != nil {
				return err
			}
		}
		if err := progress.WaitForGoals(ctx, conn, wait, outcome, observers...); err != nil {
			return err
		}
		return conn.PrintOutcome(outcome, name)
	})
	return command
}

// writeSecret stores value with the secret's current labels and addedLabels.
func writeSecret(
	ctx context.Context, conn *app.Connection, name string, value []byte, mode api.WriteMode, addedLabels []*api.Label,
) (client.Outcome, error) {
	var labels []*api.Label
	preconditions := &api.Preconditions{}
	// A write without labels keeps the current ones.
	if mode == api.WriteMode_WRITE_MODE_UPDATE && len(addedLabels) > 0 {
		current, err := conn.GetSecret(ctx, name)
		if err != nil {
			return client.Outcome{}, err
		}
		preconditions.ExpectSecret(name, current)
		labels = current.Labels
	}
	for _, label := range addedLabels {
		labels = flagvalue.SetLabel(labels, label)
	}
	return conn.SubmitIf(ctx, preconditions, func(ctx context.Context, supported *api.Preconditions) client.Outcome {
		return conn.Client.PutSecretIf(ctx, supported, name, value, mode, labels)
	})
}

// observeConsumers returns an observer of the rollout of each service that uses the secret name.
func observeConsumers(ctx context.Context, conn *app.Connection, name string) ([]progress.Observer, error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: name})
	if err != nil {
		return nil, err
	}
	return lists.Map(result.Services, func(service *api.ServiceInfo) progress.Observer {
		return progress.ObserveDeploy(conn, service.GetSpec().GetName())
	}), nil
}
