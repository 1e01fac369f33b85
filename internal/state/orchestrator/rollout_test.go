package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newRolloutSimulation runs the service web, of image v1 with a health check, and returns its spec.
func newRolloutSimulation(t reporter, replicas uint32, policy *api.UpdatePolicy) (*simulation, *api.ServiceSpec) {
	s, service := newRegionalSimulation(t, 4), makeServiceSpec("web", "v1", replicas)
	service.Update, service.Task.HealthCheck = policy, &api.HealthCheck{HttpPort: 80}
	s.deployService(service)
	s.runUntilSettled()
	return s, service
}

func (s *simulation) deployImage(service *api.ServiceSpec, image string) []TaskChange {
	service.Task.Image = image
	return s.deployService(service).TaskChanges
}

// runUntilRolloutState also checks that at least minimumRunning tasks of web run all the time.
func (s *simulation) runUntilRolloutState(state api.RolloutState, minimumRunning uint32) []TaskChange {
	s.t.Helper()
	return s.runUntil(250, func() bool {
		info := s.getService("web")
		s.require(info.GetRunningTasks() >= minimumRunning, "fewer than %d tasks run: %v", minimumRunning, info)
		return info.GetRolloutState() == state
	})
}

func (s *simulation) countImages() map[string]int {
	counts := map[string]int{}
	for _, info := range s.listAssignedTasks("web") {
		counts[info.GetImage()]++
	}
	return counts
}

func TestStopFirstRolloutReplacesBatchesInTheirSlots(t *testing.T) {
	s, service := newRolloutSimulation(t, 6, &api.UpdatePolicy{Parallelism: new(uint32(2))})
	before := s.listAssignedTasks("web")
	s.requireChanges(s.deployImage(service, "v2"), 2, 2, byCommand)
	// The next batch follows the status updates at once, with no time passing.
	s.requireChanges(s.runStep(0).TaskChanges, 2, 2, continuation)
	s.requireChanges(s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_COMPLETED, 4), 2, 2, continuation)
	s.require(slices.EqualFunc(before, s.listAssignedTasks("web"), func(a, b *api.TaskInfo) bool {
		return a.GetSlot() == b.GetSlot() && a.GetWorker() == b.GetWorker() && b.GetImage() == "v2" && b.GetRevision() == 2
	}), "tasks changed their slots or workers: %v", s.listTasks("web"))
}

func TestParallelismZeroUpdatesAllSlotsAtOnce(t *testing.T) {
	s, service := newRolloutSimulation(t, 200, &api.UpdatePolicy{Parallelism: new(uint32(0))})
	s.requireChanges(s.deployImage(service, "v2"), 200, 200, byCommand)
}

func TestStartFirstRolloutWaitsForHealthAndDelay(t *testing.T) {
	s, service := newRolloutSimulation(t, 2, &api.UpdatePolicy{StartFirst: true, DelayMs: 900})
	changes := s.deployImage(service, "v2")
	s.requireChanges(changes, 1, 0, byCommand)
	s.requireChanges(s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: changes[0].TaskID, Started: true}).TaskChanges, 0, 0, continuation)
	s.requireChanges(s.runStep(0).TaskChanges, 0, 1, continuation)
	s.requireChanges(s.runStep(899).TaskChanges, 0, 0, continuation)
	s.requireChanges(s.runStep(1).TaskChanges, 1, 0, continuation)
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_COMPLETED, 2)
}

func TestChangedConstraintsMoveOnlyTheTasksThatViolateThem(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, nil)
	service.Placement = &api.Placement{Constraints: []string{"node.region!=south"}}
	s.requireChanges(s.deployService(service).TaskChanges, 0, 1, byCommand)
	s.requireChanges(s.runUntilSettled(), 1, 0, continuation)
	s.require(s.countTasksBy("web", (*api.WorkerSpec).GetRegion)["south"] == 0, "a task stayed in the excluded region")
}

