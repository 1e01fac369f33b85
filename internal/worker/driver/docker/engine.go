package docker

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/moby/moby/client"
	"github.com/prometheus/procfs"

	"github.com/quorate/quorate/internal/async/wait"
)

// monitorEngine measures an outage from its first failed ping, so that a pause of the agent is none.
func (d *Driver) monitorEngine() {
	var firstFailureAt time.Time
	for wait.Sleep(d.ctx, pingInterval) == nil {
		ctx, cancel := context.WithTimeout(d.ctx, d.config.EngineTimeout/3)
		_, err := d.engine.Ping(ctx, client.PingOptions{})
		if cancel(); err == nil {
			firstFailureAt = time.Time{}
		} else if firstFailureAt.IsZero() {
			firstFailureAt = time.Now()
		}
		d.hasEngineTimedOut.Store(err != nil && time.Since(firstFailureAt) >= d.config.EngineTimeout)
		lacksEngine := err != nil && time.Since(firstFailureAt) >= d.config.EngineTimeout/3
		if !d.lacksEngine.Swap(lacksEngine) && lacksEngine {
			d.config.Logger.Error("the engine does not respond; this worker gets no tasks until it does", "error", err)
		}
	}
}

// findProcessID returns the PID of the container's main process, or 0 if the agent cannot see that process.
func (d *Driver) findProcessID(t *task) int {
	state, err := d.inspectState(t.ctx, t)
	if err != nil || !isRunning(state) || t.hasProcessExited(state.Pid) {
		return 0
	}
	return state.Pid
}

// hasProcessExited reports whether no process with pid is in the container's control group. It needs no engine.
func (t *task) hasProcessExited(pid int) bool {
	var controlGroups []procfs.Cgroup
	process, err := procfs.NewProc(pid)
	if err == nil {
		controlGroups, err = process.Cgroups()
	}
	isOfContainer := func(group procfs.Cgroup) bool { return strings.Contains(group.Path, t.containerID) }
	return errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(controlGroups, isOfContainer)
}

// ErrEngineUnavailable matches the error of Open if the engine does not list its containers.
var ErrEngineUnavailable = errors.New("cannot list the containers of Docker Engine")
