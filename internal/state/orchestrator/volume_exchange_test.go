package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func TestServicesExchangeTheirVolumes(t *testing.T) {
	s, otherMount := newDatabaseSimulation(t, sharedMount), sharedMount.CloneVT()
	otherMount.Source += "-other"
	s.deployAndSettle(makeNamedSpec("staging", otherMount))
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, makeDatabaseSpec("v1", 1, otherMount))
		s.submitDeploy(o, makeNamedSpec("staging", sharedMount))
	})
	s.runFor(60)
	for _, name := range []string{"db", "staging"} {
		info := s.getService(name)
		s.require(info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_COMPLETED, "%s is %v, expected a completed update", name, info)
	}
}
