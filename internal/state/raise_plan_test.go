package state

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func buildSetLevel5() *api.Operation {
	return &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 5}}}
}

// newUpgradedCluster returns two container workers at level, whose managers support feature level 5.
func newUpgradedCluster(t *testing.T, level uint32) *cluster {
	c := newClusterAtLevel(t, level)
	c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"))
	return c
}

func (c *cluster) reportLevel5() { c.executeReports(&statepb.Report{FeatureLevel: 5}, 0, 1, 2, 3) }

func (c *cluster) applyAndSettle(operations ...*api.Operation) {
	c.t.Helper()
	c.applyOperations(operations...)
	c.settleTasks()
}

// leaveUnfinishedMountUpdate creates db, and changes its volume in an update that does not finish.
func (c *cluster) leaveUnfinishedMountUpdate() {
	c.applyAndSettle(buildMountingDeploy("db", 2, &api.Mount{Source: "old"}))
	c.applyOperations(buildMountingDeploy("db", 2, &api.Mount{Source: "new"}))
}

func (c *cluster) restoreAtLevel5(managerPrefix string) {
	snapshot, genesis := encodeSnapshot(c.t, c.state), buildGenesis(managerPrefix, "root")
	genesis.RestoredSnapshotDigest, genesis.FormatVersion = new(sha256.Sum256(snapshot))[:], certificate.Level5GenesisVersion
	c.state = lo.Must(Restore(buildTrust(c.t, genesis), bytes.NewReader(snapshot)))
	c.state = reloadState(c.t, c.state)
}

func TestRaisePlanListsWhatEarlierLevelsHaveNotKept(t *testing.T) {
	perSlot := &api.Mount{Source: "data-{{.Task.Slot}}"}
	finishReplicas := func(count uint32) func(*cluster) {
		return func(c *cluster) {
			deploy := buildDeploy("job", count)
			deploy.GetDeployService().Spec.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
			c.applyOperations(buildAddWorker("w0"), deploy)
			exits := lo.Map(c.listTaskIDs(0), func(id uint64, _ int) *statepb.TaskStatusUpdate {
				return &statepb.TaskStatusUpdate{TaskId: id, Exited: true}
			})
			c.executeReports(&statepb.Report{StatusUpdates: exits}, 0, 1)
		}
	}
	scaleDown := func(from, to uint32, mount *api.Mount) func(*cluster) {
		return func(c *cluster) {
			c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"), buildUpdateGrant("db", "volume-driver:nfs", ""))
			c.applyAndSettle(buildMountingDeploy("db", from, mount))
			c.applyAndSettle(buildScale("db", to))
		}
	}
	perWorker := &api.Mount{Source: "data-{{.Node.Hostname}}", VolumeDriver: "nfs"}
	createToken := func(removesCreator bool) func(*cluster) {
		return func(c *cluster) {
			c.applyOperations(buildAddOperator("bob", roleAdmin, ""))
			c.expectResult("bob", codeApplied, "", c.buildCreateToken("token", 9))
			if removesCreator {
				c.applyOperations(buildRemoveOperator("bob"))
			}
		}
	}
	for name, test := range map[string]struct {
		level        uint32
		run          func(*cluster)
		expectedLoss string
	}{
		"many finished replicas":      {1, finishReplicas(level1ExitCount + 1), `service "job" has more than 10 finished replicas`},
		"few finished replicas":       {1, finishReplicas(level1ExitCount), ""},
		"many stopped replicas":       {2, scaleDown(store.MaxStoppedTasks+6, 0, perSlot), "of its stopped tasks"},
		"few stopped replicas":        {2, scaleDown(6, 0, perSlot), ""},
		"stopped replicas at level 3": {3, scaleDown(store.MaxStoppedTasks+6, 0, perSlot), ""},
		"volume named after a worker": {3, scaleDown(1, 0, perWorker), "named after its worker"},
		"token of a removed operator": {3, createToken(true), `join token "token"`},
		"token of level 1":            {1, createToken(false), `join token "token"`},
		"token of a known operator":   {3, createToken(false), ""},
		"gap in the slots at level 2": {2, scaleDown(38, 1, perSlot), "service \"db\" has volumes"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterAtLevel(t, test.level)
			test.run(c)
			snapshot := encodeSnapshot(t, c.state)
			losses := c.state.PlanRaise().Losses
			require.Len(t, losses, store.CountIf(test.expectedLoss != ""))
			require.Contains(t, strings.Join(losses, ""), test.expectedLoss)
			require.Equal(t, snapshot, encodeSnapshot(t, c.state), "the state after the plan")
		})
	}
}

