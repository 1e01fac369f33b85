package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/secret/memlock"
	"github.com/quorate/quorate/internal/worker/driver"
)

// task is one container.
type task struct {
	record
	containerID string
	// ctx ends when the container has exited, or at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// removed is closed when the removal of the container has ended.
	removed chan struct{}
	output  outputCursor
	command gatedCommand

	// hasBeenStarted is set before the engine is asked to start the container.
	hasBeenStarted, isStopping bool
	status                     driver.Status
	// failure, if set, is why the driver stopped the task by itself. The task then fails whatever its exit code.
	failure     string
	lockedFiles memlock.Files
}

func (d *Driver) newTask(r record) *task {
	t := &task{record: r, removed: make(chan struct{}), status: driver.Status{TaskID: r.ID}}
	t.ctx, t.cancel = context.WithCancel(d.ctx)
	return t
}

// Start implements driver.Driver.
func (d *Driver) Start(request driver.Task) driver.Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t, found := d.tasks[request.ID]
	if !found {
		return driver.NewFailedStatus(request.ID, errors.New("cannot start: the task was not prepared"))
	}
	if t.hasBeenStarted {
		return t.status
	}
	t.hasBeenStarted = true
	d.mutex.Unlock()
	ctx, cancel := context.WithTimeout(d.ctx, requestTimeout)
	defer cancel()
	var state *container.State
	var inspectErr error
	gateErr, err := d.startContainer(ctx, t)
	if err != nil {
		state, inspectErr = d.inspectState(ctx, t)
	}
	d.mutex.Lock()
	switch {
	case gateErr != nil:
		t.failure = "cannot start: " + gateErr.Error()
		d.finishTask(t, nil)
	case err == nil:
		d.superviseTask(t)
	case inspectErr == nil && !isRunning(state):
		t.failure = "cannot start: " + describeEngineError(err)
		d.finishTask(t, state)
	default:
		// The container may be running, so it counts as started until the engine says that it has exited.
		d.stopTask(t, "cannot start: "+describeEngineError(err))
		d.superviseTask(t)
	}
	return t.status
}

// inspectState returns nil if the container does not exist.
func (d *Driver) inspectState(ctx context.Context, t *task) (*container.State, error) {
	inspected, err := d.getEngine().ContainerInspect(ctx, t.containerID, client.ContainerInspectOptions{})
	return inspected.Container.State, ignoreNotFound(err)
}

func ignoreNotFound(err error) error {
	if errdefs.IsNotFound(err) && !client.IsErrConnectionFailed(err) {
		return nil
	}
	return err
}

func isRunning(state *container.State) bool { return state != nil && state.Running }

// superviseTask marks t as started, and starts its health check and the wait for its exit.
func (d *Driver) superviseTask(t *task) {
	if t.failure != "" {
		// An earlier driver may have begun the stop.
		d.stopTask(t, t.failure)
	}
	t.status.Started, t.status.Healthy = true, t.HealthCheck == nil && !t.isStopping
	d.runInBackground(func() { d.waitForExit(t) })
	if t.HealthCheck != nil && !t.isStopping {
		d.runInBackground(func() { d.runHealthCheck(t) })
	}
}

// waitForExit believes only an inspection, because a wait also ends when the engine restarts and keeps its containers.
// If the engine does not return, the absence of the container's process decides.
func (d *Driver) waitForExit(t *task) {
	for pid := 0; ; {
		if pid == 0 {
			pid = d.findProcessID(t)
		}
		waiter := d.getEngine().ContainerWait(t.ctx, t.containerID, client.ContainerWaitOptions{})
		select {
		case <-waiter.Result:
		case err := <-waiter.Error:
			d.config.Logger.Debug("the wait for a container's exit ended", "task", t.ID, "error", err)
		}
		state, err := d.inspectState(t.ctx, t)
		if err == nil && !isRunning(state) || err != nil && pid != 0 && d.hasEngineTimedOut.Load() && t.hasProcessExited(pid) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if err != nil {
				t.failure = cmp.Or(t.failure, "the container exited while the engine was unavailable")
			}
			d.finishTask(t, state)
			return
		}
		if wait.Sleep(t.ctx, retryInterval) != nil {
			return
		}
	}
}

