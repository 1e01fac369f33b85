// Package generator creates seeded, uneven workload traces: Poisson arrivals, Zipf-distributed choices of
// service and operator, and Pareto-distributed service sizes and scale steps.
package generator

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Regions holds the regions of every generated fleet.
var Regions = []string{"north", "east", "south", "west"}

var (
	commandTypes = []string{trace.TypeScale, trace.TypeDeploy, trace.TypeRemove, trace.TypeDrain}
	// referenceRoundTripMs is the reference network.
	referenceRoundTripMs = map[string]float64{
		"north-east": 20, "north-south": 40, "north-west": 60, "east-south": 30, "east-west": 50, "south-west": 35,
	}
)

const secretCount = 8

// service is the generator's view of a service.
type service struct {
	// deployment is the event that would recreate the service at its nominal size.
	deployment trace.Event
	replicas   int64
	revision   int
}

type generator struct {
	options        Options
	random         *rand.Rand
	workers        []trace.Worker
	services       []service
	chooseService  func() int
	chooseOperator func() int
	// Removals and drains that have not been undone, oldest first.
	removed, drained []trace.Event
	jobCount         int
	events           []trace.Event
}

// Generate returns the trace that options describes. Equal options give equal traces.
func Generate(options Options) (*trace.Trace, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	fleet := buildFleet(options)
	g := &generator{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), workers: fleet.ListWorkers()}
	g.chooseOperator = g.newZipf(options.Operators)
	g.addSetup()
	g.resizeWorkers(&fleet)
	g.chooseService = g.newZipf(len(g.services))

	seconds := options.Duration.Seconds()
	times := g.drawTimes(int(options.CommandRate*seconds), 0, seconds*1000)
	arrivals := g.drawBursts()
	for _, atMs := range times {
		arrivals = append(arrivals, arrival{atMs, g.drawCommand})
	}
	slices.SortStableFunc(arrivals, func(left, right arrival) int { return cmp.Compare(left.atMs, right.atMs) })
	for _, next := range arrivals {
		g.addEvent(next.drawCommand(), trace.PhaseRun, next.atMs)
	}
	for _, atMs := range g.drawTimes(int(options.ReadRate*seconds), 0, seconds*1000) {
		name := g.services[g.chooseService()].deployment.Service
		g.addEvent(trace.Event{Type: trace.TypeRead, Service: name}, trace.PhaseRun, atMs)
	}
	g.addBulkLoad()
	g.addWriters()
	g.applyServiceOptions(&fleet)
	for _, text := range options.Faults {
		fault, err := trace.ParseFault(text)
		if err != nil {
			return nil, err
		}
		if fault.Behavior == trace.BehaviorCensor && fault.Victim == "" {
			fault.Victim = formatOperator(0)
		} else if fault.Victim != "" {
			if err := fault.CheckCensorTarget((&trace.Trace{Events: g.events}).ListOperators()); err != nil {
				return nil, err
			}
		}
		g.events = append(g.events, fault)
	}
	return trace.New(fleet, g.events)
}

func formatOperator(index int) string { return fmt.Sprintf("operator-%d", index) }

// buildFleet gives each region its share of the workers: 3 in 5 large with SSDs, the rest small with disks.
func buildFleet(options Options) trace.Fleet {
	fleet := trace.Fleet{Type: trace.TypeFleet, Name: options.Name, Regions: Regions, RoundTripMs: options.Shape.drawRoundTrips(options.Seed)}
	for i, region := range Regions {
		count := options.Shape.countWorkers(i, options.Workers)
		smallCount := count * 2 / 5
		fleet.Workers = append(fleet.Workers,
			trace.WorkerGroup{Count: count - smallCount, Region: region, CPUMillis: 32000, MemoryMiB: 131072, Labels: map[string]string{"disk": "ssd"}},
			trace.WorkerGroup{Count: smallCount, Region: region, CPUMillis: 16000, MemoryMiB: 65536, Labels: map[string]string{"disk": "hdd"}})
	}
	return fleet
}

// newZipf returns a function that draws an index below count, with probability roughly 1/(index+1).
func (g *generator) newZipf(count int) func() int {
	zipf := rand.NewZipf(g.random, 1.05, 1, uint64(count-1))
	return func() int { return int(zipf.Uint64()) }
}

func (g *generator) drawPareto(minimum, shape float64, maximum int64) int64 {
	return int64(min(minimum/math.Pow(1-g.random.Float64(), 1/shape), float64(maximum)))
}

// drawTimes returns count uniform times with microsecond resolution. Sorted, they are Poisson arrivals.
func (g *generator) drawTimes(count int, startMs, lengthMs float64) []float64 {
	times := make([]float64, count)
	for i := range times {
		times[i] = math.Floor((startMs+g.random.Float64()*lengthMs)*1000) / 1000
	}
	return times
}

// assignOperator gives event an operator, and that operator's region, unless it has one.
func (g *generator) assignOperator(event trace.Event) trace.Event {
	if event.Operator == "" {
		index := g.chooseOperator()
		// The seed moves the busiest operator between the regions.
		event.Operator, event.Region = formatOperator(index), Regions[(uint64(index)+g.options.Seed)%uint64(len(Regions))]
	}
	return event
}

func (g *generator) addEvent(event trace.Event, phase string, atMs float64) {
	event.Phase, event.AtMs = phase, atMs
	g.events = append(g.events, g.assignOperator(event))
}

