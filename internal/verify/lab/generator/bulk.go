package generator

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// The services that a flood scales.
const (
	floodServiceCount = 100
	floodReplicas     = 4
)

const secretInterval = 10 * time.Second

// Bulk describes the load with which trace.BulkOperator disturbs the other operators. It is drawn after their
// events, so those are the same with and without it.
type Bulk struct {
	// At is the time of the drains and the deploy, and the start of the flood.
	At time.Duration
	// DrainWorkers is the number of random workers that are drained at once, with one command each.
	DrainWorkers int
	// DeployReplicas is the size of one new service.
	DeployReplicas int
	// FloodRate is the number of scale commands per second, until the end of the run phase.
	FloodRate float64
	// SecretCount secrets of the largest size are written at once, every secretInterval from At on.
	SecretCount int
	// PendingServiceCount services end the setup phase. Each has its own demands, and fits only on an empty worker.
	PendingServiceCount int
}

func (g *generator) addBulkLoad() {
	bulk, atMs := g.options.Bulk, trace.ToMilliseconds(g.options.Bulk.At)
	add := func(event trace.Event, phase string, atMs float64) {
		event.Operator, event.Region = trace.BulkOperator, Regions[g.options.Seed%uint64(len(Regions))]
		g.addEvent(event, phase, atMs)
	}
	deploy := func(name string, replicas int64, phase string, atMs float64) {
		add(trace.Event{Type: trace.TypeDeploy, Service: name, Image: name + ":0", Replicas: &replicas, CPUMillis: 50, MemoryMiB: 128}, phase, atMs)
	}
	const cpuDemandCount = 50
	for number := range int64(bulk.PendingServiceCount) {
		name := fmt.Sprintf("pending-%d", number)
		add(trace.Event{
			Type: trace.TypeDeploy, Service: name, Image: name + ":0", Replicas: new(int64(1)),
			CPUMillis: 1 + number%cpuDemandCount, MemoryMiB: int64(g.workers[0].MemoryMiB) - number/cpuDemandCount,
		}, trace.PhaseSetup, 0)
	}
	for _, index := range g.random.Perm(len(g.workers))[:bulk.DrainWorkers] {
		add(trace.Event{Type: trace.TypeDrain, Worker: g.workers[index].Name}, trace.PhaseRun, atMs)
	}
	if bulk.DeployReplicas > 0 {
		deploy("large", int64(bulk.DeployReplicas), trace.PhaseRun, atMs)
	}
	for at := bulk.At; at < g.options.Duration; at += secretInterval {
		for number := range bulk.SecretCount {
			name := fmt.Sprintf("bulk-%d-%d", at.Milliseconds(), number)
			add(trace.Event{Type: trace.TypeSecret, Name: name, SizeBytes: api.MaxSecretBytes}, trace.PhaseRun, trace.ToMilliseconds(at))
		}
	}
	lengthMs := max(trace.ToMilliseconds(g.options.Duration)-atMs, 0)
	times := g.drawTimes(int(bulk.FloodRate*lengthMs/1000), atMs, lengthMs)
	slices.Sort(times)
	for number, commandMs := range times {
		name := fmt.Sprintf("flood-%d", number%floodServiceCount)
		if number < floodServiceCount {
			deploy(name, floodReplicas, trace.PhaseSetup, 0)
		}
		// Each command starts or stops one task.
		add(trace.Event{Type: trace.TypeScale, Service: name, Replicas: new(int64(floodReplicas + 1 - number/floodServiceCount%2))}, trace.PhaseRun, commandMs)
	}
}
