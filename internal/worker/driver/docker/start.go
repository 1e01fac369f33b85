package docker

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"sync"
	"time"

	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/worker/driver"
)

var errStartHeld = errors.New("the engine was unavailable or the start is no longer authorized, so the managers may have moved the task")

// startResult is the outcome of an attempt to start a container.
type startResult struct {
	// err is nil if the task's command runs.
	err error
	// mayHaveRun is false if the command has not run and never will.
	mayHaveRun bool
	// pid is that of the container's first process, or 0.
	pid int
	// pendingStart, unless nil, is closed when a start request that has outlasted Start has ended.
	pendingStart <-chan struct{}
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
	result, isRepeatable := d.attemptStart(t, &request)
	var failure string
	if result.err != nil && !isRepeatable && !result.mayHaveRun {
		// The engine stores only the exit code of a gate.
		failure = "cannot start: " + describeEngineError(result.err)
		d.saveFailure(t, failure)
	}
	d.mutex.Lock()
	t.pid, t.pendingStart = result.pid, result.pendingStart
	switch {
	case result.err == nil:
		d.superviseTask(t, true)
	case isRepeatable:
		d.config.Logger.Warn("a task's start was interrupted before its command ran; preparing it again", "task", t.ID, "error", result.err)
		d.removeTask(t)
	case failure != "":
		d.finishTask(t, observation{failure: failure})
	default:
		// A failure would make the managers repeat a command that may run or have completed.
		d.config.Logger.Warn("the outcome of a task's start is unknown; it counts as started until the engine reports its state", "task", t.ID, "error", result.err)
		d.superviseTask(t, false)
	}
	return t.status
}

// attemptStart also reports whether the start has failed only because it was cancelled, or the engine has restarted, hung
// or lost the container, before the task's command could run.
func (d *Driver) attemptStart(t *task, request *driver.Task) (_ startResult, isRepeatable bool) {
	ctx, cancel := context.WithTimeout(d.ctx, startTimeout)
	defer cancel()
	go func() {
		select {
		case <-request.Cancelled:
			cancel()
		case <-ctx.Done():
		}
	}()
	// The record must name the engine that runs the container.
	if err := d.checkEngineInstance(ctx, t.EngineInstance); err != nil {
		return startResult{err: err}, true
	}
	result := d.startContainer(ctx, t, request.MayStart)
	isRuntimeRestart := d.trackRuntimeOutage(result.err)
	if result.err == nil || result.pendingStart != nil || t.command != nil && result.mayHaveRun {
		return result, false
	}
	// A timeout is the task's own failure if the runtime responds, as when one of its mounts blocks.
	if !result.mayHaveRun && (errors.Is(ctx.Err(), context.Canceled) || ctx.Err() != nil && d.checkRuntime(d.ctx) != nil) {
		return result, true
	}
	inspectCtx, cancelInspection := context.WithTimeout(d.ctx, slowRequestTimeout)
	defer cancelInspection()
	isInterrupted := ctx.Err() == nil && client.IsErrConnectionFailed(result.err) || d.checkEngineInstance(inspectCtx, t.EngineInstance) != nil
	state, inspectErr := d.inspectState(inspectCtx, t)
	// An engine that has refused the start, and has not restarted since, knows whether the container runs.
	if result.mayHaveRun && !isInterrupted && ctx.Err() == nil && inspectErr == nil && !isRunning(state) {
		result.mayHaveRun = d.mayHaveProcesses(t)
	}
	return result, !result.mayHaveRun && (isInterrupted || isRuntimeRestart && t.command != nil ||
		errors.Is(result.err, errStartHeld) || inspectErr == nil && state == nil)
}

// runtimeOutagePattern matches the engine's error after a loss of its connection to containerd.
var runtimeOutagePattern = regexp.MustCompile(`(transport|connection error|error reading from server).*: [uU]navailable|code = Unavailable`)

// runtimeOutage is a series of errors that match runtimeOutagePattern.
type runtimeOutage struct {
	mutex                       sync.Mutex
	firstErrorAt, latestErrorAt time.Time
}

// trackRuntimeOutage reports whether err shows an outage of containerd that began less than Config.EngineTimeout ago. After
// that, tasks fail, so that they can move. An outage ends with a successful start, or with that much time without an error.
func (d *Driver) trackRuntimeOutage(err error) (isRecent bool) {
	outage := &d.runtimeOutage
	outage.mutex.Lock()
	defer outage.mutex.Unlock()
	if err == nil {
		outage.latestErrorAt = time.Time{}
	}
	if err == nil || !runtimeOutagePattern.MatchString(err.Error()) {
		return false
	}
	if time.Since(outage.latestErrorAt) > d.config.EngineTimeout {
		outage.firstErrorAt = time.Now()
	}
	outage.latestErrorAt = time.Now()
	return time.Since(outage.firstErrorAt) < d.config.EngineTimeout
}

func (d *Driver) requestStart(ctx context.Context, t *task) error {
	_, err := d.getEngine().ContainerStart(ctx, t.containerID, client.ContainerStartOptions{})
	return err
}

func (d *Driver) startContainer(ctx context.Context, t *task, mayStart func() bool) startResult {
	d.registerHostTask(t)
	if t.HasLogServer {
		if err := d.startCollector(ctx, t); err != nil {
			d.config.Logger.Warn("a task's log will lack the lines of an outage of its log server", "task", t.ID, "error", err)
		}
	}
	if t.command == nil {
		return d.startWithoutGate(ctx, t, mayStart)
	}
	requestStart := func() error { return d.requestStart(ctx, t) }
	return startBehindGate(ctx, d.getGateDirectory(t), t.command.Command, requestStart, mayStart, func(ctx context.Context, pid int) error {
		switch err := checkDeviceVolumes(pid, t.deviceVolumes); {
		case err != nil:
			return err
		case d.startHold.IsActive():
			return errStartHeld
		case t.command.isolatedBridge != nil:
			return d.isolateContainer(ctx, t)
		case t.Attachment == nil:
			return nil
		}
		return d.router.ConnectTask(ctx, t.ID, t.command.routerVersion, pid)
	})
}

// startWithoutGate requests the start only if the runtime responds, because nothing can withdraw that request. For the
// same reason the request outlasts ctx, and the result then has pendingStart.
func (d *Driver) startWithoutGate(ctx context.Context, t *task, mayStart func() bool) startResult {
	if d.checkRuntime(ctx) != nil || ctx.Err() != nil {
		return startResult{err: cmp.Or(ctx.Err(), errStartHeld)}
	}
	d.ungatedStartCount.Add(1)
	// The delay lets the agent report the task as started before the managers move the unstarted ones.
	defer time.AfterFunc(d.config.EngineTimeout/3, func() { d.ungatedStartCount.Add(-1) })
	if d.startHold.IsActive() || !mayStart() {
		return startResult{err: errStartHeld}
	}
	var err error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		err = d.requestStart(d.ctx, t)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	}
	// Close follows a cancellation, and the engine may abort a start whose connection is closed.
	select {
	case <-ended:
		return startResult{err: err, mayHaveRun: true}
	case <-time.After(slowRequestTimeout):
		return startResult{err: ctx.Err(), mayHaveRun: true, pendingStart: ended}
	}
}

// waitForStartResponse returns when no start request for t is pending. Until then, a container that does not run may
// still start.
func (t *task) waitForStartResponse() {
	if t.pendingStart != nil {
		<-t.pendingStart
	}
}
