package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/internal/verify/lab/check"
	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/pin"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/verify/lab/supervisor"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

var errNotPassed = errors.New("the run has violations or did not converge")

func addRunFlags(flags *pflag.FlagSet, options *supervisor.Options) {
	flags.StringVar(&options.Driver, "driver", component.DriverMemory, "task driver: memory or process")
	flags.BoolVar(&options.NoDelay, "no-delay", false, "ignore the trace's round_trip_ms")
	flags.BoolVar(&options.NoPin, "no-pin", false, "do not pin the components to cores")
	flags.StringVar(&options.OutputDirectory, "output-directory", "", "keep the plan, histories, logs and profiles in this `directory`")
	flags.StringVar(&options.Directory, "data-directory", "", "`directory` under which the managers keep their data (default: the temporary directory)")
	flags.StringVar(&options.WorkerDirectory, "worker-directory", "", "`directory` under which the agents keep their data (default: that of the managers)")
	flags.IntVar(&options.Concentrators, "concentrators", 0, "the `number` of concentrators of each manager")
	addAgentsFlag(flags, &options.AgentCount)
	addPhasesFlag(flags, &options.RecordsPhases)
	flags.IntVar(&options.ManagerCoreCount, "manager-cores", pin.DefaultManagerCoreCount, "the `number` of cores to which each manager is pinned")
	flags.BoolVar(&options.UsesPackets, "packets", false, "run each component in a network namespace, and emulate the network at packet level (needs root)")
	flags.Float64Var(&options.LossPercent, "loss", 0, "with --packets, drop this `percent` of the packets in each direction")
	flags.DurationVar(&options.Jitter, "jitter", 0, "with --packets, add up to this much to each round trip")
	flags.Float64Var(&options.ManagerMegabits, "manager-bandwidth", 0, "with --packets, limit each direction of each manager's link to this many `Mbit/s`")
	flags.StringVar(&options.CongestionControl, "congestion-control", "cubic", "with --packets, the hosts' default TCP `algorithm`")
	flags.StringVar(&options.OtherExecutable, "parts", "", "run the components with the quorate-lab `program` of another release")
	addLoadFlags(flags, &options.Load)
	addDiagnosticFlags(flags, &options.LogLevel, &options.Profile)
}

// runTrace runs workload in fresh temporary directories, which it removes, and checks the result.
func runTrace(ctx context.Context, workload *trace.Trace, options supervisor.Options, historyPath string) (report *check.Report, err error) {
	if options.Executable, err = os.Executable(); err != nil {
		return nil, err
	}
	options.WorkerDirectory = cmp.Or(options.WorkerDirectory, options.Directory)
	for _, directory := range []*string{&options.Directory, &options.WorkerDirectory} {
		if *directory, err = os.MkdirTemp(*directory, "quorate-lab-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(*directory)
	}
	options.OutputDirectory = cmp.Or(options.OutputDirectory, filepath.Join(options.Directory, "output"))
	if entries, _ := os.ReadDir(options.OutputDirectory); len(entries) > 0 {
		return nil, fmt.Errorf("the output directory %s is not empty", options.OutputDirectory)
	}
	runPlan, err := supervisor.Run(ctx, workload, options)
	if err != nil {
		return nil, err
	}
	return checkHistories(check.Input{Workload: workload, Trust: runPlan.Trust}, []string{options.OutputDirectory}, historyPath)
}

func checkHistories(input check.Input, paths []string, exportPath string) (report *check.Report, err error) {
	if input.Files, err = history.Load(paths...); err != nil {
		return nil, err
	}
	if exportPath != "" {
		if err := history.Export(exportPath, input.Files); err != nil {
			return nil, err
		}
	}
	return check.Check(input)
}

// reportFlags holds the output paths of the report and the merged history.
type reportFlags struct {
	reportPath, historyPath string
}

func addReportFlags(flags *pflag.FlagSet) *reportFlags {
	r := &reportFlags{}
	flags.StringVar(&r.reportPath, "report", "", "write the report to this JSON `file`")
	flags.StringVar(&r.historyPath, "history", "", "write the merged history to this JSON Lines `file`")
	return r
}

// publish prints and saves report, and fails unless the run has passed.
func (r *reportFlags) publish(command *cobra.Command, report *check.Report) error {
	fmt.Fprint(command.OutOrStdout(), report.FormatSummary())
	if r.reportPath != "" {
		if err := report.Save(r.reportPath); err != nil {
			return err
		}
	}
	if !report.HasPassed() {
		return errNotPassed
	}
	return nil
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run TRACE",
		Short: "Run a trace on this machine, inject its faults and check the promises",
		Args:  cobra.ExactArgs(1),
	}
	var options supervisor.Options
	addRunFlags(command.Flags(), &options)
	output := addReportFlags(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		workload, err := trace.Load(arguments[0])
		if err != nil {
			return err
		}
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		operators := workload.ListOperators()
		for _, fault := range workload.ListFaults() {
			// The trace format allows any name, so this is no error.
			if err := fault.CheckCensorTarget(operators); err != nil {
				options.Logger.Warn("a fault will censor nothing", "reason", err)
			}
		}
		report, err := runTrace(command.Context(), workload, options, output.historyPath)
		if err != nil {
			return err
		}
		return output.publish(command, report)
	}
	return command
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY_FILE_OR_DIRECTORY...",
		Short: "Merge the histories of the components, check the promises and write the report",
		Args:  cobra.MinimumNArgs(1),
	}
	var planDirectory, faultsPath string
	addPlanFlag(command.Flags(), &planDirectory)
	command.Flags().StringVar(&faultsPath, "faults", "", "JSON Lines `file` that describes the faults injected from outside")
	output := addReportFlags(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		runPlan, err := plan.Load(planDirectory)
		if err != nil {
			return err
		}
		input := check.Input{Trust: runPlan.Trust}
		if input.Workload, err = runPlan.LoadTrace(); err != nil {
			return err
		}
		if faultsPath != "" {
			if input.ExternalFaults, err = check.LoadExternalFaults(faultsPath, &runPlan.Fleet); err != nil {
				return err
			}
		}
		report, err := checkHistories(input, arguments, output.historyPath)
		if err != nil {
			return err
		}
		return output.publish(command, report)
	}
	return markRequired(command, "plan")
}
