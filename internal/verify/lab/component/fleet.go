package component

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/driver/memory"
	"github.com/quorate/quorate/internal/worker/driver/process"
)

// The values of FleetOptions.Driver.
const (
	DriverMemory  = "memory"
	DriverProcess = "process"
)

// stopTasksTimeout bounds the wait for a worker's processes to exit when the component ends.
const stopTasksTimeout = 30 * time.Second

// FleetOptions selects the workers of a fleet component.
type FleetOptions struct {
	Options
	// Region, if set, restricts the workers before they are divided into slices.
	Region string
	// The component runs slice number Slice, counted from 0, of SliceCount equal slices.
	Slice, SliceCount int
	Driver            string
	// DataDirectory gets a subdirectory for each worker.
	DataDirectory string
}

// Name returns the name of the component.
func (o *FleetOptions) Name() string {
	if o.Region == "" {
		return fmt.Sprintf("fleet-%d", o.Slice)
	}
	return fmt.Sprintf("fleet-%s-%d", url.PathEscape(o.Region), o.Slice)
}

// CheckDriver fails unless name is a driver.
func CheckDriver(name string) error {
	if name != DriverMemory && name != DriverProcess {
		return fmt.Errorf("the driver is %q, expected %s or %s", name, DriverMemory, DriverProcess)
	}
	return nil
}

// RunFleet runs agents until ctx ends, and then stops their tasks.
func RunFleet(ctx context.Context, options FleetOptions) error {
	if err := CheckDriver(options.Driver); err != nil {
		return err
	}
	if options.Slice < 0 || options.Slice >= options.SliceCount {
		return fmt.Errorf("the slice is %d, expected at least 0 and less than the slice count %d", options.Slice, options.SliceCount)
	}
	return Run(ctx, options.Options, Identity{Kind: history.KindFleet, Name: options.Name()}, func(ctx context.Context, p *Process) error {
		workers := p.Plan.ListAgents()
		samplePeriod := uint64(max(1, len(workers)/workersPerSamplePeriod))
		if options.Region != "" {
			if !slices.Contains(p.Plan.Fleet.Regions, options.Region) {
				return fmt.Errorf("region %q is not one of %q", options.Region, p.Plan.Fleet.Regions)
			}
			workers = slices.DeleteFunc(workers, func(w trace.Worker) bool { return w.Region != options.Region })
		}
		directorySlots := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))
		group, ctx := errgroup.WithContext(ctx)
		for _, w := range workers[len(workers)*options.Slice/options.SliceCount : len(workers)*(options.Slice+1)/options.SliceCount] {
			host := &workerHost{
				process: p, worker: w, samplePeriod: samplePeriod, directorySlots: directorySlots,
				directory: filepath.Join(options.DataDirectory, url.PathEscape(w.Name)),
			}
			group.Go(func() error {
				if err := host.run(ctx, options.Driver); err != nil {
					return fmt.Errorf("worker %s: %w", w.Name, err)
				}
				return nil
			})
		}
		return group.Wait()
	})
}

// workerHost stands for the machine of one worker: its tasks outlive the agents that faults kill.
type workerHost struct {
	process   *Process
	worker    trace.Worker
	directory string
	driver    *recordingDriver
	// samplePeriod is that of removalRecorder.
	samplePeriod uint64
	// directorySlots is shared by the hosts of the process.
	directorySlots chan struct{}

	mutex sync.Mutex
	// revived is nil unless a fault keeps the agent down. It is closed when that ends.
	revived   chan struct{}
	stopAgent context.CancelFunc
	// crashFaults holds the IDs of the crash-tasks faults that have been applied.
	crashFaults []int
}

func (h *workerHost) run(ctx context.Context, driverName string) (err error) {
	if err := h.storeConcentratorHints(); err != nil {
		return err
	}
	var tasks fleetDriver = memory.New()
	if driverName == DriverProcess {
		processes, err := process.Open(process.Config{Directory: filepath.Join(h.directory, "tasks"), SkipsScanIfEmpty: true, Logger: h.process.Logger})
		if err != nil {
			return err
		}
		defer func() {
			stopContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTasksTimeout)
			defer cancel()
			if err := errors.Join(processes.StopAll(stopContext), processes.Close()); err != nil {
				h.process.History.Append(history.Record{Failure: fmt.Sprintf("stopping the tasks of worker %s: %v", h.worker.Name, err)})
			}
		}()
		tasks = processes
	}
	h.driver = newRecordingDriver(tasks, h.process.History, h.worker.Index)
	h.driver.endpoints.removals = removalRecorder{h.driver.record, uint64(h.worker.Index), h.samplePeriod}
	h.driver.setRuntime(h.worker)
	defer h.driver.recordListing()
	h.process.Watch(h.applyFaults)
	for ctx.Err() == nil && err == nil {
		agentContext, cancel := context.WithCancel(ctx)
		h.mutex.Lock()
		revived := h.revived
		h.stopAgent = cancel
		h.mutex.Unlock()
		if revived == nil {
			err = h.runAgent(agentContext)
		} else {
			select {
			case <-revived:
			case <-ctx.Done():
			}
		}
		cancel()
	}
	return err
}

// storeConcentratorHints gives the worker what it would have from a join token.
func (h *workerHost) storeConcentratorHints() error {
	p, hints := h.process.Plan, link.ConcentratorHints{}
	if len(p.ConcentratorAddresses) == 0 {
		return nil
	}
	for number, address := range p.ManagerAddresses {
		hints.Set(address, p.ListConcentratorAddresses(number))
	}
	return cmp.Or(os.MkdirAll(h.directory, 0o700), worker.SaveConcentratorHints(h.directory, p.Trust, hints))
}

func (h *workerHost) runAgent(ctx context.Context) error {
	p := h.process
	key := p.Plan.DeriveWorkerKey(h.worker.Name)
	network := p.observeAgent(p.NewNetwork(h.worker.Endpoint()), h.worker.Index, key.Public())
	agent, err := worker.New(worker.Config{
		Key: key, Trust: p.Plan.Trust, DataDirectory: h.directory,
		Driver: h.driver, Network: network, Logger: p.Logger.With("worker", h.worker.Name),
		OnAssignment: h.driver.recordAssignmentUpdate, Endpoints: &h.driver.endpoints, KeepsEndpointsInMemory: true,
		DirectorySlots: h.directorySlots,
	})
	if err != nil {
		return err
	}
	if err := agent.Run(ctx); ctx.Err() == nil {
		return fmt.Errorf("the agent ended by itself: %w", err)
	}
	return nil
}

func (h *workerHost) applyFaults(conditions *Conditions) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	endpoint := h.worker.Endpoint()
	switch isKilled := conditions.HasFault(trace.ActionKill, endpoint); {
	case isKilled && h.revived == nil:
		h.revived = make(chan struct{})
		if h.stopAgent != nil {
			h.stopAgent()
		}
	case !isKilled && h.revived != nil:
		close(h.revived)
		h.revived = nil
	}
	for _, fault := range conditions.Faults {
		if fault.Action == trace.ActionCrashTasks && fault.Target.Contains(endpoint) && !slices.Contains(h.crashFaults, fault.ID) {
			h.crashFaults = append(h.crashFaults, fault.ID)
			go h.driver.CrashTasks()
		}
	}
}
