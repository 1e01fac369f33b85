package cluster

import (
	"cmp"
	"context"
	"crypto/hpke"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// NewBackupCommand returns `quorate backup`.
func NewBackupCommand(a *app.App) *cobra.Command {
	return app.NewGroup("backup", "Back up the cluster state, and restore it onto new managers",
		newBackupCreateCommand(a), newBackupVerifyCommand(a), newBackupRestoreCommand(a))
}

func newBackupCreateCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "create FILE", Short: "Write a verified backup while the cluster runs", Args: cobra.ExactArgs(1)}
	waitTimeout := addWaitTimeoutFlag(command, "the wait for managers that are starting, and of the download")
	withoutQuorum := command.Flags().Bool("without-quorum", false,
		"for a cluster that can no longer commit: take the newest state that the running managers hold, committed or not")
	options := client.SalvageOptions{OnWait: func(managerName string, reason error) {
		output.PrintLine(a.Stderr, "Waiting for manager %s: %v", managerName, reason)
	}}
	command.Flags().StringSliceVar(&options.Omit, "omit", nil, "with --without-quorum: do not wait for this `manager`, and lose the commands that only it holds")
	command.Flags().StringVar(&options.Branch, "branch", "", "with --without-quorum: of the conflicting branches of a fork, take only that of this `manager`")
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range []string{"branch", "omit"} {
			if command.Flags().Changed(name) && !*withoutQuorum {
				return app.NewUsageError("--%s needs --without-quorum", name)
			}
		}
		return nil
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, paths []string) error {
		ctx, cancel := context.WithTimeout(ctx, *waitTimeout)
		defer cancel()
		writeBackup := conn.Client.CreateBackup
		if *withoutQuorum {
			writeBackup = func(ctx context.Context, path string) (*client.BackupInfo, error) {
				return conn.Client.Salvage(ctx, path, options)
			}
		}
		info, err := writeBackup(ctx, paths[0])
		if err != nil {
			return err
		}
		return printBackup(a, paths[0], info)
	})
	return command
}

func addWaitTimeoutFlag(command *cobra.Command, subject string) *time.Duration {
	return command.Flags().Duration("wait-timeout", defaultWaitTimeout, "time limit of "+subject)
}

// printBackup calls a backup verified only once its state has loaded.
func printBackup(a *app.App, path string, info *client.BackupInfo) error {
	if _, err := bootstrap.ReadRestoreSource(path, info); err != nil {
		return fmt.Errorf("%s is authentic, but this release cannot restore it: %w", path, err)
	}
	document := output.Object{
		"file": path, "cluster_id": info.Trust.ClusterID(), "epoch": info.Checkpoint.Epoch, "height": info.Checkpoint.Height,
		"created_at_ms": info.CreatedAt.UnixMilli(), "signer_key": info.Signer, "digest": info.Digest, "size_bytes": info.Size,
	}
	if len(info.Omitted) > 0 {
		document["omitted_managers"] = info.Omitted
	}
	for _, manager := range info.Omitted {
		output.PrintLine(a.Stderr, "Warning: the backup lacks any command that only omitted managers hold. Manager %s is omitted: %s", manager.Name, manager.Reason)
	}
	return a.Print(document, func() error {
		rows := output.NewTable("Backup:", path+" (verified)")
		rows.AddRow("Cluster:", info.Trust.ClusterID())
		rows.AddRow("Height:", fmt.Sprintf("%d, in epoch %d", info.Checkpoint.Height, info.Checkpoint.Epoch))
		rows.AddRow("Created:", output.FormatTime(info.CreatedAt.UnixMilli()))
		rows.AddRow("Signer:", info.Signer)
		rows.AddRow("State:", fmt.Sprintf("%s, SHA-256 %s", units.BytesSize(float64(info.Size)), info.Digest))
		return rows.Write(a.Stdout)
	})
}

// addSignerFlag defines --signer, and returns a function that verifies a backup against the operator's cluster.
//
// The certificate in a backup does not cover the bytes of its snapshot, and anyone can sign a file. So the backup
// must be of the expected cluster and signed by the expected administrator.
func addSignerFlag(command *cobra.Command) func(path string, config client.Config) (*client.BackupInfo, error) {
	var signer *certificate.PublicKey
	flagvalue.PublicKey.Bind(command.Flags(), "signer", "public key of the administrator who created the backup (default: the operator's own)",
		func(key certificate.PublicKey) { signer = &key })
	return func(path string, config client.Config) (*client.BackupInfo, error) {
		info, err := bootstrap.VerifyBackup(path, io.Discard)
		if err != nil {
			return nil, err
		}
		if info.Trust.ClusterID() != config.Trust.ClusterID() {
			return nil, fmt.Errorf("%s is a backup of cluster %s, expected %s", path, info.Trust.ClusterID(), config.Trust.ClusterID())
		}
		if signer == nil {
			signer = new(config.Key.Public())
		}
		if info.Signer != *signer {
			return nil, fmt.Errorf("%s is signed by key %s, expected %s; if an administrator whom you trust has that key, pass it in --signer", path, info.Signer, signer)
		}
		return info, nil
	}
}

func newBackupVerifyCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "verify FILE", Short: "Verify a backup offline", Args: cobra.ExactArgs(1)}
	verify := addSignerFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		config, err := a.LoadConfig()
		if err != nil {
			return err
		}
		info, err := verify(paths[0], config)
		if err != nil {
			return err
		}
		return printBackup(a, paths[0], info)
	}
	return command
}

func newBackupRestoreCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore a backup onto four new managers",
		Long: "Restore a backup onto four new managers, with the old cluster's administrator configuration and recovery key.\n" +
			"It defines a cluster with a new identity, waits until its managers run, and gives them shares of every secret.\n" +
			"With --new-recovery-key it needs no recovery key, and each secret is unreadable until it gets a new value.\n" +
			"Run it again with the same arguments to resume.",
		Args: cobra.ExactArgs(1),
	}
	loadIdentities, verify := addIdentityFlag(command), addSignerFlag(command)
	flags := command.Flags()
	recoveryKeyPath := flags.String("recovery-key", "", "the old cluster's recovery key `file`, which stays the recovery key")
	replacesRecoveryKey := flags.Bool("new-recovery-key", false, "for a stolen or lost recovery key: generate a new one, and restore no secret's value")
	directory := flags.StringP("output-dir", "o", "", "`directory` for the new cluster's configuration and trust file")
	detach := flags.BoolP("detach", "d", false, "only write those files; secrets stay unreadable until a run without --detach")
	waitTimeout := addWaitTimeoutFlag(command, "the wait for the new managers")
	app.RequireFlags(command, "output-dir")
	command.MarkFlagsOneRequired("recovery-key", "new-recovery-key")
	command.MarkFlagsMutuallyExclusive("recovery-key", "new-recovery-key")
	command.RunE = func(command *cobra.Command, paths []string) error {
		oldConfig, err := a.LoadConfig()
		if err != nil {
			return err
		}
		info, verifyErr := verify(paths[0], oldConfig)
		identities, identityErr := loadIdentities()
		var recoveryKey hpke.PrivateKey
		var keyErr error
		if !*replacesRecoveryKey {
			recoveryKey, keyErr = bootstrap.LoadRecoveryKey(*recoveryKeyPath, oldConfig.Trust)
		}
		if err := cmp.Or(verifyErr, identityErr, keyErr); err != nil {
			return err
		}
		source, err := bootstrap.ReadRestoreSource(paths[0], info)
		if err != nil {
			return err
		}
		config, err := bootstrap.CreateRestoredCluster(*directory, oldConfig, source, identities, *replacesRecoveryKey)
		if err != nil {
			return err
		}
		if config.Trust.Genesis().FormatVersion == certificate.Level6GenesisVersion {
			printRestorePlan(a, source.RaisePlan)
		}
		trustPath := filepath.Join(*directory, bootstrap.TrustFile)
		document := output.Object{"cluster_id": config.Trust.ClusterID(), "config": config.Path, "trust": trustPath, "complete": !*detach}
		if *replacesRecoveryKey {
			path := filepath.Join(*directory, bootstrap.RecoveryKeyFile)
			document["recovery_key"] = path
			output.PrintLine(a.Stderr, "The new recovery key is %s: store it offline.", path)
		}
		instruction := fmt.Sprintf("Copy %s and %s to each new manager, run `quorate manager init %s --backup %s` there, and start it.",
			trustPath, paths[0], bootstrap.TrustFile, filepath.Base(paths[0]))
		if *detach {
			return a.PrintLines(document, instruction, "Then run this command again without --detach.")
		}
		output.PrintLine(a.Stderr, "%s", instruction)
		output.PrintLine(a.Stderr, "Waiting for the managers of cluster %s", config.Trust.ClusterID())
		ctx, cancel := context.WithTimeout(command.Context(), *waitTimeout)
		defer cancel()
		conn, err := a.Connect(ctx, config, client.WithReadyTimeout(*waitTimeout))
		if err != nil {
			return err
		}
		defer conn.Client.Close()
		summary, err := restoreSecrets(ctx, conn.Client, recoveryKey, document)
		if err != nil {
			return &app.ExitError{Code: app.ExitNotConverged, Err: fmt.Errorf("the restore is incomplete, and the same command resumes it: %w", err)}
		}
		return a.PrintLines(document,
			fmt.Sprintf("Restored as cluster %s. The administrator's configuration is %s.", config.Trust.ClusterID(), config.Path), summary,
			fmt.Sprintf("To move the workers, run `quorate manager endorse %s %s` on two old managers in turn.",
				filepath.Join(*directory, bootstrap.SuccessionFile), config.Trust.ClusterID()),
			fmt.Sprintf("Or restart each worker with `--trust %s`. Either way it keeps its tasks.", bootstrap.TrustFile),
			"Then run `quorate restore finish`. Until then, a cluster of feature level 5 starts no task with volumes.")
	}
	return command
}

// restoreSecrets reshares the secrets or, if recoveryKey is nil, finds those that need a new value. It adds the outcome
// to document, and returns it as a sentence.
func restoreSecrets(ctx context.Context, c *client.Client, recoveryKey hpke.PrivateKey, document output.Object) (string, error) {
	if recoveryKey != nil {
		count, err := c.ReshareSecrets(ctx, recoveryKey)
		document["reshared_secret_versions"] = count
		return fmt.Sprintf("The managers have new shares of %d secret versions.", count), err
	}
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS})
	names := []string{}
	for _, info := range result.GetSecrets() {
		if !slices.ContainsFunc(info.Versions, func(version *api.SecretVersionInfo) bool { return len(version.ManagerSetHashes) > 0 }) {
			names = append(names, info.Name)
		}
	}
	document["unreadable_secrets"] = names
	if len(names) == 0 {
		return "No secret needs a new value.", err
	}
	return "No task can start with these secrets until `quorate secret update` gives them new values: " + strings.Join(names, ", "), err
}