// finishTask records the exit of a container whose last state is state.
func (d *Driver) finishTask(t *task, state *container.State) {
	exitCode, failure := int32(0), t.failure
	switch {
	case state == nil:
		failure = cmp.Or(failure, "the container was removed from the engine")
	case state.Status == container.StateCreated:
		failure = cmp.Or(failure, "cannot start: "+describeEngineError(errors.New(state.Error)))
	default:
		// The engine also sets OOMKilled if only a child process was killed.
		if t.status.Started, exitCode = true, int32(state.ExitCode); state.OOMKilled && exitCode != 0 {
			failure = cmp.Or(failure, fmt.Sprintf("out of memory; exit status %d", exitCode))
		}
	}
	if failure != "" {
		exitCode = cmp.Or(exitCode, driver.ExitCodeUnknown)
	}
	t.status.Exited, t.status.ExitCode, t.status.Message = true, exitCode, cmp.Or(failure, fmt.Sprintf("exit status %d", exitCode))
	d.releaseTask(t)
	d.publishStatus(t)
}

func (d *Driver) releaseTask(t *task) {
	d.removeFiles(t)
	d.releaseNetwork(t)
	t.cancel()
}

func (d *Driver) publishStatus(t *task) {
	if d.report != nil {
		d.report(t.status)
	}
}

// Stop implements driver.Driver.
func (d *Driver) Stop(taskID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t, found := d.tasks[taskID]; found && t.status.Started {
		d.stopTask(t, "")
	}
}

// stopTask sends the two signals itself, because the engine's own stop counts the grace period in whole seconds.
func (d *Driver) stopTask(t *task, failure string) {
	if t.isStopping || t.status.Exited {
		return
	}
	t.isStopping, t.failure, t.status.Failing = true, failure, failure != ""
	d.runInBackground(func() {
		d.sendSignal(t, t.StopSignal)
		if wait.Sleep(t.ctx, t.StopGracePeriod) == nil {
			d.sendSignal(t, "SIGKILL")
		}
	})
}

func (d *Driver) sendSignal(t *task, signal string) {
	d.retryRequest(t.ctx, t, "signal", func(ctx context.Context) error {
		_, err := d.getEngine().ContainerKill(ctx, t.containerID, client.ContainerKillOptions{Signal: signal})
		if errdefs.IsConflict(err) || errdefs.IsInvalidArgument(err) {
			return nil // The container is not running, or SIGKILL has to stop it.
		}
		return ignoreNotFound(err)
	})
}

// retryRequest repeats request until it succeeds or ctx ends, and logs its first failure.
func (d *Driver) retryRequest(ctx context.Context, t *task, action string, request func(context.Context) error) {
	hasFailed := false
	_ = wait.Until(ctx, retryInterval, func() bool {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		err := request(requestCtx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			hasFailed = true
			d.config.Logger.Warn("a request to the engine failed; retrying", "action", action, "task", t.ID, "error", err)
		}
		return err == nil
	})
}

// Remove implements driver.Driver.
func (d *Driver) Remove(taskID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t, found := d.tasks[taskID]; found && (t.status.Exited || !t.hasBeenStarted) {
		d.removeTask(t)
	}
}

// removeTask saves the container's output, and removes it with its anonymous volumes. If Close interrupts that, the next
// Open finds the container again.
func (d *Driver) removeTask(t *task) {
	delete(d.tasks, t.ID)
	d.removedTasks[t.ID] = t
	d.releaseTask(t)
	hasOutput := t.status.Started
	d.runInBackground(func() {
		d.retryRequest(d.ctx, t, "remove", func(ctx context.Context) error {
			if err := d.removals.Acquire(ctx, 1); err != nil {
				return err
			}
			defer d.removals.Release(1)
			if hasOutput {
				if err := d.copyOutput(ctx, t); client.IsErrConnectionFailed(err) {
					return err
				} else if err != nil && ctx.Err() == nil {
					d.config.Logger.Error("cannot save the output of a task", "task", t.ID, "error", err)
				}
			}
			// Force covers a start that the engine completed after the driver that requested it had crashed.
			_, err := d.getEngine().ContainerRemove(ctx, t.containerID, client.ContainerRemoveOptions{RemoveVolumes: true, Force: true})
			return ignoreNotFound(err)
		})
		if d.ctx.Err() == nil {
			d.removeFailure(t)
		}
		if t.Attachment != nil && t.Attachment.IsOfEngine {
			d.removeLevel2Bridge(d.ctx)
		}
		if hasOutput {
			if err := d.logs.Retire(t.getIdentity()); err != nil {
				d.config.Logger.Error("cannot remove a task's log", "error", err)
			}
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.removedTasks, t.ID)
		close(t.removed)
	})
}
