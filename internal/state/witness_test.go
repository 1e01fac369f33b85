package state

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var (
	silentClaim = &statepb.Report{UnresponsiveWorkers: []uint32{0}}
	heardClaim  = &statepb.Report{ResponsiveWorkers: []uint32{0}}
)

// newClusterWithTask returns a cluster whose worker 0 has the only task.
func newClusterWithTask(t *testing.T) (c *cluster, taskID uint64) {
	c = newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildDeploy("web", 1))
	c.applyOperations(buildAddWorker("w1"), buildAddWorker("w2"), buildAddWorker("w3"))
	return c, c.listTaskIDs(0)[0]
}

func (c *cluster) reportStatusUpdate(statusUpdate *statepb.TaskStatusUpdate, signers ...int) {
	c.executeReports(&statepb.Report{StatusUpdates: []*statepb.TaskStatusUpdate{statusUpdate, statusUpdate}}, signers...)
}

func (c *cluster) findTask(taskID uint64) *api.TaskInfo {
	c.t.Helper()
	tasks := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: "web"}).Tasks
	index := slices.IndexFunc(tasks, func(task *api.TaskInfo) bool { return task.Id == taskID })
	if index < 0 {
		c.t.Fatalf("task %d is not among %v", taskID, tasks)
	}
	return tasks[index]
}

func TestOneManagerCannotMoveClusterTime(t *testing.T) {
	c := newCluster(t)
	for _, clockMs := range []int64{math.MaxInt64, math.MinInt64, 1} {
		c.executeReports(&statepb.Report{ClockMs: clockMs}, 3)
		expectEqual(t, "time after the lie", c.state.TimeMs(), c.clockMs)
		c.advanceTime(1000, 0, 1)
		expectEqual(t, "time after honest reports", c.state.TimeMs(), c.clockMs)
	}
	c.executeReports(&statepb.Report{ClockMs: c.clockMs - hourMs}, 0, 1, 2, 3)
	expectEqual(t, "time after all clocks went back", c.state.TimeMs(), c.clockMs)
}

func TestReportWithAnOldSequenceNumberIsIgnored(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	old := c.buildReports(&statepb.Report{ClockMs: c.clockMs + hourMs, StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: taskID, Started: true}}}, 0, 1)
	c.advanceTime(250)
	sequence := c.state.GetReportSequence(0)
	c.executeBlock(old)
	expectEqual(t, "sequence", c.state.GetReportSequence(0), sequence)
	expectEqual(t, "time", c.state.TimeMs(), c.clockMs)
	expectEqual(t, "task state", c.findTask(taskID).State, api.TaskState_TASK_STATE_ASSIGNED)
}

func TestStatusUpdateNeedsTwoWitnesses(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	running := &statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Healthy: true}
	expectEqual(t, "need of a fact from another worker", c.state.NeedsStatusUpdate(0, 1, running), false)
	expectEqual(t, "need of a new fact", c.state.NeedsStatusUpdate(0, 0, running), true)
	c.reportStatusUpdate(running, 0, 0)
	expectEqual(t, "state after one witness", c.findTask(taskID).State, api.TaskState_TASK_STATE_ASSIGNED)
	expectEqual(t, "need of a claimed fact", c.state.NeedsStatusUpdate(0, 0, running), false)
	expectEqual(t, "need at another manager", c.state.NeedsStatusUpdate(1, 0, running), true)
	c.reportStatusUpdate(running, 1)
	expectEqual(t, "state after two witnesses", c.findTask(taskID).State, api.TaskState_TASK_STATE_RUNNING)
	expectEqual(t, "need of a confirmed fact", c.state.NeedsStatusUpdate(2, 0, running), false)
	expectEqual(t, "stored claims", c.state.witnesses.claims.Len(), 0)

	crash := &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 137, Message: "killed"}
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 137, Message: "forged"}, 3)
	c.reportStatusUpdate(crash, 0)
	expectEqual(t, "state after unequal outcomes", c.findTask(taskID).State, api.TaskState_TASK_STATE_RUNNING)
	c.reportStatusUpdate(crash, 1)
	if task := c.findTask(taskID); task.State != api.TaskState_TASK_STATE_FAILED || task.ExitCode != 137 || task.Message != "killed" {
		t.Fatalf("the task is %v", task)
	}
	expectEqual(t, "stored claims", c.state.witnesses.claims.Len(), 0)
}

func TestExitIsConfirmedWhenHonestManagersDisagree(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	for signer := range 3 {
		c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: int32(signer)}, signer)
	}
	expectEqual(t, "message", c.findTask(taskID).Message, disputedExitMessage)
}