func TestFailedRolloutPausesAndNamesTheExit(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, nil)
	s.deployImage(service, "crash")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 3)
	s.requireContains(s.getService("web").GetRolloutMessage(), "exited with code 1: no such file")
	s.requireContains(s.getService("web").GetLastFailure(), "exited with code 1: no such file")

	// The next rollout repairs the broken slot before it takes a healthy one.
	s.requireChanges(s.deployImage(service, "v2"), 1, 0, byCommand)
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_COMPLETED, 3)
	s.requireCounts(s.countImages(), map[string]int{"v2": 4})
}

func TestFailureRatioAndContinueTolerateFailures(t *testing.T) {
	s, service := newRolloutSimulation(t, 8, &api.UpdatePolicy{MaxFailurePpm: 250_000})
	s.deployImage(service, "crash")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 5)
	s.requireCounts(s.countImages(), map[string]int{"v1": 5})

	s, service = newRolloutSimulation(t, 3, &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_CONTINUE})
	s.deployImage(service, "crash")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_COMPLETED, 0)
	s.requireContains(s.getService("web").GetRolloutMessage(), "3 failed tasks")
}

func TestBadVersionRollsBackToTheLastCompletedRevision(t *testing.T) {
	s, service := newRolloutSimulation(t, 3, &api.UpdatePolicy{StartFirst: true, FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK})
	before := s.listAssignedTasks("web")
	s.deployImage(service, "hang")
	s.deployImage(service, "crash")
	version := s.getService("web").GetVersion()
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, 3)
	info := s.getService("web")
	s.require(info.GetSpec().GetTask().GetImage() == "v1" && info.GetVersion() == version+1 && info.GetRevision() == 4, "service: %v", info)
	s.requireContains(info.GetRolloutMessage(), "revision 3 failed, so the service returns to revision 1")
	s.require(slices.EqualFunc(before, s.listAssignedTasks("web"), (*api.TaskInfo).EqualVT), "the rollback replaced healthy tasks")
}

func TestExitFailsARolloutUntilItsMonitorPeriodHasEnded(t *testing.T) {
	const paused, completed = api.RolloutState_ROLLOUT_STATE_PAUSED, api.RolloutState_ROLLOUT_STATE_COMPLETED
	for name, test := range map[string]struct {
		replicas, monitorMs uint32
		elapsedMs           int64
		expected            api.RolloutState
	}{
		"within the period":       {1, 500, 499, paused},
		"after the period":        {1, 500, 500, completed},
		"between batches":         {2, 500, 9000, paused},
		"within a period of zero": {1, 0, 4999, paused},
		"after a period of zero":  {1, 0, 5000, completed},
	} {
		s, service := newRolloutSimulation(t, test.replicas, &api.UpdatePolicy{MonitorMs: &test.monitorMs, DelayMs: 10_000})
		started := s.deployImage(service, "v2")[1]
		s.runStep(0)
		s.advanceClock(test.elapsedMs)
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: started.TaskID, Exited: true, ExitCode: 2})
		s.require(s.getService("web").GetRolloutState() == test.expected, "%s: %v", name, s.getService("web"))
	}
}

func TestTaskThatTurnsUnhealthyInTheMonitorPeriodFailsTheRolloutAtItsExit(t *testing.T) {
	s, service := newRolloutSimulation(t, 1, &api.UpdatePolicy{MonitorMs: new(uint32(500))})
	started := s.deployImage(service, "v2")[1]
	s.runStep(0)
	s.advanceClock(499)
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: started.TaskID, Failing: true})
	s.advanceClock(10_000)
	info := s.getService("web")
	s.require(info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_UPDATING && info.GetRunningTasks() == 0, "before the exit: %v", info)
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: started.TaskID, Exited: true, ExitCode: 137, Message: "unhealthy: no database"})
	s.requireContains(s.getService("web").GetRolloutMessage(), "update paused")
	s.requireContains(s.getService("web").GetRolloutMessage(), "no database")
}

