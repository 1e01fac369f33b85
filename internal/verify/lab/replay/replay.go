// Package replay is the component that sends a trace's commands and reads through the public client.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Load holds the choices about the load and its record.
type Load struct {
	// ClosedLoopClients, if not 0, replaces the schedule of the commands: each of that many clients sends the
	// trace's next command as soon as its last one has a response, until the time of the trace's last event.
	ClosedLoopClients int
	// IdleDuration is how long the cluster is left alone after it has converged.
	IdleDuration time.Duration
	// ReceiptInterval keeps the receipts of the heights that are multiples of it.
	ReceiptInterval uint64
}

// Options configures a replay component.
type Options struct {
	component.Options
	Load
	// Region, if set, restricts the run phase to that region's clients. The component without a region, or with the
	// first one, is the primary: it enrols the keys, runs the setup phase, serves the reference time
	// and reads the final state.
	Region string
	// ClockListenAddress defaults to the plan's clock address.
	ClockListenAddress string
}

// Validate checks the load's numbers.
func (l *Load) Validate() error {
	if l.ReceiptInterval == 0 || l.ClosedLoopClients < 0 || l.IdleDuration < 0 {
		return fmt.Errorf("the receipt interval (%d) must be positive, and the closed-loop clients (%d) and the idle duration (%v) not negative",
			l.ReceiptInterval, l.ClosedLoopClients, l.IdleDuration)
	}
	return nil
}

type replay struct {
	*component.Process
	options   Options
	workload  *trace.Trace
	isPrimary bool
	// admin is nil unless the component is the primary.
	admin *client.Client

	// sessions holds the clients of the trace. allClients adds those of a closed loop,
	// and firstClients holds the client with which each of them starts.
	clients      map[clientKey]*traceClient
	allClients   []*traceClient
	firstClients []*client.Client
	clientCount  atomic.Int64
	// requests counts the commands and reads that await an outcome.
	requests sync.WaitGroup
	recorder outcomeRecorder
}

// Run replays the plan's trace.
func Run(ctx context.Context, options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	identity := component.Identity{Kind: history.KindReplay, Name: "replay"}
	if options.Region != "" {
		identity.Name += "-" + url.PathEscape(options.Region)
	}
	return component.Run(ctx, options.Options, identity, func(ctx context.Context, p *component.Process) error {
		regions := p.Plan.Fleet.Regions
		if options.Region != "" && (!slices.Contains(regions, options.Region) || p.Plan.ClockAddress == "") {
			return fmt.Errorf("region %q must be one of %q, in a plan with a clock address", options.Region, regions)
		}
		workload, err := p.Plan.LoadTrace()
		if err != nil {
			return err
		}
		r := &replay{
			Process: p, options: options, workload: workload, clients: map[clientKey]*traceClient{},
			isPrimary: cmp.Or(options.Region, regions[0]) == regions[0],
			recorder:  outcomeRecorder{history: p.History, receiptInterval: options.ReceiptInterval, checkpoints: map[history.ID]bool{}},
		}
		return r.run(ctx)
	})
}

func (r *replay) run(ctx context.Context) (err error) {
	if r.isPrimary {
		if r.Plan.ClockAddress != "" {
			connection, err := net.ListenPacket("udp", cmp.Or(r.options.ClockListenAddress, r.Plan.ClockAddress))
			if err != nil {
				return err
			}
			defer connection.Close()
			go clock.ServeReference(connection, r.GetRunStart)
		}
		if r.admin, err = DialAdmin(ctx, r.Plan, r.History); err != nil {
			return err
		}
		defer r.admin.Close()
		if err := r.enrolKeys(ctx); err != nil {
			return fmt.Errorf("enrolment: %w", err)
		}
		r.reachStage(history.StageEnrolled, clock.Now())
	}

	// Ending requestContext resolves every outstanding request, which is then recorded.
	requestContext, endRequests := context.WithCancel(ctx)
	defer r.requests.Wait()
	defer endRequests()
	defer r.closeClients()
	closedLoop, err := r.openClients(requestContext)
	if err != nil {
		return err
	}
	if r.isPrimary {
		if err := r.runSetup(requestContext); err != nil {
			return fmt.Errorf("setup: %w", err)
		}
		r.reachStage(history.StageReady, clock.Now())
		if !r.IsSupervised {
			r.SetRunStart(clock.Now().Add(startDelay))
		}
	}
	if err := r.Wait(ctx, func(c *component.Conditions) bool { return c.RunStart != 0 }); err != nil {
		return err
	}
	if err := r.runPhase(requestContext, closedLoop); err != nil {
		return err
	}
	if r.IsSupervised {
		if err := r.Wait(ctx, func(c *component.Conditions) bool { return c.AreFaultsOver }); err != nil {
			return err
		}
	}
	timeout := time.AfterFunc(outcomeTimeout, endRequests)
	r.requests.Wait()
	timeout.Stop()
	if !r.isPrimary {
		return nil
	}
	return r.finish(ctx)
}

