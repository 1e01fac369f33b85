package state

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// buildGeneratedVolumeDeploy deploys name with a generated volume for /mnt/0.
func buildGeneratedVolumeDeploy(name string, variables ...string) *api.Operation {
	deploy := buildMountingDeploy(name, 1, &api.Mount{Source: api.FormatImageVolumeName(name, "/mnt/0")})
	deploy.GetDeployService().Spec.Task.Env = variables
	return deploy
}

func (c *cluster) isRejectedAsConflict(operations ...*api.Operation) bool {
	c.t.Helper()
	result := c.executeBlock(nil, c.openSession("root").buildCommand(operations...)).Results[0]
	if result.Code != codeApplied && result.Code != codeConflict {
		c.t.Fatalf("the result is %v, expected the code %v or %v", result, codeApplied, codeConflict)
	}
	return result.Code == codeConflict
}

// postgres has the repository of db, and neither has a stack.
func TestRenameBesideAnotherNewMountCannotSilentlyDropAGeneratedVolume(t *testing.T) {
	c := newStoreCluster(t, 1)
	c.applyOperations(buildGeneratedVolumeDeploy("db"))
	c.settleCopies()
	isRejected := c.isRejectedAsConflict(buildMountingDeploy("postgres", 1), buildMountingDeploy("cache", 1, &api.Mount{Source: "cache"}), buildRemoveService("db"))
	require.True(t, isRejected, "postgres runs without the volume of db")
}

func TestRenameToAnotherStackAndImageCannotSilentlyStartOnAnEmptyGeneratedVolume(t *testing.T) {
	c := newStoreCluster(t, 1)
	c.applyOperations(buildGeneratedVolumeDeploy("db"))
	c.settleCopies()
	c.applyOperations(buildRemoveService("db"))
	successor := buildGeneratedVolumeDeploy("store_orders")
	service := successor.GetDeployService().Spec
	service.Stack, service.Task.Image = "store", "other-"+service.Task.Image
	knownissue.ExpectFailure(t, "LOSS-113", lo.Validate(c.isRejectedAsConflict(successor), "the successor of db gets a new volume"))
}

// The second command cannot be told from two updates, so only a rejection of the first can prevent the exchange.
func TestExchangeThatRewritesEveryDifferenceCannotSilentlyExchangeGeneratedVolumes(t *testing.T) {
	c := newStoreCluster(t, 1)
	isRejected := c.isRejectedAsConflict(buildGeneratedVolumeDeploy("a", "ROLE=orders"), buildGeneratedVolumeDeploy("b", "ROLE=users"))
	if !isRejected {
		c.settleCopies()
		isRejected = c.isRejectedAsConflict(buildGeneratedVolumeDeploy("b", "DATABASE=orders"), buildGeneratedVolumeDeploy("a", "DATABASE=users"))
	}
	knownissue.ExpectFailure(t, "LOSS-131", lo.Validate(isRejected, "each service runs on the other's volume"))
}