func TestStalledRolloutFailsAtItsDeadlineAndSaysWhy(t *testing.T) {
	s, service := newRolloutSimulation(t, 2, &api.UpdatePolicy{StartFirst: true, ProgressDeadlineMs: 3000})
	s.deployImage(service, "hang")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 2)
	s.requireContains(s.getService("web").GetRolloutMessage(), "no progress for 3s")
	s.requireContains(s.getService("web").GetRolloutMessage(), "has not passed its health check")

	service.Task.MemoryMib = 1 << 20
	s.deployImage(service, "v2")
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 2)
	s.requireContains(s.getService("web").GetRolloutMessage(), "insufficient memory on 4")
}

func TestJumpInClusterTimeFailsNoRollout(t *testing.T) {
	s, service := newRolloutSimulation(t, 2, &api.UpdatePolicy{ProgressDeadlineMs: 5000})
	s.deployImage(service, "v2")
	s.timeMs += 3_600_000
	s.runBlock(nil)
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_COMPLETED, 1)
}

func TestRolloutProgressNeverChangesTheSpecVersion(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, nil)
	s.deployImage(service, "v2")
	version := s.getService("web").GetVersion()
	s.runStep(100)
	s.runStep(100)
	service.Task.Image = "v3"
	s.runBlock(func(o *Orchestrator) {
		operation := &api.DeployService{Spec: service, ExpectedVersion: version}
		next, err := o.DeployService(s.nextCommandID(), operation, s.resolveSecret)
		s.require(err == nil && next == version+1, "got version %d and error %v", next, err)
		_, err = o.DeployService(s.nextCommandID(), operation, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, "has version 3, expected 2")
	})
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_COMPLETED, 3)
	s.requireCounts(s.countImages(), map[string]int{"v3": 4})
}

func TestDeployWithoutReplicasKeepsTheCount(t *testing.T) {
	s, service := newRolloutSimulation(t, 2, nil)
	s.scaleService("web", 7)
	service.Replicas = nil
	s.requireChanges(s.deployService(service).TaskChanges, 0, 0, byCommand)
	info := s.getService("web")
	s.require(info.GetSpec().GetReplicas() == 7 && info.GetVersion() == 2 && info.GetRevision() == 1, "service: %v", info)
	service.Name = "new"
	s.requireChanges(s.deployService(service).TaskChanges, 1, 0, byCommand)
}

func TestRollbackReturnsToAKeptRevision(t *testing.T) {
	s, service := newRolloutSimulation(t, 2, nil)
	service.Replicas = new(uint32(3))
	for revision := range 2 * maxRevisions {
		s.deployImage(service, string(rune('a'+revision)))
	}
	s.runUntilSettled()
	s.require(len(s.getService("web").GetRevisions()) == maxRevisions, "revisions: %v", s.getService("web").GetRevisions())
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web", Revision: 2}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_NOT_FOUND, "it keeps 12 to 20")
		_, err = o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web"}, s.resolveSecret)
		s.requireNoError(err)
	})
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, 2)
	s.requireCounts(s.countImages(), map[string]int{"s": 3})
}

func TestNewSecretVersionRollsItsConsumers(t *testing.T) {
	s, service := newRolloutSimulation(t, 2, nil)
	s.secretVersions["key"] = 1
	service.Task.Secrets = []*api.SecretReference{{Name: "key"}}
	s.deployService(service)
	s.deployService(makeServiceSpec("other", "v1", 1))
	s.runUntilSettled()

	s.requireChanges(s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), "key", 2, []byte{2}) }).TaskChanges, 1, 1, byCommand)
	s.require(newReader(s.fleet).WorkerUsesSecret(0, "key", 2, []byte{2}) && !newReader(s.fleet).WorkerUsesSecret(0, "key", 1, []byte{1}) && newReader(s.fleet).WorkerUsesSecret(1, "key", 1, []byte{1}), "wrong versions in use")
	s.runStep(0)
	s.require(s.fleet.store.IsSecretVersionUsed("key", 1), "the rollback target lost its secret")
	s.runUntilSettled()
	s.require(!s.fleet.store.IsSecretVersionUsed("key", 1) && s.getService("other").GetRevision() == 1, "the old version is still used, or another service rolled")

	s.runBlock(func(o *Orchestrator) {
		consumer, _ := o.store.FindSecretConsumer("key")
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: consumer}))
		_, found := o.store.FindSecretConsumer("key")
		s.require(!found, "a removed service keeps its secret from being removed")
	})
}