func (g *generator) addSetup() {
	for i := range secretCount {
		g.addEvent(trace.Event{Type: trace.TypeSecret, Name: fmt.Sprintf("secret-%d", i), SizeBytes: 32 << i}, trace.PhaseSetup, 0)
	}
	smallest := cmp.Or(g.options.Shape.MinReplicas, defaultMinReplicas)
	largest := int64(cmp.Or(g.options.Shape.MaxReplicas, max(min(max(g.options.Tasks/10, 1), defaultMaxReplicas), g.options.Shape.MinReplicas)))
	for remaining := int64(g.options.Tasks); remaining > 0; {
		replicas := min(g.drawPareto(float64(smallest), 1.2, largest), remaining)
		remaining -= replicas
		g.addService(replicas)
	}
	for g.options.Burst.IsDistinct && len(g.services) < g.options.Burst.CommandCount {
		g.addService(1)
	}
}

func (g *generator) addService(replicas int64) {
	deployment := g.drawDeployment(fmt.Sprintf("service-%d", len(g.services)), replicas)
	g.services = append(g.services, service{deployment: deployment, replicas: replicas})
	g.addEvent(deployment, trace.PhaseSetup, 0)
}

func (g *generator) drawDeployment(name string, replicas int64) trace.Event {
	size := int64(1) << g.random.IntN(4)
	event := trace.Event{
		Type: trace.TypeDeploy, Service: name, Image: name + ":0", Replicas: &replicas,
		CPUMillis: 100 * size, MemoryMiB: 256 * size, Env: map[string]string{"SERVICE": name},
	}
	g.padEnvironment(event.Env)
	if networkSize := g.options.ServicesPerNetwork; networkSize > 0 {
		event.Networks = []string{fmt.Sprintf("network-%d", (len(g.services)+g.jobCount)/networkSize), "shared"}
		event.Env[trace.LookupVariable] = "service-0"
	}
	switch g.random.IntN(10) {
	case 0:
		event.Constraints = []string{"node.labels.disk==ssd"}
	case 1:
		event.Constraints = []string{"node.region!=" + Regions[g.random.IntN(len(Regions))]}
	}
	if g.random.IntN(20) == 0 {
		event.Secrets = []string{fmt.Sprintf("secret-%d", g.random.IntN(secretCount))}
	}
	// A large service is updated in at most about 20 batches, and one small service in 10 all at once.
	if replicas > 20 {
		event.UpdateParallelism = new((replicas + 19) / 20)
	} else if g.random.IntN(10) == 0 {
		event.UpdateParallelism = new(int64(0))
	}
	return event
}

func (g *generator) drawCommand() trace.Event {
	total := 0
	for _, weight := range g.options.Mix {
		total += weight
	}
	draw := g.random.IntN(total)
	for i, create := range []func() trace.Event{g.drawScale, g.drawUpdate, g.drawJob, g.drawDrain} {
		if draw -= g.options.Mix[commandTypes[i]]; draw < 0 {
			return create()
		}
	}
	panic("generator: the draw exceeds the sum of the weights")
}

func (g *generator) drawScale() trace.Event { return g.drawScaleOf(g.chooseService()) }

// drawScaleOf steps the service at index towards or past its nominal size, so that the task count does not drift.
func (g *generator) drawScaleOf(index int) trace.Event {
	chosen := &g.services[index]
	nominal := *chosen.deployment.Replicas
	step := g.drawPareto(1, 1.5, max(nominal/2, 1))
	if chosen.replicas > nominal || chosen.replicas == nominal && g.random.IntN(2) == 0 {
		step = -step
	}
	chosen.replicas += step
	return trace.Event{Type: trace.TypeScale, Service: chosen.deployment.Service, Replicas: new(chosen.replicas)}
}

// drawUpdate starts a rolling update.
func (g *generator) drawUpdate() trace.Event {
	chosen := &g.services[g.chooseService()]
	chosen.revision++
	event := chosen.deployment
	event.Image, event.Replicas = fmt.Sprintf("%s:%d", event.Service, chosen.revision), new(chosen.replicas)
	return event
}

// drawJob creates a short-lived service or removes the oldest one.
func (g *generator) drawJob() trace.Event {
	return g.drawPairedEvent(&g.removed, max(len(g.services)/200, 1), func() (do, undo trace.Event) {
		g.jobCount++
		do = g.drawDeployment(fmt.Sprintf("job-%d", g.jobCount), g.drawPareto(2, 1.2, int64(min(max(g.options.Tasks/100, 1), 300))))
		return do, trace.Event{Type: trace.TypeRemove, Service: do.Service}
	})
}

// drawDrain drains a worker or activates the one that has been drained longest.
func (g *generator) drawDrain() trace.Event {
	return g.drawPairedEvent(&g.drained, max(len(g.workers)/100, 1), func() (do, undo trace.Event) {
		name := g.workers[g.random.IntN(len(g.workers))].Name
		return trace.Event{Type: trace.TypeDrain, Worker: name}, trace.Event{Type: trace.TypeActivate, Worker: name}
	})
}

// drawPairedEvent returns the oldest undo event in queue once that holds limit events, and otherwise a new do event.
// One client sends both events of a pair, so they apply in order.
func (g *generator) drawPairedEvent(queue *[]trace.Event, limit int, createPair func() (do, undo trace.Event)) trace.Event {
	if len(*queue) >= limit {
		undo := (*queue)[0]
		*queue = (*queue)[1:]
		return undo
	}
	do, undo := createPair()
	do = g.assignOperator(do)
	undo.Operator, undo.Region = do.Operator, do.Region
	*queue = append(*queue, undo)
	return do
}
