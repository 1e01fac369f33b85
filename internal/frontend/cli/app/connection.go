package app

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/devcluster"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// The environment variables that are the defaults of --config and --receipt-dir.
const (
	ConfigVariable           = "QUORATE_CONFIG"
	receiptDirectoryVariable = "QUORATE_RECEIPT_DIR"
)

// Connection is an invocation with a client of the operator's cluster.
type Connection struct {
	*App
	Config client.Config
	Client *client.Client

	// featureLevel is that of the newest read of the cluster, or 0.
	featureLevel atomic.Uint32
}

// LoadConfig loads the operator's identity from --config, from QUORATE_CONFIG or from the development cluster.
func (a *App) LoadConfig() (client.Config, error) {
	path := cmp.Or(a.configPath, os.Getenv(ConfigVariable))
	if path == "" {
		var err error
		if path, err = devcluster.FindAdminConfig(); err != nil {
			return client.Config{}, fmt.Errorf("neither --config nor %s is set, and %w", ConfigVariable, err)
		}
	}
	config, err := client.LoadConfig(path)
	if errors.Is(err, fs.ErrNotExist) && strings.Contains(a.configPath, "=") {
		return config, NewUsageError("--config names the operator's configuration; give a service a config with --config-add: %w", err)
	}
	return config, err
}

// Connect connects as config. The caller closes Connection.Client. options override the defaults, which suit
// a process that sends a few commands and exits.
func (a *App) Connect(ctx context.Context, config client.Config, options ...client.Option) (*Connection, error) {
	defaults := []client.Option{
		client.WithSessionLifetime(client.OneShotSessionLifetime),
		client.WithReadyTimeout(min(readyTimeout, a.Timeout)),
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	connected, err := client.Dial(ctx, config, slices.Concat(defaults, a.ClientOptions, options)...)
	if err != nil {
		return nil, err
	}
	return &Connection{App: a, Config: config, Client: connected}, nil
}

// WithConnection adapts run to cobra.Command.RunE.
func (a *App) WithConnection(
	run func(ctx context.Context, conn *Connection, arguments []string) error, options ...client.Option) func(*cobra.Command, []string,
) error {
	return func(command *cobra.Command, arguments []string) error {
		config, err := a.LoadConfig()
		if err != nil {
			return err
		}
		conn, err := a.Connect(command.Context(), config, options...)
		if err != nil {
			return err
		}
		defer conn.Client.Close()
		return run(command.Context(), conn, arguments)
	}
}

// Execute sends operations as one atomic command. The error is nil only if it applied. Operations that need
// approvals become a proposal.
func (conn *Connection) Execute(ctx context.Context, operations ...*api.Operation) (client.Outcome, error) {
	return conn.ExecuteIf(ctx, nil, operations...)
}

// Submit is execute for the client's methods that build their own command.
func (conn *Connection) Submit(ctx context.Context, send func(context.Context) client.Outcome) (client.Outcome, error) {
	if conn.receiptDirectory != "" {
		if err := os.MkdirAll(conn.receiptDirectory, 0o700); err != nil {
			return client.Outcome{}, fmt.Errorf("receipt directory: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	outcome := send(ctx)
	if conn.receiptDirectory != "" && outcome.Result != nil {
		// The exit code must report the command's outcome, so a receipt that cannot be saved is only a warning.
		if err := saveReceipt(conn.receiptDirectory, outcome); err != nil {
			output.PrintLine(conn.Stderr, "Warning: the receipt of command %s was not saved: %v", outcome.CommandID, err)
		}
	}
	if outcome.Err != nil {
		return outcome, &CommandError{outcome, outcome.Err}
	}
	conn.Applied = &outcome
	return outcome, nil
}

// ExecuteAndPrint executes one operation for each of names, atomically, and prints the names.
func (conn *Connection) ExecuteAndPrint(ctx context.Context, names []string, newOperation func(name string) *api.Operation) error {
	outcome, err := conn.Execute(ctx, lists.Map(names, newOperation)...)
	if err != nil {
		return err
	}
	return conn.PrintOutcome(outcome, names...)
}
