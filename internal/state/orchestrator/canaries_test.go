package orchestrator

import (
	"maps"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	awaitingPromotion = api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION
	pausedByOperator  = api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR
)

func referToUpdate(o *Orchestrator, name string) *api.UpdateReference {
	if s := o.store.LookUpService(name); s != nil {
		return &api.UpdateReference{ServiceId: s.ID, Revision: s.Config.Number}
	}
	return nil
}

func (s *simulation) submitPromotion(o *Orchestrator, name string) error {
	return o.PromoteService(s.nextCommandID(), &api.PromoteService{Name: name, Update: referToUpdate(o, name)})
}

func (s *simulation) promoteWeb() {
	s.runBlock(func(o *Orchestrator) { s.requireNoError(s.submitPromotion(o, "web")) })
}

func (s *simulation) pauseWeb() {
	s.runBlock(func(o *Orchestrator) { s.requireNoError(o.PauseService(&api.PauseService{Name: "web"})) })
}

func (s *simulation) resumeWeb() {
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.ResumeService(s.nextCommandID(), &api.ResumeService{Name: "web"}))
	})
}

// requireSettledImages settles the fleet, and checks the rollout state of web and its number of tasks of each image.
func (s *simulation) requireSettledImages(state api.RolloutState, expected map[string]int) {
	s.t.Helper()
	s.runUntilSettled()
	info := s.getService("web")
	s.require(info.GetRolloutState() == state && maps.Equal(s.countImages(), expected), "web has the images %v, expected %v and the state %s: %v",
		s.countImages(), expected, state, info)
}

func (s *simulation) listTasksOfImage(image string) []*api.TaskInfo {
	return slices.DeleteFunc(s.listAssignedTasks("web"), func(info *api.TaskInfo) bool { return info.GetImage() != image })
}

func (s *simulation) countEvents(action string) int {
	return len(slices.DeleteFunc(slices.Clone(s.events), func(event Event) bool { return event.Action != action }))
}

// newCanarySimulation has 10 replicas, of which 2 are the ready canaries of the image v2.
func newCanarySimulation(t reporter, policy *api.UpdatePolicy) (*simulation, *api.ServiceSpec) {
	policy.Canaries = 2
	s, service := newRolloutSimulation(t, 10, policy)
	service.Replicas = nil
	s.deployImage(service, "v2")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 8, "v2": 2})
	return s, service
}

func TestOnlyAPromotionContinuesAnUpdateBeyondItsCanaries(t *testing.T) {
	for _, policy := range []*api.UpdatePolicy{{}, {Parallelism: new(uint32(0))}, {StartFirst: true, Parallelism: new(uint32(3))}} {
		policy.ProgressDeadlineMs = 3000
		s, service := newCanarySimulation(t, policy)
		s.requireChanges(s.deployService(service).TaskChanges, 0, 0, byCommand)
		s.scaleService("web", 14)
		var err error
		s.fleet, err = reloadFleet(s.fleet)
		s.requireNoError(err)
		for range 20 {
			s.runStep(maxClockStepMs)
		}
		s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 12, "v2": 2})
		s.require(s.countEvents("rollout.awaiting-promotion") == 1, "events: %v", s.events)

		s.promoteWeb()
		s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_COMPLETED, map[string]int{"v2": 14})
	}
}

// A change of the placement leaves the task specs equal, so all replicas count as updated before the promotion.
func TestEventOfAnAwaitedPromotionDoesNotCountAllReplicasAsUpdated(t *testing.T) {
	s, service := newRolloutSimulation(t, 10, &api.UpdatePolicy{Canaries: 2})
	service.Placement = &api.Placement{Constraints: []string{"node.region!=absent"}}
	s.deployService(service)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 10})
	index := slices.IndexFunc(s.events, func(event Event) bool { return event.Action == "rollout.awaiting-promotion" })
	s.require(index >= 0 && s.events[index].Message == "the update to revision 2 awaits its promotion", "events: %v", s.events)
}

func TestPromotionNeedsTheRevisionAndReadyCanaries(t *testing.T) {
	s, service := newCanarySimulation(t, &api.UpdatePolicy{})
	stale := referToUpdate(s.fleet, "web")
	s.deployImage(service, "hang")
	s.runBlock(func(o *Orchestrator) {
		promote := func(update *api.UpdateReference) error {
			return o.PromoteService(s.nextCommandID(), &api.PromoteService{Name: "web", Update: update})
		}
		s.requireRejection(promote(stale), api.ResultCode_RESULT_CODE_CONFLICT, "has revision 3, expected 2")
		s.requireRejection(o.CheckAbort(&api.RollbackService{Name: "web", Abort: stale}), api.ResultCode_RESULT_CODE_CONFLICT, "has revision 3, expected 2")
		s.requireRejection(promote(&api.UpdateReference{ServiceId: stale.ServiceId + 1, Revision: 3}), api.ResultCode_RESULT_CODE_CONFLICT, "created again")
		s.requireRejection(promote(nil), api.ResultCode_RESULT_CODE_INVALID, "needs the service's ID")
		s.requireRejection(s.submitPromotion(o, "web"), api.ResultCode_RESULT_CODE_CONFLICT, "not ready yet")
	})
}

