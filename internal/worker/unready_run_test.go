package worker

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// slowRestartDriver starts each restarted run as one that has not passed its health check.
type slowRestartDriver struct{ *recordingDriver }

func (d slowRestartDriver) Start(task driver.Task) driver.Status {
	status := d.recordingDriver.Start(task)
	status.Healthy = !task.IsRestart
	return status
}

// restartAsUnreadyRun starts task 1, and restarts it during an outage that is still in progress.
func (c *fakeCluster) restartAsUnreadyRun() {
	c.startRestartableTask(testSpec)
	c.agent.mutex.Lock()
	c.agent.config.Driver = slowRestartDriver{c.driver}
	c.agent.mutex.Unlock()
	c.setReachable(false, allManagers...)
	c.crashFirstTask()
	advanceClock(time.Minute)
	c.expectStarts(1, 1)
	c.expectRunning(1)
}

func TestRestartedRunThatIsUnreadyWhenTheLeaseReturnsFails(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.driver.ignoresStop = true
		c.restartAsUnreadyRun()
		c.setReachable(true, allManagers...)
		advanceClock(time.Minute)
		require.True(t, c.getStatusUpdate(0, 1).GetFailing())
		require.False(t, c.hasReceivedExit(0), "the run still has a process")
		require.EqualValues(t, 1, c.agent.counters.stops)

		c.driver.ExitTask(1, 0, "stopped")
		advanceClock(time.Second)
		require.EqualValues(t, driver.ExitCodeUnknown, c.getStatusUpdate(0, 1).GetExitCode())
		require.Equal(t, errUnreadyRun.Error(), c.getStatusUpdate(0, 1).GetMessage())
	})
}

func TestUnreadyRunOutlastsBriefLeases(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.restartAsUnreadyRun()
		for range 3 {
			c.setReachable(true, allManagers...)
			for !c.hasLease() {
				advanceClock(100 * time.Millisecond)
			}
			advanceClock(unreadyRunTimeout - 2*time.Second)
			require.True(t, c.getLastHeartbeat(0).HasUnreadyRun)
			c.setReachable(false, allManagers...)
			advanceClock(time.Minute)
			c.expectRunning(1)
		}
		c.crashFirstTask()
		advanceClock(time.Minute)
		c.expectStarts(1, 1, 1)
	})
}

func (c *fakeCluster) hasLease() bool {
	c.agent.mutex.Lock()
	defer c.agent.mutex.Unlock()
	return c.agent.guard.CheckLease(time.Now()) == nil
}

func (c *fakeCluster) getLastHeartbeat(managerIndex int) (heartbeat *workerpb.Heartbeat) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range c.managers[managerIndex].requests {
		heartbeat = cmp.Or(request.Heartbeat, heartbeat)
	}
	return heartbeat
}

func TestUnreadyRunContinuesWhileTwoManagersReportAPause(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.restartAsUnreadyRun()
		setPausedCount := func(pausedCount int) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for index, manager := range c.managers {
				manager.tamper = func(response *workerpb.WorkerResponse) bool {
					if response.Heartbeat != nil {
						response.Heartbeat.IsOrchestrationPaused = index < pausedCount
					}
					return true
				}
			}
		}
		setPausedCount(2)
		c.setReachable(true, allManagers...)
		advanceClock(time.Minute)
		c.expectRunning(1)
		require.False(t, c.getStatusUpdate(0, 1).GetFailing())

		setPausedCount(1)
		advanceClock(5 * time.Second)
		c.expectRunning()
		require.False(t, c.getLastHeartbeat(0).HasUnreadyRun)
	})
}

func TestRestartedRunThatHasPassedItsHealthCheckContinues(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.restartAsUnreadyRun()
		c.agent.receiveStatus(driver.Status{TaskID: 1, Started: true, Healthy: true})
		c.setReachable(true, allManagers...)
		advanceClock(time.Minute)
		c.expectRunning(1)
		require.False(t, c.getStatusUpdate(0, 1).GetFailing())
	})
}

func TestAdoptedRunThatIsUnreadyFails(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.restartAsUnreadyRun()
		c.startAgent()
		c.agent.mutex.Lock()
		// The memory driver stores every run as healthy.
		c.agent.tasks[1].Status.Healthy = false
		c.agent.mutex.Unlock()
		c.setReachable(true, allManagers...)
		advanceClock(time.Minute)
		c.expectRunning()
		require.Equal(t, errUnreadyRun.Error(), c.getStatusUpdate(0, 1).GetMessage())
	})
}

func TestDataPathRetainsAnExitedTaskOnlyWhileItCanRestart(t *testing.T) {
	for _, hasPolicy := range []bool{true, false} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			assigned := testTask{1, 1, testSpec, nil}
			if hasPolicy {
				assigned.offlineRestart = restartAlways
			}
			c.commitTasks([]testTask{assigned}, allManagers...)
			c.startAgent()
			dataPath := &fakeDataPath{}
			p := c.createPoller(dataPath)
			c.crashFirstTask()
			p.sendRequest()
			require.Equal(t, hasPolicy, dataPath.isFirstTaskRetained)
			c.commit()
			p.sendRequest()
			require.False(t, dataPath.isFirstTaskRetained)
		})
	}
}

func TestHeartbeatsListARestartedTaskUntilItIsHealthy(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.restartAsUnreadyRun()
		lastHeartbeat := c.getLastHeartbeat(0)
		c.setReachable(true, allManagers...)
		for c.getLastHeartbeat(0) == lastHeartbeat {
			advanceClock(100 * time.Millisecond)
		}
		require.Equal(t, []uint64{1}, c.getLastHeartbeat(0).UnreadyTaskIds)
		c.agent.receiveStatus(driver.Status{TaskID: 1, Started: true, Healthy: true})
		advanceClock(3 * time.Second)
		require.Empty(t, c.getLastHeartbeat(0).UnreadyTaskIds)
	})
}

func TestUnreadyRunThatNoHeartbeatListsFailsAtOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		const taskCount = statepb.MaxUnreadyTasks + 1
		var tasks []testTask
		for index := range uint32(taskCount) {
			tasks = append(tasks, testTask{uint64(index + 1), index + 1, testSpec, restartAlways})
		}
		c.commitTasks(tasks, allManagers...)
		c.startAgent()
		advanceClock(time.Second)
		c.agent.mutex.Lock()
		c.agent.config.Driver = slowRestartDriver{c.driver}
		c.agent.mutex.Unlock()
		c.setReachable(false, allManagers...)
		for id := range uint64(taskCount) {
			c.driver.ExitTask(id+1, 1, "crashed")
		}
		advanceClock(time.Minute)
		c.setReachable(true, allManagers...)
		for !c.hasLease() {
			advanceClock(100 * time.Millisecond)
		}
		advanceClock(time.Second)
		require.Len(t, c.getLastHeartbeat(1).UnreadyTaskIds, statepb.MaxUnreadyTasks)
		require.False(t, c.getStatusUpdate(0, taskCount-1).GetFailing())
		require.Equal(t, errUnreadyRun.Error(), c.getStatusUpdate(0, taskCount).GetMessage())
	})
}
