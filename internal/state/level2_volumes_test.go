package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestRaiseFromLevel2LocatesVolumesByTheEventsOfTheLastScaleDown(t *testing.T) {
	const initialReplicas = store.MaxStoppedTasks + 6
	// The slots of an earlier scale-down must not take the place of those that ran last.
	for _, replicas := range []uint32{initialReplicas, initialReplicas - 3} {
		c := newClusterAtLevel(t, 2)
		scaleDatabase := func(replicaCount uint32) map[uint32]uint32 {
			c.applyOperations(buildScale("db", replicaCount))
			c.settleTasks()
			workersBySlot := map[uint32]uint32{}
			for workerIndex := range uint32(3) {
				for _, taskID := range c.listTaskIDs(workerIndex) {
					workersBySlot[c.state.getStore().FindTask(taskID).Slot] = workerIndex
				}
			}
			require.Len(t, workersBySlot, int(replicaCount))
			return workersBySlot
		}
		c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"), buildAddContainerWorker("w2"),
			buildContainerDeploy("db", initialReplicas, &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data-{{.Task.Slot}}", Target: "/data"}}}))
		c.settleTasks()
		expected := scaleDatabase(replicas)
		scaleDatabase(0)
		c.state = reloadState(t, c.state)
		c.executeReports(&statepb.Report{FeatureLevel: 4}, 0, 1, 2, 3)
		c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 4}}})
		require.Equal(t, expected, scaleDatabase(replicas), "%d replicas", replicas)
	}
}

// addedVolumeHistory is a history of level 2 in which db is scaled from 6 replicas to 4, and gets a volume in an update.
type addedVolumeHistory struct {
	isMountedBeforeScaleDown bool
	// isDroppedBeforeScaleDown removes the mount again, so the stopped tasks lack a volume that exists.
	isDroppedBeforeScaleDown bool
	// updateCount is the number of later updates.
	updateCount int
	levels      []uint32
}

// raiseAndScaleUp runs h, raises to each of h.levels, and returns the tasks that a scale-up to 6 adds and the number of claims before it.
func (h addedVolumeHistory) raiseAndScaleUp(t *testing.T) (tasks []*store.Task, claimCount int) {
	c := newClusterAtLevel(t, 2)
	applyAndSettle := func(operation *api.Operation) {
		if deploy := operation.GetDeployService(); deploy != nil {
			deploy.Spec.Update = &api.UpdatePolicy{Parallelism: new(uint32(0)), MonitorMs: new(uint32(0))}
		}
		c.applyOperations(operation)
		for range 4 {
			c.settleTasks()
		}
	}
	deployVolume := func(replicas uint32, version int) {
		operation := buildContainerDeploy("db", replicas, &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data-{{.Task.Slot}}", Target: "/data"}}})
		operation.GetDeployService().Spec.Task.Env = []string{fmt.Sprint("VERSION=", version)}
		applyAndSettle(operation)
	}
	c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"))
	applyAndSettle(buildContainerDeploy("db", 6, &api.ContainerSpec{}))
	if h.isMountedBeforeScaleDown {
		deployVolume(6, 0)
	}
	if h.isDroppedBeforeScaleDown {
		applyAndSettle(buildContainerDeploy("db", 6, &api.ContainerSpec{}))
	}
	applyAndSettle(buildScale("db", 4))
	for version := range h.updateCount + 1 {
		deployVolume(4, version)
	}
	c.executeReports(&statepb.Report{FeatureLevel: 4}, 0, 1, 2, 3)
	for _, level := range h.levels {
		c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: level}}})
		c.state = reloadState(t, c.state)
	}
	claimCount = c.state.getStore().CountClaims()
	c.applyOperations(buildScale("db", 6))
	for _, taskID := range append(c.listTaskIDs(0), c.listTaskIDs(1)...) {
		if task := c.state.getStore().FindTask(taskID); task.Slot > 4 {
			tasks = append(tasks, task)
		}
	}
	require.Len(t, tasks, 2)
	return tasks, claimCount
}

