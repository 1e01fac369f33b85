package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (s *simulation) rollBackWeb(revision uint64) (err error) {
	s.runBlock(func(o *Orchestrator) {
		_, err = o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web", Revision: revision}, s.resolveSecret)
	})
	return err
}

func (s *simulation) updateSecret() Effects {
	s.secretVersions["key"]++
	version, digest, _ := s.resolveSecret("key")
	return s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), "key", version, digest) })
}

func (s *simulation) failTask(id uint64) {
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: id, Exited: true, ExitCode: 1})
}

func (s *simulation) runSteps(count int) {
	for range count {
		s.runStep(maxClockStepMs)
	}
}

func TestOnlyTheRolloutSpreadsARevision(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"level 2": false, "begun at level 1": true} {
		t.Run(name, func(t *testing.T) {
			var initial reporter = t
			if isUpgraded {
				initial = level1Reporter{t}
			}
			s, service := newRolloutSimulation(initial, 4, &api.UpdatePolicy{DelayMs: 3_600_000})
			s.deployImage(service, "v2")
			s.runSteps(1)
			s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(newestFeatureLevel) })
			s.failTask(s.listAssignedTasks("web")[3].GetId())
			s.setAvailability("worker-1", drain)
			s.setWorkersDown(true, 2)
			s.scaleService("web", 6)
			s.runSteps(10)
			s.requireCounts(s.countImages(), map[string]int{"v1": 5, "v2": 1})
		})
	}
}

func TestRestartKeepsTheConstraintsOfItsRevision(t *testing.T) {
	s, service := newRolloutSimulation(t, 3, &api.UpdatePolicy{ProgressDeadlineMs: 2000})
	for _, constraint := range []string{"node.region==nroth", "node.region==nroth", "node.region==norht"} {
		service.Placement = &api.Placement{Constraints: []string{constraint}}
		s.deployService(service)
		s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 2)
	}
	s.failTask(s.listAssignedTasks("web")[0].GetId())
	s.runUntilSettled()
	s.require(s.getService("web").GetRunningTasks() == 2, "service: %v", s.getService("web"))
}

func TestNewWorkerGetsTheStableRevisionOfAPausedGlobalService(t *testing.T) {
	s, service := newRegionalSimulation(t, 3), &api.ServiceSpec{Name: "web", Global: true, Task: &api.TaskSpec{Image: "v1"}}
	s.deployService(service)
	s.runUntilSettled()
	s.deployImage(service, "crash")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 2)
	s.addWorkers(3, 1, nil)
	s.requireCounts(s.countImages(), map[string]int{"v1": 3})
}

func TestRetriesOfAFailingRevisionCostOneReplica(t *testing.T) {
	for _, image := range []string{"crash", "hang", "ready-then-crash"} {
		s, service := newRolloutSimulation(t, 3, &api.UpdatePolicy{ProgressDeadlineMs: 3000})
		s.failTask(s.deployImage(service, image)[1].TaskID)
		for range 3 {
			s.deployService(service)
			if s.runSteps(2); image == "ready-then-crash" {
				s.failTask(s.listAssignedTasks("web")[0].GetId())
			}
			s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 2)
		}
		s.require(s.countImages()["v1"] == 2, "%s: images %v", image, s.countImages())
	}
}

func TestRollbackRestoresTheReplicaCountUnlessItWasScaledSince(t *testing.T) {
	for scaledTo, expected := range map[uint32]uint32{0: 6, 3: 3} {
		s, service := newRolloutSimulation(t, 6, &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK})
		service.Replicas = new(uint32(2))
		if s.deployImage(service, "crash"); scaledTo != 0 {
			s.scaleService("web", scaledTo)
		}
		s.runUntilSettled()
		s.requireCounts(s.countImages(), map[string]int{"v1": int(expected)})
		s.requireNoError(s.rollBackWeb(0))
		s.requireChanges(s.runUntilSettled(), 0, 0, 0)
		s.requireCounts(s.countImages(), map[string]int{"v1": int(expected)})
	}
}

