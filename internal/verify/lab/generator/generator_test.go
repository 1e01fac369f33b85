package generator

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/lab/trace"
)

func generatePeak(t *testing.T, change func(*Options)) *trace.Trace {
	t.Helper()
	options, err := GetPreset("peak")
	require.NoError(t, err)
	change(&options)
	generated, err := Generate(options)
	require.NoError(t, err)
	return generated
}

func TestSeedDeterminesTheTrace(t *testing.T) {
	generate := func(seed uint64) *trace.Trace { return generatePeak(t, func(o *Options) { o.Seed = seed }) }
	if !reflect.DeepEqual(generate(1), generate(1)) || reflect.DeepEqual(generate(1), generate(2)) {
		t.Error("expected equal traces for equal seeds only")
	}
}

func TestPeakLoadIsUnevenAndKeepsItsTaskCount(t *testing.T) {
	for seed := range uint64(3) {
		generated := generatePeak(t, func(o *Options) { o.Seed = seed })
		replicas, serviceCounts := map[string]int64{}, map[string]int{}
		taskCount, commandCount, hottest := int64(0), 0, 0
		for _, event := range generated.Events {
			if event.Replicas != nil {
				taskCount += *event.Replicas - replicas[event.Service]
				replicas[event.Service] = *event.Replicas
			} else if event.Type == trace.TypeRemove {
				taskCount -= replicas[event.Service]
			}
			if event.Phase == trace.PhaseRun && event.IsCommand() {
				commandCount++
				serviceCounts[event.Service]++
				hottest = max(hottest, serviceCounts[event.Service])
				if taskCount < 28500 || taskCount > 31500 {
					t.Fatalf("seed %d: %d tasks at %v ms, expected 30000 within 5%%", seed, taskCount, event.AtMs)
				}
			}
		}
		if workerCount := len(generated.Fleet.ListWorkers()); workerCount != 2000 || commandCount != 24000 || hottest < commandCount/10 {
			t.Errorf("seed %d: %d workers and %d commands, %d of them for the hottest service", seed, workerCount, commandCount, hottest)
		}
	}
}

func TestMixBurstAndFaults(t *testing.T) {
	generated := generatePeak(t, func(o *Options) {
		o.Mix, o.CommandRate, o.ReadRate = map[string]int{trace.TypeScale: 1}, 0, 0
		o.Burst.CommandCount, o.Faults = 3000, []string{"byzantine:leader:censor@1s"}
	})
	scaleCount := 0
	for _, event := range generated.Events {
		if event.Phase == trace.PhaseRun && event.Type == trace.TypeScale && event.AtMs < 1000 {
			scaleCount++
		}
	}
	if faults := generated.ListFaults(); scaleCount != 3000 || len(faults) != 1 || faults[0].Victim != "operator-0" {
		t.Errorf("%d scale commands in the burst, and the faults %+v", scaleCount, faults)
	}
}

func TestBulkLoadLeavesTheOtherEventsUnchanged(t *testing.T) {
	generate := func(bulk Bulk) []trace.Event {
		return generatePeak(t, func(o *Options) { o.Duration, o.Bulk = 3*time.Second, bulk }).Events
	}
	counts := map[string]int{}
	others := slices.DeleteFunc(generate(Bulk{At: time.Second, DrainWorkers: 200, DeployReplicas: 5000, FloodRate: 500}), func(event trace.Event) bool {
		if event.Operator == trace.BulkOperator {
			counts[event.Phase+" "+event.Type]++
		}
		return event.Operator == trace.BulkOperator
	})
	if expected := map[string]int{"run drain": 200, "run deploy": 1, "run scale": 1000, "setup deploy": floodServiceCount}; !maps.Equal(counts, expected) {
		t.Errorf("the bulk operator has the events %v, expected %v", counts, expected)
	}
	if !reflect.DeepEqual(others, generate(Bulk{})) {
		t.Error("the bulk load changed the events of the other operators")
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for name, change := range map[string]func(*Options){
		"no workers":    func(o *Options) { o.Workers = 0 },
		"negative rate": func(o *Options) { o.CommandRate = -1 },
		"huge rate":     func(o *Options) { o.CommandRate = 1e12 },
		"unknown type":  func(o *Options) { o.Mix = map[string]int{"reboot": 1} },
		"excess drains": func(o *Options) { o.Bulk.DrainWorkers = o.Workers + 1 },
		"empty mix":     func(o *Options) { o.Mix = nil },
		"bad victim":    func(o *Options) { o.Faults = []string{"byzantine:leader:censor:nobody"} },
		"bad target":    func(o *Options) { o.Faults = []string{"kill:manager:9@1s"} },
	} {
		options, _ := GetPreset("small")
		change(&options)
		if _, err := Generate(options); err == nil {
			t.Errorf("%s: Generate succeeded", name)
		}
	}
}

func TestRepeatedBurstsScaleDistinctServices(t *testing.T) {
	generated := generatePeak(t, func(o *Options) {
		o.CommandRate, o.ReadRate = 0, 0
		o.Burst = Burst{CommandCount: 3000, At: 15 * time.Second, Length: 750 * time.Millisecond, Interval: 15 * time.Second, IsDistinct: true}
	})
	servicesByBurst := map[int]map[string]bool{1: {}, 2: {}, 3: {}}
	for _, event := range generated.Events {
		if atMs := int(event.AtMs); event.Phase == trace.PhaseRun {
			if servicesByBurst[atMs/15000] == nil || atMs%15000 >= 750 {
				t.Fatalf("a command at %d ms is in no burst", atMs)
			}
			servicesByBurst[atMs/15000][event.Service] = true
		}
	}
	for index, services := range servicesByBurst {
		if len(services) != 3000 {
			t.Errorf("burst %d scales %d services, expected 3000", index, len(services))
		}
	}
}

func TestShapeChangesServicesAndNetwork(t *testing.T) {
	generated := generatePeak(t, func(o *Options) {
		o.Workers, o.Tasks, o.Duration = 201, 300, 0
		o.Shape = Shape{MinReplicas: 1, MaxReplicas: 4, EnvironmentBytes: 1024, RegionWeights: []int{1, 2, 3, 14}, HasRandomRoundTrips: true}
	})
	for _, event := range generated.Events {
		if event.Type == trace.TypeDeploy && (*event.Replicas > 4 || len(event.Env) != 1+1024/paddingVariableBytes) {
			t.Fatalf("%s has %d replicas and %d variables", event.Service, *event.Replicas, len(event.Env))
		}
	}
	workerCounts := map[string]int{}
	for _, group := range generated.Fleet.Workers {
		workerCounts[group.Region] += group.Count
	}
	if expected := map[string]int{"north": 11, "east": 20, "south": 30, "west": 140}; !maps.Equal(workerCounts, expected) {
		t.Errorf("the regions have %v workers, expected %v", workerCounts, expected)
	}
	roundTrips := slices.Sorted(maps.Values(generated.Fleet.RoundTripMs))
	if len(roundTrips) != 6 || roundTrips[0] < 20 || roundTrips[5] > 60 || maps.Equal(generated.Fleet.RoundTripMs, referenceRoundTripMs) {
		t.Errorf("the round trips are %v, expected 6 new values from 20 to 60", generated.Fleet.RoundTripMs)
	}
}
