// Package simulation runs the production consensus core, node and storage under a seeded scheduler, on a simulated
// network and on disks that can lose power at any write. One seed determines a whole run.
//
// A run injects faults for up to a few simulated hours and then heals them all, except for the Byzantine manager. It checks
// safety, the freshness of reads and the use of resources throughout, and liveness at the end.
package simulation

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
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
	// NewWorkload is optional, and defaults to a ledger. All its randomness must come from random.
	NewWorkload func(genesis *certificate.Trust, random *rand.Rand) Workload
	// Trace is optional, and receives a line for each event.
	Trace io.Writer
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
}

// Run runs the schedule of seed. The error describes the first violation.
func Run(seed uint64, options Options) (report Report, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
		}
	}()
	w := newWorld(seed, options)
	if w.checksResources = true; options.isNonAdaptive {
		w.runRandomSchedule(false)
	} else {
		w.runSchedule(seed)
	}
	report = Report{Events: w.eventCount, Height: int(w.checker.highest.Height), Epochs: len(w.sets), Counts: w.counts, Peaks: w.peaks, FinalBlock: w.checker.highest.BlockHash}
	if w.violation != nil {
		err = fmt.Errorf("seed %d: %w", seed, w.violation)
	}
	return report, err
}

// world is one simulated cluster.
type world struct {
	consensustest.Scheduler
	random   *rand.Rand
	entropy  io.Reader
	trace    io.Writer
	workload Workload
	tuning   node.Tuning
	scheme   *consensustest.HashScheme

	eventCount int

	machines []*machine
	// sets lists the owners of the four indexes in each planned epoch.
	sets     [][certificate.ManagerCount]int
	network  network
	commands []Command
	checker  checker
	// faulty manager is nil if all managers are honest.
	faulty *faulty
	// adversary is nil unless it controls the faulty manager.
	adversary *adversary
	archive   archive

	// checksResources is false in the scenarios whose commands or snapshots are large.
	checksResources           bool
	executionCount, sentBytes int
	peaks                     map[string]int

	counts    map[string]int
	violation error
}

func newWorld(seed uint64, options Options) *world {
	var chachaSeed [32]byte
	binary.LittleEndian.PutUint64(chachaSeed[:], seed)
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0x51)), entropy: rand.NewChaCha8(chachaSeed), trace: options.Trace,
		scheme: &consensustest.HashScheme{}, tuning: node.DefaultTuning, counts: map[string]int{}, peaks: map[string]int{},
		archive: archive{blocks: map[certificate.Hash]*archivedBlock{}, views: map[viewKey]*archivedView{}},
		sets:    [][certificate.ManagerCount]int{consensustest.GenesisOwners},
	}
	// Every sync of the simulated disk copies the whole file.
	w.tuning.JournalBytes = 16 << 10
	if options.NewWorkload == nil {
		options.NewWorkload = newLedgerWorkload
	}
	w.workload = options.NewWorkload(consensustest.GetGenesis(), w.random)
	w.checker = newChecker(w)
	for owner := range certificate.ManagerCount {
		w.addMachine(owner, consensustest.GetGenesis()).initialize()
	}
	return w
}

func (w *world) printTrace(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.3f ms  %s\n", w.Elapsed.Seconds()*1e3, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) countEvent(kind string, subject *machine) {
	w.counts[kind]++
	w.printTrace("%s: %s", subject, kind)
}

func (w *world) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: %s", w.Elapsed, fmt.Sprintf(format, arguments...))
		w.printTrace("VIOLATION %v", w.violation)
	}
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

// runUntil runs events until condition holds, and reports whether it did within limit and without a violation.
func (w *world) runUntil(limit time.Duration, condition func() bool) bool {
	deadline := w.Elapsed + limit
	for w.violation == nil {
		if condition() {
			return true
		}
		if !w.RunNextEvent(deadline) {
			break
		}
		if w.eventCount++; w.eventCount > maxEvents+maxEventsPerSecond*int(w.Elapsed/time.Second) {
			w.reportViolation("the run has %d events", w.eventCount)
		}
	}
	return false
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }
