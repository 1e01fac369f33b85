package command

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/verify/lab/corebench"
)

func newCoreCommand() *cobra.Command {
	var options corebench.Options
	var isJSON bool
	replica := &cobra.Command{
		Use: "replica", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return corebench.RunReplica(command.Context()) },
	}
	command := &cobra.Command{
		Use:   "core",
		Short: "Measure the consensus core alone: four processes that order 200-byte unsigned payloads, with fsync and TLS",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			options.ReplicaCommand = []string{executable, command.Name(), replica.Name()}
			report, err := corebench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printReport(command, report, isJSON)
		},
	}
	command.AddCommand(replica)
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "time for which payloads are submitted")
	flags.IntVar(&options.Clients, "clients", 16384, "largest `number` of outstanding payloads")
	flags.Float64Var(&options.Rate, "rate", 0, "payloads per second, open loop (default: closed loop)")
	flags.StringVar(&options.DataDirectory, "data-directory", "", "keep the replicas' data under this `directory` during the run")
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write a CPU profile of each replica to this existing `directory`")
	flags.BoolVar(&options.DisablePinning, "no-pin", false, "do not pin each replica to 4 cores")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	return command
}

// printReport prints the report of a benchmark as JSON or as its summary.
func printReport(command *cobra.Command, report interface{ FormatSummary() string }, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), report.FormatSummary())
	return err
}
