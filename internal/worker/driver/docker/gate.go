package docker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/docker/cli/opts"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/client"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/network/gate"
)

// The engine runs the gate in the place of a task's command. The gate's record shows whether the command has run, whatever
// becomes of the start request, the engine or the agent.

// defaultSearchPath is the engine's $PATH for an image without one.
const defaultSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// gatedCommand is what the start of a prepared task with a gate needs.
type gatedCommand struct {
	gate.Command
	// routerVersion is 0 for a task without an attachment.
	routerVersion uint64
	// isolatedBridge is nil for a container on the router or in the host's network.
	isolatedBridge *network.Network
}

// errGateInvisible means that the engine has another mount namespace, as for an agent in a container.
var errGateInvisible = errors.New("the engine does not see the directory of the task's gate")

// disableGates makes later containers without an attachment run their command directly.
func (d *Driver) disableGates(cause string) {
	if !d.lacksGates.Swap(true) {
		d.config.Logger.Warn("containers run without a gate, so a restart of the engine can fail a task that never ran, or repeat a completed job",
			"cause", cause, "directory", d.config.Directory)
	}
}

func forbidsExecution(directory string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(directory, &fileSystem) == nil && fileSystem.Flags&unix.ST_NOEXEC != 0
}

// addGate makes the gate the entrypoint of the container in options. With remainsInit, the gate replaces docker-init.
func (d *Driver) addGate(t *task, image *localImage, remainsInit bool, options *client.ContainerCreateOptions) error {
	config, host, directory := options.Config, options.HostConfig, d.getGateDirectory(t)
	command := resolveCommand(config, image)
	if len(command) == 0 {
		return errors.New("no command specified")
	}
	host.Mounts = append(host.Mounts, mount.Mount{
		Type: mount.TypeBind, Source: directory, Target: gate.MountPath, ReadOnly: true,
		BindOptions: &mount.BindOptions{NonRecursive: true},
	})
	config.Entrypoint, config.Cmd = []string{gate.ProgramPath}, command
	t.command = &gatedCommand{Command: gate.Command{
		Name: command[0], SearchPath: findSearchPath(slices.Concat(image.config.Env, config.Env)), RemainsInit: remainsInit,
		// docker-init runs a script without an interpreter line through /bin/sh.
		HasShellFallback: remainsInit || host.Init != nil && *host.Init,
	}}
	if t.HasInitGate = remainsInit; remainsInit {
		host.Init = new(false)
		if host.PidsLimit != nil {
			*host.PidsLimit++
		}
		keepKillCapability(host)
	}
	return os.MkdirAll(directory, 0o700)
}

// keepKillCapability lets the init signal a command that has changed its user. It retains CAP_KILL only beside CAP_SETUID,
// with which a process can signal that of any user anyway.
func keepKillCapability(host *container.HostConfig) {
	const kill, setUser = "CAP_KILL", "CAP_SETUID"
	isAdded, isDropped := opts.CapabilitiesMap(host.CapAdd), opts.CapabilitiesMap(host.CapDrop)
	hasOnlyAdded := isDropped[opts.AllCapabilities] && !isAdded[opts.AllCapabilities]
	if !isAdded[setUser] && (isDropped[setUser] || hasOnlyAdded) {
		return
	}
	host.CapDrop = slices.DeleteFunc(slices.Clone(host.CapDrop), func(name string) bool { return opts.NormalizeCapability(name) == kill })
	if hasOnlyAdded && !isAdded[kill] {
		host.CapAdd = append(slices.Clip(host.CapAdd), kill)
	}
}

// createRun creates the files from which a later driver learns whether the command of t, a new container with a gate, has run.
func (d *Driver) createRun(t *task) error {
	t.command.RecordPath = d.getStatePath(t.containerID, runFile)
	if err := errors.Join(os.MkdirAll(d.getStateDirectory(), 0o700), gate.CreateRecord(t.command.RecordPath)); err != nil {
		return fmt.Errorf("create the record of the task's gate: %w", err)
	}
	d.saveRecord(t)
	return nil
}

