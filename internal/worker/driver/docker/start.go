package docker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/gate"
)

// unreleasedFileName exists in a gate's directory from before the container's start until the gate's release.
const unreleasedFileName = "unreleased"

var errStartHeld = errors.New("the engine was unavailable, so the managers may have moved the task")

// startResult is the outcome of an attempt to start a container.
type startResult struct {
	// err is nil if the task's command runs.
	err error
	// mayHaveRun is false if the command has not run and never will.
	mayHaveRun bool
	// pid is that of the container's first process, or 0.
	pid int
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
	result, isRepeatable := d.attemptStart(t)
	d.mutex.Lock()
	t.pid = result.pid
	switch {
	case result.err == nil:
		d.superviseTask(t, true)
	case isRepeatable:
		d.config.Logger.Warn("a task's start was interrupted before its command ran; preparing it again", "task", t.ID, "error", result.err)
		d.removeTask(t)
	case !result.mayHaveRun:
		d.finishTask(t, observation{failure: "cannot start: " + describeEngineError(result.err)})
	default:
		// The container counts as started until it is known to have no process.
		d.stopTask(t, "cannot start: "+describeEngineError(result.err))
		d.superviseTask(t, false)
	}
	return t.status
}

// attemptStart also reports whether the start has failed only because the engine has restarted, hung or lost the
// container, before the task's command could run.
func (d *Driver) attemptStart(t *task) (_ startResult, isRepeatable bool) {
	ctx, cancel := context.WithTimeout(d.ctx, requestTimeout)
	defer cancel()
	// The record must name the engine that runs the container.
	if err := d.checkEngineInstance(ctx, t.EngineInstance); err != nil {
		return startResult{err: err}, true
	}
	result := d.startContainer(ctx, t)
	if result.err == nil || result.pid != 0 && result.mayHaveRun {
		return result, false
	}
	inspectCtx, cancel := context.WithTimeout(d.ctx, slowRequestTimeout)
	defer cancel()
	isInterrupted := ctx.Err() == nil && client.IsErrConnectionFailed(result.err) || d.checkEngineInstance(inspectCtx, t.EngineInstance) != nil
	state, inspectErr := d.inspectState(inspectCtx, t)
	// An engine that has refused the start, and has not restarted since, knows whether the container runs.
	if result.mayHaveRun && !isInterrupted && ctx.Err() == nil && inspectErr == nil && !isRunning(state) {
		result.mayHaveRun = d.mayHaveProcesses(t)
	}
	return result, !result.mayHaveRun && (isInterrupted || errors.Is(result.err, errStartHeld) || inspectErr == nil && state == nil)
}

func (d *Driver) startContainer(ctx context.Context, t *task) startResult {
	d.registerHostTask(t)
	requestStart := func() error {
		_, err := d.getEngine().ContainerStart(ctx, t.containerID, client.ContainerStartOptions{})
		return err
	}
	if t.Attachment == nil {
		return d.startWithoutGate(requestStart)
	}
	return startBehindGate(ctx, d.getGateDirectory(t), t.command, requestStart, func(ctx context.Context, pid int) error {
		if d.startHold.IsActive() {
			return errStartHeld
		}
		return d.router.ConnectTask(ctx, t.ID, t.command.routerVersion, pid)
	})
}

// startWithoutGate calls requestStart only if the runtime responds, because nothing can withdraw that request.
func (d *Driver) startWithoutGate(requestStart func() error) startResult {
	if d.checkRuntime() != nil {
		return startResult{err: errStartHeld}
	}
	d.ungatedStartCount.Add(1)
	// The delay lets the agent report the task as started before the managers move the unstarted ones.
	defer time.AfterFunc(d.config.EngineTimeout/3, func() { d.ungatedStartCount.Add(-1) })
	if d.startHold.IsActive() {
		return startResult{err: errStartHeld}
	}
	return startResult{err: requestStart(), mayHaveRun: true}
}

// startBehindGate calls requestStart, and connect when the gate in directory runs. It releases the gate only after both
// have succeeded: until the engine has responded, it has not stored that the container runs.
func startBehindGate(
	ctx context.Context, directory string, command gatedCommand, requestStart func() error, connect func(ctx context.Context, pid int) error,
) (result startResult) {
	unreleasedPath := filepath.Join(directory, unreleasedFileName)
	if err := errors.Join(gate.Install(directory), os.WriteFile(unreleasedPath, nil, 0o600)); err != nil {
		return startResult{err: err}
	}
	listener, err := gate.Listen(directory)
	if err != nil {
		return startResult{err: err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	started, released := make(chan struct{}), make(chan error, 1)
	go func() {
		released <- listener.Release(ctx, command.name, command.searchPath, func(pid int) error {
			if err := connect(ctx, pid); err != nil {
				return err
			}
			select {
			case <-started:
			case <-ctx.Done():
				return ctx.Err()
			}
			err := os.Remove(unreleasedPath)
			result.pid, result.mayHaveRun = pid, err == nil
			return err
		})
	}()
	if err := requestStart(); err != nil {
		cancel()
		<-released //nolint:errcheck // It is the cancellation, or a consequence of err.
		return startResult{err: err}
	}
	close(started)
	defer time.AfterFunc(gateTimeout, cancel).Stop()
	err = <-released
	// Without a timeout, an error of the released gate means that it could not execute the command, or has exited.
	return startResult{err: err, pid: result.pid, mayHaveRun: result.mayHaveRun && (err == nil || ctx.Err() != nil)}
}

// isBehindGate reports whether an earlier driver began the start of t, and did not let its command run.
func (d *Driver) isBehindGate(t *task) bool {
	if t.Attachment == nil || d.router == nil {
		return false
	}
	_, err := os.Stat(filepath.Join(d.getGateDirectory(t), unreleasedFileName))
	return err == nil
}
