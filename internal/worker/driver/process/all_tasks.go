package process

import (
	"context"
	"fmt"
	"slices"
	"syscall"
)

// ListRunning returns the IDs of the tasks that have a process, in ascending order.
func (d *Driver) ListRunning() []uint64 {
	return d.forEachRunning(func(*task) {})
}

// CrashTasks sends SIGKILL to every running task, and returns their IDs.
func (d *Driver) CrashTasks() []uint64 {
	return d.forEachRunning(func(t *task) { t.process.signal(syscall.SIGKILL) })
}

// StopAll stops every task, as a failure, and waits for the exits. If ctx ends first, it kills the remaining tasks.
// Call it after the agent has returned.
func (d *Driver) StopAll(ctx context.Context) error {
	var exits []chan struct{}
	d.forEachRunning(func(t *task) {
		d.stopTask(t, "stopped because the worker shut down")
		exits = append(exits, t.exited)
	})
	if waitForExits(ctx, exits) {
		return nil
	}
	d.CrashTasks()
	killCtx, cancel := context.WithTimeout(context.Background(), killTimeout)
	defer cancel()
	if !waitForExits(killCtx, exits) {
		return fmt.Errorf("%d tasks still run %v after SIGKILL", len(d.ListRunning()), killTimeout)
	}
	return nil
}

func waitForExits(ctx context.Context, exits []chan struct{}) bool {
	for _, exited := range exits {
		select {
		case <-exited:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (d *Driver) forEachRunning(visit func(*task)) []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var taskIDs []uint64
	for taskID, t := range d.tasks {
		if t.process != nil {
			visit(t)
			taskIDs = append(taskIDs, taskID)
		}
	}
	slices.Sort(taskIDs)
	return taskIDs
}
