package state

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

var (
	unresponsiveClaim = &statepb.Report{UnresponsiveWorkers: []uint32{0}}
	responsiveClaim   = &statepb.Report{ResponsiveWorkers: []uint32{0}}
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
		require.Equal(t, c.clockMs, c.state.TimeMs(), "time after the false report")
		c.advanceTime(1000, 0, 1)
		require.Equal(t, c.clockMs, c.state.TimeMs(), "time after honest reports")
	}
	c.executeReports(&statepb.Report{ClockMs: c.clockMs - hourMs}, 0, 1, 2, 3)
	require.Equal(t, c.clockMs, c.state.TimeMs(), "time after all clocks went back")
}

func TestReportWithAnOldSequenceNumberIsIgnored(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	old := c.buildReports(&statepb.Report{ClockMs: c.clockMs + hourMs, StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: taskID, Started: true}}}, 0, 1)
	c.advanceTime(250)
	sequence := c.state.GetReportSequence(0)
	c.executeBlock(old)
	require.Equal(t, sequence, c.state.GetReportSequence(0), "sequence")
	require.Equal(t, c.clockMs, c.state.TimeMs(), "time")
	require.Equal(t, api.TaskState_TASK_STATE_ASSIGNED, c.findTask(taskID).State, "task state")
}

func TestStatusUpdateNeedsTwoWitnesses(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	running := &statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Healthy: true}
	require.False(t, c.state.NeedsStatusUpdate(0, 1, running), "need of a status update from another worker")
	require.True(t, c.state.NeedsStatusUpdate(0, 0, running), "need of a new status update")
	c.reportStatusUpdate(running, 0, 0)
	require.Equal(t, api.TaskState_TASK_STATE_ASSIGNED, c.findTask(taskID).State, "state after one witness")
	require.False(t, c.state.NeedsStatusUpdate(0, 0, running), "need of a claimed status update")
	require.True(t, c.state.NeedsStatusUpdate(1, 0, running), "need at another manager")
	c.reportStatusUpdate(running, 1)
	require.Equal(t, api.TaskState_TASK_STATE_RUNNING, c.findTask(taskID).State, "state after two witnesses")
	require.False(t, c.state.NeedsStatusUpdate(2, 0, running), "need of a confirmed status update")
	require.Zero(t, c.state.witnesses.claims.Len(), "stored claims")

	crash := &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 137, Message: "killed"}
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 137, Message: "forged"}, 3)
	c.reportStatusUpdate(crash, 0)
	require.Equal(t, api.TaskState_TASK_STATE_RUNNING, c.findTask(taskID).State, "state after unequal outcomes")
	c.reportStatusUpdate(crash, 1)
	if task := c.findTask(taskID); task.State != api.TaskState_TASK_STATE_FAILED || task.ExitCode != 137 || task.Message != "killed" {
		t.Fatalf("the task is %v", task)
	}
	require.Zero(t, c.state.witnesses.claims.Len(), "stored claims")
}

func TestFailingTaskIsNoEndpointOnceTwoWitnessesAgree(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	listEndpoints := func() []*api.Endpoint {
		return c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_ENDPOINTS}).Endpoints
	}
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Healthy: true}, 0, 1)
	failing := &statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Healthy: true, Failing: true}
	c.reportStatusUpdate(failing, 3)
	require.Len(t, listEndpoints(), 1, "endpoints after one witness")
	c.reportStatusUpdate(failing, 0)
	require.Empty(t, listEndpoints(), "endpoints after two witnesses")
	require.Equal(t, api.TaskState_TASK_STATE_STOPPING, c.findTask(taskID).State)
	require.False(t, c.state.NeedsStatusUpdate(1, 0, failing), "need of a confirmed status update")
	require.Equal(t, []uint64{taskID}, c.listTaskIDs(0), "assignment before the exit")

	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 137, Message: "unhealthy"}, 0, 1)
	require.Equal(t, api.TaskState_TASK_STATE_FAILED, c.findTask(taskID).State)
}

func TestExitIsConfirmedWhenHonestManagersDisagree(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	for signer := range 3 {
		c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: int32(signer)}, signer)
	}
	require.Equal(t, disputedExitMessage, c.findTask(taskID).Message, "message")
}

func TestStoppingTaskNeedsAnyTwoExitClaims(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 1}, 0)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 2}, 1)
	c.applyOperations(buildScale("web", 0))
	c.advanceTime(500)
	_, found := c.state.Fleet().GetTaskProgress(taskID)
	require.False(t, found, "the task is live")
}

