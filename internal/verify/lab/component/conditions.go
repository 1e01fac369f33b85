package component

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Conditions is the state of the run. A supervisor sends all of it, as one line of JSON, after every change.
type Conditions struct {
	// RunStart is the start of the run phase, or 0 until it is known.
	RunStart clock.Time
	// Faults holds the faults in force, oldest first.
	Faults []history.Fault
	// SpareIndexes maps the number of each spare manager that is in use to its index in the set.
	SpareIndexes map[int]int
	// Members holds the number of the manager at each index. A fault that names an index affects only that manager.
	Members [certificate.ManagerCount]int
	// StatusRequest rises when the supervisor needs a Notification from every manager.
	StatusRequest int
	// AreFaultsOver lets the replay wait for convergence.
	AreFaultsOver bool
}

// HasFault reports whether a fault with action affects endpoint.
func (c *Conditions) HasFault(action string, endpoint trace.Endpoint) bool {
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		return fault.Action == action && fault.Target.Contains(endpoint)
	})
}

// resolveManager turns the manager number in endpoint into its index, or into -1 if it is not a member.
func (c *Conditions) resolveManager(endpoint trace.Endpoint) trace.Endpoint {
	if endpoint.IsManager {
		endpoint.Manager = slices.Index(c.Members[:], endpoint.Manager)
	}
	return endpoint
}

// IsPartitioned reports whether a partition separates two endpoints, which hold manager numbers, not indexes.
func (c *Conditions) IsPartitioned(from, to trace.Endpoint) bool {
	from, to = c.resolveManager(from), c.resolveManager(to)
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		return fault.Action == trace.ActionPartition && fault.Target.Contains(from) != fault.Target.Contains(to)
	})
}

// RemoveFault ends the fault with id.
func (c *Conditions) RemoveFault(id int) {
	c.Faults = slices.DeleteFunc(c.Faults, func(fault history.Fault) bool { return fault.ID == id })
}

// Notification is a line of JSON on the standard output of a supervised component.
type Notification struct {
	// Stage comes from the replay.
	Stage history.Stage
	// The remaining fields come from a manager, in response to Conditions.StatusRequest.
	StatusRequest int
	View          uint64
	IsReady       bool
}

// Notify sends notification to the supervisor, if there is one.
func (p *Process) Notify(notification Notification) {
	if p.IsSupervised {
		_ = json.NewEncoder(os.Stdout).Encode(notification) // The end of standard input shows a lost supervisor.
	}
}

// Watch calls watcher now and after every change of the conditions. It must not block or keep its argument.
func (p *Process) Watch(watcher func(*Conditions)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watchers = append(p.watchers, watcher)
	watcher(&p.conditions)
}

// Wait blocks until the conditions satisfy isSatisfied or ctx ends.
func (p *Process) Wait(ctx context.Context, isSatisfied func(*Conditions) bool) error {
	satisfied := make(chan struct{})
	signal := sync.OnceFunc(func() { close(satisfied) })
	p.Watch(func(c *Conditions) {
		if isSatisfied(c) {
			signal()
		}
	})
	select {
	case <-satisfied:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetRunStart returns the start of the run phase, or 0 if it is not known yet.
func (p *Process) GetRunStart() clock.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.conditions.RunStart
}

// SetRunStart fixes the start of the run phase, unless it is known already.
func (p *Process) SetRunStart(start clock.Time) {
	p.update(func(c *Conditions) {
		if c.RunStart == 0 {
			c.RunStart = start
		}
	})
}

func (p *Process) update(change func(*Conditions)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change(&p.conditions)
	for key, link := range p.links {
		link.SetBlocked(p.isBlocked(key))
	}
	for _, watcher := range p.watchers {
		watcher(&p.conditions)
	}
}

// followSupervisor applies the first line of standard input before it returns, and the others in the background.
func (p *Process) followSupervisor(onEnd func()) error {
	decoder := json.NewDecoder(os.Stdin)
	applyNext := func() error {
		var next Conditions
		if err := decoder.Decode(&next); err != nil {
			return fmt.Errorf("reading the supervisor's conditions: %w", err)
		}
		p.update(func(c *Conditions) { *c = next })
		return nil
	}
	if err := applyNext(); err != nil {
		return err
	}
	go func() {
		defer onEnd()
		for err := error(nil); err == nil; {
			err = applyNext()
		}
	}()
	return nil
}

// parseFaults accepts the faults that a component of kind can apply without help.
func (p *Process) parseFaults(kind history.Kind) ([]trace.Event, error) {
	actions := map[history.Kind][]string{
		history.KindManager: {trace.ActionByzantine},
		history.KindFleet:   {trace.ActionCrashTasks},
	}[kind]
	var faults []trace.Event
	for _, text := range p.Faults {
		fault, err := trace.ParseFault(text)
		if err != nil {
			return nil, err
		}
		if fault.Behavior == trace.BehaviorCensor && fault.Victim == "" && len(p.Plan.Operators) > 0 {
			fault.Victim = p.Plan.Operators[0]
		}
		err = fault.Validate(&p.Plan.Fleet, p.Plan.Fleet.IndexWorkers())
		if _, isKnown := p.Plan.ResolveCensorTarget(fault.Victim); err == nil && !isKnown {
			err = fault.CheckCensorTarget(p.Plan.Operators)
		}
		if err != nil {
			return nil, fmt.Errorf("fault %q: %w", text, err)
		}
		if !slices.Contains(actions, fault.Action) || fault.Target.ResolveView(0) != fault.Target {
			return nil, fmt.Errorf("fault %q: a %s component applies only the actions %q, and needs a fixed target", text, kind, actions)
		}
		if fault.Phase == trace.PhaseRun && p.Plan.ClockAddress == "" {
			return nil, fmt.Errorf("fault %q has a start time, which needs a plan with a clock address", text)
		}
		faults = append(faults, fault)
	}
	return faults, nil
}

// applyOwnFault keeps event in force for its part of the run. A component that restarts resumes the schedule.
func (p *Process) applyOwnFault(ctx context.Context, id int, event trace.Event) {
	start := clock.Now()
	if event.Phase == trace.PhaseRun {
		if p.Wait(ctx, func(c *Conditions) bool { return c.RunStart != 0 }) != nil {
			return
		}
		start = p.GetRunStart().Add(event.At())
	}
	end := clock.Never
	if event.DurationMs != 0 {
		end = start.Add(event.Duration())
	}
	if wait.Sleep(ctx, start.Sub(clock.Now())) != nil || end < clock.Now() {
		return
	}
	fault := history.Fault{ID: id, Fault: event.Fault}
	p.History.Append(history.Record{Fault: &fault})
	p.update(func(c *Conditions) { c.Faults = append(c.Faults, fault) })
	if wait.Sleep(ctx, end.Sub(clock.Now())) == nil {
		p.update(func(c *Conditions) { c.RemoveFault(id) })
		p.History.Append(history.Record{Fault: &history.Fault{ID: id, IsEnd: true}})
	}
}
