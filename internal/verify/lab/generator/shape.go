package generator

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	defaultMinReplicas, defaultMaxReplicas = 5, 1000
	minRoundTripMs, maxRoundTripMs         = 20, 60
	// paddingVariableBytes is the size of the name and the value of one variable that padEnvironment adds.
	paddingVariableBytes = 128
	maxEnvironmentBytes  = 1 << 20
)

// Shape varies the services and the network. Its zero value is the default workload.
type Shape struct {
	// MinReplicas and MaxReplicas bound the sizes of the services of the setup phase, except for the last one.
	MinReplicas, MaxReplicas int
	// EnvironmentBytes is added to the environment of every service.
	EnvironmentBytes int
	// RegionWeights holds the relative number of workers of each of Regions.
	RegionWeights []int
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
