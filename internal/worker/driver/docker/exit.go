package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/driver"
)

// observation is what the driver knows of a container at one moment.
type observation struct {
	// state is nil if the container does not exist, or the engine is unavailable.
	state *container.State
	// failure, if set, is why a container that does not run has failed, whatever its exit code.
	failure string
	// For the exit code 0, isCompleted is that of driver.Status, and hasStopSignal is set if a stop signal has preceded the exit.
	isCompleted, hasStopSignal bool
}

// observeContainer inspects t. Only one goroutine at a time calls it for a task.
func (d *Driver) observeContainer(ctx context.Context, t *task) (seen observation, _ error) {
	// The engine locks a container while its log driver or one of its mounts blocks, and still responds to pings.
	ctx, cancel := context.WithTimeout(ctx, d.getInspectionTimeout())
	defer cancel()
	instance, err := d.identifyEngine(ctx)
	if err != nil {
		return seen, err
	}
	if seen.state, err = d.inspectState(ctx, t); err != nil {
		return seen, err
	}
	if isRunning(seen.state) {
		if d.isOfContainer(t, seen.state.Pid) {
			t.pid = seen.state.Pid
		} else if t.pid == 0 && d.hasMainProcessExited(t, seen.state.Pid, instance) {
			t.pid = seen.state.Pid
		}
		mainProcess := cmp.Or(d.identifyProcess(t.pid), t.MainProcess)
		if instance = cmp.Or(instance, t.EngineInstance); t.BootID != d.bootID || t.EngineInstance != instance || t.MainProcess != mainProcess {
			t.BootID, t.EngineInstance, t.MainProcess = d.bootID, instance, mainProcess
			d.saveRecord(t)
		}
		return seen, nil
	}
	if _, hasRun := d.readInitRun(t); hasRun || seen.state != nil && (seen.state.Status == container.StateCreated || seen.state.ExitCode != 0) {
		return seen, nil
	}
	return d.inferOutcome(ctx, t, seen.state)
}

// waitForExit finishes t once it has no process. It believes only an inspection, because a wait also ends when the
// engine restarts and keeps its containers. If the engine does not return, or does not respond about this container, the
// absence of the container's process decides.
func (d *Driver) waitForExit(t *task) {
	t.MainProcess = cmp.Or(t.MainProcess, d.identifyProcess(t.pid))
	d.saveRecord(t)
	t.waitForStartResponse()
	for {
		seen, err := d.observeAfterWait(t)
		isBlocked := errors.Is(err, context.DeadlineExceeded)
		if pid := parseProcessID(t.MainProcess); isBlocked && t.pid == 0 && d.hasMainProcessExited(t, pid, "") {
			t.pid = pid
		}
		if err != nil && t.ctx.Err() == nil && d.disconnectIfExited(t) {
			if isBlocked {
				t.unreportedExitDuration += d.getInspectionTimeout()
			}
			if d.hasEngineTimedOut() || isBlocked && t.unreportedExitDuration > d.getExitTimeout(t) {
				seen, err = observation{failure: unobservedExitMessage}, nil
			}
		}
		if err == nil && !isRunning(seen.state) {
			d.finishAfterLastProcess(t, seen)
			return
		}
		if wait.Sleep(t.ctx, retryInterval) != nil {
			return
		}
	}
}

// disconnectIfExited reports whether the main process of t is known to have exited. Without processes, t gets no more
// traffic, however long the engine takes to report the exit code.
func (d *Driver) disconnectIfExited(t *task) bool {
	if run, isFound := d.readInitRun(t); isFound {
		if run.IsLocked {
			return false
		}
	} else if found, err := d.hasProcess(t, t.pid); t.pid == 0 || found || err != nil {
		return false
	}
	if !t.isDisconnected && !d.mayHaveProcesses(t) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		t.isDisconnected = true
		d.releaseNetwork(t)
	}
	return true
}

