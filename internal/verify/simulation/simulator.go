package simulation

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
)

// simulator is one simulated cluster.
type simulator struct {
	consensustest.Scheduler
	source   *rand.PCG
	random   *rand.Rand
	entropy  io.Reader
	trace    io.Writer
	workload Workload
	tuning   node.Tuning
	scheme   *consensustest.HashScheme

	eventCount int
	// branches holds those that the run has not taken yet. onBranch is optional, and gives the faults a new start at each.
	branches []Branch
	onBranch func()
	// states holds the keys of knownStates in the order of their first appearance.
	states        []reachedState
	knownStates   map[state]bool
	recordsStates bool

	machines []*machine
	// sets lists the owners of the four indexes in each planned epoch.
	sets     [][certificate.ManagerCount]int
	network  network
	commands []Command
	// timedCommands holds those of commands whose latency is bounded, from the oldest that is not applied everywhere.
	timedCommands []timedCommand
	checker       checker
	// byzantine is nil if all managers are honest.
	byzantine *byzantineManager
	// adversary is nil unless it controls the faulty manager.
	adversary *adversary
	archive   archive
	// transfers is nil unless the faulty manager is the only fault.
	transfers *transferChecker
	// panics is nil unless executions may panic now.
	panics *panicInjector
	// work is nil unless Options.MeasuresWork is set.
	work *workChecker

	// checksResources is false in the scenarios whose commands or snapshots are large.
	checksResources           bool
	executionCount, sentBytes int
	peaks                     map[string]int

	counts    map[string]int
	violation error
}

func newSimulator(seed uint64, options Options) *simulator {
	var chachaSeed [32]byte
	binary.LittleEndian.PutUint64(chachaSeed[:], seed)
	source := rand.NewPCG(seed, 0x51)
	sim := &simulator{
		source: source, branches: options.Branches, knownStates: map[state]bool{}, recordsStates: options.recordsStates,
		random: rand.New(source), entropy: rand.NewChaCha8(chachaSeed), trace: options.Trace,
		scheme: &consensustest.HashScheme{}, tuning: node.DefaultTuning, counts: map[string]int{}, peaks: map[string]int{},
		archive: archive{blocks: map[certificate.Hash]*archivedBlock{}, views: map[viewKey]*archivedView{}},
		sets:    [][certificate.ManagerCount]int{consensustest.GenesisOwners},
	}
	if options.MeasuresWork {
		sim.work = &workChecker{simulator: sim}
	}
	if options.ExecutesInBackground {
		sim.tuning.BackgroundExecutionBytes = 1
	}
	sim.OnAdvance = options.SetClock
	// Every sync of the simulated disk copies the whole file.
	sim.tuning.JournalBytes = 16 << 10
	if options.NewWorkload == nil {
		options.NewWorkload = newLedgerWorkload
	}
	sim.workload = options.NewWorkload(consensustest.GetGenesis(), sim.random)
	sim.checker = newChecker(sim)
	for owner := range certificate.ManagerCount {
		sim.addMachine(owner, consensustest.GetGenesis()).initializeDisk()
	}
	return sim
}

func (sim *simulator) printTrace(format string, arguments ...any) {
	if sim.trace != nil {
		fmt.Fprintf(sim.trace, "%10.3f ms  %s\n", sim.Elapsed.Seconds()*1e3, fmt.Sprintf(format, arguments...))
	}
}

func (sim *simulator) countEvent(kind string, subject *machine) {
	sim.counts[kind]++
	sim.printTrace("%s: %s", subject, kind)
}

func (sim *simulator) reportViolation(format string, arguments ...any) {
	if sim.violation == nil {
		sim.violation = fmt.Errorf("at %v: %s", sim.Elapsed, fmt.Sprintf(format, arguments...))
		sim.printTrace("VIOLATION %v", sim.violation)
	}
}

func (sim *simulator) drawChance(probability float64) bool { return sim.random.Float64() < probability }

func (sim *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(sim.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](sim *simulator, choices ...T) T {
	return choices[sim.random.IntN(len(choices))]
}

// runUntil runs events until condition holds, and reports whether it did within limit and without a violation.
func (sim *simulator) runUntil(limit time.Duration, condition func() bool) bool {
	deadline := sim.Elapsed + limit
	for sim.violation == nil {
		if condition() {
			return true
		}
		if !sim.RunNextEvent(deadline) {
			break
		}
		if sim.eventCount++; sim.eventCount > maxEvents+maxEventsPerSecond*int(sim.Elapsed/time.Second) {
			sim.reportViolation("the run has %d events", sim.eventCount)
		}
		sim.takeBranch()
	}
	return false
}

func (sim *simulator) runFor(duration time.Duration) {
	sim.runUntil(duration, func() bool { return false })
}
