package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/apijson"
	"github.com/quorate/quorate/internal/bootstrap"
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

var operatorListing = listing[*api.Operator]{
	headers: []any{"NAME", "ROLE", "PREFIX", "KEY"},
	getRow: func(operator *api.Operator) []any {
		return []any{operator.Name, apijson.FormatEnum(operator.Role), operator.ServicePrefix, formatKey(operator.Key)}
	},
}

var (
	roleValue = newChoiceValue(map[string]api.Role{
		"admin": api.Role_ROLE_ADMIN, "deployer": api.Role_ROLE_DEPLOYER, "scaler": api.Role_ROLE_SCALER, "viewer": api.Role_ROLE_VIEWER,
	})
	publicKeyValue = valueType[certificate.PublicKey]{"key", func(text string) (key certificate.PublicKey, err error) {
		err = key.UnmarshalText([]byte(strings.TrimSpace(text)))
		return key, err
	}}
)

func (a *app) newOperatorCommand() *cobra.Command {
	return newGroup("operator", "Manage the keys that may send commands and reads",
		a.newOperatorKeygenCommand(),
		a.newOperatorAddCommand(),
		newListCommand(a, "List operators", api.QueryKind_QUERY_KIND_OPERATORS, (*api.QueryResult).GetOperators, operatorListing),
		a.newRemoveCommand("rm NAME...", "Revoke operators' keys and end their streams", func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_RemoveOperator{RemoveOperator: &api.RemoveOperator{Name: name}}}
		}),
	)
}

func (a *app) newOperatorKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen NAME",
		Short: "Generate an operator's key and configuration, and print the public key",
		Long: "Generate an operator's key and configuration on the operator's own machine, and print the public key,\n" +
			"which an administrator passes to `quorate operator add`. It contacts no manager.",
		Args: cobra.ExactArgs(1),
	}
	trustPath := command.Flags().String("trust", "", "the cluster's trust `file`, from \"quorate trust export\"")
	outputPath := command.Flags().StringP("output", "o", "", "configuration `file` to create")
	requireFlags(command, "trust", "output")
	command.RunE = func(_ *cobra.Command, names []string) error {
		trust, err := bootstrap.LoadTrust(*trustPath)
		if err != nil {
			return err
		}
		if err := bootstrap.PrepareDirectory(filepath.Dir(*outputPath), filepath.Base(*outputPath)); err != nil {
			return err
		}
		config := client.Config{Name: names[0], Key: certificate.GenerateKey(), Trust: trust}
		if err := config.Save(*outputPath); err != nil {
			return err
		}
		key := config.Key.Public()
		return a.printLines(object{"name": config.Name, "key": key, "config": *outputPath, "cluster_id": trust.ClusterID()}, key.String())
	}
	return command
}

func (a *app) newOperatorAddCommand() *cobra.Command {
	command := &cobra.Command{Use: "add NAME", Short: "Grant a role to a public key", Args: cobra.ExactArgs(1)}
	operator := &api.Operator{}
	flags := command.Flags()
	publicKeyValue.bind(flags, "key", "public key, from \"quorate operator keygen\"", func(key certificate.PublicKey) { operator.Key = key[:] })
	roleValue.bind(flags, "role", "viewer reads, scaler also scales, deployer also changes services and secrets, admin does everything",
		func(role api.Role) { operator.Role = role })
	flags.StringVar(&operator.ServicePrefix, "prefix", "", "limit the operator to services and secrets whose names start with this")
	requireFlags(command, "key", "role")
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		operator.Name = names[0]
		return s.executeAndPrint(ctx, names, func(string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}}
		})
	})
	return command
}

func (a *app) newTrustCommand() *cobra.Command {
	return newGroup("trust", "Export the public data by which others recognize this cluster", &cobra.Command{
		Use:   "export",
		Short: "Print the trust file: the genesis and all handovers",
		Args:  cobra.NoArgs,
		RunE: a.withSession(func(ctx context.Context, s *session, _ []string) error {
			// The read follows any handover that the configuration lacks.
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