// observeAfterWait observes t when it does not run or its wait has ended. It fails once the engine has timed out.
func (d *Driver) observeAfterWait(t *task) (observation, error) {
	ctx, cancel := d.limitToEngine(t.ctx)
	defer cancel()
	seen, err := d.observeContainer(ctx, t)
	if err != nil || !isRunning(seen.state) {
		return seen, err
	}
	d.mutex.Lock()
	if !t.isKnownToRun {
		d.markRunning(t)
		d.publishStatus(t)
	}
	d.mutex.Unlock()
	waitEnded := make(chan struct{})
	go func() {
		defer close(waitEnded)
		// This call itself blocks while the engine has locked the container.
		waiter := d.getEngine().ContainerWait(ctx, t.containerID, client.ContainerWaitOptions{})
		select {
		case <-waiter.Result:
		case err := <-waiter.Error:
			d.config.Logger.Debug("the wait for a container's exit ended", "task", t.ID, "error", err)
		}
	}()
	// An engine whose runtime hangs still responds, but learns of no exit.
	timeout := d.getExitTimeout(t)
	checkInterval := min(pingInterval, timeout/3)
	for t.unreportedExitDuration = 0; t.unreportedExitDuration <= timeout; {
		select {
		case <-waitEnded:
			return d.observeContainer(ctx, t)
		case <-time.After(checkInterval):
			if d.disconnectIfExited(t) {
				t.unreportedExitDuration += checkInterval
			}
		}
	}
	if seen, err = d.observeContainer(ctx, t); err == nil && isRunning(seen.state) && !d.mayHaveProcesses(t) {
		return observation{failure: unobservedExitMessage}, nil
	}
	return seen, err
}

// getExitTimeout returns how long after the exit of its main process t waits for the engine's report.
func (d *Driver) getExitTimeout(t *task) time.Duration {
	if t.HasInitGate {
		// The engine adds only the end of the output, and whether the command has run out of memory.
		return min(d.config.EngineTimeout, slowRequestTimeout)
	}
	return d.config.EngineTimeout
}

func (d *Driver) getInspectionTimeout() time.Duration {
	return max(d.config.EngineTimeout/3, slowRequestTimeout)
}

// finishAfterLastProcess kills the processes that the engine has lost, and records the exit when none is left.
func (d *Driver) finishAfterLastProcess(t *task, seen observation) {
	hasLogged := false
	err := wait.Until(t.ctx, retryInterval, func() bool {
		hasFound, err := d.killProcesses(t)
		if hasFound && (seen.state == nil || seen.state.Status == container.StateCreated) {
			seen.failure = cmp.Or(seen.failure, "the engine lost track of the container's process")
		}
		if err != nil && !hasLogged {
			hasLogged = true
			d.config.Logger.Error("the engine does not run a container, and the worker cannot kill its remaining processes, which needs "+
				"CAP_KILL; the task counts as running until they have exited", "task", t.ID, "container", t.containerID, "error", err)
		}
		// Only the lock shows an init that no agent could see.
		run, _ := d.readInitRun(t)
		return !hasFound && err == nil && (!run.IsLocked || t.MainProcess != "")
	})
	if err == nil {
		seen = d.applyRun(t, seen)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.finishTask(t, seen)
	}
}

// finishTask records the exit of a container that has no process.
func (d *Driver) finishTask(t *task, seen observation) {
	exitCode, failure, state := int32(0), cmp.Or(t.failure, seen.failure), seen.state
	switch {
	case state == nil:
		failure = cmp.Or(failure, "the container was removed from the engine")
	case state.Status == container.StateCreated:
		failure = cmp.Or(failure, "cannot start: "+cmp.Or(trimEngineMessage(state.Error), "the engine did not complete the start"))
	default:
		// The engine also sets OOMKilled if only a child process was killed.
		if t.status.Started, exitCode = true, int32(state.ExitCode); state.OOMKilled && exitCode != 0 {
			failure = cmp.Or(failure, fmt.Sprintf("out of memory; exit status %d", exitCode))
		}
	}
	if seen.hasStopSignal && !t.isStopping {
		failure = cmp.Or(failure, externalStopMessage)
	}
	if t.status.Completed = seen.isCompleted && failure == ""; failure != "" {
		exitCode = cmp.Or(exitCode, driver.ExitCodeUnknown)
	}
	t.status.Exited, t.status.ExitCode, t.status.Message = true, exitCode, cmp.Or(failure, fmt.Sprintf("exit status %d", exitCode))
	d.releaseTask(t)
	d.publishStatus(t)
}