func TestRollbackNeedsARevisionThatHasNotFailed(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "crash", 2)
	s.deployService(service)
	s.runSteps(1)
	s.deployImage(service, "v2")
	s.runUntilSettled()
	s.requireRejection(s.rollBackWeb(0), api.ResultCode_RESULT_CODE_NOT_FOUND, "has failed")
	s.requireNoError(s.rollBackWeb(1))
}

func TestRollbackPassesOverAnUpdateThatContinuedDespiteFailing(t *testing.T) {
	s, service := newRolloutSimulation(t, 3, &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_CONTINUE, ProgressDeadlineMs: 2000})
	s.deployImage(service, "crash")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_COMPLETED, 0)
	service.Update.FailureAction = api.FailureAction_FAILURE_ACTION_ROLLBACK
	s.deployImage(service, "hang")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, 0)
	s.requireCounts(s.countImages(), map[string]int{"v1": 3})
}

func TestRollbackUndoesAFailedSecretUpdate(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 2)
	s.secretVersions["key"], service.Task.Secrets = 1, []*api.SecretReference{{Name: "key"}}
	s.deployService(service)
	s.runUntilSettled()
	s.failTask(s.updateSecret().TaskChanges[1].TaskID)
	s.requireNoError(s.rollBackWeb(0))
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, 1)
	s.require(!s.fleet.store.IsSecretVersionUsed("key", 2), "the rollback deployed the failed secret version")

	service.Task.Secrets = nil
	s.deployService(service)
	s.runUntilSettled()
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: "key", MatchRollbackTarget: true}
	s.require(len(s.readAllPages(query).GetServices()) == 1, "the rollback target's secret is not reported")
}

func TestRecreatedServiceRejectsTheVersionsOfItsPredecessor(t *testing.T) {
	for _, initial := range []reporter{t, level1Reporter{t}} {
		s, service := newRolloutSimulation(initial, 0, nil)
		version := s.getService("web").GetVersion()
		s.runBlock(func(o *Orchestrator) {
			s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "web"}))
		})
		s.runBlock(func(o *Orchestrator) {
			o.RaiseFeatureLevel(newestFeatureLevel)
			s.submitDeploy(o, service)
			_, err := o.DeployService(s.nextCommandID(), &api.DeployService{Spec: service, ExpectedVersion: version}, s.resolveSecret)
			s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, "expected 1")
		})
	}
}

// newSupersededSimulation has one ready task of v3, one of the superseded v2, and one of v1. The update is unfinished.
func newSupersededSimulation(t *testing.T) (*simulation, *api.ServiceSpec) {
	s, service := newRolloutSimulation(t, 3, &api.UpdatePolicy{Parallelism: new(uint32(2)), DelayMs: 60_000})
	service.Restart = &api.RestartPolicy{DelayMs: new(uint32(0))}
	s.deployImage(service, "v2")
	s.runStep(0)
	service.Update.Parallelism = new(uint32(1))
	s.deployImage(service, "v3")
	s.runStep(0)
	s.requireCounts(s.countImages(), map[string]int{"v1": 1, "v2": 1, "v3": 1})
	return s, service
}

func TestFailureOfATaskThatAnUpdateKeepsFromASupersededOneCounts(t *testing.T) {
	s, service := newSupersededSimulation(t)
	s.deployImage(service, "v2")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedTasks("web")[1].GetId(), Exited: true, ExitCode: 1})
	s.requireContains(s.getService("web").GetRolloutMessage(), "update paused")
}

func TestScaleDownRemovesTheFailedRevisionBeforeASupersededOne(t *testing.T) {
	s, _ := newSupersededSimulation(t)
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedTasks("web")[0].GetId(), Exited: true, ExitCode: 1})
	s.runUntilSettled()
	s.scaleService("web", 2)
	s.requireCounts(s.countImages(), map[string]int{"v1": 1, "v2": 1})
}
