package cluster

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/wire/apijson"
)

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
