package component

import (
	"cmp"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/peering"
)

// fleetDriver is what the memory and process drivers have in common.
type fleetDriver interface {
	driver.Driver
	ListRunning() []uint64
	CrashTasks() []uint64
}

// recordingDriver writes what an agent does to its tasks to the history.
type recordingDriver struct {
	fleetDriver
	history   *history.Writer
	worker    int
	endpoints endpointConsumer
	runtime   api.Runtime
	tunnel    *api.WorkerTunnel

	mutex sync.Mutex
	// signalled holds the tasks that were told to stop and have not been removed.
	signalled map[uint64]bool
}

func newRecordingDriver(tasks fleetDriver, writer *history.Writer, worker int) *recordingDriver {
	return &recordingDriver{fleetDriver: tasks, history: writer, worker: worker, signalled: map[uint64]bool{}}
}

// setRuntime lets the driver of a container worker state a tunnel and follow the routes, as a real one does.
func (d *recordingDriver) setRuntime(worker trace.Worker) {
	if d.runtime, d.tunnel = worker.GetRuntime(), worker.DeriveTunnel(); worker.RunsContainers {
		d.endpoints.routes = peering.NewTable()
	}
}

func (d *recordingDriver) GetTraits() driver.Traits {
	traits := d.fleetDriver.GetTraits()
	traits.Tunnel = d.tunnel
	traits.Runtime, traits.IsImmediate = d.runtime, traits.IsImmediate && d.runtime != api.Runtime_RUNTIME_CONTAINER
	return traits
}

func (d *recordingDriver) record(event history.WorkerEvent) {
	event.Worker = d.worker
	d.history.Append(history.Record{Worker: &event})
}

func (d *recordingDriver) recordAssignmentUpdate(height uint64) {
	d.record(history.WorkerEvent{OrderHeight: height})
}

func (d *recordingDriver) recordListing() {
	d.record(history.WorkerEvent{
		Listing:         &history.Listing{Tasks: d.ListRunning()},
		EndpointUpdates: d.endpoints.takeUpdateCount(), ServingEndpoints: d.endpoints.listServingTasks(),
	})
}

func (d *recordingDriver) Attach(report func(driver.Status)) ([]driver.Record, error) {
	defer d.recordListing()
	return d.fleetDriver.Attach(func(status driver.Status) {
		d.mutex.Lock()
		isUnexpectedExit := status.Exited && !d.signalled[status.TaskID]
		d.mutex.Unlock()
		if isUnexpectedExit {
			d.record(history.WorkerEvent{Exited: status.TaskID})
		}
		report(status)
	})
}

func (d *recordingDriver) Start(task driver.Task) driver.Status {
	var checkedAt clock.Time
	observed := task
	observed.IsAuthorized = func() bool {
		checkedAt = clock.Now()
		return task.MayStart()
	}
	status := d.fleetDriver.Start(observed)
	if status.Started {
		now := clock.Now()
		d.history.Append(history.Record{Time: now, Worker: &history.WorkerEvent{
			Worker: d.worker, Started: task.ID, AuthorizationAge: now - cmp.Or(checkedAt, now),
		}})
		d.endpoints.addTask(task)
	}
	if status.Exited {
		d.record(history.WorkerEvent{Exited: task.ID})
	}
	return status
}

func (d *recordingDriver) Stop(taskID uint64) {
	d.mutex.Lock()
	d.signalled[taskID] = true
	d.mutex.Unlock()
	// The record comes first, because the exit can release a successor at once.
	d.record(history.WorkerEvent{Stopped: taskID})
	d.fleetDriver.Stop(taskID)
}

func (d *recordingDriver) Remove(taskID uint64) {
	d.fleetDriver.Remove(taskID)
	d.endpoints.removeTask(taskID)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.signalled, taskID)
}
