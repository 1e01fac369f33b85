package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/quorate/quorate/bench/internal/load"
)

const (
	tasksPerWorker = 15
	// These limits equal those of quorate-lab core.
	minClients = 4
	maxClients = 30_000
	maxRate    = 40_000
)

var systemNames = []string{"quorate", "swarmkit", "quorate-core", "cometbft", "etcd"}

type options struct {
	load.Plan
	systems                    []string
	workerCount                int
	seed                       uint64
	setupTimeout, drainTimeout time.Duration
	swarmkitConcurrency        int
	dataDirectory              string
}

func parseOptions(arguments []string) (o options, err error) {
	flags := pflag.NewFlagSet("quorate-bench", pflag.ContinueOnError)
	flags.StringSliceVar(&o.systems, "systems", systemNames, "`names` of the systems to measure")
	flags.IntVar(&o.workerCount, "workers", 2000, fmt.Sprintf("fleet size, with %d tasks for each worker", tasksPerWorker))
	flags.Float64Var(&o.Rate, "rate", 400, "commands or payloads per second of the open loop")
	flags.DurationVar(&o.Duration, "duration", 15*time.Second, "length of the open loop")
	flags.IntSliceVar(&o.ClientCounts, "clients", []int{1024, 4096, 16384}, "client `counts` of the closed loops that find the peak rate")
	flags.DurationVar(&o.PeakDuration, "peak-duration", 5*time.Second, "length of each closed loop")
	flags.Uint64Var(&o.seed, "seed", 1, "seed of the trace")
	flags.DurationVar(&o.setupTimeout, "setup-timeout", 5*time.Minute, "time for an orchestrator to start its fleet and its first tasks")
	flags.DurationVar(&o.drainTimeout, "drain-timeout", time.Minute, "time after the open loop for the commands to take effect")
	flags.IntVar(&o.swarmkitConcurrency, "swarmkit-concurrency", 8, "largest `number` of requests in flight to SwarmKit")
	flags.StringVar(&o.dataDirectory, "data-directory", "", "`directory` on the disk to measure (default: the temporary directory)")
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	if flags.NArg() > 0 {
		return o, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	return o, o.validate()
}

func (o options) validate() error {
	for _, name := range o.systems {
		if !slices.Contains(systemNames, name) {
			return fmt.Errorf("--systems: %q is not one of %s", name, strings.Join(systemNames, ", "))
		}
	}
	for _, count := range o.ClientCounts {
		if count < minClients || count > maxClients {
			return fmt.Errorf("--clients: %d is not between %d and %d", count, minClients, maxClients)
		}
	}
	if !(o.Rate >= 1 && o.Rate <= maxRate) {
		return fmt.Errorf("--rate: %v is not between 1 and %d", o.Rate, maxRate)
	}
	for name, isPositive := range map[string]bool{
		"workers": o.workerCount > 0, "swarmkit-concurrency": o.swarmkitConcurrency > 0, "duration": o.Duration > 0,
		"peak-duration": o.PeakDuration > 0, "setup-timeout": o.setupTimeout > 0, "drain-timeout": o.drainTimeout > 0,
	} {
		if !isPositive {
			return fmt.Errorf("--%s must be positive", name)
		}
	}
	return nil
}
