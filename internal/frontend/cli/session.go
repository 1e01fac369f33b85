package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/devcluster"
	"github.com/quorate/quorate/internal/frontend/apijson"
)

const (
	configVariable           = "QUORATE_CONFIG"
	receiptDirectoryVariable = "QUORATE_RECEIPT_DIR"
)

// session is an invocation with a client of the operator's cluster.
type session struct {
	*app
	config client.Config
	client *client.Client
}

// loadConfig loads the operator's identity from --config, from QUORATE_CONFIG or from the development cluster.
func (a *app) loadConfig() (client.Config, error) {
	path := cmp.Or(a.configPath, os.Getenv(configVariable))
	if path == "" {
		var err error
		if path, err = devcluster.FindAdminConfig(); err != nil {
			return client.Config{}, fmt.Errorf("neither --config nor %s is set, and %w", configVariable, err)
		}
	}
	config, err := client.LoadConfig(path)
	if errors.Is(err, fs.ErrNotExist) && strings.Contains(a.configPath, "=") {
		return config, newUsageError("--config names the operator's configuration; give a service a config with --config-add: %w", err)
	}
	return config, err
}

// openSession connects as config. The caller closes the session's client. options override the defaults, which suit
// a process that sends a few commands and exits.
func (a *app) openSession(ctx context.Context, config client.Config, options ...client.Option) (*session, error) {
	defaults := []client.Option{
		client.WithSessionLifetime(client.OneShotSessionLifetime),
		client.WithReadyTimeout(min(readyTimeout, a.timeout)),
	}
	connected, err := client.Dial(ctx, config, append(defaults, options...)...)
	if err != nil {
		return nil, err
	}
	return &session{app: a, config: config, client: connected}, nil
}

// withSession adapts run to cobra.Command.RunE.
func (a *app) withSession(run func(ctx context.Context, s *session, arguments []string) error, options ...client.Option) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		config, err := a.loadConfig()
		if err != nil {
			return err
		}
		s, err := a.openSession(command.Context(), config, options...)
		if err != nil {
			return err
		}
		defer s.client.Close()
		return run(command.Context(), s, arguments)
	}
}

// read runs a verified read within --timeout.
func (s *session) read(ctx context.Context, query *api.Query) (*api.QueryResult, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	result, _, err := s.client.Read(ctx, query)
	return result, err
}

// execute sends operations as one atomic command. The error is nil only if it applied. Operations that need
// approvals become a proposal.
func (s *session) execute(ctx context.Context, operations ...*api.Operation) (client.Outcome, error) {
	return s.submit(ctx, func(ctx context.Context) client.Outcome { return s.client.ExecuteOrPropose(ctx, operations...) })
}

// submit is execute for the client's methods that build their own command.
func (s *session) submit(ctx context.Context, send func(context.Context) client.Outcome) (client.Outcome, error) {
	if s.receiptDirectory != "" {
		if err := os.MkdirAll(s.receiptDirectory, 0o700); err != nil {
			return client.Outcome{}, fmt.Errorf("receipt directory: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	outcome := send(ctx)
	if s.receiptDirectory != "" && outcome.Result != nil {
		// The exit code must tell the command's outcome, so a receipt that cannot be saved is only a warning.
		if err := saveReceipt(s.receiptDirectory, outcome); err != nil {
			printLine(s.stderr, "Warning: the receipt of command %s was not saved: %v", outcome.CommandID, err)
		}
	}
	if outcome.Err != nil {
		return outcome, &commandError{outcome, outcome.Err}
	}
	s.applied = &outcome
	return outcome, nil
}

// executeAndPrint executes one operation for each of names, atomically, and prints the names.
func (s *session) executeAndPrint(ctx context.Context, names []string, newOperation func(name string) *api.Operation) error {
	outcome, err := s.execute(ctx, mapItems(names, newOperation)...)
	if err != nil {
		return err
	}
	return s.printOutcome(outcome, names...)
}

// printOutcome prints the names that an applied command concerns.
func (a *app) printOutcome(outcome client.Outcome, names ...string) error {
	document := describeOutcome(outcome)
	document["names"] = names
	return a.printLines(document, names...)
}

func describeOutcome(outcome client.Outcome) object {
	document := object{"outcome": outcome.Status}
	if !outcome.CommandID.IsZero() {
		document["command_id"] = outcome.CommandID
	}
	if result := outcome.Result; result != nil {
		document["code"], document["height"] = apijson.FormatEnum(result.Code), result.Height
	}
	return document
}

// getOnlyItem returns the item that a query for one name found.
func getOnlyItem[M any](items []M, kind, name string) (M, error) {
	if len(items) != 1 || name == "" {
		var zero M
		return zero, &client.RejectedError{Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: fmt.Sprintf("%s %q does not exist", kind, name)}
	}
	return items[0], nil
}

// completeNames returns a shell completion of the names that getNames selects from a query of kind.
func (a *app) completeNames(kind api.QueryKind, getNames func(*api.QueryResult) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		a.timeout = completionTimeout
		// A completion that fails offers nothing.
		_ = a.withSession(func(ctx context.Context, s *session, _ []string) error {
			result, err := s.read(ctx, &api.Query{Kind: kind})
			names = mapItems(getNames(result), sanitize)
			return err
		})(command, nil)
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// setCompletion sets the completion of each subcommand of group that takes arguments.
func setCompletion(group *cobra.Command, complete cobra.CompletionFunc) *cobra.Command {
	for _, command := range group.Commands() {
		if name := command.Name(); name != "ls" && name != "create" {
			command.ValidArgsFunction = complete
		}
	}
	return group
}

func mapItems[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
