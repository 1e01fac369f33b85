package command

import (
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/manager/gctuning"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/lab/executebench"
	"github.com/quorate/quorate/internal/verify/lab/generator"
)

func newExecuteCommand() *cobra.Command {
	var options executebench.Options
	var isJSON bool
	var profilePath, heapProfilePath string
	command := &cobra.Command{
		Use:     "execute",
		Short:   "Measure the state machine alone: execute a generated workload in blocks, without consensus",
		Example: "  quorate-lab execute --workers 19600 --tasks 300000 --rate 4000 --duration 10s",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	workloadFlags := addWorkloadFlags(flags)
	flags.Uint32Var(&options.FeatureLevel, "feature-level", state.FeatureLevel, "feature `level` of the cluster")
	flags.DurationVar(&options.BlockInterval, "block-interval", 10*time.Millisecond, "time between two blocks")
	flags.IntVar(&options.CrashPercent, "crash", 0, "`percent` of the services whose new tasks fail")
	flags.IntVar(&options.VolumePercent, "volumes", 0, "`percent` of the services whose slots mount a local volume each, with --writers")
	flags.BoolVar(&options.IsPaced, "paced", false, "start each block at its time, instead of right after its parent")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of the timed execution to this `file`")
	flags.StringVar(&heapProfilePath, "heap-profile", "", "write a profile of the heap after the last block to this `file`")
	flags.BoolVar(&options.MeasuresSnapshot, "snapshot", false, "also time a write and a load of the last state's snapshot")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gctuning.Start(command.Context())
		workloadOptions, err := workloadFlags.buildOptions()
		if err != nil {
			return err
		}
		workload, err := generator.Generate(workloadOptions)
		if err != nil {
			return err
		}
		for output, path := range map[*io.Writer]string{&options.Profile: profilePath, &options.HeapProfile: heapProfilePath} {
			if path == "" {
				continue
			}
			profile, err := os.Create(path)
			if err != nil {
				return err
			}
			defer profile.Close()
			*output = profile
		}
		report, err := executebench.Run(workload, options)
		if err != nil {
			return err
		}
		return printReport(command, report, isJSON)
	}
	return command
}
