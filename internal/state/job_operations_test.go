package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// buildScheduledJob returns the deploy of a job whose every run replaces the previous one, so that none is skipped.
func buildScheduledJob(name string, intervalMs uint32, secretNames ...string) *api.Operation {
	deploy := buildDeploy(name, 1, secretNames...)
	job := deploy.GetDeployService().Spec
	job.Job, job.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	job.Schedule = &api.JobSchedule{Expression: "interval", Overlap: api.OverlapPolicy_OVERLAP_POLICY_REPLACE, Calendar: &api.Calendar{IntervalMs: intervalMs}}
	return deploy
}

func buildRunJob(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RunJob{RunJob: &api.RunJob{Name: name}}}
}

func buildSuspendJob(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_SuspendJob{SuspendJob: &api.SuspendJob{Name: name}}}
}

func buildResumeJob(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_ResumeJob{ResumeJob: &api.ResumeJob{Name: name}}}
}

func buildRestartTask(service string, taskID uint64) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RestartTask{RestartTask: &api.RestartTask{Service: service, TaskId: taskID}}}
}

func TestFaultyManagerStartsNoExtraRun(t *testing.T) {
	const faultyIndex, intervalMs = 3, 10_000
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w1"), buildScheduledJob("backup", intervalMs))
	run := c.openSession("root").buildCommand(buildRunJob("backup"))
	c.executeBlock(nil, run)
	firstMs := c.getService("backup").JobStatus.NextRunAtMs

	var replayed []Report
	for step := range int64(140) {
		c.clockMs += 250
		honest := c.buildReports(nil, 0, 1, 2)
		c.executeBlock(honest)
		if c.clockMs < firstMs {
			replayed = honest
		}
		// Its clock is in turn a day ahead, and before the first instant. As the leader it also repeats old reports and the command.
		faultyClockMs := []int64{c.clockMs + 24*hourMs, firstMs - 1}[step%2]
		c.executeBlock(c.buildReports(&statepb.Report{ClockMs: faultyClockMs}, faultyIndex))
		c.executeBlock(replayed, run)
		expectedCount := 1 + uint64(max(c.clockMs-firstMs+intervalMs, 0)/intervalMs)
		require.Equal(t, expectedCount, c.getService("backup").JobStatus.GetLastRun().Number, "at %d ms after the first instant", c.clockMs-firstMs)
	}
}

func TestScheduleHasNoInstantBeforeTheCommandThatBeginsIt(t *testing.T) {
	const intervalMs, outageMs = 600_000, 900_000
	rollback := &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: "backup"}}}
	job, rareJob := buildScheduledJob("backup", intervalMs), buildScheduledJob("backup", 24*hourMs)
	for name, test := range map[string]struct {
		before           []*api.Operation
		operation        *api.Operation
		expectedRunCount int
	}{
		"create":                       {operation: job},
		"resume":                       {before: []*api.Operation{job, buildSuspendJob("backup")}, operation: buildResumeJob("backup")},
		"another calendar":             {before: []*api.Operation{rareJob}, operation: job},
		"rollback":                     {before: []*api.Operation{job, rareJob}, operation: rollback},
		"the same calendar catches up": {before: []*api.Operation{job}, operation: buildScheduledJob("backup", intervalMs, "key"), expectedRunCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.clockMs += 24*hourMs - c.clockMs%(24*hourMs)
			c.executeBlock(c.buildReports(nil, 0, 1, 2))
			c.applyOperations(buildAddWorker("w1"), c.buildPutSecret("key", "value"))
			for _, operation := range test.before {
				c.applyOperations(operation)
			}
			c.clockMs += outageMs
			operator := c.openSession("root")
			operator.signedAtMs = c.clockMs
			// The first block after the outage has no reports.
			require.Equal(t, codeApplied, c.executeBlock(nil, operator.buildCommand(test.operation)).Results[0].Code)
			c.executeBlock(c.buildReports(nil, 0, 1, 2))
			// These reports end the status wait.
			c.executeReports(nil, 0, 1, 2)
			status := c.getService("backup").JobStatus
			require.Len(t, status.Runs, test.expectedRunCount)
			require.Equal(t, c.clockMs-outageMs+2*intervalMs, status.NextRunAtMs)
		})
	}
}

