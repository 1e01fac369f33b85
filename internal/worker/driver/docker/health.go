package docker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/containerd/errdefs"
	imagespec "github.com/moby/docker-image-spec/specs-go/v1"
	"github.com/moby/moby/api/pkg/stdcopy"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/driver"
)

// mergeHealthCheck fills what check, which may be nil, leaves open from the image's HEALTHCHECK, as Docker does. It
// returns nil if the task is not probed.
func mergeHealthCheck(check *api.HealthCheck, image *imagespec.DockerOCIImageConfig) *api.HealthCheck {
	merged, inherited := cmp.Or(check.CloneVT(), &api.HealthCheck{ImageCommand: true}), cmp.Or(image.Healthcheck, &imagespec.HealthcheckConfig{})
	switch test := inherited.Test; {
	case merged.Disabled || merged.ImageCommand && (len(test) < 2 || test[0] != "CMD" && test[0] != "CMD-SHELL"):
		return nil
	case !merged.ImageCommand:
	case test[0] == "CMD":
		merged.Command = test[1:]
	default:
		// The engine does not copy the image's SHELL to a container.
		merged.Command = append([]string{"/bin/sh", "-c"}, test[1:]...)
	}
	inheritValue := func(field *uint32, value int64) { *field = cmp.Or(*field, uint32(min(max(value, 0), math.MaxUint32))) }
	inheritValue(&merged.IntervalMs, inherited.Interval.Milliseconds())
	inheritValue(&merged.TimeoutMs, inherited.Timeout.Milliseconds())
	inheritValue(&merged.StartPeriodMs, inherited.StartPeriod.Milliseconds())
	inheritValue(&merged.StartIntervalMs, inherited.StartInterval.Milliseconds())
	inheritValue(&merged.Retries, int64(inherited.Retries))
	merged.ImageCommand = false
	return merged
}

func (d *Driver) runHealthCheck(t *task, isHealthy bool) {
	p := &prober{driver: d, task: t, logger: d.config.Logger}
	probe := p.probeNetwork
	if len(t.HealthCheck.Command) > 0 {
		probe = p.probeCommand
	}
	err := driver.RunHealthCheck(t.ctx, d.shortenStartPeriod(t), probe, isHealthy, func() {
		d.createEmptyStateFile(t, healthyFile)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !t.status.Exited {
			t.status.Healthy = true
			d.publishStatus(t)
		}
	})
	if err != nil {
		d.failTask(t, "unhealthy: "+err.Error())
	}
}

// shortenStartPeriod returns the check of t with what is left of its start period, which a restart of the agent must
// not renew.
func (d *Driver) shortenStartPeriod(t *task) *api.HealthCheck {
	if t.HealthCheck.StartPeriodMs == 0 {
		return t.HealthCheck
	}
	ctx, cancel := context.WithTimeout(t.ctx, d.getInspectionTimeout())
	defer cancel()
	state, err := d.inspectState(ctx, t)
	if err != nil || state == nil {
		return t.HealthCheck
	}
	startedAt, err := time.Parse(time.RFC3339Nano, state.StartedAt)
	if err != nil {
		return t.HealthCheck
	}
	check := t.HealthCheck.CloneVT()
	elapsedMs := min(max(time.Since(startedAt).Milliseconds(), 0), int64(check.StartPeriodMs))
	check.StartPeriodMs -= uint32(elapsedMs)
	return check
}

// prober probes one container. A failure of the engine says nothing about the container, so it does not count.
type prober struct {
	driver *Driver
	task   *task
	logger *slog.Logger
	// address is the container's IP address, once it is known.
	address string
}

func (p *prober) probeNetwork(ctx context.Context) error {
	if attachment, router := p.task.Attachment, p.driver.router; attachment != nil {
		if router == nil || !router.IsWritten() {
			return driver.ErrProbeUnavailable
		}
		return driver.ProbeNetworkThrough(ctx, router.DialTask, p.task.HealthCheck, attachment.Address.String())
	}
	if p.address == "" {
		inspected, err := p.driver.getEngine().ContainerInspect(ctx, p.task.containerID, client.ContainerInspectOptions{})
		if err != nil || !isRunning(inspected.Container.State) {
			return driver.ErrProbeUnavailable
		}
		if inspected.Container.HostConfig.NetworkMode.IsHost() {
			p.address = "127.0.0.1"
		}
		networks := inspected.Container.NetworkSettings.Networks
		for _, name := range slices.Sorted(maps.Keys(networks)) {
			if address := networks[name].IPAddress; address.IsValid() {
				p.address = cmp.Or(p.address, address.String())
			}
		}
		if p.address == "" {
			return errors.New("the container has no IP address")
		}
	}
	return driver.ProbeNetwork(ctx, p.task.HealthCheck, p.address)
}

