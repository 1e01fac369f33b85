package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newClusterAtQuota has the operator shop, whose quota of CPU the four running replicas of shop-web use up.
func newClusterAtQuota(t *testing.T, update *api.UpdatePolicy) *cluster {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{CpuMillisQuota: 400}))
	c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop-web", 4, func(spec *api.ServiceSpec) { spec.Task.CpuMillis, spec.Update = 100, update }))
	c.settleTasks()
	return c
}

func TestQuotaCountsTheReservationsOfStoppingTasks(t *testing.T) {
	for _, stop := range []*api.Operation{buildScale("shop-web", 0), buildRemoveService("shop-web")} {
		c := newClusterAtQuota(t, nil)
		c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop-idle", 0, setCPUMillis(100)))
		c.expectResult("shop", codeApplied, "", stop)
		for range 2 {
			c.expectResult("shop", codeQuota, "stopping tasks hold 400", buildEditedDeploy("shop-next", 1, setCPUMillis(100)))
			c.expectResult("shop", codeQuota, "stopping tasks hold 400", buildScale("shop-idle", 1))
			c.state = reloadState(t, c.state)
		}
		c.expectResult("shop", codeApplied, "", buildDeploy("shop-unreserved", 1))
		c.settleTasks()
		c.expectResult("shop", codeApplied, "", buildScale("shop-idle", 4))
	}
}

func TestQuotaLetsOneCommandMoveReplicasButNotAccumulateStoppingTasks(t *testing.T) {
	c := newClusterAtQuota(t, nil)
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 0), buildEditedDeploy("shop-a", 4, setCPUMillis(100)))
	c.expectResult("shop", codeQuota, "stopping tasks", buildScale("shop-a", 0), buildEditedDeploy("shop-b", 4, setCPUMillis(100)))

	// These commands add no task beside the stopping ones.
	c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop-a", 4, func(spec *api.ServiceSpec) { spec.Task.Image, spec.Task.CpuMillis = "next", 100 }))
	c.expectResult("shop", codeApplied, "", buildScale("shop-a", 2))
}

func TestQuotaCountsTheSecondTasksOfRestartsAndRebalances(t *testing.T) {
	rebalance := &api.Operation{Kind: &api.Operation_RebalanceService{RebalanceService: &api.RebalanceService{Name: "shop-web"}}}
	c := newClusterAtQuota(t, nil)
	c.expectResult("shop", codeQuota, "500 reserved CPU", buildRestartTask("shop-web", c.getFirstTaskID("shop-web")))
	c.expectResult("shop", codeQuota, "500 reserved CPU", rebalance)

	c = newClusterAtQuota(t, &api.UpdatePolicy{StopFirst: true})
	c.expectResult("shop", codeApplied, "", buildRestartTask("shop-web", c.getFirstTaskID("shop-web")))
	c.expectResult("shop", codeApplied, "", rebalance)
}

func TestQuotaCountsTheTasksOfAPostponedScaleDown(t *testing.T) {
	c := newClusterAtQuota(t, nil)
	c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop-idle", 0, setCPUMillis(100)))
	interruptions["outage"](c, 10_000)
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 0))
	for range 2 {
		c.expectResult("shop", codeQuota, "stopping tasks hold 400", buildEditedDeploy("shop-next", 1, setCPUMillis(100)))
		c.expectResult("shop", codeQuota, "stopping tasks hold 400", buildScale("shop-idle", 1))
		c.state = reloadState(t, c.state)
	}
	require.NotZero(t, c.state.GetStatusWaitHeight())
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 4))
}

func TestReplicaQuotaCountsTheTasksOfPostponedScaleDowns(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{ReplicaQuota: 2}))
	interruptions["outage"](c, 10_000)
	for _, name := range []string{"shop-a", "shop-b"} {
		c.expectResult("shop", codeApplied, "", buildDeploy(name, 2))
		c.expectResult("shop", codeApplied, "", buildScale(name, 0))
	}
	c.expectResult("shop", codeQuota, "4 stopping tasks", buildDeploy("shop-c", 2))
}

func TestQuotaCountsTheStoppingTasksOfTheSameCommand(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		c, next := newClusterAtQuota(t, nil), buildEditedDeploy("shop-next", 4, setCPUMillis(100))
		if spec := next.GetDeployService().Spec; isGlobal {
			spec.Global, spec.Replicas = true, nil
		}
		c.expectResult("shop", codeApplied, "", buildScale("shop-web", 0), next)
		c.advanceTime(5000)
		c.state = reloadState(t, c.state)
		require.Equal(t, 4, c.state.getStore().Workers.Get(0).Tasks.Len(), "tasks that reserve resources")
		service := c.getService("shop-next")
		require.True(t, service.AwaitsStoppingTasks)
		require.Contains(t, service.PendingReason, "use up the quota")

		c.settleTasks()
		c.advanceTime(500)
		c.settleTasks()
		require.Equal(t, service.DesiredTasks, c.getService("shop-next").RunningTasks)
		require.Nil(t, c.state.getStore().LookUpService("shop-next").Quota)
	}
}

func TestStartFirstUpdateWaitsForItsStoppingTasksAtTheQuota(t *testing.T) {
	c := newClusterAtQuota(t, nil)
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 3))
	c.settleTasks()
	c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop-web", 3, func(spec *api.ServiceSpec) {
		spec.Task.Image, spec.Task.CpuMillis, spec.Update = "next", 100, &api.UpdatePolicy{StartFirst: true, ProgressDeadlineMs: 2000}
	}))
	for range 20 {
		for _, id := range c.listTaskIDs(0) {
			c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: id, Started: true, Healthy: true}, 0, 1, 2)
		}
		c.advanceTime(1000)
		require.Equal(t, 4, c.state.getStore().Workers.Get(0).Tasks.Len(), "tasks that reserve resources")
	}
	for range 30 {
		c.settleTasks()
		c.advanceTime(500)
	}
	require.Equal(t, api.RolloutState_ROLLOUT_STATE_COMPLETED, c.getService("shop-web").RolloutState)
}

