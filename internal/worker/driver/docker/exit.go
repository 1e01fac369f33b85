package docker

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/events"
	"github.com/moby/moby/client"
	"github.com/moby/moby/client/pkg/versions"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/driver"
)

const unobservedExitMessage = "the container exited while the engine was unavailable"

const (
	// reliableExitCodeVersion is the earliest engine that is known to store 255 for a lost exit code.
	reliableExitCodeVersion = "28.3.3"
	// maxEngineStartupDuration is the assumed limit from the start of an engine's process until it has loaded its containers.
	maxEngineStartupDuration = 2 * time.Minute
)

// observation is what the driver knows of a container at one moment.
type observation struct {
	// state is nil if the container does not exist, or the engine is unavailable.
	state *container.State
	// failure, if set, is why a container that does not run has failed, whatever its exit code.
	failure string
}

// observeContainer inspects t. Only one goroutine at a time calls it for a task.
func (d *Driver) observeContainer(ctx context.Context, t *task) (seen observation, _ error) {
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
		} else if t.pid == 0 && d.hasRecordedProcessExited(t, seen.state.Pid) {
			t.pid, t.hasExitedBeforeAdoption = seen.state.Pid, true
		}
		mainProcess := cmp.Or(d.identifyProcess(t.pid), t.MainProcess)
		if instance = cmp.Or(instance, t.EngineInstance); t.BootID != d.bootID || t.EngineInstance != instance || t.MainProcess != mainProcess {
			t.BootID, t.EngineInstance, t.MainProcess = d.bootID, instance, mainProcess
			d.saveRecord(t)
		}
		return seen, nil
	}
	if seen.state != nil && (seen.state.Status == container.StateCreated || seen.state.ExitCode != 0) {
		return seen, nil
	}
	return d.classifyExit(ctx, t, seen.state, instance)
}

// classifyExit decides whether t has completed. state has the exit code 0, or is nil for a removed container.
func (d *Driver) classifyExit(ctx context.Context, t *task, state *container.State, engineInstance string) (seen observation, err error) {
	seen.state = cmp.Or(state, &container.State{Status: container.StateExited})
	if d.hasMarker(t, markerCompleted) {
		return seen, nil
	}
	if d.hasMarker(t, markerInterrupted) {
		return observation{state: seen.state, failure: externalStopMessage}, nil
	}
	if d.hasMarker(t, markerExitCodeLost) {
		return observation{state: seen.state, failure: unobservedExitMessage}, nil
	}
	history := d.listExitEvents(ctx, t)
	if ctx.Err() != nil {
		return observation{}, ctx.Err()
	}
	if exit := findExitEvent(history); state == nil && (exit == nil || exit.Actor.Attributes["exitCode"] != "0") {
		return observation{}, nil
	}
	exitedAt, parseErr := time.Parse(time.RFC3339Nano, seen.state.FinishedAt)
	hasExitTime, isExitRequested := parseErr == nil && !exitedAt.IsZero(), d.hasMarker(t, markerExitRequested)
	if isExitRequested && (!hasExitTime || !t.precedesExitRequest(exitedAt)) {
		return observation{state: seen.state, failure: unobservedExitMessage}, nil
	}
	if seen.failure, err = d.findInterruption(ctx, t, engineInstance); err != nil || seen.failure != "" {
		return seen, err
	}
	if !isExitRequested && findExitEvent(history) == nil {
		if isLost, err := d.mayHaveLostExitCode(ctx, t, seen.state); err != nil {
			return observation{}, err
		} else if isLost {
			d.writeMarker(t, markerExitCodeLost)
			return observation{state: seen.state, failure: unobservedExitMessage}, nil
		}
	}
	if hasExitTime {
		// The engine's own event is late after an outage of containerd, and missing after a restart of the engine.
		history = append(history, events.Message{Action: events.ActionDie, TimeNano: exitedAt.UnixNano()})
	}
	d.mutex.Lock()
	isOwnStop := t.isStopping
	d.mutex.Unlock()
	marker := markerCompleted
	if !isOwnStop && t.hasExitedAtStopSignal(history) {
		marker, seen.failure = markerInterrupted, externalStopMessage
	}
	d.writeMarker(t, marker)
	return seen, nil
}

