package generator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// maxGeneratedItems bounds each of the numbers of workers, tasks, operators and events.
const maxGeneratedItems = 20_000_000

// Options describes a workload.
type Options struct {
	Name     string
	Seed     uint64
	Duration time.Duration
	Workers  int
	// Tasks is the nominal number of tasks, around which the run phase varies.
	Tasks     int
	Operators int
	// CommandRate and ReadRate are per second.
	CommandRate float64
	ReadRate    float64
	// Mix holds the relative weights of the command types scale, deploy, remove and drain.
	// Half of the remove share creates the services that it removes, and half of the drain share activates workers.
	Mix   map[string]int
	Shape Shape
	Burst Burst
	// Bulk is the load of trace.BulkOperator, on top of all other commands.
	Bulk Bulk
	// ServicesPerNetwork, unless 0, puts the services on networks of that size. All of them then also share one network, on
	// which every task resolves the service that changes most often.
	ServicesPerNetwork int
	// WriterCount is the number of further services with a volume. Unless it is 0, all tasks are containers.
	WriterCount int
	// HasContainers makes all tasks containers, so that their workers have tunnels and follow routes.
	HasContainers bool
	// HasOfflineRestarts makes every service ask for offline restarts.
	HasOfflineRestarts bool
	// Faults are in the syntax of trace.ParseFault.
	Faults []string
}

// GetPreset returns the options of the workload called name: peak or small.
func GetPreset(name string) (Options, error) {
	options := Options{
		Name: name, Seed: 1, Burst: Burst{Length: time.Second},
		Mix: map[string]int{trace.TypeScale: 87, trace.TypeDeploy: 10, trace.TypeRemove: 1, trace.TypeDrain: 2},
	}
	switch name {
	case "peak":
		options.Duration, options.Workers, options.Tasks, options.Operators = time.Minute, 2000, 30000, 32
		options.CommandRate, options.ReadRate = 400, 100
	case "small":
		options.Duration, options.Workers, options.Tasks, options.Operators = 10*time.Second, 20, 300, 4
		options.CommandRate, options.ReadRate = 40, 20
	default:
		return Options{}, fmt.Errorf("preset is %q, expected peak or small", name)
	}
	return options, nil
}

// Multiply scales the numbers of workers and tasks, and both rates.
func (o *Options) Multiply(factor float64) {
	o.Workers = int(float64(o.Workers) * factor)
	o.Tasks = int(float64(o.Tasks) * factor)
	o.CommandRate *= factor
	o.ReadRate *= factor
}

func (o *Options) validate() error {
	for _, quantity := range []struct {
		name           string
		value, minimum float64
	}{
		{"the number of workers", float64(o.Workers), 1},
		{"the number of tasks", float64(o.Tasks), 1},
		{"the number of operators", float64(o.Operators), 1},
		{"the duration in seconds", o.Duration.Seconds(), 0},
		{"the number of commands", o.CommandRate * o.Duration.Seconds(), 0},
		{"the number of reads", o.ReadRate * o.Duration.Seconds(), 0},
		{"the number of writers", float64(o.WriterCount), 0},
		{"the number of services per network", float64(o.ServicesPerNetwork), 0},
		{"the size of the burst", float64(o.Burst.CommandCount), 0},
		{"the number of bursts", float64(o.Burst.countBursts(o.Duration)), 0},
		{"the size of all bursts", float64(o.Burst.CommandCount) * float64(o.Burst.countBursts(o.Duration)), 0},
		{"the length of a burst in seconds", o.Burst.Length.Seconds(), 0},
		{"the interval of bursts in seconds", o.Burst.Interval.Seconds(), 0},
		{"the minimum number of replicas", float64(o.Shape.MinReplicas), 0},
		{"the maximum number of replicas", float64(cmp.Or(o.Shape.MaxReplicas, o.Shape.MinReplicas)), float64(o.Shape.MinReplicas)},
		{"the fill percentage", float64(o.Shape.FillPercent), 0},
		{"the number of pending services", float64(o.Bulk.PendingServiceCount), 0},
		{"the number of workers to drain", float64(o.Bulk.DrainWorkers), 0},
		{"the size of the large service", float64(o.Bulk.DeployReplicas), 0},
		{"the number of large secrets", float64(o.Bulk.SecretCount) * (o.Duration.Seconds()/secretInterval.Seconds() + 1), 0},
		{"the number of flooding commands", o.Bulk.FloodRate * o.Duration.Seconds(), 0},
	} {
		if inRange := quantity.value >= quantity.minimum && quantity.value <= maxGeneratedItems; !inRange {
			return fmt.Errorf("%s is %v, expected %v to %d", quantity.name, quantity.value, quantity.minimum, maxGeneratedItems)
		}
	}
	if o.Bulk.DrainWorkers > o.Workers {
		return fmt.Errorf("the number of workers to drain is %d, expected at most %d", o.Bulk.DrainWorkers, o.Workers)
	}
	total := 0
	for _, name := range slices.Sorted(maps.Keys(o.Mix)) {
		if !slices.Contains(commandTypes, name) || o.Mix[name] < 0 || o.Mix[name] > maxGeneratedItems {
			return fmt.Errorf("the mix has %s=%d, expected one of %q with a weight from 0 to %d", name, o.Mix[name], commandTypes, maxGeneratedItems)
		}
		total += o.Mix[name]
	}
	if total == 0 {
		return errors.New("the mix has no positive weight")
	}
	return o.Shape.validate()
}
