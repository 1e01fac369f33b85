package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	onFailure = api.RestartCondition_RESTART_CONDITION_ON_FAILURE
	never     = api.RestartCondition_RESTART_CONDITION_NONE

	testDrainTimeoutMs = 100_000
	// timeoutCheckIntervalMs exceeds the interval between two checks of a worker's timeouts.
	timeoutCheckIntervalMs = 70_000
)

// startJob runs the job web on worker-0, adds worker-1, and returns the ID of the task.
func startJob(t *testing.T, condition api.RestartCondition, isGlobal bool) (s *simulation, job *api.ServiceSpec, taskID uint64) {
	s, job = newRegionalSimulation(t, 1), makeServiceSpec("web", "v1", 1)
	s.secretVersions["key"] = 1
	job.Job, job.JobDrainTimeoutMs, job.Restart = true, testDrainTimeoutMs, &api.RestartPolicy{Condition: condition}
	job.Task.Secrets = []*api.SecretReference{{Name: "key"}}
	job.Placement = &api.Placement{Constraints: []string{"node.labels.disk!=none"}}
	if isGlobal {
		job.Global, job.Replicas = true, nil
		job.Placement.Constraints = append(job.Placement.Constraints, "node.hostname==worker-0")
	}
	taskID = s.deployService(job).TaskChanges[0].TaskID
	s.runUntilSettled()
	s.addWorkers(1, 1, nil)
	return s, job, taskID
}

func (s *simulation) requireJobResult(completed, failed uint32) {
	s.t.Helper()
	job := s.fleet.store.LookUpService("web")
	s.require(job.GetCompletedCount() == completed && job.FailedCount == failed && len(s.listAssignedTasks("web")) == 0,
		"%d completed and %d failed slots, expected %d and %d: %v", job.GetCompletedCount(), job.FailedCount, completed, failed, s.listTasks("web"))
}

func TestRunningJobFinishesWhereItIs(t *testing.T) {
	triggers := map[string]func(*simulation, *api.ServiceSpec) []TaskChange{
		"drain": func(s *simulation, _ *api.ServiceSpec) []TaskChange {
			return s.setAvailability("worker-0", drain).TaskChanges
		},
		"lost label": func(s *simulation, _ *api.ServiceSpec) []TaskChange { return s.setDiskLabel("none") },
		"new constraint": func(s *simulation, job *api.ServiceSpec) []TaskChange {
			job.Placement.Constraints = append(job.Placement.Constraints, "node.region!=north")
			return s.deployService(job).TaskChanges
		},
		"new secret version": func(s *simulation, _ *api.ServiceSpec) []TaskChange {
			s.secretVersions["key"]++
			version, digest, _ := s.resolveSecret("key")
			return s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), "key", version, digest) }).TaskChanges
		},
	}
	for name, trigger := range triggers {
		t.Run(name, func(t *testing.T) {
			for _, condition := range []api.RestartCondition{onFailure, never} {
				for _, isGlobal := range []bool{false, true} {
					s, job, taskID := startJob(t, condition, isGlobal)
					s.requireChanges(slices.Concat(trigger(s, job), s.advanceClock(testDrainTimeoutMs-maxClockStepMs)), 0, 0, 0)
					s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, Completed: true})
					s.setAvailability("worker-0", active)
					s.setDiskLabel("ssd")
					s.runUntilSettled()
					s.requireJobResult(1, 0)
				}
			}
		})
	}
}

func TestRebalanceLeavesRunningJobs(t *testing.T) {
	s, _, _ := startJob(t, onFailure, false)
	s.setAvailability("worker-1", pause)
	s.scaleService("web", 4)
	s.runUntilSettled()
	s.setAvailability("worker-1", active)
	effects := s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RebalanceService(s.nextCommandID(), &api.RebalanceService{Name: "web"}))
	})
	s.requireChanges(append(effects.TaskChanges, s.runUntilSettled()...), 0, 0, 0)
}

func TestOutcomeOfAJobAfterItsDrainTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		condition         api.RestartCondition
		isCompleted       bool
		starts            int
		completed, failed uint32
	}{
		"exit before the signal with none":       {condition: never, isCompleted: true, completed: 1},
		"exit before the signal with on-failure": {condition: onFailure, isCompleted: true, completed: 1},
		"exit after the signal with none":        {condition: never, failed: 1},
		"exit after the signal with on-failure":  {condition: onFailure, starts: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s, _, taskID := startJob(t, test.condition, false)
			s.setAvailability("worker-0", drain)
			s.requireContains(s.getWorker("worker-0").GetMessage(), "may finish within its drain timeout of 1m40s")
			s.requireChanges(s.advanceClock(testDrainTimeoutMs+timeoutCheckIntervalMs), 0, 1, api.CauseKind_CAUSE_KIND_TIMEOUT)
			changes := s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, Completed: test.isCompleted}).TaskChanges
			if s.requireChanges(changes, test.starts, 0, api.CauseKind_CAUSE_KIND_TIMEOUT); test.starts == 0 {
				s.requireJobResult(test.completed, test.failed)
			}
		})
	}
}

