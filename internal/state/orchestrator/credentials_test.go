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

func TestRollbackUndoesOnlyTheRegistryCredentialsThatCameWithAnotherRegistry(t *testing.T) {
	for image, expectedVersion := range map[string]uint64{"v2": 2, "registry.example/v2": 1} {
		s, service := newCredentialsSimulation(t, 3)
		service.Task.Image = image
		s.runBlock(func(o *Orchestrator) {
			id := s.nextCommandID()
			_, err := o.DeployService(id, &api.DeployService{Spec: service}, s.resolveSecret)
			s.requireNoError(err)
			o.RollSecret(id, "key", 2, []byte{2})
		})
		s.secretVersions["key"] = 2
		s.requireNoError(s.rollBackWeb(0))
		require.Equal(t, expectedVersion, s.getService("web").Spec.Task.Secrets[0].Version, image)
	}
}

func TestNewRegistryCredentialsReachAnotherRegistryUnlessTheyHoldOnlyOne(t *testing.T) {
	for name, expectedVersion := range map[string]uint64{"logins": 2, "web" + api.RegistrySecretSuffix: 1} {
		s, service := newCredentialsSimulation(t, 3)
		s.secretVersions[name], service.Task.Secrets[0].Name = 1, name
		s.deployService(service)
		s.runUntilSettled()
		s.deployImage(service, "registry.example/v2")
		s.failTaskOfImage("registry.example/v2")
		s.secretVersions[name] = 2
		s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), name, 2, []byte{2}) })
		s.requireNoError(s.rollBackWeb(0))
		require.Equal(t, expectedVersion, s.getService("web").Spec.Task.Secrets[0].Version, name)
	}
}
