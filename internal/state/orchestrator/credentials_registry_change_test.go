package orchestrator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// A later version of a --registry-secret may hold only the new registry's login. The state machine cannot tell it from a rotation of both.
func TestRollbackKeepsTheSharedCredentialsFromBeforeItsUpdate(t *testing.T) {
	s, service := newCredentialsSimulation(t, 3)
	s.deployImage(service, "registry.example/v2")
	s.failTaskOfImage("registry.example/v2")
	s.updateSecret()
	s.updateSecret()
	require.True(t, s.fleet.store.IsSecretVersionUsed("key", 1))
	s.requireNoError(s.rollBackWeb(0))
	require.Equal(t, []uint64{3, 1}, s.listCredentialsVersions())
}

func TestSharedCredentialsForOneRegistryReachNoRevisionInAnotherAtLevel4(t *testing.T) {
	s, service := newCredentialsSimulation(level4Reporter{t}, 3)
	s.deployImage(service, "registry.example/v2")
	s.failTaskOfImage("registry.example/v2")
	s.updateSecret()
	s.requireNoError(s.rollBackWeb(0))
	var violation error
	if version := s.getService("web").Spec.Task.Secrets[0].Version; version != 1 {
		violation = fmt.Errorf("the rollback pulls with version %d, which lacks its registry, expected 1", version)
	}
	knownissue.ExpectFailure(t, "TASK-55", violation)
}