// findInterruption returns what may have sent the stop signal to a container since it was last seen running, or "".
// Many programs exit with 0 at that signal, and the engine does not record who caused an exit.
func (d *Driver) findInterruption(ctx context.Context, t *task, engineInstance string) (string, error) {
	if t.BootID != "" && t.BootID != d.bootID {
		return "interrupted by a restart of the worker's machine", nil
	}
	if !isOtherInstance(t.EngineInstance, engineInstance) {
		return "", nil
	}
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil || engine.Info.LiveRestoreEnabled {
		return "", err
	}
	return "interrupted by a restart of the engine", nil
}

// mayHaveLostExitCode reports whether the exit code 0 in state, for which the engine has no event, may be false. If an engine stops
// after it has deleted a container from containerd and before it has stored the exit, the next one stores 0 and the time at
// which it loads that container.
func (d *Driver) mayHaveLostExitCode(ctx context.Context, t *task, state *container.State) (bool, error) {
	// The engine may have restarted between the caller's identifyEngine and its inspection.
	instance, err := d.identifyEngine(ctx)
	if err != nil || !isOtherInstance(t.EngineInstance, instance) {
		return false, err
	}
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil || !versions.LessThan(engine.Info.ServerVersion, reliableExitCodeVersion) {
		return false, err
	}
	exitedAt, parseErr := time.Parse(time.RFC3339Nano, state.FinishedAt)
	startedAt, startErr := d.readEngineStartTime(instance)
	isDuringStartup := startErr != nil || (!exitedAt.Before(startedAt) && exitedAt.Sub(startedAt) <= maxEngineStartupDuration)
	return parseErr == nil && isDuringStartup, nil
}

// listExitEvents returns the signals and exits of t among the engine's recent events, oldest first. An error ends the list.
func (d *Driver) listExitEvents(ctx context.Context, t *task) (history []events.Message) {
	filters := client.Filters{}.Add("container", t.containerID).Add("event", string(events.ActionKill), string(events.ActionDie))
	d.readEvents(ctx, time.Now(), filters, func(event events.Message) { history = append(history, event) })
	return history
}

// readEvents calls handleEvent for the engine's recent events that match filters, and for new ones until endTime or an error.
func (d *Driver) readEvents(ctx context.Context, endTime time.Time, filters client.Filters, handleEvent func(events.Message)) {
	ctx, cancel := context.WithDeadline(ctx, endTime.Add(slowRequestTimeout))
	defer cancel()
	stream := d.getEngine().Events(ctx, client.EventsListOptions{Since: "1", Until: endTime.Format(time.RFC3339Nano), Filters: filters})
	for {
		select {
		case event := <-stream.Messages:
			handleEvent(event)
		case <-stream.Err: //nolint:errcheck // The engine may have dropped the events anyway.
			return
		}
	}
}

// findExitEvent returns the last exit in history, or nil.
func findExitEvent(history []events.Message) *events.Message {
	for _, event := range slices.Backward(history) {
		if event.Action == events.ActionDie {
			return &event
		}
	}
	return nil
}

