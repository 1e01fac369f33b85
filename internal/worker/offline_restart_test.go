package worker

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

var (
	restartAlways    = &api.RestartPolicy{DelayMs: new(uint32(1000))}
	restartOnFailure = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE, DelayMs: new(uint32(1000))}
	allManagers      = []int{0, 1, 2, 3}
)

func createMountSpec(scope api.MountScope) []byte {
	return api.Encode(&api.TaskSpec{Image: "db", Container: &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data", Target: "/data", Scope: scope}}}})
}

// startRestartableTask starts the agent with task 1, whose assignment asks for offline restarts.
func (c *fakeCluster) startRestartableTask(spec []byte) {
	c.commitTasks([]testTask{{1, 1, spec, restartAlways}}, allManagers...)
	c.startAgent()
	c.expectRunning(1)
}

func (c *fakeCluster) crashFirstTask() {
	c.driver.ExitTask(1, 1, "crashed")
	advanceClock(0)
}

// hasReceivedExit reports whether manager index has the exit of task 1.
func (c *fakeCluster) hasReceivedExit(index int) bool {
	return c.getStatusUpdate(index, 1).GetExited()
}

// dropResponses makes the managers with indexes receive all requests, and send nothing.
func (c *fakeCluster) dropResponses(isDropping bool, indexes ...int) {
	c.configure(func() {
		for _, index := range indexes {
			c.managers[index].tamper = func(*workerpb.WorkerResponse) bool { return !isDropping }
		}
	})
}

func TestTaskRestartsWithoutQuorumAndTheManagersNeverLearnOfItsExit(t *testing.T) {
	for _, crashDelay := range []time.Duration{0, time.Second, time.Minute} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			c.startRestartableTask(createMountSpec(api.MountScope_MOUNT_SCOPE_LOCAL))
			// The two others could commit an exit, which would hand the volume over.
			c.setReachable(false, 2, 3)
			advanceClock(crashDelay)
			c.crashFirstTask()
			advanceClock(9 * time.Second)
			c.expectRunning(1)
			c.setReachable(true, 2, 3)
			advanceClock(time.Minute)
			c.expectStarts(1, 1)
			require.False(t, slices.ContainsFunc(allManagers, func(index int) bool { return c.hasReceivedExit(index) }))

			c.commit()
			c.expectRunning()
		})
	}
}

func TestExitUnderALeaseIsReportedAndNotRestarted(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startRestartableTask(testSpec)
		// One manager can neither end the lease nor delay the report.
		c.dropResponses(true, 3)
		advanceClock(10 * time.Second)
		c.crashFirstTask()
		advanceClock(300 * time.Millisecond)
		require.True(t, c.hasReceivedExit(0))
		advanceClock(time.Minute)
		c.expectStarts(1)
	})
}

func TestTasksThatStayDownWithoutALease(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		tasks := []testTask{
			{1, 1, testSpec, nil}, {2, 2, createMountSpec(api.MountScope_MOUNT_SCOPE_SHARED), restartAlways}, {3, 3, testSpec, restartOnFailure},
			{4, 4, testSpec, restartOnFailure}, {5, 5, testSpec, restartAlways}, {6, 6, testSpec, restartAlways},
		}
		c.commitTasks(tasks, allManagers...)
		c.startAgent()
		c.setReachable(false, 1, 2, 3)
		advanceClock(10 * time.Second)
		// Without a lease, a certified assignment can end restarts, and cannot begin them.
		tasks[0].offlineRestart, tasks[4].offlineRestart = restartAlways, nil
		c.commitTasks(tasks[:5], 0)
		c.driver.ExitTask(3, 0, "completed")
		c.driver.CrashTasks()
		advanceClock(time.Minute)
		c.expectRunning(4)
	})
}

func TestOfflineRestartsBackOffAndTheLastExitIsReportedWithTheLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startRestartableTask(testSpec)
		c.setReachable(false, allManagers...)
		advanceClock(10 * time.Second)
		for _, delay := range []time.Duration{1, 2, 4, 8, 16} {
			c.crashFirstTask()
			advanceClock(delay*time.Second - time.Millisecond)
			c.expectRunning()
			advanceClock(time.Millisecond)
			c.expectRunning(1)
		}
		c.crashFirstTask()
		c.setReachable(true, allManagers...)
		advanceClock(time.Minute)
		c.expectRunning()
		require.Equal(t, "crashed", c.getStatusUpdate(0, 1).GetMessage())
	})
}

