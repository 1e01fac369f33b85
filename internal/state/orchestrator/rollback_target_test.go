package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

// newUnfinishedRollbackSimulation has four replicas, and rolls back from the image v2 to v1, which the first has reached.
func newUnfinishedRollbackSimulation(t reporter) (*simulation, *api.ServiceSpec) {
	s, service := newRegionalSimulation(t, 4), makeServiceSpec("web", "v1", 4)
	service.Task.HealthCheck, service.Rollback = &api.HealthCheck{HttpPort: 80}, &api.UpdatePolicy{DelayMs: 10_000}
	for _, image := range []string{"v1", "v2"} {
		s.deployImage(service, image)
		s.runUntilSettled()
	}
	s.requireNoError(s.rollBackWeb(0))
	s.runUntil(250, func() bool { return s.getService("web").GetUpdatedTasks() == 1 })
	service.Replicas = nil
	return s, service
}

func TestUpdateThatSupersedesARollbackReturnsToItsTarget(t *testing.T) {
	s, service := newUnfinishedRollbackSimulation(t)
	service.Update = &api.UpdatePolicy{FailureAction: actionRollback}
	s.deployImage(service, "crash")
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v1": 4})
}

func TestCanariesDoNotKeepARolledBackRelease(t *testing.T) {
	s, service := newUnfinishedRollbackSimulation(t)
	service.Task.Image, service.Update = "v3", &api.UpdatePolicy{Canaries: 1}
	s.requireRejection(s.tryDeploy(service), api.ResultCode_RESULT_CODE_CONFLICT, "is being rolled back")

	s.runUntil(250, func() bool { return s.getService("web").GetUpdatedTasks() == 4 })
	s.require(s.getService("web").GetRolloutState() == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK, "the rollback has ended")
	s.deployService(service)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 3, "v3": 1})
	s.scaleService("web", 6)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 5, "v3": 1})
	s.requireNoError(s.rollBackWeb(0))
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v1": 6})
}

func TestRollbackAfterARotationNamesTheEarlierRelease(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 2)
	s.secretVersions["key"], service.Task.Secrets = 1, []*api.SecretReference{{Name: "key"}}
	for _, image := range []string{"v1", "v2"} {
		s.deployImage(service, image)
		s.runUntilSettled()
	}
	for range 2 {
		s.updateSecret()
		s.runUntilSettled()
		for _, revision := range []uint64{0, 2} {
			s.requireRejection(s.rollBackWeb(revision), api.ResultCode_RESULT_CODE_CONFLICT, "'service rollback --to-revision 1 web'")
		}
	}
	s.requireNoError(s.rollBackWeb(1))
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v1": 2})
}

func TestSecondRollbackDoesNotReturnToTheUndoneRelease(t *testing.T) {
	s, _ := newUnfinishedRollbackSimulation(t)
	for range 2 {
		s.requireRejection(s.rollBackWeb(0), api.ResultCode_RESULT_CODE_CONFLICT, "'service rollback --to-revision 2 web'")
		s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v1": 4})
	}
	s.requireNoError(s.rollBackWeb(2))
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v2": 4})
}

func TestRollbackPassesOverEveryReleaseAfterTheTargetOfAnEarlierRollback(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	job.Schedule = nil
	for _, image := range []string{"v1", "v2", "v3"} {
		s.deployImage(job, image)
		s.exitTasks(0)
		s.advanceClock(10_000)
	}
	s.requireNoError(s.rollBackWeb(1))
	s.deployImage(job, "v4")
	s.requireNoError(s.rollBackWeb(0))
	s.requireContains(s.getService("web").Spec.Task.Image, "v1")
}

func TestRollbackPassesOverAReleaseThatAnEarlierRollbackHasUndone(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	job.Schedule = nil
	for _, image := range []string{"v1", "v2"} {
		s.deployImage(job, image)
		s.exitTasks(0)
		s.advanceClock(10_000)
	}
	s.requireNoError(s.rollBackWeb(0))
	s.deployImage(job, "v3")
	s.requireNoError(s.rollBackWeb(0))
	s.requireContains(s.getService("web").Spec.Task.Image, "v1")
}

func TestRotationsDoNotMakeAServiceForgetItsRollback(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	s.secretVersions["key"], job.Task.Secrets, job.Schedule = 1, []*api.SecretReference{{Name: "key"}}, nil
	for _, image := range []string{"v1", "v2"} {
		s.deployImage(job, image)
		s.exitTasks(0)
		s.advanceClock(10_000)
	}
	s.requireNoError(s.rollBackWeb(0))
	for range maxRevisions {
		s.rotateJobSecret()
	}
	s.deployImage(job, "v3")
	s.requireNoError(s.rollBackWeb(0))
	s.requireContains(s.getService("web").Spec.Task.Image, "v1")
}

// newEvictedServiceSimulation has deployed images in turn, and then lost worker-0, the only one that the service admits.
func newEvictedServiceSimulation(t reporter, images ...string) (*simulation, *api.ServiceSpec) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "", 2)
	s.secretVersions["key"], service.Task.Secrets = 1, []*api.SecretReference{{Name: "key"}}
	service.Placement, service.Update = &api.Placement{Constraints: []string{"node.hostname!=worker-1"}}, &api.UpdatePolicy{FailureAction: actionRollback}
	for _, image := range images {
		s.deployImage(service, image)
		s.runSeconds(20)
	}
	s.setWorkersDown(true, 0)
	s.passEvictionDelay()
	return s, service
}

func TestUpdateThatSupersedesASuspendedRollbackReturnsToItsTarget(t *testing.T) {
	s, service := newEvictedServiceSimulation(t, "v1", "v2")
	s.requireNoError(s.rollBackWeb(0))
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, 0)
	s.deployImage(service, "crash")
	s.setWorkersDown(false, 0)
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v1": 2})
}
