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

func (d *Driver) getEngine() *client.Client { return d.engine.Load() }

// connectEngine creates a client, which negotiates the API version with its first request and then keeps it.
func (d *Driver) connectEngine() error {
	connected, err := client.New(client.WithHost(d.config.Host))
	if err != nil {
		return err
	}
	if previous := d.engine.Swap(connected); previous != nil {
		return previous.Close()
	}
	return nil
}

// monitorEngine measures an outage from its first failed ping, so that a pause of the agent is none.
func (d *Driver) monitorEngine() {
	var firstFailureAt time.Time
	var apiVersion, engineDirectory string
	for wait.Sleep(d.ctx, pingInterval) == nil {
		ctx, cancel := context.WithTimeout(d.ctx, d.config.EngineTimeout/3)
		response, err := d.getEngine().Ping(ctx, client.PingOptions{})
		// An upgraded engine may refuse the version that its predecessor has agreed to.
		if err == nil && response.APIVersion != apiVersion {
			apiVersion, engineDirectory, err = response.APIVersion, "", d.connectEngine()
		}
		if err == nil && engineDirectory == "" {
			// The next ping repeats a failed request.
			info, _ := d.getEngine().Info(ctx, client.InfoOptions{})
			engineDirectory = info.Info.DockerRootDir
		}
		d.problem.Store(d.findProblem(engineDirectory))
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
