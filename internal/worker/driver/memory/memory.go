// Package memory is a driver whose tasks are only records, for fleets larger than a machine's PID limit.
package memory

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/quorate/quorate/internal/worker/driver"
)

// Driver implements driver.Driver. Its tasks start healthy and stop at once. As processes do, they outlive the
// agent: give the same Driver to the next one.
type Driver struct {
	mutex   sync.Mutex
	records map[uint64]driver.Record
	report  func(driver.Status)
	volumes volumeEngine
}

// New returns a driver without tasks.
func New() *Driver { return &Driver{records: map[uint64]driver.Record{}} }

// Attach implements driver.Driver.
func (d *Driver) Attach(report func(driver.Status)) ([]driver.Record, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.report = report
	return slices.Collect(maps.Values(d.records)), nil
}

// Detach implements driver.Driver.
func (d *Driver) Detach() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.report = nil
}

// GetTraits implements driver.Driver.
func (d *Driver) GetTraits() driver.Traits {
	return driver.Traits{IsImmediate: true, Volumes: &d.volumes}
}

// Prepare implements driver.Driver. A record needs no preparation.
func (d *Driver) Prepare(context.Context, driver.Task) error { return nil }

// Start implements driver.Driver.
func (d *Driver) Start(task driver.Task) driver.Status {
	mayStart := task.MayStart()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record, found := d.records[task.ID]
	if !found && !mayStart {
		return driver.Status{TaskID: task.ID}
	}
	if !found {
		record = driver.NewRecord(task.Identity, driver.Status{TaskID: task.ID, Started: true, Healthy: true}, task.Spec)
		record.GPUMask, record.Address, record.WasHealthy = task.GPUMask, task.Address, task.WasHealthy
		d.records[task.ID] = record
		d.volumes.addVolumes(task.Spec)
	}
	return record.Status
}

// Stop implements driver.Driver.
func (d *Driver) Stop(taskID uint64) {
	d.recordExit(taskID, driver.Status{Exited: true, Message: "stopped"})
}

// Remove implements driver.Driver.
func (d *Driver) Remove(taskID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.records[taskID].Status.Exited {
		delete(d.records, taskID)
	}
}

// ReadLog implements driver.Driver. The tasks have no output.
func (d *Driver) ReadLog(string, uint64, int64, int) ([]byte, int64, error) { return nil, 0, nil }

// ListRunning returns the IDs of the tasks that have not exited, in ascending order.
func (d *Driver) ListRunning() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var taskIDs []uint64
	for taskID, record := range d.records {
		if !record.Status.Exited {
			taskIDs = append(taskIDs, taskID)
		}
	}
	slices.Sort(taskIDs)
	return taskIDs
}

// CrashTasks makes every running task exit with a failure, and returns their IDs.
func (d *Driver) CrashTasks() []uint64 {
	taskIDs := d.ListRunning()
	for _, taskID := range taskIDs {
		d.ExitTask(taskID, 1, "crashed on request")
	}
	return taskIDs
}

// ExitTask makes a task exit with exitCode and message, if it is running.
func (d *Driver) ExitTask(taskID uint64, exitCode int32, message string) {
	d.recordExit(taskID, driver.Status{Exited: true, ExitCode: exitCode, Completed: exitCode == 0, Message: message})
}

func (d *Driver) recordExit(taskID uint64, exit driver.Status) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record, found := d.records[taskID]
	if !found || record.Status.Exited {
		return
	}
	record.Status = record.Status.Merge(exit)
	d.records[taskID] = record
	if d.report != nil {
		d.report(record.Status)
	}
}