func buildStartFirstDeploy(image string, replicas uint32) *api.Operation {
	return buildEditedDeploy("shop-web", replicas, func(spec *api.ServiceSpec) {
		spec.Task.Image, spec.Task.CpuMillis, spec.Update = image, 100, &api.UpdatePolicy{StartFirst: true}
	})
}

func (c *cluster) requireUpdateWithinTaskCount(limit int) {
	for range 40 {
		require.LessOrEqual(c.t, c.state.getStore().Workers.Get(0).Tasks.Len(), limit, "tasks that reserve resources")
		c.state = reloadState(c.t, c.state)
		c.settleTasks()
		c.advanceTime(500)
	}
	require.Equal(c.t, api.RolloutState_ROLLOUT_STATE_COMPLETED, c.getService("shop-web").RolloutState)
}

func TestQuotaCountsASecondTaskBesideASlotWithoutATask(t *testing.T) {
	c := newClusterAtQuota(t, nil)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: c.listTaskIDs(0)[0], Exited: true, ExitCode: 1}, 0, 1, 2)
	c.expectResult("shop", codeQuota, "500 reserved CPU", buildRestartTask("shop-web", c.listTaskIDs(0)[0]))
}

func TestQuotaCountsASecondTaskThatHasExited(t *testing.T) {
	c := newClusterAtQuota(t, nil)
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 3))
	c.settleTasks()
	c.expectResult("shop", codeApplied, "", buildRestartTask("shop-web", c.listTaskIDs(0)[0]))
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: c.listTaskIDs(0)[3], Exited: true, ExitCode: 1}, 0, 1, 2)
	c.state = reloadState(t, c.state)
	c.expectResult("shop", codeQuota, "500 reserved CPU", buildRestartTask("shop-web", c.listTaskIDs(0)[1]))
}

func TestBatchOfAStartFirstUpdateWaitsForAnEarlierSecondTask(t *testing.T) {
	c, update := newClusterAtQuota(t, nil), buildStartFirstDeploy("next", 3)
	update.GetDeployService().Spec.Update.DelayMs = 3000
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 3))
	c.settleTasks()
	c.expectResult("shop", codeApplied, "", update)
	taskIDs := c.listTaskIDs(0)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskIDs[3], Started: true, Healthy: true}, 0, 1, 2)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskIDs[0], Exited: true}, 0, 1, 2)
	// The restart comes between two batches, and its task is not ready when the second is due.
	c.expectResult("shop", codeApplied, "", buildRestartTask("shop-web", taskIDs[3]))
	c.advanceTime(10_000)
	c.requireUpdateWithinTaskCount(4)
}

func TestUpdateAtTheQuotaReplacesASecondTaskThatNeverBecomesReady(t *testing.T) {
	c := newClusterAtQuota(t, nil)
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 3))
	c.settleTasks()
	c.expectResult("shop", codeApplied, "", buildStartFirstDeploy("broken", 3))
	unreadyID := c.listTaskIDs(0)[3]
	c.expectResult("shop", codeApplied, "", buildStartFirstDeploy("next", 3))
	require.True(t, c.state.getStore().FindTask(unreadyID).IsStopping())
	c.requireUpdateWithinTaskCount(4)
}

func TestSecondTaskOfAnAdministratorAdmitsNoUpdateAboveTheQuota(t *testing.T) {
	c := newClusterAtQuota(t, nil)
	c.applyOperations(buildRestartTask("shop-web", c.getFirstTaskID("shop-web")))
	c.expectResult("shop", codeQuota, "500 reserved CPU", buildStartFirstDeploy("next", 4))
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 3))
}

func TestRestartCountsAStoppingTaskBesideAnUnreadyReplica(t *testing.T) {
	c := newClusterAtQuota(t, nil)
	c.expectResult("shop", codeApplied, "", buildScale("shop-web", 3))
	taskIDs := c.listTaskIDs(0)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskIDs[0], Exited: true, ExitCode: 1}, 0, 1, 2)
	c.expectResult("shop", codeQuota, "stopping tasks", buildRestartTask("shop-web", taskIDs[1]))
	c.settleTasks()
	c.expectResult("shop", codeApplied, "", buildRestartTask("shop-web", taskIDs[1]))
}

func TestScaleUpWaitsForAStoppingTaskBesideUnreadyReplicas(t *testing.T) {
	for name, replicas := range map[string]uint32{"shop-web": 4, "shop-idle": 1} {
		c := newCluster(t)
		c.applyOperations(buildAddWorker("w0"), buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{CpuMillisQuota: 400}))
		c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop-web", 4, setCPUMillis(100)), buildEditedDeploy("shop-idle", 0, setCPUMillis(100)))
		c.expectResult("shop", codeApplied, "", buildScale("shop-web", 3))
		c.expectResult("shop", codeApplied, "", buildScale(name, replicas))
		require.Equal(t, 4, c.state.getStore().Workers.Get(0).Tasks.Len(), "tasks that reserve resources")
		c.settleTasks()
		c.advanceTime(500)
		c.settleTasks()
		require.Equal(t, replicas, c.getService(name).RunningTasks)
	}
}
