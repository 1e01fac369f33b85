package worker

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

var containerSpec = api.Encode(&api.TaskSpec{Image: "nginx", Runtime: api.Runtime_RUNTIME_CONTAINER.Enum()})

// pullingDriver is a driver of containers whose Prepare blocks until finishPull.
type pullingDriver struct {
	*recordingDriver
	// results maps a task ID to the channel of its pull's result.
	results sync.Map
}

func (c *fakeCluster) startPullingAgent() *pullingDriver {
	pulling := &pullingDriver{recordingDriver: c.driver}
	c.driver.traits = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER}
	c.driver.prepare = func(ctx context.Context, taskID uint64) error {
		select {
		case err := <-pulling.getResultChannel(taskID):
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	c.startAgent()
	return pulling
}

func (d *pullingDriver) getResultChannel(taskID uint64) chan error {
	channel, _ := d.results.LoadOrStore(taskID, make(chan error))
	return channel.(chan error)
}

// finishPull reports whether the task was being prepared.
func (d *pullingDriver) finishPull(taskID uint64, result error) bool {
	defer advanceClock(0)
	select {
	case d.getResultChannel(taskID) <- result:
		return true
	default:
		return false
	}
}

// commitContainers assigns each task to the slot of its last digit.
func (c *fakeCluster) commitContainers(taskIDs ...uint64) {
	var tasks []testTask
	for _, id := range taskIDs {
		tasks = append(tasks, testTask{id: id, slot: uint32(id % 10), spec: containerSpec})
	}
	c.commitTasks(tasks, 0, 1, 2, 3)
}

func TestSlowPullOrStartDelaysNoOtherTask(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		release := make(chan struct{})
		c.driver.beforeStart = func(taskID uint64) {
			if taskID == 2 {
				<-release
			}
		}
		pulling := c.startPullingAgent()
		c.commitContainers(1, 2, 3, 4)
		for _, taskID := range []uint64{2, 3, 4} {
			pulling.finishPull(taskID, nil)
		}
		c.expectRunning(3, 4)
		c.commitContainers(1, 2, 4)
		c.expectRunning(4)
		close(release)
		pulling.finishPull(1, nil)
		c.expectRunning(1, 2, 4)
	})
}

func TestOmissionCancelsPull(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		pulling := c.startPullingAgent()
		c.commitContainers(1)
		c.commitContainers()
		if pulling.finishPull(1, nil) || c.getStatusUpdate(0, 1) != nil || len(c.agent.tasks) != 0 {
			t.Errorf("the omitted task has the status update %v, or is still being prepared", c.getStatusUpdate(0, 1))
		}
		c.expectStarts()
	})
}

func TestCertificateIsCheckedAgainAfterPull(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		pulling := c.startPullingAgent()
		c.commitContainers(1, 2)
		c.setReachable(false, 0, 1, 2, 3)
		c.commitContainers(2)
		advanceClock(streampb.LeaseDuration)
		if !pulling.finishPull(1, nil) || !pulling.finishPull(2, nil) {
			t.Error("the loss of the lease cancelled a pull")
		}
		c.expectStarts()
		c.setReachable(true, 0, 1, 2, 3)
		advanceClock(2 * streampb.LeaseDuration)
		c.expectStarts(2)
	})
}

func TestUpdatePullsBeforeItStopsTheOldTask(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.driver.beforeStart = func(taskID uint64) {
			if running := c.driver.ListRunning(); len(running) > 0 {
				t.Errorf("task %d starts while %v run in its slot", taskID, running)
			}
		}
		pulling := c.startPullingAgent()
		c.commitContainers(1)
		pulling.finishPull(1, nil)
		c.commitContainers(11)
		advanceClock(10 * streampb.LeaseDuration)
		c.expectRunning(1)
		pulling.finishPull(11, nil)
		c.expectRunning(11)

		// A removal does not wait for the pull.
		c.commitContainers(21)
		c.commitContainers()
		c.expectRunning()
	})
}