func TestChangedSpecBeginsAgainInTheSameCanarySlots(t *testing.T) {
	s, service := newCanarySimulation(t, &api.UpdatePolicy{})
	// The lowest slots are the canaries, until a scale-down and a scale-up leave others.
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listTasksOfImage("v2")[0].GetId(), Started: true, Failing: true})
	s.scaleService("web", 9)
	s.scaleService("web", 10)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 8, "v2": 2})
	before := s.listTasksOfImage("v2")
	service.Update.Canaries = 1
	s.deployImage(service, "v3")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 8, "v3": 2})
	s.require(slices.EqualFunc(before, s.listTasksOfImage("v3"), func(left, right *api.TaskInfo) bool { return left.Slot == right.Slot }), "other slots are the canaries")

	service.Update.Canaries = 5
	s.deployService(service)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 5, "v3": 5})
	service.Update.Canaries = 0
	s.deployService(service)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 5, "v3": 5})
	s.deployImage(service, "v4")
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_COMPLETED, map[string]int{"v4": 10})
}

func TestScalingKeepsBothRevisionsAndPromotesNothing(t *testing.T) {
	s, _ := newCanarySimulation(t, &api.UpdatePolicy{})
	for _, step := range []struct {
		replicas uint32
		expected map[string]int
	}{{3, map[string]int{"v1": 1, "v2": 2}}, {2, map[string]int{"v1": 1, "v2": 1}}, {1, map[string]int{"v1": 1}}, {0, map[string]int{}}} {
		s.requireChanges(append(s.scaleService("web", step.replicas).TaskChanges, s.runUntilSettled()...), 0, map[uint32]int{3: 7, 2: 1, 1: 1, 0: 1}[step.replicas], byCommand)
		s.requireSettledImages(awaitingPromotion, step.expected)
	}
	s.scaleService("web", 6)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 4, "v2": 2})
}

func TestCanariesAreAtLeastOneAndAtMostAllButOne(t *testing.T) {
	for replicas, expected := range map[uint32]map[string]int{1: {"v2": 1}, 3: {"v1": 1, "v2": 2}} {
		s, service := newRolloutSimulation(t, replicas, &api.UpdatePolicy{Canaries: 5})
		s.require(s.getService("web").GetRolloutState() == api.RolloutState_ROLLOUT_STATE_NONE, "a creation has a canary stage")
		s.deployImage(service, "v2")
		s.requireSettledImages(awaitingPromotion, expected)
		s.promoteWeb()
		s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_COMPLETED, map[string]int{"v2": int(replicas)})
	}
}

func TestReplicasThatAnUpdateWithCanariesAddsGetTheEarlierRevision(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, &api.UpdatePolicy{Canaries: 1})
	service.Replicas = new(uint32(8))
	s.deployImage(service, "v2")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 7, "v2": 1})
}

func TestAbortReplacesOnlyTheCanaries(t *testing.T) {
	s, _ := newCanarySimulation(t, &api.UpdatePolicy{})
	checkAbort := func(o *Orchestrator) error {
		return o.CheckAbort(&api.RollbackService{Name: "web", Abort: referToUpdate(o, "web")})
	}
	changes := s.runBlock(func(o *Orchestrator) {
		s.requireNoError(checkAbort(o))
		s.requireNoError(s.runRollback(o, s.nextCommandID(), "web"))
		s.requireRejection(checkAbort(o), api.ResultCode_RESULT_CODE_CONFLICT, "being rolled back")
	}).TaskChanges
	changes = append(changes, s.runUntilSettled()...)
	s.require(len(changes) == 4, "%d task changes, expected 2 stops and 2 starts", len(changes))
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v1": 10})
	s.requireRejection(checkAbort(s.fleet), api.ResultCode_RESULT_CODE_CONFLICT, "no unfinished update")
}

func TestLateFailureOfACanaryTriggersTheFailureAction(t *testing.T) {
	failCanary := func(s *simulation) {
		for range 30 {
			s.runStep(maxClockStepMs)
		}
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listTasksOfImage("v2")[0].GetId(), Exited: true, ExitCode: 1})
	}
	s, _ := newCanarySimulation(t, &api.UpdatePolicy{FailureAction: actionRollback})
	failCanary(s)
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_ROLLED_BACK, map[string]int{"v1": 10})

	s, service := newCanarySimulation(t, &api.UpdatePolicy{})
	for _, retry := range []func(){s.resumeWeb, func() { s.deployService(service) }} {
		failCanary(s)
		s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_PAUSED, map[string]int{"v1": 8, "v2": 2})
		s.requireRejection(s.submitPromotion(s.fleet, "web"), api.ResultCode_RESULT_CODE_CONFLICT, "canaries that failed")
		retry()
		s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 8, "v2": 2})
	}
}

func TestServiceWithoutReadyTasksStillGetsOnlyItsCanaries(t *testing.T) {
	s, service := newRegionalSimulation(t, 4), makeServiceSpec("web", "hang", 6)
	service.Update, service.Task.HealthCheck = &api.UpdatePolicy{Canaries: 2}, &api.HealthCheck{HttpPort: 80}
	s.deployAndSettle(service)
	s.deployImage(service, "v2")
	s.requireSettledImages(awaitingPromotion, map[string]int{"hang": 4, "v2": 2})
}