func TestJobOperationsNeedTheRightsOfADeploy(t *testing.T) {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	c := newCluster(t)
	bounded := buildAddOperator("bounded", roleDeployer, "")
	bounded.GetAddOperator().Bounds = &api.OperatorBounds{Constraints: []string{"node.labels.team==shop"}}
	c.applyOperations(buildAddWorker("w1"), buildAddOperator("shop", roleDeployer, "shop_"), buildAddOperator("scaler", roleScaler, ""), bounded,
		c.buildPutSecret("bank_key", "value"), buildDeploy("bank_web", 1),
		buildScheduledJob("shop_own", hourMs), buildScheduledJob("shop_foreign", hourMs, "bank_key"), buildScheduledJob("bank_job", hourMs))
	c.settleTasks()
	restart := buildRestartTask("bank_web", c.listTaskIDs(0)[0])
	for _, build := range []func(string) *api.Operation{buildRunJob, buildSuspendJob, buildResumeJob} {
		c.expectResult("shop", codeApplied, "", build("shop_own"))
		c.expectResult("shop", denied, "", build("bank_job"))
		c.expectResult("scaler", denied, "", build("shop_own"))
		c.expectResult("root", api.ResultCode_RESULT_CODE_INVALID, "", build("bank_web"))
	}
	for _, build := range []func(string) *api.Operation{buildRunJob, buildResumeJob} {
		c.expectResult("shop", denied, "bank_key", build("shop_foreign"))
		c.expectResult("bounded", denied, "node.labels.team==shop", build("bank_job"))
	}
	require.Empty(t, c.getService("shop_foreign").JobStatus.Runs)
	for _, keyName := range []string{"shop", "scaler", "bounded"} {
		c.expectResult(keyName, denied, "", restart)
	}
	c.expectResult("shop", api.ResultCode_RESULT_CODE_NOT_FOUND, "", buildRestartTask("shop_own", restart.GetRestartTask().TaskId))
	c.applyOperations(restart)
}

func TestScheduleWithoutAnInstantIsRejected(t *testing.T) {
	c, deploy := newCluster(t), buildScheduledJob("backup", 0)
	deploy.GetDeployService().Spec.Schedule.Calendar = &api.Calendar{MinuteMask: 1, HourMask: 1, DayMask: 1 << 30, MonthMask: 1 << 2}
	c.expectResult("root", api.ResultCode_RESULT_CODE_INVALID, "no date", deploy)
	newClusterAtLevel(t, 4).expectResult("root", api.ResultCode_RESULT_CODE_INVALID, "", buildScheduledJob("backup", hourMs))
}

// drawJobOperation returns an operation on a scheduled job, or the restart of a task of service.
func (g *historyGenerator) drawJobOperation(service string) *api.Operation {
	const name = "scheduled"
	deploy := buildScheduledJob(name, 10_000)
	job := deploy.GetDeployService().Spec
	job.Replicas, job.Task.ForceUpdate = new(g.random.Uint32N(4)), g.random.Uint64N(3)
	job.Schedule.Overlap, job.Schedule.TimeoutMs = api.OverlapPolicy(g.random.IntN(2)), drawElement[uint32](g.random, 0, 3000)
	if g.drawOneIn(3) {
		job.Schedule.Calendar = &api.Calendar{MinuteMask: 1<<60 - 1, HourMask: 1<<24 - 1, WeekdayMask: 1<<7 - 1, MonthMask: 1<<13 - 2}
	}
	var taskID uint64
	if current := g.state.getStore().LookUpService(service); current != nil && current.GetSlot(1) != nil {
		taskID = current.GetSlot(1).TaskID
	}
	return drawElement(g.random, deploy, deploy, buildRunJob(name), buildRunJob(service), buildSuspendJob(name), buildResumeJob(name), buildRestartTask(service, taskID))
}

// The leader of the first block after a restore pairs its own clock, just after the backup's, with that of one honest manager.
func TestFaultyManagerRepeatsNoRunAfterARestore(t *testing.T) {
	const faultyIndex, intervalMs = 3, 600_000
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w1"), buildScheduledJob("backup", intervalMs))
	backupMs := c.clockMs
	c.restoreWithGenesisLevel(t, FeatureLevel)
	c.clockMs = c.getService("backup").JobStatus.NextRunAtMs + intervalMs/2
	c.executeBlock(append(c.buildReports(nil, 0), c.buildReports(&statepb.Report{ClockMs: backupMs + 1}, faultyIndex)...))
	c.state = reloadState(t, c.state)
	c.advanceTime(1000, 0, 1, 2)
	require.Empty(t, c.getService("backup").JobStatus.Runs)
	c.jumpTime(intervalMs / 2)
	// These reports end the status wait.
	c.executeReports(nil, 0, 1, 2)
	require.Len(t, c.getService("backup").JobStatus.Runs, 1)
}

func TestGenesisOfARestoreFailsAPendingRun(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildScheduledJob("backup", 600_000), buildRunJob("backup"))
	c.restoreWithGenesisLevel(t, FeatureLevel)
	c.state = reloadState(t, c.state)
	c.advanceTime(1000)
	c.applyOperations(buildAddWorker("w1"))
	c.advanceTime(1000)
	require.Empty(t, c.listTaskIDs(0))
	run := c.getService("backup").JobStatus.GetLastRun()
	require.Equal(t, api.JobRunState_JOB_RUN_STATE_FAILED, run.State)
	require.Contains(t, run.Message, "the old cluster may have run it")
}
