package command

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/internal/verify/lab/generator"
)

// workloadFlags holds the flags that change a preset.
type workloadFlags struct {
	flags     *pflag.FlagSet
	preset    string
	multiple  float64
	overrides generator.Options
}

func addWorkloadFlags(flags *pflag.FlagSet) *workloadFlags {
	w := &workloadFlags{flags: flags}
	flags.StringVar(&w.preset, "preset", "peak", "peak (2,000 workers, 30,000 tasks, 400 commands/s, 60s) or small (20, 300, 40/s, 10s)")
	flags.Float64Var(&w.multiple, "multiple", 1, "multiply the preset's workers, tasks and rates")
	flags.Uint64Var(&w.overrides.Seed, "seed", 1, "seed of all random choices")
	flags.DurationVar(&w.overrides.Duration, "duration", 0, "length of the run phase")
	flags.IntVar(&w.overrides.Workers, "workers", 0, "number of workers")
	flags.IntVar(&w.overrides.Tasks, "tasks", 0, "nominal number of tasks")
	flags.IntVar(&w.overrides.Operators, "operators", 0, "number of operators")
	flags.Float64Var(&w.overrides.CommandRate, "rate", 0, "commands per second")
	flags.Float64Var(&w.overrides.ReadRate, "read-rate", 0, "reads per second")
	flags.StringToIntVar(&w.overrides.Mix, "mix", nil, "weights of the command types (default scale=87,deploy=10,remove=1,drain=2)")
	flags.IntVar(&w.overrides.Burst.CommandCount, "burst", 0, "additional `commands` within --burst-length")
	flags.DurationVar(&w.overrides.Burst.At, "burst-at", 5*time.Second, "start of the first burst")
	flags.DurationVar(&w.overrides.Burst.Length, "burst-length", time.Second, "length of a burst")
	flags.DurationVar(&w.overrides.Burst.Interval, "burst-interval", 0, "repeat the burst at this interval")
	flags.BoolVar(&w.overrides.Burst.IsDistinct, "burst-distinct", false, "scale another service with each command of a burst")
	flags.IntVar(&w.overrides.Shape.MinReplicas, "min-replicas", 0, "size of the smallest service (default 5)")
	flags.IntVar(&w.overrides.Shape.MaxReplicas, "max-replicas", 0, "size of the largest service (default: a tenth of the tasks, up to 1000)")
	flags.IntVar(&w.overrides.Shape.EnvironmentBytes, "environment-bytes", 0, "additional `bytes` of environment variables in each spec")
	flags.IntSliceVar(&w.overrides.Shape.RegionWeights, "region-weights", nil, "shares of the workers in north, east, south and west (default 1,1,1,1)")
	flags.BoolVar(&w.overrides.Shape.HasRandomRoundTrips, "random-round-trips", false, "draw round trips of 20 to 60 ms from the seed")
	flags.IntVar(&w.overrides.Shape.FillPercent, "fill", 0, "resize the workers so that the tasks ask for this `percent` of their CPU")
	flags.IntVar(&w.overrides.Bulk.PendingServiceCount, "bulk-pending", 0, "`services` of the operator \"bulk\" that fit only on an empty worker")
	flags.IntVar(&w.overrides.Bulk.DrainWorkers, "bulk-drain", 0, "`workers` that the operator \"bulk\" drains at once")
	flags.IntVar(&w.overrides.Bulk.DeployReplicas, "bulk-deploy", 0, "`replicas` of a service that the operator \"bulk\" deploys")
	flags.Float64Var(&w.overrides.Bulk.FloodRate, "bulk-rate", 0, "scale commands per second with which the operator \"bulk\" floods the cluster")
	flags.IntVar(&w.overrides.Bulk.SecretCount, "bulk-secrets", 0, "`secrets` of 500 KiB that the operator \"bulk\" writes at once, every 10s")
	flags.DurationVar(&w.overrides.Bulk.At, "bulk-at", 5*time.Second, "time of the bulk drains and deploy, and start of the flood and the secrets")
	flags.IntVar(&w.overrides.WriterCount, "writers", 0, "add this `number` of services that write a volume, and make all tasks containers")
	flags.BoolVar(&w.overrides.HasContainers, "containers", false, "make all tasks containers, whose workers state a tunnel and follow their routes")
	flags.BoolVar(&w.overrides.HasOfflineRestarts, "offline-restart", false, "make every service ask for offline restarts")
	flags.IntVar(&w.overrides.ServicesPerNetwork, "services-per-network", 0, "put the services on networks of this `size`, and make every task a consumer of the busiest service")
	return w
}

func (w *workloadFlags) buildOptions() (generator.Options, error) {
	options, err := generator.GetPreset(w.preset)
	options.Multiply(w.multiple)
	given := w.overrides
	options.Seed, options.Burst, options.Shape, options.Faults = given.Seed, given.Burst, given.Shape, given.Faults
	options.Bulk, options.ServicesPerNetwork = given.Bulk, given.ServicesPerNetwork
	options.WriterCount, options.HasOfflineRestarts, options.HasContainers = given.WriterCount, given.HasOfflineRestarts, given.HasContainers
	for name, override := range map[string]func(){
		"duration":  func() { options.Duration = given.Duration },
		"workers":   func() { options.Workers = given.Workers },
		"tasks":     func() { options.Tasks = given.Tasks },
		"operators": func() { options.Operators = given.Operators },
		"rate":      func() { options.CommandRate = given.CommandRate },
		"read-rate": func() { options.ReadRate = given.ReadRate },
		"mix":       func() { options.Mix = given.Mix },
	} {
		if w.flags.Changed(name) {
			override()
		}
	}
	return options, err
}

func newGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "generate TRACE",
		Short:   "Write a seeded, uneven workload trace (.jsonl or .jsonl.gz)",
		Example: "  quorate-lab generate peak.jsonl.gz --seed 7 --fault byzantine:manager:2:slow@10s+0",
		Args:    cobra.ExactArgs(1),
	}
	workload := addWorkloadFlags(command.Flags())
	command.Flags().StringArrayVar(&workload.overrides.Faults, "fault", nil, "add a `fault`: ACTION:TARGET[:BEHAVIOR[:DELAY|VICTIM|FILE]][@START[+DURATION]]")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		options, err := workload.buildOptions()
		if err != nil {
			return err
		}
		generated, err := generator.Generate(options)
		if err != nil {
			return err
		}
		return generated.Save(arguments[0])
	}
	return command
}