func (r *replay) reachStage(stage history.Stage, at clock.Time) {
	r.History.Append(history.Record{Time: at, Stage: stage})
	r.Notify(component.Notification{Stage: stage})
	if !r.IsSupervised {
		fmt.Printf("%s at unix_ms %d\n", stage, time.Now().Add(at.Sub(clock.Now())).UnixMilli())
	}
}

// isOwnEvent reports whether this component sends event.
func (r *replay) isOwnEvent(event *trace.Event) bool {
	if event.IsFault() {
		return false
	}
	if event.Phase == trace.PhaseSetup {
		return r.isPrimary
	}
	return r.options.Region == "" || event.Region == r.options.Region
}

// runPhase hands each event of the run phase to its session when it is due.
func (r *replay) runPhase(ctx context.Context, closedLoop []*traceClient) error {
	timer, err := clock.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	defer context.AfterFunc(ctx, timer.Close)()
	start := r.GetRunStart()
	end := start.Add(r.workload.Duration())
	r.reachStage(history.StageRun, start)
	if err := timer.SleepUntil(start); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	var scheduled, looped []int
	for index := range r.workload.Events {
		switch event := &r.workload.Events[index]; {
		case event.Phase != trace.PhaseRun || !r.isOwnEvent(event):
		case event.IsCommand() && len(closedLoop) > 0:
			looped = append(looped, index)
		default:
			scheduled = append(scheduled, index)
		}
	}
	var sentCount atomic.Int64
	for _, s := range closedLoop {
		r.requests.Go(func() {
			for clock.Now() < end && ctx.Err() == nil && len(looped) > 0 {
				index := looped[(sentCount.Add(1)-1)%int64(len(looped))]
				if s.sendAndWait(index) == history.StatusRefused {
					_ = wait.Sleep(ctx, retryInterval)
				}
			}
		})
	}
	for _, index := range scheduled {
		event := &r.workload.Events[index]
		dueAt := start.Add(event.At())
		if dueAt > clock.Now() {
			if err := timer.SleepUntil(dueAt); err != nil {
				return cmp.Or(ctx.Err(), err)
			}
		}
		r.findClient(event).enqueue(request{event: index, dueAt: dueAt})
	}
	if err := timer.SleepUntil(end); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	r.reachStage(history.StageSent, end)
	return nil
}

// finish waits for convergence and records the final state.
func (r *replay) finish(ctx context.Context) error {
	if !r.IsSupervised {
		// The other replay components may still have commands in flight.
		if err := wait.Sleep(ctx, startDelay); err != nil {
			return err
		}
	}
	settleError := r.waitUntilSettled(ctx, false)
	if settleError == nil {
		r.reachStage(history.StageConverged, clock.Now())
	}
	final, err := r.readFinalState(ctx)
	if err != nil {
		return errors.Join(settleError, fmt.Errorf("reading the final state: %w", err))
	}
	final.IsConverged = settleError == nil
	r.History.Append(history.Record{Final: final})
	if settleError != nil || r.options.IdleDuration == 0 {
		return settleError
	}
	if err := wait.Sleep(ctx, r.options.IdleDuration); err != nil {
		return err
	}
	r.reachStage(history.StageIdle, clock.Now())
	return nil
}
