package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/buildinfo"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/apijson"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/manager/gctuning"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/wire/transport"
)

const (
	defaultKeyDirectory         = "/var/lib/quorate/keys"
	defaultManagerDataDirectory = "/var/lib/quorate/manager"
)

func addKeyDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("key-dir", defaultKeyDirectory, "`directory` of the manager's private keys and trust chain")
}

func addDataDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("data-dir", defaultManagerDataDirectory, "`directory` of the manager's log and snapshots")
}

// NewManagerCommand returns `quorate manager`.
func NewManagerCommand(a *app.App) *cobra.Command {
	command := app.NewGroup("manager", "Run a manager, prepare one, or replace one",
		newManagerKeygenCommand(a),
		newManagerIdentityCommand(a),
		newManagerInitCommand(a),
		newManagerJoinCommand(a),
		newManagerReplaceCommand(a),
		newManagerEndorseCommand(a),
	)
	keyDirectory, dataDirectory := addKeyDirectoryFlag(command), addDataDirectoryFlag(command)
	listenAddress := command.Flags().String("listen", "", "`host:port` to bind (default: the port of the manager's address, on all interfaces unless that address is loopback)")
	options := addDaemonFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		d, err := openDaemon(a, options)
		if err != nil {
			return err
		}
		defer d.close()
		keys, err := openManagerKeys(*keyDirectory)
		if err != nil {
			return err
		}
		trust, err := keys.LoadTrust()
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the keys in %s belong to no cluster; run `quorate manager init` or `quorate manager join` first", *keyDirectory)
		} else if err != nil {
			return err
		}
		identity := keys.GetOldestKeys().Identity
		listener, err := net.Listen("tcp", cmp.Or(*listenAddress, getListenAddress(identity.Address)))
		if err != nil {
			return err
		}
		defer listener.Close()
		logger := d.logger.With("manager", identity.Name)
		instance, err := manager.New(manager.Config{
			KeyDirectory: *keyDirectory, DataDirectory: *dataDirectory, Listener: listener, Network: transport.NewNetwork(nil),
			Logger: logger, Metrics: d.registry, Version: buildinfo.GetVersion(),
		})
		if err != nil {
			return err
		}
		logger.Info("starting", "version", buildinfo.GetVersion(), "cluster", trust.ClusterID(), "listen", listener.Addr().String())
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		gctuning.Start(ctx)
		return d.run(ctx, instance)
	}
	return command
}

func openManagerKeys(keyDirectory string) (*keystore.Store, error) {
	keys, err := keystore.Open(keyDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no keys; run `quorate manager keygen` first", keyDirectory)
	}
	return keys, err
}

// getListenAddress binds all interfaces unless address is loopback, because the address that others dial is often
// translated, or resolves locally to another one.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return ":" + port
}

func printIdentity(a *app.App, identity *api.Manager) error {
	text := strings.TrimSpace(string(bootstrap.EncodeIdentity(identity)))
	document := apijson.ConvertMessage(identity)
	document["identity"] = text
	return a.PrintLines(document, text)
}

func newManagerKeygenCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:     "keygen",
		Short:   "Generate a manager's private keys, and print its public identity",
		Example: "  quorate manager keygen --name east --address east.example.com:7400 > east.identity",
		Args:    cobra.NoArgs,
	}
	keyDirectory := addKeyDirectoryFlag(command)
	name := command.Flags().String("name", "", "manager name")
	address := command.Flags().String("address", "", "`host:port` that managers, workers and clients will dial")
	app.RequireFlags(command, "name", "address")
	command.RunE = func(*cobra.Command, []string) error {
		identity, err := bootstrap.CreateManagerKeys(*keyDirectory, *name, *address)
		if err != nil {
			return err
		}
		return printIdentity(a, identity)
	}
	return command
}

func newManagerIdentityCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "identity", Short: "Print a manager's public identity again", Args: cobra.NoArgs}
	keyDirectory := addKeyDirectoryFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		keys, err := openManagerKeys(*keyDirectory)
		if err != nil {
			return err
		}
		return printIdentity(a, keys.GetOldestKeys().Identity)
	}
	return command
}

func newManagerInitCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "init TRUST_FILE", Short: "Bind one of the first four managers to its new cluster", Args: cobra.ExactArgs(1)}
	keyDirectory, dataDirectory := addKeyDirectoryFlag(command), addDataDirectoryFlag(command)
	backupPath := command.Flags().String("backup", "", "the backup `file` that a restored cluster starts from")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		trust, err := bootstrap.LoadTrust(arguments[0])
		if err != nil {
			return err
		}
		if err := bootstrap.InitializeManager(*keyDirectory, *dataDirectory, trust, *backupPath); err != nil {
			return err
		}
		return a.PrintLines(output.Object{"cluster_id": trust.ClusterID()}, fmt.Sprintf("Initialized a manager of cluster %s", trust.ClusterID()))
	}
	return command
}

func newManagerJoinCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "join TRUST_FILE", Short: "Bind a manager that will replace another to a running cluster", Args: cobra.ExactArgs(1)}
	keyDirectory, dataDirectory := addKeyDirectoryFlag(command), addDataDirectoryFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		trust, err := bootstrap.LoadTrust(arguments[0])
		if err != nil {
			return err
		}
		if err := bootstrap.InitializeLearner(*keyDirectory, *dataDirectory, trust); err != nil {
			return err
		}
		return a.PrintLines(output.Object{"cluster_id": trust.ClusterID()},
			fmt.Sprintf("Bound to cluster %s. Start this manager, then run `quorate manager replace` as an administrator.", trust.ClusterID()))
	}
	return command
}

func newManagerReplaceCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Replace a manager while the cluster runs",
		Long: "Replace the manager named OLD, which may be down or faulty, by the running manager whose identity file is NEW.\n" +
			"The other three get fresh keys, and every secret is split afresh. After an interruption, run it again to resume.",
	}
	flags := command.Flags()
	recoveryKeyPath := flags.String("recovery-key", "", "recovery key `file`; required if the cluster has secrets")
	cancel := flags.Bool("cancel", false, "abandon the replacement in progress")
	waitTimeout := addWaitTimeoutFlag(command, "the whole replacement")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *cancel {
			return cobra.ExactArgs(0)(command, arguments)
		}
		return cobra.ExactArgs(2)(command, arguments)
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, arguments []string) (err error) {
		if *cancel {
			outcome, err := conn.Execute(ctx, &api.Operation{Kind: &api.Operation_CancelReplacement{CancelReplacement: &api.CancelReplacement{}}})
			if err != nil {
				return err
			}
			return a.PrintLines(app.DescribeOutcome(outcome), "Cancelled the replacement")
		}
		// The first progress report follows the first change of the cluster.
		hasBegun := false
		options := client.ReplaceOptions{OldName: arguments[0], Progress: func(step string) {
			hasBegun = true
			output.PrintLine(a.Stderr, "%s", step)
		}}
		if options.Newcomer, err = bootstrap.LoadIdentity(arguments[1]); err != nil {
			return err
		}
		if *recoveryKeyPath != "" {
			if options.RecoveryKey, err = bootstrap.LoadRecoveryKey(*recoveryKeyPath, conn.Config.Trust); err != nil {
				return err
			}
		}
		ctx, stop := context.WithTimeout(ctx, *waitTimeout)
		defer stop()
		if err := conn.Client.ReplaceManager(ctx, options); err != nil && hasBegun {
			return &app.ExitError{Code: app.ExitNotConverged, Err: fmt.Errorf("the replacement has begun, and the same command resumes it: %w", err)}
		} else if err != nil {
			return err
		}
		epoch := conn.Client.Trust().Current().Epoch()
		return a.PrintLines(output.Object{"old": options.OldName, "new": options.Newcomer.Name, "epoch": epoch},
			fmt.Sprintf("Replaced %s by %s; the epoch is %d", options.OldName, options.Newcomer.Name, epoch))
	})
	return command
}

// addIdentityFlag defines --manager, and returns a function that loads its identity files.
func addIdentityFlag(command *cobra.Command) func() ([]*api.Manager, error) {
	paths := command.Flags().StringSlice("manager", nil, "identity `file` of a manager, from \"quorate manager keygen\"; give four")
	app.RequireFlags(command, "manager")
	return func() ([]*api.Manager, error) {
		identities := make([]*api.Manager, len(*paths))
		for index, path := range *paths {
			var err error
			if identities[index], err = bootstrap.LoadIdentity(path); err != nil {
				return nil, err
			}
		}
		return identities, nil
	}
}

// NewInitCommand returns `quorate init`.
func NewInitCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Define a new cluster from the public identities of four managers",
		Long: "Define a new cluster, on the administrator's machine. It generates the administrator's key and the recovery key,\n" +
			"and writes the trust file with which each manager is initialized. For a cluster on one machine, see `quorate dev`.",
		Example: "  quorate init --manager a.identity,b.identity,c.identity,d.identity --output-dir production",
		Args:    cobra.NoArgs,
	}
	loadIdentities := addIdentityFlag(command)
	directory := command.Flags().StringP("output-dir", "o", ".", "`directory` for the administrator's files")
	adminName := command.Flags().String("admin", bootstrap.DefaultAdminName, "operator name of the first administrator")
	command.RunE = func(*cobra.Command, []string) error {
		identities, err := loadIdentities()
		if err != nil {
			return err
		}
		trust, err := bootstrap.CreateCluster(*directory, *adminName, identities)
		if err != nil {
			return err
		}
		configPath, trustPath := filepath.Join(*directory, bootstrap.AdminConfigFile), filepath.Join(*directory, bootstrap.TrustFile)
		recoveryKeyPath := filepath.Join(*directory, bootstrap.RecoveryKeyFile)
		return a.PrintLines(output.Object{"cluster_id": trust.ClusterID(), "config": configPath, "trust": trustPath, "recovery_key": recoveryKeyPath},
			fmt.Sprintf("Created cluster %s", trust.ClusterID()),
			fmt.Sprintf("  %s is public: copy it to each manager, and run `quorate manager init %s` there", trustPath, bootstrap.TrustFile),
			fmt.Sprintf("  %s holds the administrator's private key: pass it in --config or %s", configPath, app.ConfigVariable),
			fmt.Sprintf("  %s decrypts every secret: store it offline; replacing a manager and restoring a backup need it", recoveryKeyPath))
	}
	return command
}
