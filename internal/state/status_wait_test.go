package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// interruptions run during, then let durationMs pass without status updates, and commit the first block afterwards.
var interruptions = map[string]func(c *cluster, durationMs int64, during ...*api.Operation){
	"pause": func(c *cluster, durationMs int64, during ...*api.Operation) {
		c.applyOperations(append([]*api.Operation{pauseOperation}, during...)...)
		c.advanceTime(durationMs)
		c.applyOperations(resumeOperation)
	},
	"outage": func(c *cluster, durationMs int64, during ...*api.Operation) {
		c.clockMs += durationMs
		var commands []*Command
		if len(during) > 0 {
			commands = append(commands, c.openSession("root").buildCommand(during...))
		}
		c.executeBlock(c.buildReports(nil, 0, 1, 2, 3), commands...)
	},
}

// reportIncompleteStatus lets signers report every 250 ms for durationMs that they lack the status of a worker.
func (c *cluster) reportIncompleteStatus(durationMs int64, signers ...int) {
	for range durationMs / 250 {
		c.clockMs += 250
		c.executeReports(&statepb.Report{IsStatusIncomplete: true}, signers...)
	}
}

// advanceToNextInstant returns once the next instant of the job "backup" has been applied.
func (c *cluster) advanceToNextInstant() {
	c.advanceTime(c.getService("backup").JobStatus.NextRunAtMs - c.clockMs + 249)
}

func TestRunThatCompletesDuringAnInterruptionSucceeds(t *testing.T) {
	for name, interrupt := range interruptions {
		for _, overlap := range []api.OverlapPolicy{api.OverlapPolicy_OVERLAP_POLICY_FORBID, api.OverlapPolicy_OVERLAP_POLICY_REPLACE} {
			t.Run(name+"/"+overlap.String(), func(t *testing.T) {
				c, job := newCluster(t), buildScheduledJob("backup", 40_000)
				job.GetDeployService().Spec.Schedule.Overlap = overlap
				c.applyOperations(buildAddWorker("w0"), job)
				c.advanceToNextInstant()
				taskID := c.listTaskIDs(0)[0]
				c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true}, 0, 1, 2)

				interrupt(c, 42_000)
				c.reportIncompleteStatus(2000, 0, 1, 2, 3)
				c.state = reloadState(t, c.state)
				require.False(t, c.state.HasWork())
				c.expectResult("root", api.ResultCode_RESULT_CODE_CONFLICT, "run 1", buildRunJob("backup"))
				c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Exited: true, Completed: true}, 0, 1, 2)
				c.advanceTime(500)

				status := c.getService("backup").JobStatus
				require.Len(t, status.Runs, 2)
				require.Equal(t, api.JobRunState_JOB_RUN_STATE_SUCCEEDED, status.Runs[0].State)
				require.Equal(t, api.JobRunState_JOB_RUN_STATE_RUNNING, status.Runs[1].State)
				require.Zero(t, status.SkippedCount)
			})
		}
	}
}

func TestOnlyLiveTaskSurvivesACommandDuringAnInterruption(t *testing.T) {
	deploy := buildDeploy("web", 2)
	deploy.GetDeployService().Spec.Update = &api.UpdatePolicy{StopFirst: true}
	update := deploy.CloneVT()
	update.GetDeployService().Spec.Task.Command = []string{"second"}
	for name, interrupt := range interruptions {
		for kind, operation := range map[string]*api.Operation{"update": update, "scale-down": buildScale("web", 1)} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				for crashedIndex := range uint32(2) {
					c := newCluster(t)
					c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), deploy)
					c.settleTasks()
					c.advanceTime(10_000)
					crashedID, liveID := c.listTaskIDs(crashedIndex)[0], c.listTaskIDs(1 - crashedIndex)[0]

					interrupt(c, 10_000, operation)
					c.reportIncompleteStatus(1000, 0, 1, 2, 3)
					c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: crashedID, Exited: true, ExitCode: 1}, 0, 1, 2)
					c.advanceTime(500)
					require.Equal(t, []uint64{liveID}, c.listTaskIDs(1-crashedIndex))
					c.settleTasks()
					service := c.getService("web")
					require.Equal(t, service.DesiredTasks, service.UpdatedTasks)
				}
			})
		}
	}
}

