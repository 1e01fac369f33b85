package docker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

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
	case len(image.Shell) > 0:
		merged.Command = slices.Concat(image.Shell, test[1:])
	default:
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

func (d *Driver) runHealthCheck(t *task) {
	p := &prober{engine: d.engine, containerID: t.containerID, check: t.HealthCheck}
	probe := p.probeNetwork
	if len(t.HealthCheck.Command) > 0 {
		probe = p.probeCommand
	}
	err := driver.RunHealthCheck(t.ctx, t.HealthCheck, probe, false, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !t.status.Exited {
			t.status.Healthy = true
			d.publishStatus(t)
		}
	})
	if err != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.stopTask(t, "unhealthy: "+err.Error())
	}
}

// prober probes one container. A failure of the engine says nothing about the container, so it does not count.
type prober struct {
	engine      *client.Client
	containerID string
	check       *api.HealthCheck
	// address is the container's IP address, once it is known.
	address string
	// unfinishedExecID is a probe whose exit has not been seen.
	unfinishedExecID string
}

func (p *prober) probeNetwork(ctx context.Context) error {
	if p.address == "" {
		inspected, err := p.engine.ContainerInspect(ctx, p.containerID, client.ContainerInspectOptions{})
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
	return driver.ProbeNetwork(ctx, p.check, p.address)
}

func (p *prober) probeCommand(ctx context.Context) error {
	// The engine cannot kill a command that has timed out, so no further one starts until it has exited.
	if p.unfinishedExecID != "" {
		if _, err := p.waitForExec(ctx); errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	created, err := p.engine.ExecCreate(ctx, p.containerID, client.ExecCreateOptions{Cmd: p.check.Command, AttachStdout: true, AttachStderr: true})
	if err != nil {
		return driver.ErrProbeUnavailable
	}
	attached, err := p.engine.ExecAttach(ctx, created.ID, client.ExecAttachOptions{})
	if err != nil {
		return driver.ErrProbeUnavailable
	}
	defer attached.Close()
	defer context.AfterFunc(ctx, attached.Close)()
	p.unfinishedExecID = created.ID
	var output []byte
	keepPrefix := writerFunc(func(data []byte) { output = append(output, data[:min(len(data), maxProbeOutputBytes-len(output))]...) })
	// The exit code decides, also if the stream breaks.
	if _, _ = stdcopy.StdCopy(keepPrefix, keepPrefix, attached.Reader); ctx.Err() != nil {
		return ctx.Err()
	}
	exitCode, err := p.waitForExec(ctx)
	if err == nil && exitCode != 0 {
		return fmt.Errorf("exit status %d and output %q", exitCode, bytes.TrimSpace(output))
	}
	return err
}

// waitForExec polls, because the engine can close a command's output before it records the exit code.
func (p *prober) waitForExec(ctx context.Context) (exitCode int, _ error) {
	for delay := time.Millisecond; ; delay = min(2*delay, retryInterval) {
		inspected, err := p.engine.ExecInspect(ctx, p.unfinishedExecID, client.ExecInspectOptions{})
		if err != nil {
			return 0, driver.ErrProbeUnavailable
		}
		if !inspected.Running {
			p.unfinishedExecID = ""
			return inspected.ExitCode, nil
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return 0, err
		}
	}
}

// writerFunc is an io.Writer that never fails.
type writerFunc func(data []byte)

func (write writerFunc) Write(data []byte) (int, error) {
	write(data)
	return len(data), nil
}
