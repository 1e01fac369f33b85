package state

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestCopiesOfAnAutomaticRollbackStayWithinTheQuota(t *testing.T) {
	const copyQuota = 128
	c := newStoreCluster(t, 1)
	c.applyOperations(buildAddBounded("team", roleDeployer, "team", &api.OperatorBounds{ReplicaQuota: 2}))
	for _, operation := range []*api.Operation{
		buildMountingDeploy("team-old", 1, listNamedMounts("team_old_", 50)...), buildScale("team-old", 0),
		buildMountingDeploy("team-app", 1, listNamedMounts("team_{{.Task.Slot}}_", 40)...),
	} {
		c.expectResult("team", codeApplied, "", operation)
		c.settleCopies()
	}
	c.advanceTime(60_000, 0, 1, 2, 3)
	c.expectResult("team", codeQuota, "130 ", buildScale("team-app", 2))

	// The update has no mounts, and its fallback has 40 for each replica. A fix may reject the scale-up.
	update := buildMountingDeploy("team-app", 1)
	update.GetDeployService().Spec.Update = &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
	c.expectResult("team", codeApplied, "", update)
	c.executeIf("team", nil, buildScale("team-app", 2))
	c.failUpdate()
	c.settleCopies()
	require.Len(t, c.getService("team-app").Spec.Task.Container.Mounts, 40, "the update has rolled back")
	copyCount := c.state.getStore().Catalog.CountCopies()
	knownissue.ExpectFailure(t, "SEC-74", lo.Validate(copyCount <= copyQuota, "the key has %d copies, and its quota is %d", copyCount, copyQuota))
}
