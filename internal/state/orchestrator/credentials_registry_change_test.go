package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// Version 2 of a --registry-secret holds only the new registry's login. The state machine cannot tell it from a rotation of both.
func TestSharedCredentialsForOneRegistryReachNoRevisionInAnother(t *testing.T) {
	s, service := newCredentialsSimulation(t, 3)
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
