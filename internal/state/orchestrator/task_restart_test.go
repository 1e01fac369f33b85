package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
)

func (s *simulation) restartTask(taskID uint64) (effects Effects, err error) {
	effects = s.runBlock(func(o *Orchestrator) {
		err = o.RestartTask(s.nextCommandID(), &api.RestartTask{Service: "web", TaskId: taskID})
	})
	return effects, err
}

func TestRestartReplacesExactlyOneTask(t *testing.T) {
	for name, test := range map[string]struct {
		configure  func(*api.ServiceSpec)
		stopsFirst bool
	}{
		"default":           {func(*api.ServiceSpec) {}, false},
		"never restarted":   {func(web *api.ServiceSpec) { web.Restart = &api.RestartPolicy{Condition: never} }, false},
		"stated stop-first": {func(web *api.ServiceSpec) { web.Update = &api.UpdatePolicy{StopFirst: true} }, true},
		"host port":         {func(web *api.ServiceSpec) { web.Task.Ports = []*api.Port{{Target: 80, Published: 80}} }, true},
		"full workers":      {func(web *api.ServiceSpec) { web.Task.CpuMillis = 32000 }, true},
		"global":            {func(web *api.ServiceSpec) { web.Global, web.Replicas = true, nil }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, web := newRegionalSimulation(t, 3), makeServiceSpec("web", "v1", 3)
			test.configure(web)
			s.deployService(web)
			s.runUntilSettled()
			before, old := s.getService("web"), s.listAssignedTasks("web")[1]
			effects, err := s.restartTask(old.Id)
			s.requireNoError(err)
			changes := slices.Concat(effects.TaskChanges, s.runUntilSettled())
			s.requireChanges(changes, 1, 1, api.CauseKind_CAUSE_KIND_RESTART)
			stopIndex := slices.IndexFunc(changes, func(change TaskChange) bool { return !change.Start })
			s.require((stopIndex == 0) == test.stopsFirst && (len(effects.TaskChanges) == 2) == test.stopsFirst, "wrong order: %+v", changes)
			s.require(changes[stopIndex].TaskID == old.Id && changes[stopIndex].reason == api.EndReason_END_REASON_RESTARTED, "wrong stop: %+v", changes)
			s.require(!test.stopsFirst || changes[1].Worker == old.Worker, "the replacement does not wait on the same worker: %+v", changes)
			s.require(s.getService("web").EqualVT(before), "the service is %v, expected %v", s.getService("web"), before)

			_, err = s.restartTask(old.Id)
			s.requireRejection(err, api.ResultCode_RESULT_CODE_NOT_FOUND, "has no assigned task")
		})
	}
}

func TestRestartKeepsTheRevisionOfItsSlot(t *testing.T) {
	s := newRegionalSimulation(t, 3)
	s.deployService(makeServiceSpec("web", "v1", 3))
	s.runUntilSettled()
	s.deployService(makeServiceSpec("web", "crash", 3))
	s.runUntil(maxClockStepMs, func() bool { return s.getService("web").RolloutState == api.RolloutState_ROLLOUT_STATE_PAUSED })
	tasks := s.listAssignedTasks("web")
	effects, err := s.restartTask(tasks[len(tasks)-1].Id)
	s.requireNoError(err)
	s.require(effects.TaskChanges[0].task.Revision == 1, "the replacement has revision %d", effects.TaskChanges[0].task.Revision)
}

func TestRestartIsRejectedIfItCannotComplete(t *testing.T) {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	s, _, taskID := startJob(t, onFailure, false)
	_, err := s.restartTask(taskID)
	s.requireRejection(err, conflict, "quorate job run")

	s = newRegionalSimulation(t, 1)
	taskID = s.deployService(makeServiceSpec("web", "v1", 1)).TaskChanges[0].TaskID
	otherID := s.deployService(makeServiceSpec("other", "v1", 1)).TaskChanges[0].TaskID
	s.runUntilSettled()
	_, err = s.restartTask(otherID)
	s.requireRejection(err, api.ResultCode_RESULT_CODE_NOT_FOUND, "has no assigned task")
	s.setAvailability("worker-0", pause)
	_, err = s.restartTask(taskID)
	s.requireRejection(err, conflict, "takes no new task")
	s.setAvailability("worker-0", active)
	s.fleet, _, _ = s.executeBlock(s.fleet, func(o *Orchestrator) *Orchestrator {
		o.Pause()
		s.requireRejection(o.RestartTask(s.nextCommandID(), &api.RestartTask{Service: "web", TaskId: taskID}), conflict, "orchestration is paused")
		o.Resume()
		return o
	})
	_, err = s.restartTask(taskID)
	s.requireNoError(err)
	_, err = s.restartTask(taskID)
	s.requireRejection(err, conflict, "another restart")
}

// newContainerCanarySimulation has three containers on the first of two workers, of which that of slot 1 is the canary of the image v2.
func newContainerCanarySimulation(t *testing.T) *simulation {
	s, web := newContainerSimulation(t, 2), makeServiceSpec("web", "v1", 3)
	web.Task.UnresolvedImage, web.Update = true, &api.UpdatePolicy{Canaries: 1}
	s.setAvailability("worker-1", pause)
	s.deployService(web)
	s.runUntilSettled()
	s.deployImage(web, "v2")
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 2, "v2": 1})
	s.setAvailability("worker-1", active)
	return s
}

func TestRestartReplacesAContainerOfAnEarlierRevision(t *testing.T) {
	s := newContainerCanarySimulation(t)
	oldID := s.listTasksOfImage("v1")[0].Id
	_, err := s.restartTask(oldID)
	s.requireNoError(err)
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 2, "v2": 1})
	s.require(s.fleet.store.FindTask(oldID) == nil, "task %d remains: %v", oldID, s.listTasks("web"))
}

func TestRebalanceMovesAContainerOfAnEarlierRevision(t *testing.T) {
	s := newContainerCanarySimulation(t)
	// The canary, which the rebalance would move first, leaves the first worker, which is then the only one for more replicas.
	_, err := s.restartTask(s.listTasksOfImage("v2")[0].Id)
	s.requireNoError(err)
	s.runUntilSettled()
	s.setAvailability("worker-1", pause)
	s.scaleService("web", 4)
	s.runUntilSettled()
	s.setAvailability("worker-1", active)
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RebalanceService(s.nextCommandID(), &api.RebalanceService{Name: "web"}))
	})
	s.requireSettledImages(awaitingPromotion, map[string]int{"v1": 3, "v2": 1})
	s.require(s.fleet.store.Workers.Get(1).AssignedCount == 2, "the rebalance has left the tasks %v", s.listAssignedTasks("web"))
}

func TestRestartIsRejectedWhileARemovedServiceMayWriteTheVolume(t *testing.T) {
	for _, mountText := range []string{namedText, networkText} {
		s := newContainerSimulation(t, 2)
		s.deployTogether(makeMountingSpec("web", 1, mountText), makeMountingSpec("old", 1, mountText))
		s.removeNamedService("old")
		_, err := s.restartTask(s.getSlotTask("web", 1).ID)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, "may still write its volumes")
		s.runUntilSettled()
		_, err = s.restartTask(s.getSlotTask("web", 1).ID)
		s.requireNoError(err)
	}
}