func TestActivationClearsTheDrainDeadline(t *testing.T) {
	s, _, _ := startJob(t, never, false)
	s.setAvailability("worker-0", drain)
	s.setAvailability("worker-0", active)
	s.requireChanges(s.advanceClock(testDrainTimeoutMs+timeoutCheckIntervalMs), 0, 0, 0)
}

func TestJobWithoutRestartsIsNotRepeatedAfterTheLossOfItsWorker(t *testing.T) {
	evict := func() (*simulation, uint64) {
		s, _, taskID := startJob(t, never, false)
		s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
		s.requireChanges(s.advanceClock(testDrainTimeoutMs/2), 0, 0, 0)
		return s, taskID
	}
	s, taskID := evict()
	s.runBlock(func(o *Orchestrator) { o.SetWorkerUp(0) })
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
	s.requireJobResult(1, 0)

	s, _ = evict()
	s.advanceClock(testDrainTimeoutMs + timeoutCheckIntervalMs)
	s.requireJobResult(0, 1)
	s.requireContains(s.fleet.store.LookUpService("web").LastFailure, "may have done any part of its work")

	s, _ = evict()
	s.setAvailability("worker-0", drain)
	s.requireJobResult(0, 1)

	s, _ = evict()
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0"})
		s.requireNoError(err)
	})
	s.requireJobResult(0, 1)
}

func TestNewTaskSpecReplacesAJobOnAnEvictedWorker(t *testing.T) {
	s, job, _ := startJob(t, never, false)
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	s.advanceClock(testDrainTimeoutMs / 2)
	job.Task.Image = "v2"
	s.requireChanges(s.deployService(job).TaskChanges, 1, 1, byCommand)
}

func TestJobThatNeverStartedRunsElsewhere(t *testing.T) {
	s, _, _ := startJob(t, never, false)
	s.setAvailability("worker-1", pause)
	taskID := s.scaleService("web", 2).TaskChanges[0].TaskID
	s.setAvailability("worker-1", active)
	s.setAvailability("worker-0", drain)
	s.advanceClock(testDrainTimeoutMs + timeoutCheckIntervalMs)
	s.requireChanges(s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true}).TaskChanges, 1, 0, api.CauseKind_CAUSE_KIND_TIMEOUT)
}

func TestInterruptedGlobalJobIsReported(t *testing.T) {
	for _, condition := range []api.RestartCondition{onFailure, never} {
		s, _, taskID := startJob(t, condition, true)
		s.setDiskLabel("none")
		s.advanceClock(testDrainTimeoutMs + timeoutCheckIntervalMs)
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
		job := s.fleet.store.LookUpService("web")
		s.require(job.InterruptedReplicas+job.FailedCount == 1, "%d interrupted and %d failed replicas, expected 1", job.InterruptedReplicas, job.FailedCount)
		s.require((len(s.setDiskLabel("ssd")) == 0) == (condition == never), "the condition %s was not applied at the worker's return", condition)
	}
}

func TestTaskMovesOnceItsServiceIsNoJob(t *testing.T) {
	s, job, _ := startJob(t, onFailure, false)
	s.setAvailability("worker-0", drain)
	job.Job, job.JobDrainTimeoutMs = false, 0
	s.deployService(job)
	s.requireChanges(s.advanceClock(timeoutCheckIntervalMs), 1, 0, api.CauseKind_CAUSE_KIND_TIMEOUT)
}

func TestRetryOfAnUpdateRepeatsOnlyAJobThatNeverStarted(t *testing.T) {
	for _, startsFirst := range []bool{false, true} {
		for exitCode, expectedStarts := range map[int32]int{-1: 1, 1: 0} {
			s, job, _ := startJob(t, never, false)
			job.Task.Image, job.Update = "v2", &api.UpdatePolicy{StartFirst: startsFirst}
			changes := s.deployService(job).TaskChanges
			s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: changes[len(changes)-1].TaskID, Exited: true, ExitCode: exitCode})
			s.runUntilSettled()
			changes = slices.Concat(s.deployService(job).TaskChanges, s.runUntilSettled())
			starts := len(slices.DeleteFunc(changes, func(change TaskChange) bool { return !change.Start }))
			s.require(starts == expectedStarts, "%d starts after exit code %d, expected %d", starts, exitCode, expectedStarts)
		}
	}
}
