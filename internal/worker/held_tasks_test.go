package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// commitHeldTasks assigns each of taskIDs as a held task, in the slot with its ID.
func (c *fakeCluster) commitHeldTasks(taskIDs ...uint64) {
	assignment := &workerpb.Assignment{}
	for _, id := range taskIDs {
		held := createVolumeTask(id)[0]
		held.Slot, held.CopyIds, held.Held = uint32(id), nil, true
		assignment.Tasks = append(assignment.Tasks, held)
	}
	c.commitAssignment(assignment)
}

// reportsMoveCompletion passes a complete update of the mover to the agent. A real target would listen on a socket, which blocks the virtual clock.
func (c *fakeCluster) reportsMoveCompletion() bool {
	c.agent.mutex.Lock()
	defer c.agent.mutex.Unlock()
	return c.agent.buildMoveUpdate(&statepb.MoveUpdate{IsComplete: true}).Move.IsComplete
}

func TestRestartedAgentCompletesNoMoveBeforeItHasPreparedItsHeldTasks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		pulling := c.startPullingAgent()
		c.commitHeldTasks(1, 2)
		require.True(t, pulling.finishPull(1, nil) && pulling.finishPull(2, nil))
		require.True(t, c.reportsMoveCompletion())

		c.startAgent()
		advanceClock(time.Minute)
		require.False(t, c.reportsMoveCompletion(), "tasks 1 and 2 are being prepared again")
		require.True(t, pulling.finishPull(1, nil))
		require.False(t, c.reportsMoveCompletion(), "task 2 is being prepared again")

		c.commitHeldTasks(1, 3)
		require.True(t, c.reportsMoveCompletion(), "task 2 is omitted, and task 3 has never been reported as prepared")
		require.True(t, pulling.finishPull(3, nil))
		c.expectStarts()
	})
}

func TestAgentCompletesNoMoveWhileItPreparesALostTaskAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		pulling, deletions := c.startPullingAgent(), make(chan struct{})
		c.stopAgent()
		c.driver.traits.WaitUntilLost = func(_ uint64, cancelled <-chan struct{}) bool {
			select {
			case <-deletions:
				return true
			case <-cancelled:
				return false
			}
		}
		c.startAgent()
		c.commitHeldTasks(1)
		require.True(t, pulling.finishPull(1, nil))
		require.True(t, c.reportsMoveCompletion())

		deletions <- struct{}{}
		advanceClock(time.Minute)
		require.False(t, c.reportsMoveCompletion(), "task 1 is being prepared again")
		require.True(t, pulling.finishPull(1, nil))
		require.True(t, c.reportsMoveCompletion())
	})
}