// resolveCommand combines the entrypoint and the arguments of config with those of the image, as the engine would.
func resolveCommand(config *container.Config, image *localImage) []string {
	switch {
	case slices.Equal(config.Entrypoint, []string{""}):
		return config.Cmd
	case len(config.Entrypoint) > 0:
		return slices.Concat(config.Entrypoint, config.Cmd)
	case len(config.Cmd) > 0:
		return slices.Concat(listImageEntrypoint(image), config.Cmd)
	}
	return slices.Concat(listImageEntrypoint(image), image.config.Cmd)
}

func listImageEntrypoint(image *localImage) []string {
	if slices.Equal(image.config.Entrypoint, []string{""}) {
		return nil
	}
	return image.config.Entrypoint
}

func findSearchPath(environment []string) string {
	for _, variable := range slices.Backward(environment) {
		if value, isPath := strings.CutPrefix(variable, "PATH="); isPath {
			return value
		}
	}
	return defaultSearchPath
}

// getOwnGatesDirectory holds the gates of a worker that cannot use the router's directory, which is in memory.
func (d *Driver) getOwnGatesDirectory() string { return filepath.Join(d.config.Directory, "gates") }

func (d *Driver) getGateDirectory(t *task) string {
	return filepath.Join(d.gatesDirectory, strconv.FormatUint(t.ID, 10))
}

// startBehindGate calls requestStart, and connect when the gate in directory runs. It releases the gate only after both
// have succeeded, and then mayStart: until the engine has responded, it has not stored that the container runs. The end of
// ctx does not interrupt a release that has begun.
func startBehindGate(
	ctx context.Context, directory string, command gate.Command, requestStart func() error, mayStart func() bool,
	connect func(ctx context.Context, pid int) error,
) (result startResult) {
	if err := gate.Install(directory); err != nil {
		return startResult{err: err}
	}
	listener, err := gate.Listen(directory)
	if err != nil {
		return startResult{err: err}
	}
	releaseCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stopCancellation := context.AfterFunc(ctx, cancel)
	defer stopCancellation()
	started, released := make(chan struct{}), make(chan error, 1)
	go func() {
		released <- listener.Release(releaseCtx, func(pid int) (gate.Command, error) {
			command.HasShellFallback = command.HasShellFallback || isChildOfInit(pid)
			if err := connect(releaseCtx, pid); err != nil {
				return command, err
			}
			select {
			case <-started:
			case <-releaseCtx.Done():
				return command, releaseCtx.Err()
			}
			if !mayStart() {
				return command, errStartHeld
			}
			if !stopCancellation() {
				return command, ctx.Err()
			}
			result.pid, result.mayHaveRun = pid, true
			return command, nil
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
	result.err, result.mayHaveRun = err, result.mayHaveRun && (err == nil || releaseCtx.Err() != nil)
	return result
}

// hasNeverRun reports whether the gate of t, which an earlier driver has prepared, has not run the command and never will. A
// gate that was released just before that driver's exit decides within ctx.
func (d *Driver) hasNeverRun(ctx context.Context, t *task) bool {
	var run gate.Record
	var isFound bool
	_ = wait.Until(ctx, retryInterval, func() bool {
		run, isFound = d.readRun(t)
		return run.HasStarted || !run.IsLocked
	})
	return isFound && !run.HasStarted && !run.IsLocked || d.isBehindLevel4Gate(t)
}

// removeGate covers both directories, because the driver that has prepared t may have used the other one.
func (d *Driver) removeGate(t *task) {
	name := strconv.FormatUint(t.ID, 10)
	err := os.RemoveAll(filepath.Join(d.getOwnGatesDirectory(), name))
	if d.router != nil {
		err = errors.Join(err, os.RemoveAll(filepath.Join(d.router.GetGatesDirectory(), name)))
	}
	if err != nil {
		d.config.Logger.Error("cannot remove the gate of a task", "task", t.ID, "error", err)
	}
}

// removeOrphanedGates removes the gates in getOwnGatesDirectory that belong to no task. The next Open retries after a failure.
func (d *Driver) removeOrphanedGates() {
	entries, _ := os.ReadDir(d.getOwnGatesDirectory())
	for _, entry := range entries {
		if taskID, _ := strconv.ParseUint(entry.Name(), 10, 64); d.tasks[taskID] == nil {
			_ = os.RemoveAll(filepath.Join(d.getOwnGatesDirectory(), entry.Name()))
		}
	}
}