// waitForExit finishes t once it has no process. It believes only an inspection, because a wait also ends when the
// engine restarts and keeps its containers. If the engine does not return, the absence of the container's process
// decides.
func (d *Driver) waitForExit(t *task) {
	t.MainProcess = cmp.Or(t.MainProcess, d.identifyProcess(t.pid))
	d.saveRecord(t)
	t.waitForStartResponse()
	for {
		seen, err := d.observeAfterWait(t)
		if err != nil && t.ctx.Err() == nil && d.disconnectIfExited(t) && d.hasEngineTimedOut() {
			seen, err = observation{failure: unobservedExitMessage}, nil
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

// disconnectIfExited reports whether the process with t.pid is known to have exited. Without processes, t gets no more
// traffic, however long the engine takes to report the exit code.
func (d *Driver) disconnectIfExited(t *task) bool {
	if found, err := d.hasProcess(t, t.pid); t.pid == 0 || found || err != nil {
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
	pid := t.pid
	d.runInBackground(func() { d.trackIgnoredSignals(ctx, t, pid) })
	d.mutex.Unlock()
	waiter := d.getEngine().ContainerWait(ctx, t.containerID, client.ContainerWaitOptions{})
	// An engine whose runtime hangs still responds, but learns of no exit.
	requestDelay := cmp.Or(d.config.exitRequestDelay, exitRequestDelay)
	checkInterval, isRequestAccepted := min(pingInterval, d.config.EngineTimeout/3, requestDelay), false
	for exitedFor := time.Duration(0); exitedFor <= d.config.EngineTimeout; {
		select {
		case <-waiter.Result:
			return d.observeContainer(ctx, t)
		case err := <-waiter.Error:
			d.config.Logger.Debug("the wait for a container's exit ended", "task", t.ID, "error", err)
			return d.observeContainer(ctx, t)
		case <-time.After(checkInterval):
			if !d.disconnectIfExited(t) {
				continue
			}
			if exitedFor += checkInterval; exitedFor >= requestDelay && !isRequestAccepted {
				startedAt := time.Now()
				if isRequestAccepted = d.requestExitCode(ctx, t); isRequestAccepted {
					exitedFor = 0
				}
				exitedFor += time.Since(startedAt)
			}
		}
	}
	if seen, err = d.observeContainer(ctx, t); err == nil && isRunning(seen.state) && !d.mayHaveProcesses(t) {
		return observation{failure: unobservedExitMessage}, nil
	}
	return seen, err
}

// requestExitCode makes the engine process an exit whose event it has missed, and reports whether it has accepted the request.
// If a signal finds no process, the engine reads the exit code from containerd after t.StopGracePeriod. The signal is not SIGKILL,
// which the engine would also send to the PID itself, although another process may have it by then.
func (d *Driver) requestExitCode(ctx context.Context, t *task) (isAccepted bool) {
	ctx, cancel := context.WithTimeout(ctx, slowRequestTimeout)
	defer cancel()
	if t.hasExitedBeforeAdoption || !t.isDisconnected || t.StopGracePeriod >= d.config.EngineTimeout || d.checkRuntime(ctx) != nil {
		return false
	}
	if t.exitRequestedAt.IsZero() {
		t.exitRequestedAt = time.Now()
		d.writeMarker(t, markerExitRequested)
	}
	if !d.hasMarker(t, markerExitRequested) {
		return false
	}
	_, err := d.getEngine().ContainerKill(ctx, t.containerID, client.ContainerKillOptions{Signal: "SIGURG"})
	return err == nil
}

// precedesExitRequest reports whether exitedAt is earlier than this driver's first requestExitCode, even if the wall clock has
// been set back since. An engine that cannot read the exit code stores 0, with the current time.
func (t *task) precedesExitRequest(exitedAt time.Time) bool {
	return !exitedAt.IsZero() && exitedAt.Before(t.exitRequestedAt) && time.Since(t.exitRequestedAt) < time.Since(exitedAt)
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
		return !hasFound && err == nil
	})
	if err == nil {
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
	if failure != "" {
		exitCode = cmp.Or(exitCode, driver.ExitCodeUnknown)
	}
	t.status.Exited, t.status.ExitCode, t.status.Message = true, exitCode, cmp.Or(failure, fmt.Sprintf("exit status %d", exitCode))
	d.releaseTask(t)
	d.publishStatus(t)
}