func TestCanaryThatHasLostItsWorkerCannotBePromoted(t *testing.T) {
	s, service := newRolloutSimulation(t, 4, &api.UpdatePolicy{Canaries: 1, ProgressDeadlineMs: 30_000})
	service.Placement = &api.Placement{MaxReplicasPerWorker: 1}
	s.deployImage(service, "hang")
	s.runStep(0)
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: s.listTasksOfImage("hang")[0].GetWorker(), Force: true})
		s.requireNoError(err)
	})
	s.runUntilRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED, 3)
	s.requireContains(s.getService("web").GetRolloutMessage(), "maximum replicas per worker reached")
	s.require(s.countEvents("rollout.awaiting-promotion") == 0, "the update has awaited its promotion without a canary")
}

func TestRotationReachesOnlyExistingCanaries(t *testing.T) {
	s, service := newRegionalSimulation(t, 4), makeServiceSpec("web", "v1", 6)
	s.secretVersions["key"] = 1
	service.Update, service.Task.Secrets = &api.UpdatePolicy{Canaries: 2}, []*api.SecretReference{{Name: "key"}}
	s.deployAndSettle(service)
	rotate := func() int {
		s.secretVersions["key"]++
		version, digest, _ := s.resolveSecret("key")
		effects := s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), "key", version, digest) })
		return len(effects.TaskChanges) + len(s.runUntilSettled())
	}
	s.require(rotate() == 12 && s.countEvents("rollout.secret-deferred") == 0, "a rotation has a canary stage")
	s.deployImage(service, "v2")
	s.runUntilSettled()
	s.require(rotate() == 4 && s.countEvents("rollout.secret-deferred") == 1, "a rotation has promoted the update, or has no warning")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 4, "v2": 2})
}

func TestPausedRolloutOutlastsItsDeadlineAndResumes(t *testing.T) {
	s, service := newRolloutSimulation(t, 6, &api.UpdatePolicy{Parallelism: new(uint32(2)), ProgressDeadlineMs: 3000, FailureAction: actionRollback})
	s.requireRejection(s.fleet.PauseService(&api.PauseService{Name: "web"}), api.ResultCode_RESULT_CODE_CONFLICT, "no update or rollback in progress")
	s.deployImage(service, "v2")
	s.pauseWeb()
	s.deployService(service)
	s.scaleService("web", 8)
	for range 60 {
		s.runStep(maxClockStepMs)
	}
	s.requireSettledImages(pausedByOperator, map[string]int{"v1": 6, "v2": 2})
	s.resumeWeb()
	s.requireSettledImages(api.RolloutState_ROLLOUT_STATE_COMPLETED, map[string]int{"v2": 8})
}

func TestResumePromotesNothing(t *testing.T) {
	s, _ := newCanarySimulation(t, &api.UpdatePolicy{})
	s.requireRejection(s.fleet.ResumeService(s.nextCommandID(), &api.ResumeService{Name: "web"}), api.ResultCode_RESULT_CODE_CONFLICT, "service promote web")
	s.pauseWeb()
	s.requireRejection(s.submitPromotion(s.fleet, "web"), api.ResultCode_RESULT_CODE_CONFLICT, "service resume")
	s.resumeWeb()
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 8, "v2": 2})
}

func TestCanariesRejectChangesThatCannotWait(t *testing.T) {
	s := newContainerSimulation(t, 3)
	database, agent := makeDatabaseSpec("v1", 2, &api.Mount{Source: "data", Target: "/data"}), makeDatabaseSpec("v1", 0)
	agent.Name, agent.Global, agent.Replicas = "agent", true, nil
	database.Update, agent.Update = &api.UpdatePolicy{Canaries: 1}, &api.UpdatePolicy{Canaries: 1}
	s.deployAndSettle(database)
	s.deployAndSettle(agent)
	s.runBlock(func(o *Orchestrator) {
		for expected, edit := range map[string]func() *api.ServiceSpec{
			"cannot change the volume mounts": func() *api.ServiceSpec {
				next := database.CloneVT()
				next.Task.Container.Mounts[0].Source = "other"
				return next
			},
			"cannot change the workers of a global service": func() *api.ServiceSpec {
				next := agent.CloneVT()
				next.Placement = &api.Placement{Constraints: []string{"node.region==north"}}
				return next
			},
			"a job has no canaries": func() *api.ServiceSpec {
				next := database.CloneVT()
				next.Job, next.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
				return next
			},
		} {
			s.requireRejection(s.runDeploy(o, s.nextCommandID(), edit()), api.ResultCode_RESULT_CODE_INVALID, expected)
		}
	})
	for _, service := range []*api.ServiceSpec{database, agent} {
		s.deployImage(service, "v2")
		s.runUntilSettled()
		info := s.getService(service.Name)
		s.require(info.GetRolloutState() == awaitingPromotion && info.GetUpdatedTasks() == 1, "expected one canary: %v", info)
	}
}
