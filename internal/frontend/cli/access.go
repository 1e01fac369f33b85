package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
)

var joinTokenListing = listing[*api.JoinToken]{
	headers: []any{"NAME", "USES LEFT", "EXPIRES", "REGION", "LABELS"},
	getRow: func(token *api.JoinToken) []any {
		return []any{token.Name, token.RemainingUses, formatTime(token.ExpiresAtMs), token.Region, formatLabels(token.Labels)}
	},
}

func (a *app) newJoinTokenCommand() *cobra.Command {
	revoke := a.newRemoveCommand("revoke NAME...", "Revoke join tokens; workers that have joined stay", func(name string) *api.Operation {
		return &api.Operation{Kind: &api.Operation_RevokeJoinToken{RevokeJoinToken: &api.RevokeJoinToken{Name: name}}}
	})
	revoke.Aliases = append(revoke.Aliases, "rm")
	return newGroup("join-token", "Manage the tokens that enrol workers",
		a.newJoinTokenCreateCommand(),
		newListCommand(a, "List join tokens", api.QueryKind_QUERY_KIND_JOIN_TOKENS, (*api.QueryResult).GetJoinTokens, joinTokenListing),
		revoke,
	)
}

func (a *app) newJoinTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create [NAME]",
		Short: "Create a join token and print it",
		Long:  "Create a join token and print it. The cluster stores only its public half, so it cannot be printed again.",
		Args:  cobra.MaximumNArgs(1),
	}
	var options client.JoinTokenOptions
	flags := command.Flags()
	flags.DurationVar(&options.Lifetime, "ttl", 24*time.Hour, "time until the token expires")
	flags.Uint32Var(&options.Uses, "uses", 1, "number of workers that may join")
	flags.StringVar(&options.Region, "region", "", "region of the workers (default: the one that each states)")
	labelValue.bind(flags, "label,l", "label of the workers, KEY=VALUE", func(label *api.Label) { options.Labels = setLabel(options.Labels, label) })
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		if options.Lifetime <= 0 || options.Uses == 0 {
			return newUsageError("--ttl is %v and --uses is %d, expected positive values", options.Lifetime, options.Uses)
		}
		if err := a.restrictOutputFile(); err != nil {
			return err
		}
		options.Name = "token-" + strings.ToLower(rand.Text()[:8])
		if len(names) > 0 {
			options.Name = names[0]
		}
		var token string
		outcome, err := s.submit(ctx, func(ctx context.Context) (outcome client.Outcome) {
			token, outcome = s.client.CreateJoinToken(ctx, options)
			return outcome
		})
		if err != nil {
			return err
		}
		document := describeOutcome(outcome)
		document["names"], document["token"] = []string{options.Name}, token
		return a.printLines(document, token)
	})
	return command
}

func (a *app) newTrustCommand() *cobra.Command {
	return newGroup("trust", "Export the public data by which others recognize this cluster", &cobra.Command{
		Use:   "export",
		Short: "Print the trust file: the genesis and all handovers",
		Args:  cobra.NoArgs,
		RunE: a.withSession(func(ctx context.Context, s *session, _ []string) error {
			// The read follows any reconfiguration that the configuration lacks.
			if _, err := s.getCluster(ctx); err != nil {
				return fmt.Errorf("the current manager set is unknown: %w", err)
			}
			trust := s.client.Trust()
			text := strings.TrimSpace(string(bootstrap.EncodeTrust(trust)))
			return a.printLines(object{"cluster_id": trust.ClusterID(), "epoch": trust.Current().Epoch(), "trust": text}, text)
		}),
	})
}

// addTrustFlag defines --trust for an offline check, and returns a function that loads the trust chain from that file
// or else from the operator's configuration.
func (a *app) addTrustFlag(command *cobra.Command) func() (*certificate.Trust, error) {
	path := command.Flags().String("trust", "", "trust `file` to verify against (default: the operator's configuration)")
	return func() (*certificate.Trust, error) {
		if *path != "" {
			return bootstrap.LoadTrust(*path)
		}
		config, err := a.loadConfig()
		return config.Trust, err
	}
}