func TestUnconfirmedClaimsAreBounded(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	flood := &statepb.Report{}
	for id := range uint64(5000) {
		flood.StatusUpdates = append(flood.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: taskID + id, Exited: true, Message: strings.Repeat("€", 100)})
	}
	c.executeReports(flood, 3)
	require.Equal(t, 1, c.state.witnesses.claims.Len(), "stored claims")
	require.Equal(t, strings.Repeat("€", 85), c.state.witnesses.getClaims(taskID)[3].outcome.message, "stored message")
	require.False(t, c.state.NeedsStatusUpdate(3, 0, flood.StatusUpdates[0]), "need of the truncated status update")
	c.applyOperations(buildRemoveWorker("w0"))
	c.advanceTime(500)
	require.Zero(t, c.state.witnesses.claims.Len(), "stored claims after the task is gone")
}

func TestClaimOfAReplacedManagerDoesNotPairWithALaterOne(t *testing.T) {
	c, taskID := newClusterWithTask(t)
	forged := &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 1}
	c.reportStatusUpdate(forged, 3)
	c.replaceManager(3)
	c.reportStatusUpdate(forged, 0)
	require.Equal(t, api.TaskState_TASK_STATE_ASSIGNED, c.findTask(taskID).State, "task state")
}

func TestUnresponsiveWorkerNeedsThreeRenewedClaims(t *testing.T) {
	c, _ := newClusterWithTask(t)
	expectDown := func(name string, expected bool) {
		t.Helper()
		require.Equal(t, expected, c.state.Fleet().IsWorkerDown(0), "down "+name)
	}
	for range 3 {
		c.executeReports(unresponsiveClaim, 0, 3)
	}
	expectDown("after two managers", false)
	c.executeReports(unresponsiveClaim, 1)
	c.executeReports(unresponsiveClaim, 0, 3)
	expectDown("after two renewals", false)
	c.executeReports(nil, 1)
	c.executeReports(unresponsiveClaim, 1)
	expectDown("after a retraction and a new claim", false)
	c.executeReports(unresponsiveClaim, 0, 1, 3)
	expectDown("after three renewals", true)

	c.executeReports(responsiveClaim, 3, 3)
	expectDown("after one manager reports it responsive", true)
	c.executeReports(responsiveClaim, 2)
	expectDown("after two managers report it responsive", false)
}

func TestUnresponsiveClaimExpiresUnlessRenewed(t *testing.T) {
	c, _ := newClusterWithTask(t)
	c.executeReports(unresponsiveClaim, 0, 1, 2)
	c.executeReports(unresponsiveClaim, 0)
	c.advanceTime(6000, 1, 2, 3)
	c.executeReports(unresponsiveClaim, 1, 2)
	c.executeReports(unresponsiveClaim, 1, 2)
	require.False(t, c.state.Fleet().IsWorkerDown(0), "down")
}

func TestClaimsAboutARemovedWorkerDoNotEvictItsSuccessor(t *testing.T) {
	c, _ := newClusterWithTask(t)
	c.executeReports(unresponsiveClaim, 0, 1, 2)
	renewals := c.buildReports(unresponsiveClaim, 0, 1, 2)
	c.applyOperations(buildRemoveWorker("w0"))
	c.applyOperations(buildAddWorker("w9"))
	index, _ := c.state.Fleet().FindWorkerByName("w9")
	c.executeBlock(renewals)
	require.False(t, c.state.Fleet().IsWorkerDown(index), "down")
}

// Managers 0 and 1 signed reports that never committed. Manager 3 proposes them one block at a time, with its own.
func TestReplayedUnresponsiveClaimsEvictNoWorker(t *testing.T) {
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
			withheld = append(withheld, c.buildReports(unresponsiveClaim, 0, 1))
		}
		for _, reports := range withheld {
			falseReports := c.buildReports(&statepb.Report{UnresponsiveWorkers: []uint32{0}, ClockMs: math.MaxInt64}, 3)
			falseReports[0].Body.Height = math.MaxUint64
			c.executeBlock(append(reports, falseReports...))
			require.False(t, c.state.Fleet().IsWorkerDown(0), "down")
		}

		c.settleTasks()
		require.Equal(t, api.RolloutState_ROLLOUT_STATE_COMPLETED, c.getService("web").RolloutState, "rollout state")
		c.applyOperations(buildScale("web", 5))
	}
}
