package trace

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/quorate/quorate/api"
)

// Fleet is the first line of a trace.
type Fleet struct {
	Type    string   `json:"type"`
	Name    string   `json:"name"`
	Regions []string `json:"regions"`
	// RoundTripMs is keyed by two region names, in either order, joined by a hyphen.
	RoundTripMs map[string]float64 `json:"round_trip_ms,omitempty"`
	Workers     []WorkerGroup      `json:"workers"`
}

// WorkerGroup describes Count identical workers.
type WorkerGroup struct {
	Count     int               `json:"count"`
	Region    string            `json:"region"`
	CPUMillis uint32            `json:"cpu_millis"`
	MemoryMiB uint32            `json:"memory_mib"`
	Labels    map[string]string `json:"labels,omitempty"`
	// RunsContainers makes the memory driver pose as a container engine.
	RunsContainers bool `json:"containers,omitempty"`
}

// GetRuntime returns the runtime of the group's workers.
func (g *WorkerGroup) GetRuntime() api.Runtime {
	if g.RunsContainers {
		return api.Runtime_RUNTIME_CONTAINER
	}
	return api.Runtime_RUNTIME_STAND_IN
}

// Worker is one member of a WorkerGroup.
type Worker struct {
	Name string
	// Index is the position in Fleet.ListWorkers.
	Index int
	*WorkerGroup
}

// ListWorkers returns every worker, in the order of the groups.
func (f *Fleet) ListWorkers() []Worker {
	var workers []Worker
	regionCounts := map[string]int{}
	for i := range f.Workers {
		group := &f.Workers[i]
		for range group.Count {
			name := group.Region + "-" + strconv.Itoa(regionCounts[group.Region])
			regionCounts[group.Region]++
			workers = append(workers, Worker{Name: name, Index: len(workers), WorkerGroup: group})
		}
	}
	return workers
}

// WorkerIndexes maps each worker's name to its Index.
type WorkerIndexes map[string]int

// Find returns the index of the worker called name, or -1.
func (w WorkerIndexes) Find(name string) int {
	if index, found := w[name]; found {
		return index
	}
	return -1
}

// IndexWorkers returns the index of each worker.
func (f *Fleet) IndexWorkers() WorkerIndexes {
	indexes := WorkerIndexes{}
	for _, worker := range f.ListWorkers() {
		indexes[worker.Name] = worker.Index
	}
	return indexes
}

// GetRoundTrip returns the delay that is added to a round trip between two regions.
func (f *Fleet) GetRoundTrip(from, to string) time.Duration {
	milliseconds, found := f.RoundTripMs[from+"-"+to]
	if !found {
		milliseconds = f.RoundTripMs[to+"-"+from]
	}
	return toDuration(milliseconds)
}

// GetManagerEndpoint returns the endpoint of manager index.
func (f *Fleet) GetManagerEndpoint(index int) Endpoint {
	return Endpoint{Region: f.Regions[index%len(f.Regions)], IsManager: true, Manager: index}
}

// Endpoint returns the worker's endpoint.
func (w Worker) Endpoint() Endpoint { return Endpoint{Region: w.Region, Worker: w.Name} }

func (f *Fleet) validate() error {
	if f.Type != TypeFleet {
		return fmt.Errorf("type is %q, but the first line must have type %q", f.Type, TypeFleet)
	}
	if len(f.Regions) == 0 {
		return errors.New("regions is empty")
	}
	pairs := map[string]bool{}
	for _, from := range f.Regions {
		for _, to := range f.Regions {
			pairs[from+"-"+to] = true
		}
	}
	for pair, milliseconds := range f.RoundTripMs {
		if !pairs[pair] {
			return fmt.Errorf("round_trip_ms key %q is not a pair of the regions %q", pair, f.Regions)
		}
		if err := checkMilliseconds("round_trip_ms", milliseconds); err != nil {
			return err
		}
	}
	total := 0
	for _, group := range f.Workers {
		if err := f.checkRegion(group.Region); err != nil {
			return err
		}
		if group.Count < 0 || group.Count > maxWorkers-total {
			return fmt.Errorf("worker count %d is negative or takes the fleet over %d workers", group.Count, maxWorkers)
		}
		total += group.Count
	}
	return nil
}

func (f *Fleet) checkRegion(region string) error {
	if !slices.Contains(f.Regions, region) {
		return fmt.Errorf("region %q is not one of %q", region, f.Regions)
	}
	return nil
}

func checkMilliseconds(field string, milliseconds float64) error {
	if milliseconds < 0 || milliseconds > maxMilliseconds {
		return fmt.Errorf("%s is %v, expected 0 to %d", field, milliseconds, maxMilliseconds)
	}
	return nil
}

func toDuration(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// ToMilliseconds converts duration to the unit of a trace.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
