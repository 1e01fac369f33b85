package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestNewReplicasOfAJobRunItsCurrentRevision(t *testing.T) {
	for _, state := range []api.RolloutState{api.RolloutState_ROLLOUT_STATE_UPDATING, statePaused} {
		t.Run(state.String(), func(t *testing.T) {
			s, job := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 2)
			job.Job, job.Task.Command = true, []string{"migrate"}
			job.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
			s.deployService(job)
			s.runUntilSettled()
			s.deployImage(job, "v2")
			if state == statePaused {
				s.failTaskOfImage("v2")
			}
			s.requireRolloutState(state)
			expected := s.countImages()
			expected["v2"] += 3
			s.scaleService("web", 5)
			s.requireCounts(s.countImages(), expected)

			// Neither the rest of the update nor its retry runs the added replicas again.
			completionCount := 0
			for step := range 40 {
				for _, info := range s.listAssignedTasks("web") {
					if info.GetImage() == "v2" {
						s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: info.GetId(), Started: true, Exited: true})
						completionCount++
					}
				}
				if s.runSteps(1); step == 10 {
					job.Replicas = nil
					s.deployImage(job, "v2")
				}
			}
			s.require(completionCount == 5, "%d tasks of v2 have completed, expected 5", completionCount)
		})
	}
}

func TestRollbackKeepsAScaleToTheCountOfItsUpdate(t *testing.T) {
	for isScaled, expectedCount := range map[bool]int{false: 2, true: 5} {
		s, service := newRegionalSimulation(t, 2), makeServiceSpec("web", "v1", 2)
		service.Task.Command, service.Update = []string{"serve"}, &api.UpdatePolicy{FailureAction: actionRollback}
		s.deployService(service)
		s.runUntilSettled()
		service.Replicas = new(uint32(5))
		s.deployImage(service, "v2")
		if isScaled {
			s.scaleService("web", 5)
		} else {
			// A repeated deploy is the same update, not a scale.
			s.deployImage(service, "v2")
		}
		s.failTaskOfImage("v2")
		s.runSteps(30)
		s.requireRolloutState(stateRolledBack)
		s.requireCounts(s.countImages(), map[string]int{"v1": expectedCount})
	}
}
