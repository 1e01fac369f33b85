package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestRaiseWaitsForTheGracePeriodOfARestoreWithASharedVolume(t *testing.T) {
	c := newUpgradedCluster(t, 4)
	c.applyAndSettle(buildMountingDeploy("writer", 1, &api.Mount{Source: "files", Scope: api.MountScope_MOUNT_SCOPE_SHARED}))
	c.leaveUnfinishedMountUpdate()
	c.restoreAtLevel5("restored")
	c.advanceTime(1000)
	c.applyAndSettle(buildRemoveService("db"))
	raise := &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 6}}}
	reportLevel := func() { c.executeReports(&statepb.Report{FeatureLevel: 6}, 0, 1, 2, 3) }

	reportLevel()
	require.Len(t, c.state.PlanRaise().Obstacles, 1)
	c.expectResult("root", codeConflict, "the restore's grace period", raise)
	for range 310 {
		c.advanceTime(1000)
	}
	reportLevel()
	require.Empty(t, c.state.PlanRaise().Obstacles)
	c.applyOperations(raise)
}

// The old cluster may have created the writer of a shared volume after the backup.
func TestRaiseWaitsForTheGracePeriodOfARestoreWithoutASharedVolume(t *testing.T) {
	c := newUpgradedCluster(t, 4)
	c.leaveUnfinishedMountUpdate()
	c.restoreAtLevel5("restored")
	c.advanceTime(1000)
	c.applyAndSettle(buildRemoveService("db"))
	c.executeReports(&statepb.Report{FeatureLevel: 6}, 0, 1, 2, 3)
	require.Len(t, c.state.PlanRaise().Obstacles, 1)
	require.Empty(t, c.state.PlanRestore().Obstacles)
	c.expectResult("root", codeConflict, "the restore's grace period", &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 6}}})
}