func (p *prober) probeCommand(ctx context.Context) error {
	options := client.ExecCreateOptions{Cmd: p.task.HealthCheck.Command, AttachStdout: true, AttachStderr: true}
	created, err := p.driver.getEngine().ExecCreate(ctx, p.task.containerID, options)
	if errdefs.IsConflict(err) && p.isPaused(ctx) {
		return errors.New("the container is paused")
	}
	if err != nil {
		return driver.ErrProbeUnavailable
	}
	attached, err := p.driver.getEngine().ExecAttach(ctx, created.ID, client.ExecAttachOptions{})
	if err != nil {
		return driver.ErrProbeUnavailable
	}
	defer attached.Close()
	defer context.AfterFunc(ctx, attached.Close)()
	var output []byte
	keepPrefix := writerFunc(func(data []byte) { output = append(output, data[:min(len(data), maxExecErrorBytes-len(output))]...) })
	// The exit code decides, also if the stream breaks.
	_, _ = stdcopy.StdCopy(keepPrefix, keepPrefix, attached.Reader)
	result, err := p.waitForExec(ctx, created.ID)
	switch {
	case err != nil && ctx.Err() != nil:
		return p.endOverdueExec(created.ID)
	case err != nil:
		return driver.ErrProbeUnavailable
	case result.ExitCode == 0:
		return nil
	case result.PID == 0 && !commandErrorPattern.Match(output):
		// The engine reports its own failure to start a command as that command's output and exit code.
		return driver.ErrProbeUnavailable
	}
	return fmt.Errorf("exit status %d and output %q", result.ExitCode, bytes.TrimSpace(output[:min(len(output), maxProbeOutputBytes)]))
}

// commandErrorPattern matches the runtime's reasons for not starting a command that lie in the container: its program,
// working directory or user is missing or unusable.
var commandErrorPattern = regexp.MustCompile(`exec: \\?"|executable file|exec format error|chdir to|unable to find (user|group)`)

func (p *prober) isPaused(ctx context.Context) bool {
	inspected, err := p.driver.getEngine().ContainerInspect(ctx, p.task.containerID, client.ContainerInspectOptions{})
	return err == nil && inspected.Container.State != nil && inspected.Container.State.Paused
}

// endOverdueExec kills a probe that has timed out, with its process group. The engine has no request for that. It
// returns driver.ErrProbeUnavailable unless the command still ran, since otherwise the engine has caused the delay.
func (p *prober) endOverdueExec(execID string) error {
	ctx, cancel := context.WithTimeout(p.task.ctx, requestTimeout)
	defer cancel()
	inspected, err := p.driver.getEngine().ExecInspect(ctx, execID, client.ExecInspectOptions{})
	if err != nil || !inspected.Running || inspected.PID == 0 {
		return driver.ErrProbeUnavailable
	}
	// The PID is one of the engine's namespace, which need not be the agent's.
	if !p.driver.isOfContainer(p.task, inspected.PID) {
		if p.driver.mayHaveProcesses(p.task) {
			return driver.ErrProbeUnavailable
		}
		return context.DeadlineExceeded
	}
	// The runtime makes each probe the leader of a session.
	err = syscall.Kill(-inspected.PID, syscall.SIGKILL)
	if errors.Is(err, syscall.EPERM) {
		p.logger.Warn("the worker needs CAP_KILL to kill a health probe that has timed out", "task", p.task.ID)
	}
	return context.DeadlineExceeded
}

// waitForExec polls, because the engine can close a command's output before it records the exit code.
func (p *prober) waitForExec(ctx context.Context, execID string) (client.ExecInspectResult, error) {
	for delay := time.Millisecond; ; delay = min(2*delay, retryInterval) {
		inspected, err := p.driver.getEngine().ExecInspect(ctx, execID, client.ExecInspectOptions{})
		if err != nil || !inspected.Running {
			return inspected, err
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return inspected, err
		}
	}
}

// writerFunc is an io.Writer that never fails.
type writerFunc func(data []byte)

func (write writerFunc) Write(data []byte) (int, error) {
	write(data)
	return len(data), nil
}
