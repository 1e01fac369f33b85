package command

import (
	"context"
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/verify/lab/replay"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

func addPlanFlag(flags *pflag.FlagSet, directory *string) {
	flags.StringVar(directory, "plan", "", "the `directory` that prepare wrote")
}

func addAgentsFlag(flags *pflag.FlagSet, agentCount *int) {
	flags.IntVar(agentCount, "agents", 0, "run only this `number` of workers as agents, and the others as synthetic workers (needs --concentrators)")
}

func addPhasesFlag(flags *pflag.FlagSet, recordsPhases *bool) {
	flags.BoolVar(recordsPhases, "phases", false, "divide the effect latency into its phases in the report")
}

// newComponentCommand returns a command with the flags that all components share.
func newComponentCommand(name, description string, options *component.Options, run func(*cobra.Command) error) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return run(command) },
	}
	flags := command.Flags()
	addPlanFlag(flags, &options.PlanDirectory)
	flags.StringVar(&options.OutputDirectory, "output-directory", "", "`directory` for the history and profiles")
	flags.BoolVar(&options.IsSupervised, "supervised", false, "follow the run command on standard input")
	cobra.CheckErr(flags.MarkHidden("supervised"))
	addDiagnosticFlags(flags, &options.LogLevel, &options.Profile)
	return markRequired(command, "plan", "output-directory")
}

func newPrepareCommand() *cobra.Command {
	var options plan.Options
	var directory string
	command := &cobra.Command{
		Use:   "prepare TRACE",
		Short: "Create the cluster and the directory that each component needs a copy of",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			workload, err := trace.Load(arguments[0])
			if err != nil {
				return err
			}
			if len(workload.ListFaults()) > 0 {
				return errors.New("the trace has faults, which only the run command injects: give them to the components with --fault, or inject them from outside")
			}
			_, err = plan.Prepare(directory, workload, options)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "plan", "", "the `directory` to create")
	flags.StringSliceVar(&options.ManagerAddresses, "managers", nil, "`host:port` of managers 0 to 3, followed by those of any spare managers")
	flags.StringSliceVar(&options.ConcentratorAddresses, "concentrators", nil, "`host:port` of each concentrator; number N belongs to manager N mod 4")
	flags.StringVar(&options.ClockAddress, "clock", "", "UDP `host:port` at which the primary replay serves the reference time")
	addAgentsFlag(flags, &options.AgentCount)
	addPhasesFlag(flags, &options.RecordsPhases)
	flags.BoolVar(&options.AddDelay, "add-delay", false, "add the trace's round_trip_ms to each link")
	return markRequired(command, "plan", "managers", "clock")
}

func newManagerCommand() *cobra.Command {
	var options component.ManagerOptions
	command := newComponentCommand("manager", "Run one manager of a plan, which can be Byzantine, until SIGTERM", &options.Options,
		func(command *cobra.Command) error { return component.RunManager(command.Context(), options) })
	flags := command.Flags()
	flags.IntVar(&options.Number, "number", 0, "the manager's position in prepare's --managers")
	flags.IntVar(&options.Index, "index", -1, "for a spare manager, the index of the manager that it replaces")
	flags.StringVar(&options.ListenAddress, "listen", "", "`host:port` to listen on (default: the manager's address)")
	flags.StringVar(&options.Directory, "data-directory", "", "`directory` for the manager's keys/ and data/, which a restart reuses")
	flags.BoolVar(&options.IsDigestOnly, "digest-only", false, "record only a digest of each block; another manager must record its content")
	flags.StringArrayVar(&options.Faults, "fault", nil, "a Byzantine `behavior`: byzantine:manager:INDEX:BEHAVIOR[:DELAY|VICTIM|FILE][@START[+DURATION]]")
	return markRequired(command, "number", "data-directory")
}

func newConcentratorCommand() *cobra.Command {
	var options component.ConcentratorOptions
	command := newComponentCommand("concentrator", "Run one concentrator of a plan until SIGTERM", &options.Options,
		func(command *cobra.Command) error { return component.RunConcentrator(command.Context(), options) })
	command.Flags().IntVar(&options.Number, "number", 0, "the concentrator's position in prepare's --concentrators")
	command.Flags().StringVar(&options.ListenAddress, "listen", "", "`host:port` to listen on (default: the concentrator's address)")
	return markRequired(command, "number")
}

func newFleetCommand() *cobra.Command {
	var options component.FleetOptions
	command := newComponentCommand("fleet", "Run a slice of a plan's workers until SIGTERM, then stop their tasks", &options.Options,
		func(command *cobra.Command) error { return component.RunFleet(command.Context(), options) })
	flags := command.Flags()
	flags.StringVar(&options.Region, "region", "", "slice only the workers of this region")
	flags.IntVar(&options.Slice, "slice", 0, "which slice to run, counted from 0")
	flags.IntVar(&options.SliceCount, "slice-count", 1, "the number of equal slices")
	flags.StringVar(&options.Driver, "driver", component.DriverMemory, "task driver: memory or process")
	flags.StringVar(&options.DataDirectory, "data-directory", "", "`directory` for the agents' data, which a restart reuses")
	flags.StringArrayVar(&options.Faults, "fault", nil, "a `crash` of tasks: crash-tasks:TARGET@START+DURATION")
	return markRequired(command, "data-directory")
}

func newSyntheticCommand() *cobra.Command {
	var options component.Options
	var number int
	command := newComponentCommand("synthetic", "Run one fleet of a plan's synthetic workers until SIGTERM", &options,
		func(command *cobra.Command) error {
			return component.RunSyntheticFleet(command.Context(), options, number)
		})
	command.Flags().IntVar(&number, "number", 0, "which synthetic fleet to run, counted from 0")
	return markRequired(command, "number")
}

func newReplayCommand() *cobra.Command {
	var options replay.Options
	command := newComponentCommand("replay", "Send a plan's commands and reads, then wait for convergence", &options.Options,
		func(command *cobra.Command) error { return replay.Run(command.Context(), options) })
	flags := command.Flags()
	flags.StringVar(&options.Region, "region", "", "run only this region's clients; the first region's component is the primary")
	flags.StringVar(&options.ClockListenAddress, "clock-listen", "", "UDP `host:port` to listen on (default: the plan's clock address)")
	addLoadFlags(flags, &options.Load)
	return command
}

func newReplaceManagerCommand() *cobra.Command {
	var options component.Options
	var index, number int
	command := newComponentCommand("replace-manager", "Transfer a position of the manager set to a running spare manager", &options,
		func(command *cobra.Command) error {
			identity := component.Identity{Kind: history.KindSupervisor, Name: "replace-manager"}
			return component.Run(command.Context(), options, identity, func(ctx context.Context, p *component.Process) error {
				return replay.ReplaceManager(ctx, p.Plan, p.History, index, number)
			})
		})
	command.Flags().IntVar(&index, "index", 0, "the index of the manager to replace")
	command.Flags().IntVar(&number, "number", 0, "the spare manager's position in prepare's --managers")
	return markRequired(command, "index", "number")
}
