// Package command defines the command line of quorate-lab.
package command

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/internal/verify/lab/replay"
)

// Main runs the command in os.Args, and returns the exit status: 0 on success and 1 on any failure.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	// A component whose supervisor has died must still stop its tasks, so a closed pipe must not kill it.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	root := &cobra.Command{
		Use:           "quorate-lab",
		Short:         "Replay workloads and faults on a Quorate cluster, and check its promises",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newDemoCommand(), newGenerateCommand(), newRunCommand(), newMatrixCommand(), newSearchCommand(), newCoreCommand(),
		newPrepareCommand(), newManagerCommand(), newConcentratorCommand(), newFleetCommand(), newReplayCommand(), newReplaceManagerCommand(), newCheckCommand(),
		newSyntheticCommand(), newExecuteCommand(),
	)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "quorate-lab:", err)
		return 1
	}
	return 0
}

func markRequired(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func addDiagnosticFlags(flags *pflag.FlagSet, level *slog.Level, profile *bool) {
	flags.TextVar(level, "log-level", slog.LevelWarn, "least `level` that the components log: debug, info, warn or error")
	flags.BoolVar(profile, "profile", false, "write CPU profiles of the setup and the run phase, and a heap profile next to each history")
}

func addLoadFlags(flags *pflag.FlagSet, load *replay.Load) {
	flags.IntVar(&load.ClosedLoopClients, "closed-loop", 0, "send the commands from this many `clients`, each as soon as its last one has a response")
	flags.DurationVar(&load.IdleDuration, "idle", 0, "measure the managers' idle CPU for this long after convergence (at least 3s)")
	flags.Uint64Var(&load.ReceiptInterval, "receipt-interval", 1, "keep the receipts of every `n`th height for the checker")
}
