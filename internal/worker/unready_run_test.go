package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