func TestWriterNeverRestartsOnceItsExitWasSent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startRestartableTask(createMountSpec(api.MountScope_MOUNT_SCOPE_LOCAL))
		c.crashFirstTask()
		advanceClock(300 * time.Millisecond)
		require.True(t, c.hasReceivedExit(0) && c.hasReceivedExit(1))
		c.setReachable(false, allManagers...)
		advanceClock(time.Minute)
		c.expectStarts(1)
	})
}

func TestTaskWhoseExitWasSentRestartsAndStopsBeforeAnyOtherStarts(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.driver.ignoresStop = true
		c.startRestartableTask(testSpec)
		c.crashFirstTask()
		advanceClock(300 * time.Millisecond)
		require.True(t, c.hasReceivedExit(0))
		c.setReachable(false, allManagers...)
		advanceClock(10 * time.Second)
		c.expectRunning(1)
		c.commit(2)
		c.setReachable(true, allManagers...)
		advanceClock(time.Minute)
		c.expectRunning(1)
		require.EqualValues(t, 1, c.agent.counters.stops)
		c.crashFirstTask()
		c.expectRunning(2)
	})
}

func TestRefusalsOfTwoManagersSuspendOfflineRestarts(t *testing.T) {
	for refusalCount, expected := range map[int][]uint64{1: {1}, 2: nil} {
		runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
			c.startRestartableTask(testSpec)
			c.dropResponses(true, allManagers...)
			advanceClock(10 * time.Second)
			for index := range refusalCount {
				c.configure(func() { c.managers[index].stream.Send(&workerpb.WorkerResponse{IsDuplicateAgent: true}) })
			}
			c.crashFirstTask()
			advanceClock(5 * time.Second)
			c.expectRunning(expected...)
		})
	}
}

func TestNewerManagerSetSuspendsOfflineRestarts(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.startRestartableTask(testSpec)
		// The new managers have no assignment to respond with, so they give no lease.
		c.installManagers(c.reconfigure(c.height + 1))
		advanceClock(10 * time.Second)
		c.crashFirstTask()
		advanceClock(time.Minute)
		c.expectRunning()
	})
}

func TestRestartedAgentRestartsAdoptedTasksOnlyAfterALease(t *testing.T) {
	for _, hasLease := range []bool{true, false} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			c.startRestartableTask(testSpec)
			c.setReachable(hasLease, allManagers...)
			c.startAgent()
			c.setReachable(false, allManagers...)
			c.crashFirstTask()
			advanceClock(time.Minute)
			require.Equal(t, hasLease, len(c.driver.ListRunning()) == 1)
		})
	}
}

func TestLeaseThatReturnsDuringThePreparationCancelsTheRestart(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.driver.traits = &driver.Traits{}
		c.driver.prepare = func(ctx context.Context, _ uint64) error {
			if c.agent.CheckReady() != nil {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		c.commit()
		c.startAgent()
		c.commitTasks([]testTask{{1, 1, testSpec, restartAlways}}, allManagers...)
		c.setReachable(false, allManagers...)
		c.crashFirstTask()
		advanceClock(20 * time.Second)
		c.setReachable(true, allManagers...)
		advanceClock(time.Minute)
		c.expectStarts(1)
		require.Equal(t, "crashed", c.getStatusUpdate(0, 1).GetMessage())
	})
}

func TestPolicyThatArrivesAfterTheStartRestartsTheTaskWithItsSecrets(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		spec, responders := c.createSecret("value")
		for index, manager := range c.managers {
			manager.respondToSecretRequest = responders[index]
		}
		c.commitTasks([]testTask{{1, 1, spec, nil}}, allManagers...)
		c.startAgent()
		advanceClock(time.Minute)
		c.commitTasks([]testTask{{1, 1, spec, restartAlways}}, allManagers...)
		c.setReachable(false, allManagers...)
		for range 2 {
			c.crashFirstTask()
			advanceClock(10 * time.Second)
		}
		require.Equal(t, []string{"value", "value", "value"}, c.driver.secrets[1])

		value := c.agent.tasks[1].restart.request.Secrets[0]
		c.commit()
		c.setReachable(true, allManagers...)
		advanceClock(time.Minute)
		require.Equal(t, make([]byte, len("value")), value)
	})
}
