package cluster

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

func newManagerEndorseCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "endorse FILE CLUSTER_ID",
		Short: "Lead the workers to a restored cluster",
		Long: "Add this manager's signature to the succession FILE of a restore, and show it to workers that have no lease.\n" +
			"CLUSTER_ID is the ID that `quorate backup restore` has printed. Workers follow a file with three signatures,\n" +
			"of which one may be that of the cluster's first administrator. A manager of the restored cluster only shows the file.",
		Args: cobra.ExactArgs(2),
	}
	keyDirectory := addKeyDirectoryFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var successorID certificate.Hash
		if err := successorID.UnmarshalText([]byte(arguments[1])); err != nil {
			return app.NewUsageError("CLUSTER_ID: %w", err)
		}
		keys, err := openManagerKeys(*keyDirectory)
		if err != nil {
			return err
		}
		endorsement, err := bootstrap.EndorseSuccession(arguments[0], successorID, keys)
		if err != nil {
			return err
		}
		if endorsement.RevokedSigner != "" {
			output.PrintLine(a.Stderr, "Warning: the signature of %q does not count, because that administrator has been removed or suspended, or has expired. "+
				"Three old managers must endorse the succession. With fewer, restart each worker with --trust.", endorsement.RevokedSigner)
		}
		count := endorsement.SignatureCount
		message := "The succession is complete. Keep this manager running until the workers have moved."
		if count < certificate.Quorum {
			message = fmt.Sprintf("%s has %d of %d signatures. Copy it to another old manager, and endorse it there.", arguments[0], count, certificate.Quorum)
		}
		return a.PrintLines(output.Object{"signatures": count, "complete": count >= certificate.Quorum}, message)
	}
	return command
}
