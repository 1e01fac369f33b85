package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

var secretListing = listing[*api.SecretInfo]{
	headers: []any{"NAME", "VERSION", "CREATED", "UPDATED", "LABELS"},
	getRow: func(secret *api.SecretInfo) []any {
		var newest uint64
		for _, version := range secret.Versions {
			newest = max(newest, version.Version)
		}
		return []any{secret.Name, newest, formatAge(secret.CreatedAtMs), formatAge(secret.UpdatedAtMs), formatLabels(secret.Labels)}
	},
	filters: map[string]filterKey[*api.SecretInfo]{
		"id":    newTextFilter(strings.HasPrefix, (*api.SecretInfo).GetName),
		"name":  newTextFilter(strings.HasPrefix, (*api.SecretInfo).GetName),
		"label": newLabelFilter((*api.SecretInfo).GetLabels),
	},
	fieldAliases: map[string]string{"CreatedAt": "Created", "UpdatedAt": "Updated"},
}

func (a *app) newSecretCommand() *cobra.Command {
	group := newGroup("secret", "Manage secrets, which no single manager can read",
		a.newSecretWriteCommand("create", "Create a secret from a file, or from standard input with -", api.WriteMode_WRITE_MODE_CREATE),
		a.newSecretWriteCommand("update", "Add a version of a secret, and roll the services that use it", api.WriteMode_WRITE_MODE_UPDATE),
		newListCommand(a, "List secrets", api.QueryKind_QUERY_KIND_SECRETS, (*api.QueryResult).GetSecrets, secretListing),
		newInspectCommand(a, "inspect SECRET...", "Show secrets, without their values, as JSON", (*session).getSecret),
		a.newSecretRemoveCommand(),
	)
	return group
}

func newRemoveSecretOperation(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveSecret{RemoveSecret: &api.RemoveSecret{Name: name}}}
}

func (a *app) newSecretRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "rm SECRET...", Aliases: []string{"remove"}, Short: "Remove secrets that no service uses", Args: cobra.MinimumNArgs(1)}
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		var warnings []string
		for _, name := range names {
			result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: name, MatchRollbackTarget: true})
			if err != nil {
				return err
			}
			for _, service := range result.Services {
				warnings = append(warnings, fmt.Sprintf("the rollback target of service %s uses secret %s, so a rollback fails until it is created again", getServiceName(service), name))
			}
		}
		if err := s.executeAndPrint(ctx, names, newRemoveSecretOperation); err != nil {
			return err
		}
		for _, warning := range warnings {
			printLine(a.stderr, "Warning: %s", warning)
		}
		return nil
	})
	return command
}

// newRemoveCommand returns a command that sends one operation for each argument.
func (a *app) newRemoveCommand(use, summary string, newOperation func(name string) *api.Operation) *cobra.Command {
	return &cobra.Command{
		Use: use, Aliases: []string{"remove"}, Short: summary, Args: cobra.MinimumNArgs(1),
		RunE: a.withSession(func(ctx context.Context, s *session, names []string) error {
			return s.executeAndPrint(ctx, names, newOperation)
		}),
	}
}

func (s *session) getSecret(ctx context.Context, name string) (*api.SecretInfo, error) {
	result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS, Secret: name})
	if err != nil {
		return nil, err
	}
	return getOnlyItem(result.Secrets, "secret", name)
}

func (a *app) newSecretWriteCommand(verb, summary string, mode api.WriteMode) *cobra.Command {
	command := &cobra.Command{Use: verb + " SECRET FILE|-", Short: summary, Args: cobra.ExactArgs(2)}
	var addedLabels []*api.Label
	labelValue.bind(command.Flags(), "label,l", "secret label, KEY=VALUE", func(label *api.Label) { addedLabels = append(addedLabels, label) })
	wait := &waitOptions{}
	if mode == api.WriteMode_WRITE_MODE_UPDATE {
		wait = addWaitFlags(command)
	}
	command.RunE = a.withSession(func(ctx context.Context, s *session, arguments []string) error {
		name := arguments[0]
		value, err := a.readInput(arguments[1], api.MaxSecretBytes)
		if err != nil {
			return err
		}
		if len(value) == 0 {
			return fmt.Errorf("the value of secret %q is empty", name)
		}
		var labels []*api.Label
		var observers []observer
		if mode == api.WriteMode_WRITE_MODE_UPDATE {
			current, err := s.getSecret(ctx, name)
			if err != nil {
				return err
			}
			labels = current.Labels
			if observers, err = s.observeConsumers(ctx, name); err != nil {
				return err
			}
		}
		for _, label := range addedLabels {
			labels = setLabel(labels, label)
		}
		outcome, err := s.submit(ctx, func(ctx context.Context) client.Outcome { return s.client.PutSecret(ctx, name, value, mode, labels) })
		if err != nil {
			return err
		}
		if err := s.waitForGoals(ctx, wait, outcome, observers...); err != nil {
			return err
		}
		return s.printOutcome(outcome, name)
	})
	return command
}

// observeConsumers returns an observer of the next rollout of each service that uses the secret name.
func (s *session) observeConsumers(ctx context.Context, name string) ([]observer, error) {
	result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: name})
	if err != nil {
		return nil, err
	}
	return mapItems(result.Services, func(service *api.ServiceInfo) observer { return s.observeDeploy(service.GetSpec().GetName()) }), nil
}