func TestRaiseRequiresNoVolumeThatWasAddedAfterAScaleDown(t *testing.T) {
	for _, history := range []addedVolumeHistory{
		{levels: []uint32{4}}, {updateCount: 8, levels: []uint32{4}},
		{isMountedBeforeScaleDown: true, levels: []uint32{4}}, {isMountedBeforeScaleDown: true, levels: []uint32{3, 4}},
		{isMountedBeforeScaleDown: true, updateCount: 8, levels: []uint32{4}},
		{isMountedBeforeScaleDown: true, updateCount: 12, levels: []uint32{4}},
		{isMountedBeforeScaleDown: true, isDroppedBeforeScaleDown: true, levels: []uint32{4}},
		{isMountedBeforeScaleDown: true, isDroppedBeforeScaleDown: true, levels: []uint32{3, 4}},
	} {
		t.Run(fmt.Sprintf("%+v", history), func(t *testing.T) {
			tasks, _ := history.raiseAndScaleUp(t)
			for _, task := range tasks {
				require.Equal(t, history.isMountedBeforeScaleDown, task.RequiredVolumeMask != 0, "slot %d requires its volume", task.Slot)
			}
		})
	}
}

func TestRaiseWithAnIncompleteHistoryRequiresNoUnusedVolume(t *testing.T) {
	for _, history := range []addedVolumeHistory{{levels: []uint32{3, 4}}, {updateCount: 12, levels: []uint32{4}}} {
		t.Run(fmt.Sprintf("%+v", history), func(t *testing.T) {
			var err error
			tasks, _ := history.raiseAndScaleUp(t)
			for _, task := range tasks {
				if task.RequiredVolumeMask != 0 {
					err = fmt.Errorf("slot %d requires a volume that never existed", task.Slot)
				}
			}
			knownissue.ExpectFailure(t, "TASK-72", err)
		})
	}
}

func TestRaisePinsNoSlotByAnEventThatPrecedesItsVolume(t *testing.T) {
	_, claimCount := addedVolumeHistory{updateCount: 8, levels: []uint32{4}}.raiseAndScaleUp(t)
	require.Equal(t, 4, claimCount)
}

func TestRaiseRequiresTheVolumeOfASlotThatAPausedUpdateHasReverted(t *testing.T) {
	c := newClusterAtLevel(t, 2)
	c.applyOperations(buildAddContainerWorker("w0"), buildContainerDeploy("db", 6, &api.ContainerSpec{}))
	c.settleTasks()
	operation := buildContainerDeploy("db", 6, &api.ContainerSpec{Mounts: []*api.Mount{{Source: "data-{{.Task.Slot}}", Target: "/data"}}})
	operation.GetDeployService().Spec.Update = &api.UpdatePolicy{Parallelism: new(uint32(0)), MonitorMs: new(uint32(60_000))}
	oldTaskIDs := c.listTaskIDs(0)
	c.applyOperations(operation)
	for _, taskID := range oldTaskIDs {
		c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true}, 0, 1)
	}
	newTaskIDs := c.listTaskIDs(0)
	require.Len(t, newTaskIDs, 6)
	for _, taskID := range newTaskIDs {
		c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Healthy: true}, 0, 1)
	}
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: newTaskIDs[0], Started: true, Exited: true, ExitCode: 1}, 0, 1)
	for _, replicas := range []uint32{1, 6, 0} {
		c.applyOperations(buildScale("db", replicas))
		c.settleTasks()
	}
	c.executeReports(&statepb.Report{FeatureLevel: 4}, 0, 1, 2, 3)
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 4}}})
	operation.GetDeployService().Spec.Task.Env = []string{"VERSION=2"}
	c.applyOperations(operation)
	require.Len(t, c.listTaskIDs(0), 6)
	for _, taskID := range c.listTaskIDs(0) {
		task := c.state.getStore().FindTask(taskID)
		require.NotZero(t, task.RequiredVolumeMask, "slot %d requires its volume", task.Slot)
	}
}
