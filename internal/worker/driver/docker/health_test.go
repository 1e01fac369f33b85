package docker

import (
	"context"
	"errors"
	"net/http"
	"testing"

	imagespec "github.com/moby/docker-image-spec/specs-go/v1"
	"github.com/moby/moby/api/types/container"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestProbeThatTheEngineCannotRunIsNoFailure(t *testing.T) {
	const runtimeError = "OCI runtime exec failed: "
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	p := &prober{driver: e.Driver, task: &task{ctx: t.Context(), containerID: c.id, record: record{HealthCheck: &api.HealthCheck{Command: []string{"check"}}}}}
	for _, test := range []struct {
		output    string
		pid       int
		isFailure bool
	}{
		{runtimeError + "write /tmp/runc-process123: no space left on device: unknown", 0, false},
		{`connection error: desc = "transport: Error while dialing dial unix:///run/containerd/containerd.sock: timeout": unavailable`, 0, false},
		{runtimeError + `exec failed: unable to start container process: exec: "check": executable file not found in $PATH: unknown`, 0, true},
		{runtimeError + "no space left on device", 77, true},
	} {
		e.configure(func() {
			e.execOutput, e.execInspection = test.output, container.ExecInspectResponse{ExitCode: new(126), Pid: test.pid}
		})
		err := p.probeCommand(t.Context())
		require.Error(t, err)
		require.Equal(t, test.isFailure, !errors.Is(err, driver.ErrProbeUnavailable), test.output)
	}

	// The engine hangs until the probe has timed out, and then shows that the command has passed.
	ctx, cancel := context.WithCancel(t.Context())
	e.configure(func() { e.execInspection = container.ExecInspectResponse{ExitCode: new(0), Pid: 77} })
	e.interceptRequests("/exec/probe/json", func(request *http.Request) {
		if ctx.Err() == nil {
			cancel()
			<-request.Context().Done()
		}
	})
	require.ErrorIs(t, p.probeCommand(ctx), driver.ErrProbeUnavailable)
}

func TestRestartedAgentKnowsThatATaskWasHealthy(t *testing.T) {
	e, request := newFakeEngine(t), createTask(1)
	request.Spec.HealthCheck = &api.HealthCheck{Command: []string{"check"}, IntervalMs: 10, StartPeriodMs: 3_600_000}
	e.launchTask(request)
	e.waitUntil("a healthy task", func() bool { return e.getStatus(1).Healthy })
	e.closeDriver()
	e.configure(func() { e.execInspection = container.ExecInspectResponse{ExitCode: new(1), Pid: 77} })
	require.True(t, e.restartAgent()[0].Status.Healthy)
	require.Contains(t, e.waitForExit(1).Message, "unhealthy")
}

func TestHealthCheckOfAnImageIgnoresItsShell(t *testing.T) {
	image := &imagespec.DockerOCIImageConfig{}
	image.Shell, image.Healthcheck = []string{"/bin/bash", "-o", "pipefail", "-c"}, &imagespec.HealthcheckConfig{Test: []string{"CMD-SHELL", "a | b"}}
	require.Equal(t, []string{"/bin/sh", "-c", "a | b"}, mergeHealthCheck(nil, image).Command)
}
