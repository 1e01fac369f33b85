package driver_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver/docker"
)

// launchJob is launchTask for a task whose exit code decides whether it is restarted.
func (f *fixture) launchJob(taskID uint64, spec *api.TaskSpec) {
	task := createTask(taskID, spec)
	task.RunsToCompletion = true
	require.NoError(f.t, f.Prepare(f.t.Context(), task))
	f.recordStatus(f.Start(task))
}

func TestOnlyAnExitWithZeroBeforeTheStopSignalIsACompletion(t *testing.T) {
	runOnExecutingDrivers(t, func(t *testing.T, f *fixture) {
		f.launchJob(1, f.createSpec("exit=0"))
		f.launchJob(2, f.createSpec("exit=3"))
		f.launchJob(3, f.createSpec("print=ready", "wait", "exit=0"))
		f.waitForOutput(3, "ready")
		f.Stop(3)
		f.expectExit(3, 0, "")
		for range 2 {
			for taskID, isCompleted := range map[uint64]bool{1: true, 2: false, 3: false} {
				f.waitForExit(taskID)
				require.Equal(t, isCompleted, f.getStatus(taskID).Completed, "task %d", taskID)
				require.True(t, f.getStatus(taskID).Started, "task %d", taskID)
			}
			f.restartAgent()
		}
	})
}

// launchLabelledJob returns the engine's view of a new job, which exits with 0 at any of several signals.
func (f *fixture) launchLabelledJob(taskID uint64, settings *api.ContainerSpec) container.InspectResponse {
	label := fmt.Sprint(f.directory, taskID)
	spec := f.createSpec("print=ready", "wait", "exit=0")
	spec.Container, settings.Labels = settings, []*api.Label{{Key: "test", Value: label}}
	f.launchJob(taskID, spec)
	f.waitForOutput(taskID, "ready")
	return f.inspectLabelledContainer(label)
}

func TestDockerJobRunsBelowTheGateWithAnySettings(t *testing.T) {
	f := newParallelDockerFixture(t)
	for index, settings := range []*api.ContainerSpec{
		{}, {Init: true}, {Tty: true}, {HostPid: true}, {HostNetwork: true},
		{User: "12:34", ReadOnly: true, CapDrop: []string{"all"}, NoNewPrivileges: true},
		{Ulimits: []*api.Ulimit{{Name: "fsize"}}},
	} {
		taskID := uint64(index + 1)
		job := f.launchLabelledJob(taskID, settings)
		require.Equal(t, "gate\n", string(lo.Must(os.ReadFile(fmt.Sprint("/proc/", job.State.Pid, "/comm")))), "%v", settings)
		lo.Must(shared.engine.ContainerStop(t.Context(), job.ID, client.ContainerStopOptions{}))
		f.expectExit(taskID, anyFailure, "interrupted by a stop signal")
		require.Contains(t, f.readOutput(taskID), "signal: terminated")
	}
	require.EqualValues(t, 101, *f.launchLabelledJob(10, &api.ContainerSpec{PidsLimit: 100}).HostConfig.PidsLimit)
	require.Equal(t, "program\n", string(lo.Must(os.ReadFile(fmt.Sprint("/proc/", f.launchLabelledContainer(11, &api.ContainerSpec{}).State.Pid, "/comm")))))

	spec := f.createSpec("allocate=256")
	spec.Container = &api.ContainerSpec{MemoryLimitBytes: 32 << 20}
	f.launchJob(12, spec)
	f.expectExit(12, 137, "137")
	f.launchJob(13, &api.TaskSpec{Image: shared.image, Command: []string{"/absent"}, EntrypointLength: new(uint32(1))})
	for range 2 {
		f.expectExit(13, anyFailure, "no such file")
		require.False(t, f.getStatus(13).Started)
		f.restartAgent()
	}
}

func TestDockerOutcomeOfAJobOutlastsTheAgentTheContainerAndTheEngine(t *testing.T) {
	f := newDockerFixture(t)
	completed, stopped := f.launchLabelledJob(1, &api.ContainerSpec{}), f.launchLabelledJob(2, &api.ContainerSpec{})
	f.closeDriver()
	// This is not a stop signal of the job.
	lo.Must(shared.engine.ContainerKill(t.Context(), completed.ID, client.ContainerKillOptions{Signal: "SIGUSR1"}))
	lo.Must(shared.engine.ContainerStop(t.Context(), stopped.ID, client.ContainerStopOptions{}))
	f.waitUntil("the removal", func() bool {
		_, err := shared.engine.ContainerRemove(t.Context(), completed.ID, client.ContainerRemoveOptions{})
		return err == nil
	})
	require.NoError(t, shared.engine.Stop())
	require.NoError(t, shared.engine.Start())
	f.restartAgent()
	f.expectExit(1, 0, "")
	require.True(t, f.getStatus(1).Completed)
	f.expectExit(2, anyFailure, "interrupted by a stop signal")
}

func TestDockerJobThatChangesItsUserGetsTheStopSignal(t *testing.T) {
	f := newParallelDockerFixture(t)
	for index, settings := range []*api.ContainerSpec{
		{CapDrop: []string{"kill"}},
		{CapDrop: []string{"ALL"}, CapAdd: []string{"SETUID"}, NoNewPrivileges: true},
	} {
		taskID, spec := uint64(index+1), f.createSpec("set-user=999", "print=ready", "wait", "exit=0")
		spec.Container = settings
		f.launchJob(taskID, spec)
		f.waitForOutput(taskID, "ready")
		f.Stop(taskID)
		f.expectExit(taskID, 0, "")
	}
	// A command that cannot change its user keeps exactly the capabilities of its spec.
	for index, dropped := range [][]string{{"ALL"}, {"CAP_KILL", "CAP_SETUID"}} {
		host := f.launchLabelledJob(uint64(index+10), &api.ContainerSpec{CapDrop: dropped}).HostConfig
		require.Empty(t, host.CapAdd)
		require.ElementsMatch(t, dropped, host.CapDrop)
	}
}

func TestDockerJobHasAGateWithoutARouterUnlessItsDiskIsNoexec(t *testing.T) {
	for expectedPath, mountFlags := range map[string]uintptr{"/.quorate/gate": 0, "/program": syscall.MS_NOEXEC} {
		t.Run(filepath.Base(expectedPath), func(t *testing.T) {
			f := newDockerFixture(t)
			removeDriver := func() {
				require.NoError(t, f.Driver.(*docker.Driver).RemoveAll(context.Background()))
				f.closeDriver()
			}
			removeDriver()
			require.NoError(t, syscall.Mount("tmpfs", f.directory, "tmpfs", mountFlags, ""))
			defer func() {
				removeDriver()
				require.NoError(t, syscall.Unmount(f.directory, syscall.MNT_DETACH))
			}()
			// Without nft, the worker has no router.
			t.Setenv("PATH", "")
			f.restartAgent()
			require.Contains(t, f.GetTraits().GetProblem().GetMessage(), "nftables")
			job := f.launchLabelledJob(1, &api.ContainerSpec{})
			require.Equal(t, expectedPath, job.Path)
			lo.Must(shared.engine.ContainerKill(t.Context(), job.ID, client.ContainerKillOptions{Signal: "SIGUSR1"}))
			f.expectExit(1, 0, "")
		})
	}
}
