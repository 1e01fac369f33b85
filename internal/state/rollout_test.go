package state

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const teamConstraint = "node.region!=nowhere"

// newConfinedCluster has given a constraint to the operator team, and to its service team-app in an unfinished update.
func newConfinedCluster(t *testing.T, isUpdateFirst bool) *cluster {
	c := newTeamCluster(t, FeatureLevel)
	c.applyOperations(buildTeamDeploy("app:1"))
	c.settleTasks()
	operations := []*api.Operation{
		buildUpdateOperator(&api.UpdateOperator{Name: "team", Bounds: &api.OperatorBounds{Constraints: []string{teamConstraint}}}),
		buildTeamDeploy("app:2", func(spec *api.ServiceSpec) {
			spec.Placement, spec.Replicas = &api.Placement{Constraints: []string{teamConstraint}}, new(uint32(2))
		}),
	}
	if isUpdateFirst {
		slices.Reverse(operations)
	}
	c.applyOperations(operations...)
	return c
}

func TestAutomaticRollbackKeepsTheConstraintsOfTheServicesDeployers(t *testing.T) {
	for _, isUpdateFirst := range []bool{false, true} {
		c := newConfinedCluster(t, isUpdateFirst)
		c.failUpdate()
		service := c.getService("team-app")
		require.Equal(t, api.RolloutState_ROLLOUT_STATE_PAUSED, service.RolloutState)
		require.Equal(t, []string{teamConstraint}, service.Spec.GetPlacement().GetConstraints())
	}
}

func TestRebalanceNeedsTheKeysConstraintsInEveryRevision(t *testing.T) {
	c := newConfinedCluster(t, false)
	rebalance := &api.Operation{Kind: &api.Operation_RebalanceService{RebalanceService: &api.RebalanceService{Name: "team-app"}}}
	c.expectResult("team", codeDenied, "let the update finish", rebalance)
	for range 10 {
		c.settleTasks()
		c.advanceTime(1000, 0, 1, 2)
	}
	c.expectResult("team", codeApplied, "", rebalance)
}

func TestTwoManagersAloneAdvanceNoEviction(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"))
	for range 2 {
		c.executeReports(&statepb.Report{UnresponsiveWorkers: []uint32{0}}, 0, 1, 2)
	}
	require.True(t, c.state.Fleet().IsWorkerDown(0))
	for range store.EvictionDelayMs/1000 + 1 {
		c.advanceTime(1000, 0, 1)
	}
	require.False(t, c.state.getStore().Workers.Get(0).Evicted, "evicted by the reports of two managers")
	c.executeReports(&statepb.Report{}, 2)
	require.True(t, c.state.getStore().Workers.Get(0).Evicted, "evicted after the report of a third manager")
}

func TestTwoRestoresOfOneBackupUseOtherTaskIDs(t *testing.T) {
	require.Greater(t, measureRestoredSequenceGap(t, encodeSnapshot(t, newPopulatedCluster(t).state)), uint64(store.MaxTotalReplicas))
}

func TestTwoRestoresOfOneLevel3BackupUseOtherTaskIDs(t *testing.T) {
	var violation error
	if measureRestoredSequenceGap(t, encodeSnapshot(t, newClusterAtLevel(t, 3).state)) == 0 {
		violation = errors.New("both restored clusters have the same task sequence")
	}
	knownissue.ExpectFailure(t, "TOOL-9", violation)
}

// measureRestoredSequenceGap restores snapshot twice, and returns the difference between the task sequences.
func measureRestoredSequenceGap(t *testing.T, snapshot []byte) uint64 {
	digest := sha256.Sum256(snapshot)
	var sequences []uint64
	for _, managerPrefix := range []string{"r", "s"} {
		genesis := buildGenesis(managerPrefix, "successor")
		genesis.RestoredSnapshotDigest = digest[:]
		restored, err := Restore(buildTrust(t, genesis), bytes.NewReader(snapshot))
		require.NoError(t, err)
		sequences = append(sequences, restored.getStore().TaskSequence)
	}
	return max(sequences[0], sequences[1]) - min(sequences[0], sequences[1])
}