func TestStoppingTaskNeedsAnyTwoExitClaims(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 1}, 0)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 2}, 1)
	c.applyOperations(buildScale("web", 0))
	c.advanceTime(500)
	_, found := c.state.Fleet().GetTaskProgress(taskID)
	expectEqual(t, "the task is live", found, false)
}

func TestUnconfirmedClaimsAreBounded(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	flood := &statepb.Report{}
	for id := range uint64(5000) {
		flood.StatusUpdates = append(flood.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: taskID + id, Exited: true, Message: strings.Repeat("€", 100)})
	}
	c.executeReports(flood, 3)
	expectEqual(t, "stored claims", c.state.witnesses.claims.Len(), 1)
	expectEqual(t, "stored message", c.state.witnesses.getClaims(taskID)[3].message, strings.Repeat("€", 85))
	expectEqual(t, "need of the truncated fact", c.state.NeedsStatusUpdate(3, 0, flood.StatusUpdates[0]), false)
	c.applyOperations(buildRemoveWorker("w0"))
	c.advanceTime(500)
	expectEqual(t, "stored claims after the task is gone", c.state.witnesses.claims.Len(), 0)
}

func TestClaimOfAReplacedManagerDoesNotPairWithALaterOne(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	forged := &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 1}
	c.reportStatusUpdate(forged, 3)
	c.replaceManager(3, "m4")
	c.reportStatusUpdate(forged, 0)
	expectEqual(t, "task state", c.findTask(taskID).State, api.TaskState_TASK_STATE_ASSIGNED)
}

func TestSilenceNeedsThreeRenewedClaims(t *testing.T) {
	c, _ := newClusterWithTask(t)
	expectDown := func(name string, expected bool) {
		t.Helper()
		expectEqual(t, "down "+name, c.state.Fleet().IsWorkerDown(0), expected)
	}
	for range 3 {
		c.executeReports(silentClaim, 0, 3)
	}
	expectDown("after two managers", false)
	c.executeReports(silentClaim, 1)
	c.executeReports(silentClaim, 0, 3)
	expectDown("after two renewals", false)
	c.executeReports(nil, 1)
	c.executeReports(silentClaim, 1)
	expectDown("after a retraction and a new claim", false)
	c.executeReports(silentClaim, 0, 1, 3)
	expectDown("after three renewals", true)

	c.executeReports(heardClaim, 3, 3)
	expectDown("after one manager hears it", true)
	c.executeReports(heardClaim, 2)
	expectDown("after two managers hear it", false)
}

func TestSilenceClaimLapsesUnlessRenewed(t *testing.T) {
	c, _ := newClusterWithTask(t)
	c.executeReports(silentClaim, 0, 1, 2)
	c.executeReports(silentClaim, 0)
	c.advanceTime(6000, 1, 2, 3)
	c.executeReports(silentClaim, 1, 2)
	c.executeReports(silentClaim, 1, 2)
	expectEqual(t, "down", c.state.Fleet().IsWorkerDown(0), false)
}

func TestClaimsAboutARemovedWorkerDoNotEvictItsSuccessor(t *testing.T) {
	c, _ := newClusterWithTask(t)
	c.executeReports(silentClaim, 0, 1, 2)
	renewals := c.buildReports(silentClaim, 0, 1, 2)
	c.applyOperations(buildRemoveWorker("w0"))
	c.applyOperations(buildAddWorker("w9"))
	index, _ := c.state.Fleet().FindWorkerByName("w9")
	c.executeBlock(renewals)
	expectEqual(t, "down", c.state.Fleet().IsWorkerDown(index), false)
}

// Managers 0 and 1 signed reports that never committed. Manager 3 proposes them one block at a time, with its own.
func TestReplayedSilenceReportsEvictNoWorker(t *testing.T) {
	for _, outageMs := range []int64{0, hourMs} {
		c, _ := newClusterWithTask(t)
		c.applyOperations(buildScale("web", 4))
		c.settleTasks()
		update := buildDeploy("web", 4)
		update.GetDeployService().Spec.Task.Image = "nginx:2"
		c.applyOperations(update)

		var withheld [][]Report
		for range 20 {
			c.clockMs += 250 + outageMs/20
			withheld = append(withheld, c.buildReports(silentClaim, 0, 1))
		}
		for _, reports := range withheld {
			lie := c.buildReports(&statepb.Report{UnresponsiveWorkers: []uint32{0}, ClockMs: math.MaxInt64}, 3)
			lie[0].Body.Height = math.MaxUint64
			c.executeBlock(append(reports, lie...))
			expectEqual(t, "down", c.state.Fleet().IsWorkerDown(0), false)
		}

		c.settleTasks()
		expectEqual(t, "rollout state", c.getService("web").RolloutState, api.RolloutState_ROLLOUT_STATE_COMPLETED)
		c.applyOperations(buildScale("web", 5))
	}
}
