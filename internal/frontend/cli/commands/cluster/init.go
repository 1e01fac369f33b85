package cluster

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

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
