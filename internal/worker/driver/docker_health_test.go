package driver_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// launchProbedContainer returns the ID of the container, once it is healthy.
func (f *fixture) launchProbedContainer(check *api.HealthCheck) string {
	spec := f.createSpec("wait")
	spec.HealthCheck, spec.StopGracePeriodMs = check, new(uint32(100))
	spec.Container = &api.ContainerSpec{Labels: []*api.Label{{Key: "test", Value: f.directory}}}
	f.launchTask(1, spec)
	f.waitForHealth(1)
	return f.inspectLabelledContainer(f.directory).ID
}

func TestDockerKillsABlockedProbeAndRunsTheNext(t *testing.T) {
	f := newParallelDockerFixture(t)
	containerID := f.launchProbedContainer(&api.HealthCheck{
		Command: []string{f.programPath, "write-once=/probed", "sleep=600000"}, TimeoutMs: 3000, IntervalMs: 600_000,
	})
	f.waitUntil("only the main process runs", func() bool {
		return len(lo.Must(shared.engine.ContainerTop(t.Context(), containerID, client.ContainerTopOptions{})).Processes) == 1
	})
	require.False(t, f.getStatus(1).Failing)
}

func TestDockerPausedContainerIsUnhealthy(t *testing.T) {
	f := newParallelDockerFixture(t)
	containerID := f.launchProbedContainer(&api.HealthCheck{Command: []string{f.programPath}, IntervalMs: 200, TimeoutMs: 5000})
	lo.Must(shared.engine.ContainerPause(t.Context(), containerID, client.ContainerPauseOptions{}))
	f.expectExit(1, anyFailure, "the container is paused")
}

func TestFailedHealthCheckIsReportedBeforeTheExitAndSurvivesAnAgentRestart(t *testing.T) {
	runOnExecutingDrivers(t, func(t *testing.T, f *fixture) {
		// The task exits with 0 at its second stop signal, which the restarted agent sends.
		spec := f.createSpec("wait", "wait")
		spec.StopGracePeriodMs = new(uint32(600_000))
		spec.HealthCheck = &api.HealthCheck{Command: []string{f.programPath, "exit=3"}, IntervalMs: 1000, Retries: 2}
		f.launchTask(1, spec)
		f.waitForOutput(1, "signal: terminated")
		f.waitUntil("the report of the failure", func() bool { return f.getStatus(1).Failing })
		require.False(t, f.getStatus(1).Exited)
		require.True(t, f.restartAgent()[1].Status.Failing)
		f.expectExit(1, anyFailure, fmt.Sprintf("unhealthy: %d consecutive", spec.HealthCheck.Retries))
	})
}

func TestDockerAgentRestartDoesNotRenewTheStartPeriod(t *testing.T) {
	f := newParallelDockerFixture(t)
	spec := f.createSpec("wait")
	spec.HealthCheck = &api.HealthCheck{TcpPort: 1, IntervalMs: 100, StartPeriodMs: 3000, Retries: 1}
	f.launchTask(1, spec)
	// Each agent runs for less than the start period.
	f.waitUntil("the failure", func() bool {
		time.Sleep(time.Second)
		return f.restartAgent()[1].Status.Exited
	})
	f.expectExit(1, anyFailure, "unhealthy")
}