func TestRaisePlanWarnsOfTasksThatCanWaitForAnOperator(t *testing.T) {
	drain := &api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{Name: "w0", Availability: api.Availability_AVAILABILITY_DRAIN.Enum()}}}
	buildGlobal := func(mount *api.Mount) *api.Operation {
		deploy := buildMountingDeploy("agent", 0, mount)
		deploy.GetDeployService().Spec.Global, deploy.GetDeployService().Spec.Replicas = true, nil
		return deploy
	}
	data, shared := &api.Mount{Source: "data"}, &api.Mount{Source: "data", VolumeDriver: "nfs"}
	for name, test := range map[string]struct {
		level           uint32
		operations      []*api.Operation
		expectedWarning string
	}{
		"global reader": {4, []*api.Operation{buildGlobal(&api.Mount{Source: "data", ReadOnly: true}), drain}, `down or drained, such as "w0"`},
		"global writer": {4, []*api.Operation{buildGlobal(data), drain}, ""},
		"stopped sibling": {3, []*api.Operation{
			buildUpdateGrant("west", "volume-driver:nfs", ""), buildUpdateGrant("east", "volume-driver:nfs", ""),
			buildMountingDeploy("west", 1, shared), buildMountingDeploy("east", 1, shared), buildScale("west", 0),
		}, `service "west" has 0 replicas`},
		"volume after a scale-down": {2, []*api.Operation{
			buildContainerDeploy("db", 2, &api.ContainerSpec{}), buildScale("db", 0), buildMountingDeploy("db", 0, data),
		}, "may have got a volume after a scale-down"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newUpgradedCluster(t, test.level)
			for _, operation := range test.operations {
				c.applyAndSettle(operation)
			}
			warnings := c.state.PlanRaise().Warnings
			require.Len(t, warnings, store.CountIf(test.expectedWarning != ""))
			require.Contains(t, strings.Join(warnings, ""), test.expectedWarning)
		})
	}
}

func TestRaiseWithAnObstacleIsRejectedAndKeepsTheLevel(t *testing.T) {
	for level := uint32(2); level <= 4; level++ {
		c := newUpgradedCluster(t, level)
		c.leaveUnfinishedMountUpdate()
		c.reportLevel5()
		require.Len(t, c.state.PlanRaise().Obstacles, 1)
		c.expectResult("root", codeConflict, `service "db" has an unfinished update of its volumes`, buildSetLevel5())
		require.Equal(t, level, c.state.ActiveFeatureLevel())
		for range 40 {
			c.settleTasks()
			c.advanceTime(1000)
		}
		c.reportLevel5()
		c.applyOperations(buildSetLevel5())
		require.Empty(t, c.state.PlanRaise().String())
	}
}

func TestRaiseFromLevel1ReachesLevel5(t *testing.T) {
	c := newClusterAtLevel(t, 1)
	c.applyAndSettle(buildAddWorker("w0"), buildDeploy("web", 3))
	taskIDs := c.listTaskIDs(0)
	c.reportLevel5()
	c.applyOperations(buildSetLevel5())
	c.state = reloadState(t, c.state)
	c.advanceTime(1000)
	require.False(t, c.state.IsBelowLevel5() || c.state.getStore().Catalog.IsMigrating)
	require.Equal(t, taskIDs, c.listTaskIDs(0))
}

func TestCommandWithVolumesWaitsForTheConversionAndOthersDoNot(t *testing.T) {
	c := newUpgradedCluster(t, 4)
	for index := range 8 {
		c.applyAndSettle(buildMountingDeploy(fmt.Sprint("db", index), 1000, &api.Mount{Source: fmt.Sprint("data", index, "-{{.Task.Slot}}")}))
	}
	c.reportLevel5()
	c.applyOperations(buildSetLevel5())
	c.applyOperations(buildContainerDeploy("web", 0, &api.ContainerSpec{}))
	scale, blockCount := c.openSession("root").buildCommand(buildScale("db0", 999)), 0
	for ; c.state.getStore().Catalog.IsMigrating; blockCount++ {
		require.Empty(t, c.executeBlock(nil, scale).Results, "the results of a block during the conversion")
		c.state = reloadState(t, c.state)
	}
	require.Positive(t, blockCount)
	require.Equal(t, codeApplied, c.executeBlock(nil, scale).Results[0].Code)
}

func TestRestoreRaisesAnOlderBackupToLevel5AndWaitsForItsFinish(t *testing.T) {
	for level := uint32(2); level <= 4; level++ {
		c := newClusterWithVolume(t, level)
		taskIDs := c.listTaskIDs(0)
		c.restoreAtLevel5("restored")
		c.advanceTime(1000)
		require.EqualValues(t, 5, c.state.ActiveFeatureLevel())
		require.NotZero(t, c.state.getStore().Catalog.GetRestoreID())
		require.Equal(t, taskIDs, c.listTaskIDs(0))
		require.Equal(t, 1, c.state.getStore().Catalog.CountVolumes())
	}
}

func TestRestoreOfABackupWithAnObstacleEndsAtLevel4(t *testing.T) {
	for level := uint32(2); level <= 4; level++ {
		c := newUpgradedCluster(t, level)
		c.leaveUnfinishedMountUpdate()
		c.restoreAtLevel5("restored")
		require.EqualValues(t, 4, c.state.ActiveFeatureLevel())
	}
}

func TestTwoRestoresOfOneOlderBackupUseOtherTaskIDs(t *testing.T) {
	for level := uint32(1); level <= 4; level++ {
		first, second := newClusterAtLevel(t, level), newClusterAtLevel(t, level)
		first.restoreAtLevel5("r")
		second.restoreAtLevel5("s")
		sequences := []uint64{first.state.getStore().TaskSequence, second.state.getStore().TaskSequence}
		require.Greater(t, lo.Max(sequences)-lo.Min(sequences), uint64(store.MaxTotalReplicas), "level %d", level)
	}
}

func TestRestoreOfABackupWithAnObstacleAsksForTheMarkers(t *testing.T) {
	c := newUpgradedCluster(t, 4)
	c.leaveUnfinishedMountUpdate()
	c.restoreAtLevel5("restored")
	var violation error
	if assignment, _, _ := c.state.Fleet().GetAssignment(0); assignment.RestoreId == 0 {
		violation = errors.New("the restored cluster does not learn of the copies that were created at level 5")
	}
	knownissue.ExpectFailure(t, "LOSS-72", violation)
}
