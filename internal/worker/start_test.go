package worker

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

// startContainerAgent starts an agent whose driver runs containers, and prepares each at once.
func (c *fakeCluster) startContainerAgent() {
	c.driver.traits = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER}
	c.driver.prepare = func(context.Context, uint64) error { return nil }
	c.startAgent()
}

// interruptedDriver asks for another Prepare at its first Start.
type interruptedDriver struct {
	driver.Driver
	calls []string
}

func (d *interruptedDriver) Prepare(context.Context, driver.Task) error {
	d.calls = append(d.calls, "prepare")
	return nil
}

func (d *interruptedDriver) Remove(uint64) { d.calls = append(d.calls, "remove") }

func (d *interruptedDriver) Start(task driver.Task) driver.Status {
	if d.calls = append(d.calls, "start"); len(d.calls) == 2 {
		return driver.Status{TaskID: task.ID}
	}
	return d.Driver.Start(task)
}

func TestInterruptedStartIsRepeatedWithoutAFailure(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startContainerAgent()
		interrupted := &interruptedDriver{Driver: c.driver}
		c.agent.mutex.Lock()
		c.agent.config.Driver = interrupted
		c.agent.mutex.Unlock()
		c.commitContainers(1)
		require.Equal(t, []string{"prepare", "start", "remove", "prepare", "start"}, interrupted.calls)
		c.expectRunning(1)
		require.False(t, c.getStatusUpdate(0, 1).GetExited())
	})
}

func TestBlockedStartsDoNotBlockAnother(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		const lastTaskID = maxConcurrentStarts + 1
		release := make(chan struct{})
		defer close(release)
		c.driver.beforeStart = func(taskID uint64) {
			if taskID != lastTaskID {
				<-release
			}
		}
		c.startContainerAgent()
		var tasks []testTask
		for taskID := uint64(1); taskID <= lastTaskID; taskID++ {
			tasks = append(tasks, testTask{id: taskID, slot: uint32(taskID), spec: containerSpec})
			c.commitTasks(tasks, 0, 1, 2, 3)
		}
		c.expectRunning()
		advanceClock(slowStartTimeout)
		c.expectRunning(lastTaskID)
	})
}
