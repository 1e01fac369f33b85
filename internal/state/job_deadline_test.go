package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func buildJobWithStartDeadline() *api.Operation {
	job := buildScheduledJob("backup", 60_000)
	job.GetDeployService().Spec.Schedule.StartDeadlineMs = 10_000
	return job
}

func TestPendingRunStartsNoTaskAfterItsStartDeadline(t *testing.T) {
	for delayMs, expectedState := range map[int64]api.JobRunState{9000: api.JobRunState_JOB_RUN_STATE_RUNNING, 11_000: api.JobRunState_JOB_RUN_STATE_FAILED} {
		c := newCluster(t)
		c.applyOperations(buildJobWithStartDeadline())
		c.advanceToNextInstant()
		c.state = reloadState(t, c.state)
		c.advanceTime(delayMs)
		c.applyOperations(buildAddWorker("w0"))
		c.advanceTime(10_000)
		run := c.getService("backup").JobStatus.GetLastRun()
		require.Equal(t, expectedState, run.State, run.Message)
		require.Equal(t, run.IsActive(), len(c.listTaskIDs(0)) == 1)
	}
}

func TestWaitingRunFailsAtItsStartDeadlineAndASilentWorkerBlocksNoRunForever(t *testing.T) {
	c, job := newCluster(t), buildJobWithStartDeadline()
	job.GetDeployService().Spec.Update = &api.UpdatePolicy{ProgressDeadlineMs: 90_000}
	c.applyOperations(buildAddWorker("w0"), job)
	c.advanceToNextInstant()
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: c.listTaskIDs(0)[0], Started: true}, 0, 1, 2)
	for range 2 {
		c.advanceToNextInstant()
		c.advanceTime(11_000)
		c.state = reloadState(t, c.state)
		run := c.getService("backup").JobStatus.GetLastRun()
		require.Equal(t, "its start deadline of 10s has passed: the previous run had not stopped", run.Message)
		require.Empty(t, c.listTaskIDs(0))
	}
	c.advanceToNextInstant()
	require.Len(t, c.listTaskIDs(0), 1)
}

func TestChangedScheduleKeepsOnlyADueInstantOfBothCalendars(t *testing.T) {
	const hour = uint32(hourMs)
	// The instant of the earlier calendar is at 1:00, and the deploy at 1:40.
	for _, test := range []struct {
		intervalMs       uint32
		expressionSuffix string
		expectedRunCount int
	}{{hour / 2, "", 0}, {3 * hour / 2, "", 0}, {2 * hour, "", 0}, {50 * 60_000, "", 0}, {hour, " changed", 0}, {hour, "", 1}} {
		c := newCluster(t)
		c.jumpTime(30*24*hourMs - c.clockMs%(30*24*hourMs) + 1000)
		earlier := buildScheduledJob("backup", 0)
		earlier.GetDeployService().Spec.Schedule.Calendar = &api.Calendar{MinuteMask: 1, HourMask: 1 << 1, WeekdayMask: 1<<7 - 1, MonthMask: 1<<13 - 2}
		c.applyOperations(buildAddWorker("w0"), earlier, pauseOperation)
		c.jumpTime(100 * 60_000)
		later := buildScheduledJob("backup", test.intervalMs)
		later.GetDeployService().Spec.Schedule.Expression += test.expressionSuffix
		c.applyOperations(later, resumeOperation)
		c.advanceTime(1000)
		require.Len(t, c.getService("backup").JobStatus.Runs, test.expectedRunCount, "%+v", test)
	}
}