func TestRevisionThatCrashesSoonAfterItIsReadyReachesOneBatch(t *testing.T) {
	s, service := newRolloutSimulation(t, 8, nil)
	service.Task.Command = []string{"serve"}
	started := s.deployImage(service, "v2")[1]
	for range 49 {
		s.runStep(100)
	}
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: started.TaskID, Exited: true, ExitCode: 1})
	s.requireCounts(s.countImages(), map[string]int{"v1": 7})
	s.requireContains(s.getService("web").GetRolloutMessage(), "update paused")
}

func TestLongMonitorPeriodDelaysOnlyTheSecondBatchAndOnlyUpToTheLimit(t *testing.T) {
	s, service := newRolloutSimulation(t, 3, &api.UpdatePolicy{MonitorMs: new(uint32(60_000))})
	service.Task.Command = []string{"serve"}
	s.deployImage(service, "v2")
	s.runStep(0)
	s.requireChanges(s.advanceClock(maxFirstBatchMonitorMs-1), 0, 0, 0)
	s.requireChanges(s.advanceClock(1), 1, 1, continuation)
	s.requireChanges(s.runStep(0).TaskChanges, 1, 1, continuation)
}

func TestUpdateThatAnOutageStallsSaysSoAndIsNotRolledBack(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, &api.UpdatePolicy{ProgressDeadlineMs: 3000, FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK})
	s.deployImage(service, "v2")
	s.runStep(0)
	s.setWorkersDown(true, 1, 2, 3)
	s.advanceClock(10_000)
	s.requireContains(s.getService("web").GetRolloutMessage(), "update paused")
	s.requireContains(s.getService("web").GetRolloutMessage(), "evictions are paused because 3 of 4 workers are down")
	s.setWorkersDown(false, 1, 2, 3)
	s.deployImage(service, "v2")
	s.runUntilSettled()
	s.requireCounts(s.countImages(), map[string]int{"v2": 4})
}

func TestTasksThatAreReinstatedDuringAnUpdateObeyAnEarlierUpdatesPlacement(t *testing.T) {
	s, service := newRegionalSimulation(t, 1), makeServiceSpec("web", "v1", 2)
	service.MaxDisruptions = 2
	s.deployService(service)
	s.runUntilSettled()
	s.setAvailability("worker-0", drain)
	service.Placement = &api.Placement{MaxReplicasPerWorker: 1}
	s.deployImage(service, "v2")
	s.runUntilSettled()
	service.Task.Image = "v1"
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, service)
		s.submitAvailability(o, "worker-0", active)
	})
	s.runUntilSettled()
	s.requireCounts(s.countImages(), map[string]int{"v1": 1})
}

func TestPendingCanaryCountsBesideTheReplicasAfterAScaleDown(t *testing.T) {
	s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 2)
	s.deployService(service)
	s.runUntilSettled()
	service.Placement = &api.Placement{Constraints: []string{"node.labels.disk==none"}}
	s.deployImage(service, "v2")
	s.runUntilSettled()
	s.scaleService("web", 1)
	s.runUntilSettled()
	info := s.getService("web")
	s.require(info.GetDesiredTasks() == 1 && info.GetRunningTasks() == 1 && info.GetPendingTasks() == 1, "service: %v", info)
	s.checkConverged(s.fleet.store.Services.Get(0))
}
