package command

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/lab/generator"
	"github.com/quorate/quorate/internal/verify/lab/search"
	"github.com/quorate/quorate/internal/verify/lab/supervisor"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/verify/lab/virtual"
)

// searchGCPercent suits evaluations, which allocate quickly and keep little.
const searchGCPercent = 800

type searchOptions struct {
	run                           supervisor.Options
	workload                      *workloadFlags
	roundTripsMs                  []float64
	noise                         virtual.Noise
	isFaultyFromStart             bool
	evaluationCount, realRunCount int
	loadDirectory, saveDirectory  string
}

func newSearchCommand() *cobra.Command {
	var options searchOptions
	command := &cobra.Command{
		Use:   "search",
		Short: "Search for the faulty manager's strategy with the highest effect p99, in virtual time and then on real processes",
		Example: "  quorate-lab search --save strategies --real-runs 1\n" +
			"  quorate-lab search --load examples/strategies --evaluations 0 --real-runs 3\n" +
			"  quorate-lab search --round-trips 20,40,200,30,200,200",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runSearch(command, options) },
	}
	flags := command.Flags()
	options.workload = addWorkloadFlags(flags)
	addRunFlags(flags, &options.run)
	flags.Float64SliceVar(&options.roundTripsMs, "round-trips", virtual.ReferenceRoundTripsMs, "`milliseconds` between the regions 0-1, 0-2, 0-3, 1-2, 1-3 and 2-3")
	flags.DurationVar(&options.noise.MaxPause, "virtual-pause", 0, "longest pause of a manager in virtual time")
	flags.DurationVar(&options.noise.MeanPauseInterval, "virtual-pause-interval", time.Second, "mean time between the pauses of a manager in virtual time")
	flags.BoolVar(&options.isFaultyFromStart, "faulty-from-start", false,
		"in virtual time, let the faulty manager falsify the round trips before they are first certified")
	flags.IntVar(&options.evaluationCount, "evaluations", 40, "`number` of strategies for each position that meet the full load, after twenty times as many are screened")
	flags.IntVar(&options.realRunCount, "real-runs", 0, "`number` of runs on real processes for each position's worst strategy, each with the next seed")
	flags.StringVar(&options.loadDirectory, "load", "", "also start from the files manager-N*.json in this `directory`")
	flags.StringVar(&options.saveDirectory, "save", "", "write each position's worst strategy to this `directory`")
	return command
}

func runSearch(command *cobra.Command, options searchOptions) error {
	workload, err := options.workload.buildOptions()
	if err != nil {
		return err
	}
	settings := search.Options{
		Scenario:        virtual.Scenario{Seed: workload.Seed, Rate: workload.CommandRate, Duration: workload.Duration, Noise: options.noise},
		EvaluationCount: options.evaluationCount,
	}
	settings.Scenario.IsFaultyFromStart = options.isFaultyFromStart
	if !options.run.NoDelay {
		if settings.Scenario.Network, err = virtual.NewNetwork(options.roundTripsMs...); err != nil {
			return err
		}
	}
	if options.loadDirectory != "" {
		if settings.Known, err = search.LoadFindings(options.loadDirectory); err != nil {
			return err
		}
	}
	worst, verdict := searchInVirtualTime(command, settings)
	if worst != nil && options.saveDirectory != "" {
		verdict = errors.Join(verdict, search.SaveFindings(options.saveDirectory, worst))
	}
	if worst != nil && options.realRunCount > 0 {
		fmt.Fprint(command.OutOrStdout(), "\n", matrixHeader)
	}
	for number := range options.realRunCount * len(worst) {
		workload.Seed = settings.Scenario.Seed + uint64(number/len(worst))
		err := runFinding(command, workload, options.run, settings.Scenario.Network, worst[number%len(worst)], number)
		if verdict = errors.Join(verdict, err); err != nil && !errors.Is(err, errNotPassed) {
			break
		}
	}
	return verdict
}

// searchInVirtualTime returns findings together with an error if a strategy gets an honest manager accused or deposed.
func searchInVirtualTime(command *cobra.Command, settings search.Options) ([]search.Finding, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(searchGCPercent))
	baseline, err := virtual.Run(settings.Scenario)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(command.OutOrStdout(), "no fault:", baseline)
	var once sync.Once
	var framing error
	settings.ReportEvaluation = func(found search.Finding) {
		if honest := consensus.AllManagers &^ consensus.SelectPeer(found.Faulty); found.Result.Accused&honest != 0 || found.Result.CountDepositions(honest) > 0 {
			once.Do(func() {
				encoded, _ := json.Marshal(found.Strategy) // A valid strategy has no value that JSON lacks.
				framing = fmt.Errorf("manager %d gets an honest manager accused or deposed (%s) with the strategy %s", found.Faulty, found.Result, encoded)
			})
		}
	}
	worst, err := search.FindWorstStrategies(command.Context(), settings)
	if err != nil {
		return nil, err
	}
	for _, found := range worst {
		fmt.Fprintf(command.OutOrStdout(), "manager %d: %s\n", found.Faulty, found.Result)
	}
	return worst[:], framing
}

// runFinding makes the manager faulty from the setup phase on, as it is in virtual time.
func runFinding(command *cobra.Command, workload generator.Options, options supervisor.Options, network virtual.Network, found search.Finding, number int) error {
	generated, err := generator.Generate(workload)
	if err != nil {
		return err
	}
	fleet := generated.Fleet
	fleet.RoundTripMs = map[string]float64{}
	for second := range network {
		for first := range second {
			fleet.RoundTripMs[fleet.Regions[first]+"-"+fleet.Regions[second]] = trace.ToMilliseconds(network[first][second])
		}
	}
	fault := trace.Fault{Action: trace.ActionByzantine, Target: trace.NewManagerTarget(found.Faulty), Behavior: byzantine.CustomStrategy, Strategy: &found.Strategy}
	if generated, err = trace.New(fleet, append(generated.Events, trace.Event{Type: trace.TypeFault, Phase: trace.PhaseSetup, Fault: fault})); err != nil {
		return err
	}
	if options.Logger = slog.New(slog.DiscardHandler); options.OutputDirectory != "" {
		options.OutputDirectory = filepath.Join(options.OutputDirectory, fmt.Sprintf("case-%d", number))
	}
	report, err := runTrace(command.Context(), generated, options, "")
	if err != nil {
		return err
	}
	if printMatrixRow(command.OutOrStdout(), number, fmt.Sprintf("%s, seed %d", fault.Target, workload.Seed), report); !report.HasPassed() {
		fmt.Fprint(command.ErrOrStderr(), report.FormatSummary())
		return errNotPassed
	}
	return nil
}
