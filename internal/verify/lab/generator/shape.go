package generator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/quorate/quorate/internal/verify/lab/trace"
)

const (
	defaultMinReplicas, defaultMaxReplicas = 5, 1000
	minRoundTripMs, maxRoundTripMs         = 20, 60
	// paddingVariableBytes is the size of the name and the value of one variable that padEnvironment adds.
	paddingVariableBytes = 128
	maxEnvironmentBytes  = 1 << 20
	// ampleMemoryMiB makes CPU the only limit of a worker that FillPercent has resized.
	ampleMemoryMiB = 1 << 24
)

// Shape varies the services and the network. Its zero value is the default workload.
type Shape struct {
	// MinReplicas and MaxReplicas bound the sizes of the services of the setup phase, except for the last one.
	MinReplicas, MaxReplicas int
	// EnvironmentBytes is added to the environment of every service.
	EnvironmentBytes int
	// RegionWeights holds the relative number of workers of each of Regions.
	RegionWeights []int
	// FillPercent, unless 0, gives all workers one size, at which the services of the setup phase ask for this share of
	// their CPU. Above 100, some tasks fit nowhere.
	FillPercent int
	// HasRandomRoundTrips replaces the reference network by one that the seed selects.
	HasRandomRoundTrips bool
}

func (s Shape) validate() error {
	if s.EnvironmentBytes < 0 || s.EnvironmentBytes > maxEnvironmentBytes {
		return fmt.Errorf("the environment has %d bytes, expected 0 to %d", s.EnvironmentBytes, maxEnvironmentBytes)
	}
	if weights := s.RegionWeights; weights != nil && (len(weights) != len(Regions) || slices.Min(weights) < 1 || slices.Max(weights) > maxGeneratedItems) {
		return fmt.Errorf("the region weights are %v, expected %d values from 1 to %d", weights, len(Regions), maxGeneratedItems)
	}
	return nil
}

// countWorkers returns the share of workerCount of the region at regionIndex. The first regions get the remainder.
func (s Shape) countWorkers(regionIndex, workerCount int) int {
	weights, totalWeight, remainder := s.RegionWeights, 0, workerCount
	if weights == nil {
		weights = slices.Repeat([]int{1}, len(Regions))
	}
	for _, weight := range weights {
		totalWeight += weight
	}
	for _, weight := range weights {
		remainder -= workerCount * weight / totalWeight
	}
	count := workerCount * weights[regionIndex] / totalWeight
	if regionIndex < remainder {
		count++
	}
	return count
}

func (s Shape) drawRoundTrips(seed uint64) map[string]float64 {
	if !s.HasRandomRoundTrips {
		return referenceRoundTripMs
	}
	random, roundTripMs := rand.New(rand.NewPCG(seed, 1)), map[string]float64{}
	for index, first := range Regions {
		for _, second := range Regions[index+1:] {
			roundTripMs[first+"-"+second] = float64(minRoundTripMs + random.IntN(maxRoundTripMs-minRoundTripMs+1))
		}
	}
	return roundTripMs
}

// resizeWorkers applies Shape.FillPercent to fleet, once the services of the setup phase exist.
func (g *generator) resizeWorkers(fleet *trace.Fleet) {
	fillPercent := int64(g.options.Shape.FillPercent)
	if fillPercent == 0 {
		return
	}
	var demandMillis int64
	for _, service := range g.services {
		demandMillis += service.replicas * service.deployment.CPUMillis
	}
	capacityMillis := 100 * demandMillis / (fillPercent * int64(len(g.workers)))
	for index := range fleet.Workers {
		group := &fleet.Workers[index]
		group.CPUMillis, group.MemoryMiB = uint32(min(max(capacityMillis, 1), math.MaxUint32)), ampleMemoryMiB
	}
}

// padEnvironment adds variables with random values, so that no two services share them.
func (g *generator) padEnvironment(environment map[string]string) {
	for offset := 0; offset < g.options.Shape.EnvironmentBytes; offset += paddingVariableBytes {
		name := fmt.Sprintf("SETTING_%d", offset/paddingVariableBytes)
		value := make([]byte, paddingVariableBytes-len(name))
		for index := range value {
			value[index] = 'a' + byte(g.random.IntN('z'-'a'+1))
		}
		environment[name] = string(value)
	}
}
