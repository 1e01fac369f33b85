package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/buildinfo"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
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
	// Concentrators take the workers' connections, packets and handshakes off the manager. They are off because they are more
	// processes to run: use them from about 10,000 workers (journal/concentrators.md).
	identities := command.Flags().StringSlice("concentrator", nil, "`key@host:port` of a concentrator to refer workers to (repeatable)")
	options := addDaemonFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		concentrators, err := bootstrap.ParseConcentrators(*identities)
		if err != nil {
			return app.NewUsageError("--concentrator: %v", err)
		}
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
			Logger: logger, Metrics: d.registry, Version: buildinfo.GetVersion(), Concentrators: concentrators,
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
