// Package simulation runs the production consensus core, node and storage under a seeded scheduler, on a simulated
// network and on disks that can lose power at any write. One seed determines a whole run.
//
// A run injects faults for up to a few simulated hours and then heals them all, except for the Byzantine manager. It
// checks safety, the freshness of reads and the use of resources throughout, and liveness at the end.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/quorate/quorate/certificate"
)

const (
	// livenessBound is the time after healing within which every honest manager applies every command.
	livenessBound = 10 * time.Second
	// maxEvents ends a run that spins without advancing the clock.
	maxEvents = 5_000_000
	// maxEventsPerSecond is what each simulated second adds to maxEvents.
	maxEventsPerSecond = 20_000
)

// Options configures Run.
type Options struct {
	// ExecutesInBackground makes the managers execute every block with a payload beside their event loops.
	ExecutesInBackground bool
	// NewWorkload is optional, and defaults to a ledger. All its randomness must come from random.
	NewWorkload func(genesis *certificate.Trust, random *rand.Rand) Workload
	// Trace is optional, and receives a line for each event.
	Trace io.Writer
	// SetClock is optional, and is called whenever the time advances. It serves an application that reads the clock.
	SetClock func(now time.Time)
	// IsComposed selects the schedule in which the faulty manager composes arbitrary messages, whatever the seed. It
	// reaches the limits on blocks only with the build tag smalllimits.
	IsComposed bool
	// isPaced makes that manager release its messages slowly, between rare commands.
	isPaced bool
	// MeasuresWork bounds the work for each peer's messages in that schedule. Nothing else may run in the process.
	MeasuresWork bool
	// IsForked selects the schedule in which the faulty leader runs several valid forks, whatever the seed.
	IsForked bool
	// injectsPanics adds panics of executions to the random schedules.
	injectsPanics bool
	// Branches is optional. Search draws them.
	Branches []Branch
	// recordsStates fills Report.states.
	recordsStates bool
	// isNonAdaptive selects the schedule without the adversary, whatever the seed.
	isNonAdaptive bool
}

// Report summarizes a run. Equal seeds give equal reports.
type Report struct {
	Events, Height, Epochs int
	// Counts holds how often each kind of fault or recovery occurred.
	Counts map[string]int
	// Peaks holds the highest use of each bounded resource by an honest manager.
	Peaks map[string]int
	// FinalBlock is the hash of the highest final block.
	FinalBlock certificate.Hash
	states     []reachedState
}

// addRun adds the events, the height and the counts of other, and keeps the higher of each peak.
func (r *Report) addRun(other Report) {
	r.Events += other.Events
	r.Height += other.Height
	for kind, count := range other.Counts {
		r.Counts[kind] += count
	}
	for resource, peak := range other.Peaks {
		r.Peaks[resource] = max(r.Peaks[resource], peak)
	}
}

// Run runs the schedule of seed. The error describes the first violation.
func Run(seed uint64, options Options) (report Report, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
		}
	}()
	sim := newSimulator(seed, options)
	sim.checksResources = true
	if options.injectsPanics {
		sim.drawPanics()
	}
	switch {
	case options.IsComposed:
		sim.runComposedSchedule(options.isPaced)
	case options.IsForked:
		sim.runForkedSchedule()
	case options.isNonAdaptive:
		sim.runRandomSchedule(false)
	default:
		sim.runSchedule(seed)
	}
	report = Report{
		Events: sim.eventCount, Height: int(sim.checker.highest.Height), Epochs: len(sim.sets), Counts: sim.counts, Peaks: sim.peaks,
		FinalBlock: sim.checker.highest.BlockHash, states: sim.states,
	}
	if sim.violation != nil {
		err = fmt.Errorf("seed %d: %w", seed, sim.violation)
	}
	return report, err
}
