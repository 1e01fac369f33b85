// Package component holds what every process of a run needs (history, clock, faults, emulated links, profiles),
// and the two components that run the product's servers: the manager and the fleet.
//
// A component takes instructions only from its flags and, if it is supervised, from its standard input.
package component

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/netem"
	"github.com/quorate/quorate/internal/verify/lab/plan"
)

const (
	// sampleInterval is the longest time between two history.Sample records.
	sampleInterval = history.SampleInterval
	// sharedHeapGCPercent is GOGC for the components that are not managers.
	sharedHeapGCPercent = 400
)

// Options holds the settings that every component has.
type Options struct {
	PlanDirectory   string
	OutputDirectory string
	// IsSupervised makes the component read Conditions from its standard input, and end when that is closed.
	IsSupervised bool
	// Faults are in the syntax of trace.ParseFault. The component applies them to itself.
	Faults []string
	// Profile writes CPU profiles of the setup and of the run phase, and a heap profile, next to the history.
	Profile  bool
	LogLevel slog.Level
}

// Process is a running component.
type Process struct {
	Options
	Plan    *plan.Plan
	History *history.Writer
	Logger  *slog.Logger

	emulator netem.Emulator
	// recordsMilestones is read while streams hold their locks, for which a watcher may wait.
	recordsMilestones atomic.Bool

	// mutex guards the remaining fields, and is held while watchers run.
	mutex      sync.Mutex
	conditions Conditions
	watchers   []func(*Conditions)
	links      map[linkKey]*netem.Link
}

// Identity identifies a component.
type Identity struct {
	Kind history.Kind
	// Name names the component's files.
	Name         string
	ManagerIndex int
}

// Run calls body with a Process, and records its failure. The end of ctx is not a failure.
func Run(ctx context.Context, options Options, identity Identity, body func(context.Context, *Process) error) (err error) {
	p := &Process{Options: options, links: map[linkKey]*netem.Link{}}
	p.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: options.LogLevel}))
	if p.Plan, err = plan.Load(options.PlanDirectory); err != nil {
		return err
	}
	faults, err := p.parseFaults(identity.Kind)
	if err != nil {
		return err
	}
	p.History, err = history.Create(options.OutputDirectory, p.Plan.Trust.ClusterID(), identity.Kind, identity.Name, identity.ManagerIndex)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			p.History.Append(history.Record{Failure: err.Error()})
		}
		err = errors.Join(err, p.History.Close())
	}()
	defer p.emulator.Close()
	p.Watch(func(c *Conditions) { p.recordsMilestones.Store(p.Plan.RecordsPhases && c.RunStart != 0) })

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.IsSupervised {
		if err := p.followSupervisor(cancel); err != nil {
			return err
		}
	}
	for id, fault := range faults {
		background.Go(func() { p.applyOwnFault(ctx, id, fault) })
	}
	if p.Plan.ClockAddress != "" {
		background.Go(func() { p.probeClock(ctx) })
	}
	if options.Profile {
		background.Go(func() {
			if err := p.writeProfiles(ctx); err != nil {
				p.Logger.Error("profiling failed", "error", err)
			}
		})
	}
	if identity.Kind != history.KindManager {
		// A collection delays all the agents or clients of a process at once, which separate machines would not see.
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(sharedHeapGCPercent)
		}
		background.Go(func() {
			for ok := true; ok; ok = wait.Sleep(ctx, sampleInterval) == nil {
				p.History.Append(history.Record{Sample: sampleResources()})
			}
		})
	}
	if err := body(ctx, p); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	return nil
}

func (p *Process) probeClock(ctx context.Context) {
	err := clock.Probe(ctx, p.Plan.ClockAddress,
		func(sample clock.Sample) { p.History.Append(history.Record{Clock: &sample}) },
		func(start clock.Time) { p.SetRunStart(start) })
	if err != nil {
		p.Logger.Error("the clock offset cannot be measured", "address", p.Plan.ClockAddress, "error", err)
	}
}

func sampleResources() *history.Sample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return &history.Sample{CPUMicros: (usage.Utime.Nano() + usage.Stime.Nano()) / 1000, PeakRSSKiB: readPeakRSS()}
}

// readPeakRSS returns VmHWM in KiB. The peak that getrusage reports includes that of the parent before exec.
func readPeakRSS() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus() // After an error the sample has no peak.
	return int64(status.VmHWM >> 10)
}

// writeCPUProfile profiles the CPU until isOver holds or ctx ends.
func (p *Process) writeCPUProfile(ctx context.Context, path string, isOver func(*Conditions) bool) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	_ = p.Wait(ctx, isOver)
	return nil
}

// writeProfiles profiles the CPU before the run phase, and from then on until the supervisor or ctx ends it.
func (p *Process) writeProfiles(ctx context.Context) error {
	prefix := strings.TrimSuffix(p.History.Path, "history")
	if p.GetRunStart() == 0 {
		if err := p.writeCPUProfile(ctx, prefix+"setup.pprof", func(c *Conditions) bool { return c.RunStart != 0 }); err != nil || ctx.Err() != nil {
			return err
		}
	}
	if err := p.writeCPUProfile(ctx, prefix+"cpu.pprof", func(c *Conditions) bool { return c.AreFaultsOver }); err != nil {
		return err
	}
	heapFile, err := os.Create(prefix + "heap.pprof")
	if err != nil {
		return err
	}
	defer heapFile.Close()
	runtime.GC()
	return pprof.WriteHeapProfile(heapFile)
}