func TestChangeCounterWaitsForBackgroundStartOfOmittedTask(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		release := make(chan struct{})
		c.driver.beforeStart = func(uint64) { <-release }
		pulling := c.startPullingAgent()
		c.commitContainers(1)
		pulling.finishPull(1, nil)
		c.commitContainers()
		hasFinalCounter := func(request *workerpb.WorkerRequest) bool { return request.GetStatus().GetChangeCounter() == c.height }
		if slices.ContainsFunc(c.listRequests(0), hasFinalCounter) {
			t.Error("the status claims an assignment that omits a start in progress")
		}
		close(release)
		advanceClock(0)
		c.expectRunning()
		if statusUpdate := c.getStatusUpdate(0, 1); !statusUpdate.GetStarted() || !statusUpdate.GetExited() || !slices.ContainsFunc(c.listRequests(0), hasFinalCounter) {
			t.Errorf("the status update is %v, expected a start, an exit and the final change counter", statusUpdate)
		}
	})
}

func TestTaskThatCannotBePreparedFailsWithTheCause(t *testing.T) {
	laterSpec := protowire.AppendVarint(protowire.AppendTag(slices.Clone(containerSpec), 999, protowire.VarintType), 1)
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		pulling := c.startPullingAgent()
		c.commitTasks([]testTask{{1, 1, containerSpec, nil}, {2, 2, testSpec, nil}, {3, 3, laterSpec, nil}}, 0, 1, 2, 3)
		pulling.finishPull(1, errors.New("manifest unknown"))
		for taskID, expected := range map[uint64]string{1: "manifest unknown", 2: "the task is a stand-in", 3: "a field of a later release"} {
			if statusUpdate := c.getStatusUpdate(0, taskID); statusUpdate.GetExitCode() == 0 || !strings.Contains(statusUpdate.GetMessage(), expected) {
				t.Errorf("task %d has the status update %v, expected a failure with %q", taskID, statusUpdate, expected)
			}
		}
		c.expectStarts()
	})
}

func TestDriverOfSimulatedTasksRefusesContainer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		c.commitContainers(1)
		c.expectStarts()
		if statusUpdate := c.getStatusUpdate(0, 1); !strings.Contains(statusUpdate.GetMessage(), "this worker's driver runs stand-ins") {
			t.Errorf("the status update is %v, expected a refusal", statusUpdate)
		}
	})
}

func TestOmissionAndShutdownCancelAPendingStart(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.driver.blocksStart = true
		pulling := c.startPullingAgent()
		c.commitContainers(1, 2)
		pulling.finishPull(1, nil)
		pulling.finishPull(2, nil)
		c.commitContainers(2)
		if c.agent.tasks[1] != nil || c.agent.tasks[2].phase != phaseStarting {
			t.Errorf("the agent has the tasks %v, expected only the pending start of task 2", c.agent.tasks)
		}
		c.stopAgent()
		if update := c.getStatusUpdate(0, 2); update != nil {
			t.Errorf("the cancelled start has the status update %v", update)
		}
	})
}

func TestStartWaitsForAnUnassignedWriterOfItsVolume(t *testing.T) {
	createWriter := func(id uint64, volumeName string) testTask {
		settings := &api.ContainerSpec{Mounts: []*api.Mount{{Source: volumeName, Target: "/data"}}}
		return testTask{id: id, slot: uint32(id), spec: api.Encode(&api.TaskSpec{Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Container: settings})}
	}
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.driver.traits, c.driver.ignoresStop = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER}, true
		c.driver.prepare = func(context.Context, uint64) error { return nil }
		c.startAgent()
		c.commitTasks([]testTask{createWriter(1, "data")}, 0, 1, 2, 3)
		c.stopAgent()
		c.commitTasks([]testTask{createWriter(2, "data"), createWriter(3, "other")}, 0, 1, 2, 3)
		c.startAgent()
		advanceClock(streampb.LeaseDuration)
		c.expectRunning(1, 3)
		c.driver.ExitTask(1, 0, "")
		advanceClock(0)
		c.expectRunning(2, 3)

		// The managers know task 3, so they decide whether it may overlap with task 4.
		c.commitTasks([]testTask{createWriter(2, "data"), createWriter(4, "other")}, 0, 1, 2, 3)
		c.expectRunning(2, 3, 4)
	})
}
