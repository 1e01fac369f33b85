package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/apijson"
	"github.com/quorate/quorate/internal/devcluster"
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
	return client.LoadConfig(path)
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

// execute sends operations as one atomic command. The error is nil only if it applied.
func (s *session) execute(ctx context.Context, operations ...*api.Operation) (client.Outcome, error) {
	return s.submit(ctx, func(ctx context.Context) client.Outcome { return s.client.Execute(ctx, operations...) })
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

// listing describes how a list command prints items of one type.
type listing[M proto.Message] struct {
	headers []any
	// getRow returns an item's cells. The first one identifies the item, and is all that --quiet prints.
	getRow func(M) []any
}

func (l listing[M]) print(a *app, items []M, quiet bool) error {
	if quiet {
		identifiers := mapItems(items, func(item M) string { return fmt.Sprint(l.getRow(item)[0]) })
		return a.printLines(identifiers, identifiers...)
	}
	if a.useJSON {
		return a.print(newArray(items), nil)
	}
	rows := newTable(l.headers...)
	for _, item := range items {
		rows.addRow(l.getRow(item)...)
	}
	return rows.write(a.stdout)
}

// newListCommand returns an `ls` command that prints what getItems selects from a query of kind.
func newListCommand[M proto.Message](a *app, summary string, kind api.QueryKind, getItems func(*api.QueryResult) []M, list listing[M]) *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: summary, Args: cobra.NoArgs}
	quiet := command.Flags().BoolP("quiet", "q", false, "print only names")
	command.RunE = a.withSession(func(ctx context.Context, s *session, _ []string) error {
		result, err := s.read(ctx, &api.Query{Kind: kind})
		if err != nil {
			return err
		}
		return list.print(a, getItems(result), *quiet)
	})
	return command
}

// newInspectCommand returns an `inspect` command, which prints a JSON array in either format, as Docker's does.
func newInspectCommand[M proto.Message](a *app, use, summary string, get func(*session, context.Context, string) (M, error)) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Args: cobra.MinimumNArgs(1),
		RunE: a.withSession(func(ctx context.Context, s *session, names []string) error {
			items := make([]M, len(names))
			for index, name := range names {
				var err error
				if items[index], err = get(s, ctx, name); err != nil {
					return err
				}
			}
			return apijson.Write(a.stdout, newArray(items), true)
		}),
	}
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
