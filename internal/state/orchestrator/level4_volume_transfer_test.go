package orchestrator

import (
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
)

func TestFailedUpdateDoesNotRollBackAVolumeTransfer(t *testing.T) {
	for _, trigger := range []string{"pull", "crash", "no transfer"} {
		t.Run(trigger, func(t *testing.T) {
			s, next := newDatabaseSimulation(t, localMount), makeDatabaseSpec("v2", 1)
			next.Update = &api.UpdatePolicy{FailureAction: actionRollback, MonitorMs: new(uint32(600_000))}
			s.runBlock(func(o *Orchestrator) {
				s.submitDeploy(o, next)
				if trigger != "no transfer" {
					s.submitDeploy(o, makeNamedSpec("heir", localMount))
				}
			})
			if trigger == "crash" {
				s.runSteps(10)
				s.requireWorker("heir", "worker-0")
			}
			for _, info := range s.listAssignedTasks("db") {
				if info.GetImage() == "v2" {
					s.failTask(info.GetId())
				}
			}
			info := s.getService("db")
			isPaused := info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_PAUSED
			s.require(isPaused == (trigger != "no transfer"), "db is %v, expected a pause only in a transfer", info)
			s.require(!strings.Contains(info.String(), "heir"), "db is %v, expected no name of another service", info)
			if trigger == "pull" {
				s.requirePending("heir", "has not stopped yet")
			}
			if isPaused {
				s.deployAndSettle(makeDatabaseSpec("v3", 1))
				s.requireWorker("heir", "worker-0")
			}
		})
	}
}
