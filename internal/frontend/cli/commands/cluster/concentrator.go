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
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/manager/concentrator"
	"github.com/quorate/quorate/internal/manager/gctuning"
	"github.com/quorate/quorate/internal/wire/transport"
)

func addConcentratorDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("data-dir", "/var/lib/quorate/concentrator", "`directory` of the concentrator's key and trust chain")
}

// NewConcentratorCommand returns `quorate concentrator`.
func NewConcentratorCommand(a *app.App) *cobra.Command {
	command := app.NewGroup("concentrator", "Hold workers' connections for one manager of a large fleet", newConcentratorInitCommand(a))
	directory := addConcentratorDirectoryFlag(command)
	listenAddress := command.Flags().String("listen", "",
		"`host:port` to bind (default: the port of the concentrator's address, on all interfaces unless that address is loopback)")
	options := addDaemonFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		d, err := openDaemon(a, options)
		if err != nil {
			return err
		}
		defer d.close()
		stored, err := bootstrap.LoadConcentrator(*directory)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s holds no key; run `quorate concentrator init` first", *directory)
		} else if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", cmp.Or(*listenAddress, getListenAddress(stored.Address)))
		if err != nil {
			return err
		}
		defer listener.Close()
		logger := d.logger.With("manager", stored.ManagerName)
		instance, err := concentrator.New(concentrator.Config{
			Key: stored.GetKey(), Trust: stored.Trust, ManagerName: stored.ManagerName, SaveTrust: stored.SaveTrust,
			Listener: listener, Network: transport.NewNetwork(nil), Logger: logger, Metrics: d.registry,
		})
		if err != nil {
			return err
		}
		logger.Info("starting", "version", buildinfo.GetVersion(), "identity", stored.FormatIdentity(), "listen", listener.Addr().String())
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		gctuning.Start(ctx)
		return d.run(ctx, instance)
	}
	return command
}

func newConcentratorInitCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:     "init TRUST_FILE",
		Short:   "Bind a concentrator to its manager, and print the value for that manager's --concentrator",
		Example: "  quorate concentrator init cluster.trust --manager east --address east-1.example.com:7410",
		Args:    cobra.ExactArgs(1),
	}
	directory := addConcentratorDirectoryFlag(command)
	managerName := command.Flags().String("manager", "", "`name` of the manager that owns the concentrator")
	address := command.Flags().String("address", "", "`host:port` that workers will dial")
	app.RequireFlags(command, "manager", "address")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		trust, err := bootstrap.LoadTrust(arguments[0])
		if err != nil {
			return err
		}
		stored, err := bootstrap.InitializeConcentrator(*directory, trust, *managerName, *address)
		if err != nil {
			return err
		}
		return a.PrintLines(output.Object{"identity": stored.FormatIdentity()}, stored.FormatIdentity())
	}
	return command
}
