package command

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/lab/check"
	"github.com/quorate/quorate/internal/verify/lab/generator"
	"github.com/quorate/quorate/internal/verify/lab/supervisor"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

const matrixHeader = `| case | fault | verdict | applied | commands/s | effect p50 (ms) | effect p99 (ms) | effect max (ms) | worst operator p99 (ms) | commit gap (ms) | tasks moved |
| ---: | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
`

// listMatrixFaults returns no fault, then every behavior and fault in each position, in the syntax of trace.ParseFault.
// Each starts after a sixth of the run. Behaviors last until the end, and the other faults for a third of the run.
func listMatrixFaults(workload generator.Options, regions []string) []string {
	start, length := workload.Duration/6, workload.Duration/3
	faults := []string{""}
	addFaults := func(format string, arguments ...any) {
		for index := range certificate.ManagerCount {
			positions := strings.NewReplacer("MANAGER", string(trace.NewManagerTarget(index)), "REGION", "region:"+regions[index])
			faults = append(faults, positions.Replace(fmt.Sprintf(format, arguments...)))
		}
	}
	for _, behavior := range trace.Behaviors {
		addFaults("%s:MANAGER:%s@%v", trace.ActionByzantine, behavior, start)
		if byzantine.NeedsLeadership(behavior) {
			faults = append(faults, fmt.Sprintf("%s:%s:%s@%v", trace.ActionByzantine, trace.TargetLeader, behavior, start))
		}
	}
	for _, action := range []string{trace.ActionKill, trace.ActionPause, trace.ActionPartition, trace.ActionWipe, trace.ActionRollback} {
		addFaults("%s:MANAGER@%v+%v", action, start, length)
	}
	addFaults("%s:MANAGER@%v", trace.ActionReplace, start)
	for _, action := range []string{trace.ActionKill, trace.ActionPause, trace.ActionPartition} {
		addFaults("%s:REGION@%v+%v", action, start, length)
	}
	addFaults("%s:REGION@%v", trace.ActionCrashTasks, start)
	return faults
}

func printMatrixRow(output io.Writer, number int, fault string, report *check.Report) {
	verdict := "pass"
	if !report.HasPassed() {
		verdict = fmt.Sprintf("FAIL %v converged:%t", report.ViolationCounts, report.Converged)
	}
	fault, _, _ = strings.Cut(fault, "@")
	fmt.Fprintf(output, "| %d | %s | %s | %d/%d | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f | %d |\n",
		number, cmp.Or(fault, "none"), verdict, report.Commands.Applied, report.Commands.Sent, report.CommandsPerSecond,
		report.EffectMs.P50, report.EffectMs.P99, report.EffectMs.Max, report.WorstOperatorEffectP99Ms, report.LongestCommitGapMs, report.TasksMovedWithoutCause)
}

type matrixOptions struct {
	run               supervisor.Options
	workload          *workloadFlags
	shard, shardCount int
	filter            string
	listOnly          bool
}

func newMatrixCommand() *cobra.Command {
	var options matrixOptions
	command := &cobra.Command{
		Use:   "matrix",
		Short: "Run every Byzantine behavior and fault in each manager position, and print a Markdown table",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runMatrix(command, options) },
	}
	flags := command.Flags()
	options.workload = addWorkloadFlags(flags)
	addRunFlags(flags, &options.run)
	flags.IntVar(&options.shard, "shard", 0, "which shard of the cases to run, counted from 0; shard 0 prints the table's header")
	flags.IntVar(&options.shardCount, "shard-count", 1, "the number of shards")
	flags.StringVar(&options.filter, "filter", "", "run only the cases whose fault matches this regular `expression`")
	flags.BoolVar(&options.listOnly, "list", false, "list the cases instead of running them")
	return command
}

func runMatrix(command *cobra.Command, options matrixOptions) error {
	workload, err := options.workload.buildOptions()
	if err != nil {
		return err
	}
	filter, err := regexp.Compile(options.filter)
	if err != nil {
		return err
	}
	if options.shard < 0 || options.shard >= options.shardCount {
		return fmt.Errorf("the shard is %d, expected at least 0 and less than the shard count %d", options.shard, options.shardCount)
	}
	output := command.OutOrStdout()
	if options.shard == 0 && !options.listOnly {
		fmt.Fprint(output, matrixHeader)
	}
	var verdict error
	matchCount := 0
	for number, fault := range listMatrixFaults(workload, generator.Regions) {
		if !filter.MatchString(cmp.Or(fault, "none")) {
			continue
		}
		if matchCount++; (matchCount-1)%options.shardCount != options.shard {
			continue
		}
		if options.listOnly {
			fmt.Fprintln(output, number, cmp.Or(fault, "none"))
			continue
		}
		workload.Faults = strings.Fields(fault)
		report, err := runMatrixCase(command, workload, options.run, number)
		if err := cmp.Or(command.Context().Err(), err); err != nil {
			return fmt.Errorf("case %d (%s): %w", number, fault, err)
		}
		printMatrixRow(output, number, fault, report)
		if !report.HasPassed() {
			fmt.Fprintf(command.ErrOrStderr(), "case %d (%s):\n%s", number, fault, report.FormatSummary())
			verdict = errNotPassed
		}
	}
	return verdict
}

// runMatrixCase keeps the report of every case, and the histories and logs of those that fail.
func runMatrixCase(command *cobra.Command, workload generator.Options, options supervisor.Options, number int) (*check.Report, error) {
	generated, err := generator.Generate(workload)
	if err != nil {
		return nil, err
	}
	options.Logger = slog.New(slog.DiscardHandler)
	if options.OutputDirectory == "" {
		return runTrace(command.Context(), generated, options, "")
	}
	options.OutputDirectory = filepath.Join(options.OutputDirectory, fmt.Sprintf("case-%d", number))
	report, err := runTrace(command.Context(), generated, options, "")
	if err == nil && report.HasPassed() && !options.Profile {
		err = os.RemoveAll(options.OutputDirectory)
	}
	if err != nil {
		return nil, err
	}
	return report, report.Save(options.OutputDirectory + ".json")
}
