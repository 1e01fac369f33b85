package access

import (
	"context"
	"crypto/rand"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/listing"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

var joinTokenListing = listing.Definition[*api.JoinToken]{
	Headers: []any{"NAME", "USES LEFT", "EXPIRES", "REGION", "LABELS"},
	GetRow: func(token *api.JoinToken) []any {
		return []any{token.Name, token.RemainingUses, output.FormatTime(token.ExpiresAtMs), token.Region, output.FormatLabels(token.Labels)}
	},
}

// NewJoinTokenCommand returns `quorate join-token`.
func NewJoinTokenCommand(a *app.App) *cobra.Command {
	revoke := listing.NewRemoveCommand(a, "revoke NAME...", "Revoke join tokens; workers that have joined stay", func(name string) *api.Operation {
		return &api.Operation{Kind: &api.Operation_RevokeJoinToken{RevokeJoinToken: &api.RevokeJoinToken{Name: name}}}
	})
	revoke.Aliases = append(revoke.Aliases, "rm")
	return app.NewGroup("join-token", "Manage the tokens that enrol workers",
		newJoinTokenCreateCommand(a),
		listing.NewListCommand(a, "List join tokens", api.QueryKind_QUERY_KIND_JOIN_TOKENS, (*api.QueryResult).GetJoinTokens, joinTokenListing),
		revoke,
	)
}

func newJoinTokenCreateCommand(a *app.App) *cobra.Command {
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
	flagvalue.Label.Bind(flags, "label,l", "label of the workers, KEY=VALUE", func(label *api.Label) { options.Labels = flagvalue.SetLabel(options.Labels, label) })
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		if options.Lifetime <= 0 || options.Uses == 0 {
			return app.NewUsageError("--ttl is %v and --uses is %d, expected positive values", options.Lifetime, options.Uses)
		}
		if err := a.RestrictOutputFile(); err != nil {
			return err
		}
		options.Name = "token-" + strings.ToLower(rand.Text()[:8])
		if len(names) > 0 {
			options.Name = names[0]
		}
		var token string
		outcome, err := conn.Submit(ctx, func(ctx context.Context) (outcome client.Outcome) {
			token, outcome = conn.Client.CreateJoinToken(ctx, options)
			return outcome
		})
		if err != nil {
			return err
		}
		document := app.DescribeOutcome(outcome)
		document["names"], document["token"] = []string{options.Name}, token
		return a.PrintLines(document, token)
	})
	return command
}
