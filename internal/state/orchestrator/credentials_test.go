package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestNewRegistryCredentialsReachTheRevisionsBeforeAnUnfinishedUpdate(t *testing.T) {
	for _, hasFallback := range []bool{true, false} {
		s, service := newCredentialsSimulation(t, 3)
		s.deployImage(service, "v2")
		if !hasFallback {
			s.runBlock(func(o *Orchestrator) { o.DiscardFallback("web") })
		}
		s.failTaskOfImage("v2")
		s.updateSecret()
		added := s.fleet.store.FindTask(s.scaleService("web", 4).TaskChanges[0].TaskID).Template.Spec
		require.Equal(t, "v1", added.Image)
		require.EqualValues(t, 2, added.Secrets[0].Version)
		s.requireNoError(s.rollBackWeb(0))
		require.EqualValues(t, 2, s.getService("web").Spec.Task.Secrets[0].Version)
		s.runUntilSettled()
		s.requireCounts(s.countImages(), map[string]int{"v1": 4})
	}
}

func TestRollbackUndoesTheRegistryCredentialsThatCameWithItsUpdate(t *testing.T) {
	s, service := newCredentialsSimulation(t, 3)
	service.Task.Image = "v2"
	s.runBlock(func(o *Orchestrator) {
		id := s.nextCommandID()
		_, err := o.DeployService(id, &api.DeployService{Spec: service}, s.resolveSecret)
		s.requireNoError(err)
		s.secretVersions["key"]++
		version, digest, _ := s.resolveSecret("key")
		o.RollSecret(id, "key", version, digest)
	})
	s.requireNoError(s.rollBackWeb(0))
	require.EqualValues(t, 1, s.getService("web").Spec.Task.Secrets[0].Version)
}

func TestNewRegistryCredentialsReachNoRevisionInAnotherRegistry(t *testing.T) {
	s, service := newCredentialsSimulation(t, 3)
	s.deployImage(service, "registry.example/v2")
	s.failTaskOfImage("registry.example/v2")
	s.updateSecret()
	s.requireNoError(s.rollBackWeb(0))
	require.EqualValues(t, 1, s.getService("web").Spec.Task.Secrets[0].Version)
}
