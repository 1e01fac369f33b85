package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"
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