func TestStatusWaitEndsWithThreeLaterReports(t *testing.T) {
	c := newClusterWithTasks(t)
	earlier := c.buildReports(nil, 0, 1, 2, 3)
	interruptions["pause"](c, 0)
	c.executeBlock(earlier)
	require.NotZero(t, c.state.GetStatusWaitHeight(), "after reports from before the wait")
	c.advanceTime(1000, 0, 3)
	require.NotZero(t, c.state.GetStatusWaitHeight(), "after the reports of two managers")

	c.applyOperations(buildScale("web", 4))
	require.Len(t, append(append(c.listTaskIDs(0), c.listTaskIDs(1)...), c.listTaskIDs(2)...), 4, "a scale-up does not wait")
	c.reportIncompleteStatus(250, 2, 3)
	c.advanceTime(250, 1)
	require.Zero(t, c.state.GetStatusWaitHeight())
}

func TestStatusWaitHasADeadlineAndFailsNoRollout(t *testing.T) {
	c, update := newClusterWithTasks(t), buildDeploy("web", 3)
	spec := update.GetDeployService().Spec
	spec.Task.Image, spec.Update = "other", &api.UpdatePolicy{ProgressDeadlineMs: 15_000}
	interruptions["outage"](c, 10_000, update)
	c.reportIncompleteStatus(19_750, 0, 1, 2, 3)
	require.NotZero(t, c.state.GetStatusWaitHeight())
	c.reportIncompleteStatus(1000, 0, 1, 2, 3)
	require.Zero(t, c.state.GetStatusWaitHeight())
	require.Equal(t, api.RolloutState_ROLLOUT_STATE_UPDATING, c.getService("web").RolloutState)
}

func TestFaultyManagerBeginsNoStatusWait(t *testing.T) {
	c := newClusterWithTasks(t)
	for _, clockOffsetMs := range []int64{hourMs, -hourMs, 0, 2 * hourMs} {
		for range 40 {
			c.advanceTime(250, 0, 1, 2)
			require.Zero(t, c.state.GetStatusWaitHeight())
		}
		c.executeReports(&statepb.Report{ClockMs: c.clockMs + clockOffsetMs, IsStatusIncomplete: true}, 3)
		require.Zero(t, c.state.GetStatusWaitHeight())
	}
}

func TestTwoManagersAloneStartNoRun(t *testing.T) {
	c, job := newCluster(t), buildScheduledJob("backup", 60_000)
	job.GetDeployService().Spec.Schedule.StartDeadlineMs = 10_000
	c.applyOperations(buildAddWorker("w0"), job)
	c.advanceToNextInstant()
	c.advanceTime(59_000)
	c.advanceTime(2000, 0, 1)
	require.False(t, c.state.HasWork())
	c.jumpTime(18_000)
	c.advanceTime(500)
	status := c.getService("backup").JobStatus
	require.Len(t, status.Runs, 1)
	require.EqualValues(t, 1, status.SkippedCount)
}

