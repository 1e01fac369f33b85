package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestRestoreNamesAnUnfinishedUpdateAndReturnsTheRevisionBeforeIt(t *testing.T) {
	buildRelease := func(image string, canaries uint32) *api.Operation {
		operation := buildDeploy("team-app", 4, "password")
		spec := operation.GetDeployService().Spec
		spec.Task.Image, spec.Update = image, &api.UpdatePolicy{Canaries: canaries, MonitorMs: new(uint32(1))}
		return operation
	}
	settleRollout := func(c *cluster) {
		for range 6 {
			c.settleTasks()
			c.jumpTime(1000)
		}
	}
	for name, test := range map[string]struct {
		update        func(c *cluster)
		isUnfinished  bool
		expectedImage string
	}{
		"paused rotation": {func(c *cluster) {
			c.applyOperations(c.buildPutSecret("password", "mistyped"))
			c.failUpdate()
			require.Equal(c.t, api.RolloutState_ROLLOUT_STATE_PAUSED, c.getService("team-app").RolloutState)
		}, true, "v1"},
		"canary": {func(c *cluster) { c.applyOperations(buildRelease("v2", 1)); settleRollout(c) }, true, "v1"},
		"only canaries": {func(c *cluster) {
			release := buildRelease("v2", 1)
			release.GetDeployService().Spec.Replicas = nil
			c.applyOperations(buildScale("team-app", 1))
			c.applyOperations(release)
			settleRollout(c)
			require.Equal(c.t, api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION, c.getService("team-app").RolloutState)
		}, false, "v2"},
		"active update": {func(c *cluster) { c.applyOperations(buildRelease("v2", 0)) }, true, "v1"},
		"active rollback": {func(c *cluster) {
			c.applyOperations(buildRelease("v2", 0))
			settleRollout(c)
			c.applyOperations(buildRollbackTo("team-app", 0))
		}, false, "v1"},
		"rollback to an unproven revision": {func(c *cluster) {
			c.applyOperations(buildRelease("v2", 0))
			c.applyOperations(buildRollbackTo("team-app", 0))
			settleRollout(c)
			c.applyOperations(buildRollbackTo("team-app", 2))
			require.Equal(c.t, api.RolloutState_ROLLOUT_STATE_ROLLING_BACK, c.getService("team-app").RolloutState)
		}, true, "v1"},
		"finished update": {func(c *cluster) { c.applyOperations(buildRelease("v2", 0)); settleRollout(c) }, false, "v2"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.applyOperations(buildAddWorker("w0"), c.buildPutSecret("password", "working"), buildRelease("v1", 0))
			settleRollout(c)
			test.update(c)
			newestRevision := c.getService("team-app").Revision
			c.applyOperations(buildRemoveService("team-app"))
			settleRollout(c)
			if test.isUnfinished {
				c.requireLoss("team-app", fmt.Sprint("unfinished update to revision ", newestRevision))
			} else {
				c.applyOperations(c.buildRestore("team-app"))
			}
			task := c.getService("team-app").Spec.Task
			require.Equal(t, test.expectedImage, task.Image)
			require.EqualValues(t, 1, task.Secrets[0].Version)
		})
	}
}

// LOSS-147: no task of these updates has become ready, while the earlier ones may still serve.
func TestRestoreNamesAnUpdateThatNoReadyTaskHasRun(t *testing.T) {
	addConstraint := func(spec *api.ServiceSpec) { spec.Placement.Constraints = []string{"node.labels.disk==ssd"} }
	changeImage := func(spec *api.ServiceSpec) { spec.Task.Image = "v2" }
	for name, test := range map[string]struct {
		maxPerWorker, parallelism uint32
		change                    func(*api.ServiceSpec)
	}{
		"constraint":             {0, 1, addConstraint},
		"constraint all at once": {0, 0, addConstraint},
		"pending replica":        {1, 1, changeImage},
		"all at once":            {0, 0, changeImage},
	} {
		t.Run(name, func(t *testing.T) {
			c, deploy := newCluster(t), buildDeploy("team-app", 3)
			spec := deploy.GetDeployService().Spec
			spec.Placement = &api.Placement{MaxReplicasPerWorker: test.maxPerWorker}
			spec.Update = &api.UpdatePolicy{Parallelism: &test.parallelism, StartFirst: test.maxPerWorker == 0, MonitorMs: new(uint32(1))}
			c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), deploy)
			c.settleTasks()
			c.jumpTime(11_000)
			c.settleTasks()
			working := c.getService("team-app").Spec
			test.change(spec)
			c.applyOperations(deploy)
			for range 4 {
				c.jumpTime(1000)
			}
			require.Equal(t, api.RolloutState_ROLLOUT_STATE_UPDATING, c.getService("team-app").RolloutState)
			c.applyOperations(buildRemoveService("team-app"))
			c.settleTasks()
			c.requireLoss("team-app", "unfinished update to revision 2")
			require.True(t, working.EqualVT(c.getService("team-app").Spec), "the restored spec is %v", c.getService("team-app").Spec)
		})
	}
}

func TestRestoreOfAStoppedServiceNamesARemovedVolume(t *testing.T) {
	for source, removal := range map[string]*api.RemoveVolume{
		"data":               {Volume: "data"},
		"ledger":             {Volume: "ledger", Instance: 2},
		"part{{.Task.Slot}}": {Volume: "part2"},
	} {
		t.Run(source, func(t *testing.T) {
			c := newStoreCluster(t, 2)
			for _, operation := range []*api.Operation{buildMountingDeploy("db", 2, &api.Mount{Source: source}), buildScale("db", 0), buildRemoveService("db")} {
				c.applyOperations(operation)
				c.settleCopies()
			}
			require.Empty(t, c.getTombstone(removedServices, "db").Missing)
			c.applyOperations(&api.Operation{Kind: &api.Operation_RemoveVolume{RemoveVolume: removal}})
			c.requireLoss("db", fmt.Sprintf("from volume %q", removal.Volume))
		})
	}
}

func TestRestoreOfAStoppedServiceOfLevel5NamesARemovedVolume(t *testing.T) {
	c := newClusterAtLevel(t, 5)
	for _, operation := range []*api.Operation{
		buildAddContainerWorker("w0"), buildMountingDeploy("db", 1, &api.Mount{Source: "data"}), buildScale("db", 0), buildRemoveService("db"), buildRemoveVolume("data"),
	} {
		c.applyOperations(operation)
	}
	c.executeReports(&statepb.Report{FeatureLevel: 6}, 0, 1, 2, 3)
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 6}}})
	c.requireLoss("db", `from volume "data"`)
}

func TestRestoreNamesAVolumeThatHasMovedWithoutItsData(t *testing.T) {
	c := newStoreCluster(t, 2)
	for _, operation := range []*api.Operation{buildMountingDeploy("db", 1, &api.Mount{Source: "data"}), buildRemoveService("db"), buildMoveVolume("data", "w1")} {
		c.applyOperations(operation)
		c.settleCopies()
	}
	c.requireLoss("db", `from volume "data"`)
}
