package docker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/worker/network/gate"
)

// The engine runs the gate in the place of a task's command. Until the driver releases it, the command is known not to
// have run, whatever becomes of the start request.

// unreleasedFileName exists in a gate's directory from the container's creation until the gate's release.
const unreleasedFileName = "unreleased"

// defaultSearchPath is the engine's $PATH for an image without one.
const defaultSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// gatedCommand is what the start of a prepared task with a gate needs.
type gatedCommand struct {
	name, searchPath string
	// hasInit is set below docker-init, which runs a script without an interpreter line through /bin/sh.
	hasInit bool
	// routerVersion is 0 for a task without an attachment.
	routerVersion uint64
}

// canUseGate reports whether the engine can see a directory for the gate of t, and the driver the gate's process.
func (d *Driver) canUseGate(t *task) bool {
	enginePID, _, isVisible := strings.Cut(t.EngineInstance, "/")
	return d.router != nil && isVisible && !d.lacksRouterDirectory(enginePID)
}

// addGate makes the gate the entrypoint of the container in options.
func (d *Driver) addGate(t *task, image *localImage, options *client.ContainerCreateOptions) error {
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
	t.command = &gatedCommand{name: command[0], searchPath: findSearchPath(slices.Concat(image.config.Env, config.Env))}
	t.command.hasInit = host.Init != nil && *host.Init
	return markUnreleased(directory)
}

func markUnreleased(directory string) error {
	return errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, unreleasedFileName), nil, 0o600))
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

func (d *Driver) getGateDirectory(t *task) string {
	return filepath.Join(d.router.GetGatesDirectory(), strconv.FormatUint(t.ID, 10))
}

// startBehindGate calls requestStart, and connect when the gate in directory runs. It releases the gate only after both
// have succeeded: until the engine has responded, it has not stored that the container runs. The end of ctx does not
// interrupt a release that has begun.
func startBehindGate(
	ctx context.Context, directory string, command gatedCommand, requestStart func() error, connect func(ctx context.Context, pid int) error,
) (result startResult) {
	if err := errors.Join(gate.Install(directory), markUnreleased(directory)); err != nil {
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
		released <- listener.Release(releaseCtx, command.name, command.searchPath, func(pid int) error {
			listener.HasShellFallback = command.hasInit || isChildOfInit(pid)
			if err := connect(releaseCtx, pid); err != nil {
				return err
			}
			select {
			case <-started:
			case <-releaseCtx.Done():
				return releaseCtx.Err()
			}
			if !stopCancellation() {
				return ctx.Err()
			}
			err := os.Remove(filepath.Join(directory, unreleasedFileName))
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
	result.err, result.mayHaveRun = err, result.mayHaveRun && (err == nil || releaseCtx.Err() != nil)
	if !result.mayHaveRun {
		// If this driver exits before saveFailure, the next one repeats the start. Without the file, it reports the gate's exit code.
		_ = markUnreleased(directory)
	}
	return result
}

// isBehindGate reports whether t has a gate that no driver has released.
func (d *Driver) isBehindGate(t *task) bool {
	if d.router == nil {
		return false
	}
	_, err := os.Stat(filepath.Join(d.getGateDirectory(t), unreleasedFileName))
	return err == nil
}

func (d *Driver) removeGate(t *task) {
	if d.router == nil {
		return
	}
	if err := os.RemoveAll(d.getGateDirectory(t)); err != nil {
		d.config.Logger.Error("cannot remove the gate of a task", "task", t.ID, "error", err)
	}
}
