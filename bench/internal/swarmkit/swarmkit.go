// Package swarmkit runs a trace on three SwarmKit managers and a fleet of real agents whose tasks do nothing.
package swarmkit

import (
	"context"
	"fmt"
	"log"
	"strings"
	"sync"
	"time"

	"github.com/moby/swarmkit/v2/api"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/process"
	"github.com/quorate/quorate/bench/internal/workload"
)

// Options configures RunTrace.
type Options struct {
	Directory string
	Layout    process.Layout
	// Duration is the length of the trace's run phase.
	Duration time.Duration
	// SetupTimeout limits everything before the run phase, and DrainTimeout the wait after it.
	SetupTimeout, DrainTimeout time.Duration
	// Concurrency is the largest number of requests in flight.
	Concurrency int
}

// RunTrace runs trace on a new cluster.
func RunTrace(ctx context.Context, trace *workload.Trace, options Options) (result workload.Result, err error) {
	group, ctx, err := process.NewGroup(ctx, options.Directory)
	if err != nil {
		return result, err
	}
	defer group.Close()
	c := &cluster{group: group, layout: options.Layout}
	setupContext, cancel := context.WithTimeoutCause(ctx, options.SetupTimeout, fmt.Errorf("setup timeout of %v", options.SetupTimeout))
	defer cancel()
	if err := c.startManagers(setupContext, ctx); err != nil {
		return result, fmt.Errorf("starting the managers: %w", err)
	}
	if err := c.startAgents(setupContext, ctx, trace.Workers); err != nil {
		return result, fmt.Errorf("starting the agents: %w", err)
	}
	idleCores, err := c.measureManagerCores(setupContext)
	if err != nil {
		return result, err
	}
	log.Printf("  %d agents have joined; the idle managers use %.2f cores", len(trace.Workers), idleCores)
	startAt := time.Now()
	services, err := c.createServices(setupContext, trace, options.Concurrency)
	if err != nil {
		return result, fmt.Errorf("creating the services, with %d of %d tasks started: %w", c.tracker.CountRunningTasks(), trace.TaskCount, err)
	}
	setupSeconds := time.Since(startAt).Seconds()
	log.Printf("  %d tasks have started in %.1f s", trace.TaskCount, setupSeconds)
	if err := c.waitUntilSettled(setupContext, trace.TaskCount, idleCores); err != nil {
		return result, fmt.Errorf("waiting for the managers to settle: %w", err)
	}
	log.Printf("  the managers have settled")
	result, err = c.runScales(ctx, trace.Scales, services, options)
	result.SetupSeconds = setupSeconds
	return result, err
}