func TestPreparedTaskStopsNoPredecessorDuringAStatusWait(t *testing.T) {
	c, deploy := newCluster(t), buildDeploy("web", 2)
	spec, worker := deploy.GetDeployService().Spec, buildAddWorker("w0")
	spec.Update = &api.UpdatePolicy{StopFirst: true}
	spec.Task.UnresolvedImage, spec.Task.Runtime = true, api.Runtime_RUNTIME_CONTAINER.Enum()
	worker.GetAddWorker().Spec.Runtime = api.Runtime_RUNTIME_CONTAINER
	c.applyOperations(worker, deploy)
	c.settleTasks()
	earlierIDs := c.listTaskIDs(0)
	spec.Task.Image = "other"
	c.applyOperations(deploy)
	require.Len(t, c.listTaskIDs(0), 3, "with a held task")

	interruptions["outage"](c, 10_000)
	prepared := &statepb.TaskStatusUpdate{TaskId: c.listTaskIDs(0)[2], Prepared: true}
	c.executeReports(&statepb.Report{StatusUpdates: []*statepb.TaskStatusUpdate{prepared}, IsStatusIncomplete: true}, 0, 1, 2)
	require.Equal(t, earlierIDs, c.listTaskIDs(0))

	c.advanceTime(500)
	prepared.TaskId = c.listTaskIDs(0)[2]
	c.reportStatusUpdate(prepared, 0, 1, 2)
	require.Equal(t, []uint64{earlierIDs[1], prepared.TaskId}, c.listTaskIDs(0), "after the wait")
}

func TestServiceShowsTheStatusWaitAndItsPostponedScaleDown(t *testing.T) {
	c := newClusterWithTasks(t)
	interruptions["outage"](c, 10_000, buildScale("web", 1))
	require.True(t, c.getService("web").AwaitsStatus)
	require.EqualValues(t, 2, c.getService("web").ExcessReplicas)
	c.advanceTime(1000)
	require.False(t, c.getService("web").AwaitsStatus)
	require.Zero(t, c.getService("web").ExcessReplicas)
}

func TestStatusWaitRestartsNoUpdateDelay(t *testing.T) {
	c, deploy := newCluster(t), buildDeploy("web", 2)
	spec := deploy.GetDeployService().Spec
	spec.Update = &api.UpdatePolicy{DelayMs: 30_000}
	c.applyOperations(buildAddWorker("w0"), deploy)
	c.settleTasks()
	spec.Task.Command = []string{"second"}
	c.applyOperations(deploy)
	startNewestTask := func() {
		c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: slices.Max(c.listTaskIDs(0)), Started: true}, 0, 1, 2)
	}
	startNewestTask()
	c.advanceTime(26_000)
	interruptions["pause"](c, 0)
	c.reportIncompleteStatus(10_000, 0, 1, 2, 3)
	require.EqualValues(t, 1, c.getService("web").UpdatedTasks)
	c.advanceTime(500)
	startNewestTask()
	require.EqualValues(t, 2, c.getService("web").UpdatedTasks)
}

func TestRunThatCompletesDuringAShortOutageSucceeds(t *testing.T) {
	for _, overlap := range []api.OverlapPolicy{api.OverlapPolicy_OVERLAP_POLICY_FORBID, api.OverlapPolicy_OVERLAP_POLICY_REPLACE} {
		for _, outageMs := range []int64{1500, 2800, 4500} {
			c, job := newCluster(t), buildScheduledJob("backup", 40_000)
			job.GetDeployService().Spec.Schedule.Overlap = overlap
			c.applyOperations(buildAddWorker("w0"), job)
			c.advanceToNextInstant()
			taskID := c.listTaskIDs(0)[0]
			c.applyOperations(buildDeploy("web", 2))
			c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true}, 0, 1, 2)
			c.advanceTime(c.getService("backup").JobStatus.NextRunAtMs - c.clockMs - 2000)

			interruptions["outage"](c, outageMs, buildScale("web", 1))
			require.Len(t, c.listTaskIDs(0), 2, "the tasks after a scale-down, which must not wait")
			c.reportIncompleteStatus(2000, 0, 1, 2, 3)
			c.state = reloadState(t, c.state)
			require.False(t, c.state.HasWork())
			c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Exited: true, Completed: true}, 0, 1, 2)
			c.advanceTime(500)

			status := c.getService("backup").JobStatus
			require.Len(t, status.Runs, 2)
			require.Equal(t, api.JobRunState_JOB_RUN_STATE_SUCCEEDED, status.Runs[0].State)
			require.Zero(t, status.SkippedCount)
		}
	}
}
