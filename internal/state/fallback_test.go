package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// updateWithoutTasks lets the deploy first of team-app succeed, and completes an update to app:2 at 0 replicas.
func (c *cluster) updateWithoutTasks(first *api.Operation, edits ...func(*api.ServiceSpec)) {
	c.applyOperations(first)
	c.settleTasks()
	c.applyOperations(buildTeamDeploy("app:2", append(edits, func(spec *api.ServiceSpec) { spec.Replicas = new(uint32(0)) })...))
	c.settleTasks()
	c.advanceTime(60_000, 0, 1, 2, 3)
	require.Equal(c.t, api.RolloutState_ROLLOUT_STATE_COMPLETED, c.getService("team-app").RolloutState)
	require.Nil(c.t, c.state.Fleet().GetAutomaticRollbackTarget("team-app"))
}

func TestUpdateRollsBackPastARevisionThatNeverRan(t *testing.T) {
	const rolledBack, paused = "app:1 ROLLOUT_STATE_ROLLED_BACK", "app:3 ROLLOUT_STATE_PAUSED"
	addSecret := func(spec *api.ServiceSpec) {
		spec.Task.Secrets = append(spec.Task.Secrets, &api.SecretReference{Name: "team-old"})
	}
	for name, test := range map[string]struct {
		editFirst       func(*api.ServiceSpec)
		laterOperations []*api.Operation
		expected        string
	}{
		"stored secret":  {addSecret, nil, rolledBack},
		"removed secret": {addSecret, []*api.Operation{buildRemoveSecret("team-old")}, paused},
		"foreign secret": {foreignReferences["secret"], nil, paused},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTeamCluster(t, FeatureLevel)
			c.applyOperations(c.buildPutSecret("team-old", "a"))
			c.updateWithoutTasks(buildTeamDeploy("app:1", test.editFirst))
			c.applyOperations(append(test.laterOperations, c.buildPutSecret("team-script", "b"))...)
			c.expectResult("team", codeApplied, "", buildTeamDeploy("app:3"))
			c.state = reloadState(t, c.state)
			c.failUpdate()
			service := c.getService("team-app")
			require.Equal(t, test.expected, fmt.Sprint(service.Spec.Task.Image, " ", service.RolloutState))
			for _, reference := range service.Spec.Task.Secrets {
				newest, _, _ := c.state.getSecrets().resolveSecret(reference.Name)
				require.Equal(t, newest, reference.Version, reference.Name)
			}
		})
	}
}

func TestRevisionWhoseGrantWasRevokedBecomesNoFallback(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		c := newTeamCluster(t, FeatureLevel)
		useContainer := func(spec *api.ServiceSpec) { spec.Task.UnresolvedImage = true }
		c.applyOperations(buildAddContainerWorker("w1"), buildUpdateGrant("team-app", "privileged", ""))
		c.updateWithoutTasks(buildTeamDeploy("app:1", useContainer, func(spec *api.ServiceSpec) { spec.Task.Container = &api.ContainerSpec{Privileged: true} }), useContainer)
		if isRevoked {
			c.applyOperations(buildUpdateGrant("team-app", "", "privileged"))
		}
		c.applyOperations(buildTeamDeploy("app:3", useContainer))
		require.Equal(t, isRevoked, c.state.Fleet().GetAutomaticRollbackTarget("team-app") == nil)
	}
}

func TestFallbackIsNotRestoredAtLevel3(t *testing.T) {
	c := newTeamCluster(t, 3)
	c.updateWithoutTasks(buildTeamDeploy("app:1"))
	c.applyOperations(buildTeamDeploy("app:3"))
	require.Nil(t, c.state.Fleet().GetAutomaticRollbackTarget("team-app"))
}
