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

// deployWithCredentials applies the command of `service update --with-registry-auth`, which writes version 2 of the credentials.
func (s *simulation) deployWithCredentials(service *api.ServiceSpec, image string) {
	service.Task.Image = image
	s.runBlock(func(o *Orchestrator) {
		id := s.nextCommandID()
		_, err := o.DeployService(id, &api.DeployService{Spec: service}, s.resolveSecret)
		s.requireNoError(err)
		o.RollSecret(id, "key", 2, []byte{2})
	})
	s.secretVersions["key"] = 2
}

func (s *simulation) rollBackAndGetCredentialsVersion() uint64 {
	s.requireNoError(s.rollBackWeb(0))
	return s.getService("web").Spec.Task.Secrets[0].Version
}

func TestRollbackUndoesTheRegistryCredentialsThatCameWithItsUpdate(t *testing.T) {
	for _, image := range []string{"v1", "v1:next", "v2", "registry.example/v2"} {
		s, service := newCredentialsSimulation(t, 3)
		service.Task.ForceUpdate++
		s.deployWithCredentials(service, image)
		require.EqualValues(t, 1, s.rollBackAndGetCredentialsVersion(), image)
	}
}

func TestRollbackKeepsARotationThatCameWithItsUpdate(t *testing.T) {
	s, service := newCredentialsSimulation(t, 3)
	s.deployWithCredentials(service, "v1:next")
	s.requireNoError(s.rollBackWeb(0))
	require.Equal(t, []uint64{1, 2}, s.listCredentialsVersions())
	s.runUntilSettled()
	require.True(t, s.fleet.store.IsSecretVersionUsed("key", 2))

	// A deploy of the spec that was read from the service keeps both, whatever alternate it states.
	revision, read := s.getService("web").Revision, s.getService("web").Spec.CloneVT()
	read.Task.Secrets[0].AlternateVersion = 9
	s.deployService(read)
	require.Equal(t, revision, s.getService("web").Revision)
	require.Equal(t, []uint64{1, 2}, s.listCredentialsVersions())

	require.Empty(t, s.updateSecret().TaskChanges)
	require.Equal(t, []uint64{3}, s.listCredentialsVersions())
	require.False(t, s.fleet.store.IsSecretVersionUsed("key", 2))
}

// listCredentialsVersions returns the versions with which a new task of web pulls, in order.
func (s *simulation) listCredentialsVersions() (versions []uint64) {
	for _, reference := range s.getService("web").Spec.Task.ListSecretVersions() {
		versions = append(versions, reference.Version)
	}
	return versions
}

func TestAutomaticRollbackKeepsARotationThatCameWithItsUpdate(t *testing.T) {
	s, service := newCredentialsSimulation(t, 3)
	service.Update = &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
	s.deployWithCredentials(service, "v1:next")
	s.failTaskOfImage("v1:next")
	s.runUntilSettled()
	s.requireCounts(s.countImages(), map[string]int{"v1": 3})
	require.Equal(t, []uint64{1, 2}, s.listCredentialsVersions())
}

func TestRegistryCredentialsOfARetryReachOnlyTheSameRepository(t *testing.T) {
	for image, expectedVersion := range map[string]uint64{"v1:next": 2, "v2": 1, "registry.example/v1": 1} {
		s, service := newCredentialsSimulation(t, 3)
		s.deployImage(service, image)
		s.failTaskOfImage(image)
		s.deployWithCredentials(service, image)
		require.Equal(t, expectedVersion, s.rollBackAndGetCredentialsVersion(), image)
	}
}

func TestRollbackKeepsRegistryCredentialsThatCameWithAnotherSecret(t *testing.T) {
	s, service := newCredentialsSimulation(t, 3)
	s.secretVersions["mounted"], service.Task.Secrets = 1, append(service.Task.Secrets, &api.SecretReference{Name: "mounted"})
	s.deployService(service)
	s.runUntilSettled()
	s.runBlock(func(o *Orchestrator) {
		id := s.nextCommandID()
		o.RollSecret(id, "mounted", 2, []byte{2})
		o.RollSecret(id, "key", 2, []byte{2})
	})
	require.EqualValues(t, 2, s.rollBackAndGetCredentialsVersion())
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