// createServices returns the services by name, once all their tasks have started.
func (c *cluster) createServices(ctx context.Context, trace *workload.Trace, concurrency int) (map[string]*api.Service, error) {
	secretIDs := map[string]string{}
	for _, event := range trace.Secrets {
		spec := &api.SecretSpec{Annotations: api.Annotations{Name: event.Name}, Data: make([]byte, event.SizeBytes)}
		response, err := c.control.CreateSecret(ctx, &api.CreateSecretRequest{Spec: spec})
		if err != nil {
			return nil, err
		}
		secretIDs[event.Name] = response.Secret.ID
	}
	services := map[string]*api.Service{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, event := range trace.Deployments {
		group.Go(func() error {
			response, err := c.control.CreateService(ctx, &api.CreateServiceRequest{Spec: convertDeployment(event, secretIDs)})
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				services[event.Service] = response.Service
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return services, load.RetryUntilSuccess(ctx, func() error {
		if count := c.tracker.CountRunningTasks(); count < trace.TaskCount {
			return fmt.Errorf("%d tasks have not started", trace.TaskCount-count)
		}
		return nil
	})
}

// runScales sends each command at its due time, or after the previous one for its service, whose version it needs.
func (c *cluster) runScales(parent context.Context, scales []workload.Event, services map[string]*api.Service, options Options) (workload.Result, error) {
	ctx, cancel := context.WithTimeout(parent, options.Duration+options.DrainTimeout)
	defer cancel()
	startAt, commandsByService := time.Now(), map[string][]*workload.Command{}
	var commands []*workload.Command
	for _, event := range scales {
		command := &workload.Command{Service: event.Service, Replicas: event.Replicas, DueAt: event.GetDueTime(startAt)}
		commands, commandsByService[event.Service] = append(commands, command), append(commandsByService[event.Service], command)
	}
	var senders sync.WaitGroup
	inFlight := semaphore.NewWeighted(int64(options.Concurrency))
	for name, queue := range commandsByService {
		senders.Go(func() {
			for _, command := range queue {
				if load.SleepUntil(ctx, command.DueAt) != nil || inFlight.Acquire(ctx, 1) != nil {
					return
				}
				if err := c.scaleService(ctx, services[name], command); err != nil && ctx.Err() == nil {
					log.Printf("  scaling %s: %v", name, err)
				}
				inFlight.Release(1)
			}
		})
	}
	usages, err := process.MeasureUsage(ctx, c.managerProcessIDs, options.Duration)
	senders.Wait()
	// At the timeout, the result counts the unfinished commands.
	_ = load.RetryUntilSuccess(ctx, func() error {
		if count := c.tracker.SummarizeCommands(commands).UnfinishedCount; count > 0 {
			return fmt.Errorf("%d commands have not taken effect", count)
		}
		return nil
	})
	result := c.tracker.SummarizeCommands(commands)
	result.Managers = usages
	if result.UnfinishedCount > 0 {
		c.logUnfinishedServices(parent, commandsByService)
	}
	if parent.Err() != nil {
		return result, context.Cause(parent)
	}
	return result, err
}

// logUnfinishedServices compares the agents' task counts with the leader's, for the services that are behind.
func (c *cluster) logUnfinishedServices(ctx context.Context, commandsByService map[string][]*workload.Command) {
	ctx, cancel := context.WithTimeout(ctx, diagnosticTimeout)
	defer cancel()
	listed, err := c.control.ListTasks(ctx, &api.ListTasksRequest{})
	if err != nil {
		log.Printf("  listing the tasks: %v", err)
		return
	}
	stateCounts := map[string]map[string]int{}
	for name, queue := range commandsByService {
		if len(stateCounts) < maxLoggedServices && c.tracker.SummarizeCommands(queue).UnfinishedCount > 0 {
			stateCounts[name] = map[string]int{}
		}
	}
	for _, task := range listed.Tasks {
		if counts := stateCounts[task.ServiceAnnotations.Name]; counts != nil {
			counts[fmt.Sprint(task.Status.State, "->", task.DesiredState)]++
		}
	}
	for name, counts := range stateCounts {
		queue := commandsByService[name]
		log.Printf("  %s: expected %d tasks, the agents run %d, the leader has %v", name, queue[len(queue)-1].Replicas, c.tracker.CountServiceTasks(name), counts)
	}
}

// scaleService keeps cached current, so that a command normally needs one request.
func (c *cluster) scaleService(ctx context.Context, cached *api.Service, command *workload.Command) error {
	c.tracker.RecordSend(command, time.Now())
	for {
		cached.Spec.Mode = convertMode(command.Replicas)
		updated, err := c.control.UpdateService(ctx, &api.UpdateServiceRequest{ServiceID: cached.ID, ServiceVersion: &cached.Meta.Version, Spec: &cached.Spec})
		if err == nil {
			c.tracker.RecordAcknowledgement(command, time.Now())
			cached.Meta = updated.Service.Meta
			return nil
		}
		// A version conflict has no status code of its own.
		if !strings.Contains(err.Error(), "update out of sequence") {
			return err
		}
		current, err := c.control.GetService(ctx, &api.GetServiceRequest{ServiceID: cached.ID})
		if err != nil {
			return err
		}
		cached.Meta = current.Service.Meta
	}
}
