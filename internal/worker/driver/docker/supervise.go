package docker

import (
	"context"
	"time"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/secret/memlock"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

// task is one container.
type task struct {
	record
	containerID string
	// imageID is empty if the container had been removed before its adoption.
	imageID string
	// writableSources is that of driver.Record.
	writableSources []string
	// deviceVolumes is the result of listDeviceVolumes for a task that this driver has prepared.
	deviceVolumes []string
	// anonymousVolumes holds the names that createAnonymousVolumes has chosen for a task that this driver has prepared.
	anonymousVolumes []string
	// enginePorts is the result of listEnginePorts for an adopted container.
	enginePorts []overlay.HostPort
	// ctx ends when the container has exited, or at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// removed is closed when the removal of the container has ended.
	removed chan struct{}
	output  outputCursor
	inputs  taskInputs
	// command is nil unless this driver has prepared the container with a gate.
	command *gatedCommand
	// pendingStart is that of the task's startResult.
	pendingStart <-chan struct{}
	// pid is that of the container's main process, or 0 if no agent has seen it. waitForExit owns it.
	pid int
	// isDisconnected is set by disconnectIfExited. Only waitForExit writes it.
	isDisconnected bool
	// unreportedExitDuration sums the timeouts that have passed since the main process exited, so that a pause of the agent
	// does not count. waitForExit owns it.
	unreportedExitDuration time.Duration

	// hasBeenStarted is set before the engine is asked to start the container.
	hasBeenStarted, isStopping bool
	isKnownToRun               bool
	status                     driver.Status
	// retentionTimer, unless nil, delays the removal of the container.
	retentionTimer *time.Timer
	// failure, if set, is why the driver stopped the task by itself. The task then fails whatever its exit code.
	failure     string
	lockedFiles memlock.Files
}

func (d *Driver) newTask(r record) *task {
	t := &task{record: r, removed: make(chan struct{}), status: driver.Status{TaskID: r.ID}}
	t.ctx, t.cancel = context.WithCancel(d.ctx)
	return t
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

// superviseTask marks t as started, and begins the wait for its exit. Unless isKnownToRun is set, t is neither healthy
// nor probed until the engine says that it runs.
func (d *Driver) superviseTask(t *task, isKnownToRun bool) {
	if t.failure != "" {
		// An earlier driver may have begun the stop.
		d.stopTask(t, t.failure)
	}
	if t.status.Started = true; isKnownToRun {
		d.markRunning(t)
	}
	d.updateReadiness(t)
	d.runInBackground(func() { d.waitForExit(t) })
}

// markRunning starts the health check of t.
func (d *Driver) markRunning(t *task) {
	t.isKnownToRun = true
	switch isHealthy := t.status.Healthy; {
	case t.isStopping:
	case t.HealthCheck == nil:
		t.status.Healthy = true
	default:
		d.runInBackground(func() { d.runHealthCheck(t, isHealthy) })
	}
}

func (d *Driver) releaseTask(t *task) {
	d.removeFiles(t)
	d.releaseNetwork(t)
	// A start that is still in progress mounts the directory.
	if t.status.Exited || t.containerID == "" {
		d.removeGate(t)
	}
	t.cancel()
}

func (d *Driver) publishStatus(t *task) {
	d.updateReadiness(t)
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
		t.waitForStartResponse()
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
		d.retainVolumes(t)
		d.removeTask(t)
	}
}

// removeTask saves the container's output, and calls removeContainer. If Close interrupts that, the next
// Open finds the container again.
func (d *Driver) removeTask(t *task) {
	delete(d.tasks, t.ID)
	d.removedTasks[t.ID] = t
	d.releaseTask(t)
	hasOutput, retentionTimer := t.status.Started, t.retentionTimer
	d.runInBackground(func() {
		if retentionTimer != nil {
			select {
			case <-retentionTimer.C:
			case <-d.ctx.Done():
			}
		}
		outputDeadline := time.Now().Add(outputRetryPeriod)
		d.retryRequest(d.ctx, t, "remove", func(ctx context.Context) error {
			release, err := acquireRequestSlot(ctx, d.removals)
			if err != nil {
				return err
			}
			defer release()
			if hasOutput {
				if err := d.saveOutput(ctx, t, outputDeadline); err != nil {
					return err
				}
			}
			return d.removeContainer(ctx, t, hasOutput)
		})
		if d.ctx.Err() == nil {
			d.removeFailure(t)
			d.removeStateFiles(t)
			d.removeGate(t)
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
