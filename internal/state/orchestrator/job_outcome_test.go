package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func (s *simulation) getRunState() api.JobRunState { return s.getJob().GetRunState() }

// startScheduledRun gives job a schedule that is not due in any test, deploys it, and starts a run.
func (s *simulation) startScheduledRun(job *api.ServiceSpec) {
	job.Schedule = &api.JobSchedule{Expression: "@every 24d", Calendar: &api.Calendar{IntervalMs: 24 * 86_400_000}}
	s.deployService(job)
	s.requireRunJob()
	s.runUntilSettled()
}

func TestRunWhoseTasksACommandStopsIsNoSuccess(t *testing.T) {
	for name, change := range map[string]func(*simulation, *api.ServiceSpec){
		"scale-down": func(s *simulation, _ *api.ServiceSpec) { s.scaleService("web", 1) },
		"scale-up and back": func(s *simulation, _ *api.ServiceSpec) {
			s.scaleService("web", 5)
			s.scaleService("web", 3)
		},
		"update": func(s *simulation, job *api.ServiceSpec) {
			job.Task.Image = "v2"
			s.deployService(job)
		},
		"rotation": func(s *simulation, _ *api.ServiceSpec) { s.rotateJobSecret() },
	} {
		expected := runReplaced
		if name == "rotation" {
			expected = runSucceeded
		}
		t.Run(name, func(t *testing.T) {
			requireJobBehavior(t, runSucceeded, expected, func(t reporter) api.JobRunState {
				s := newRegionalSimulation(t, 1)
				job := s.makeJob(onFailure, 3)
				s.deployAndSettle(job)
				s.exitTasks(0)
				s.requireRunJob()
				s.countStartsOf(func() { change(s, job) })
				s.exitTasks(0)
				s.runUntilSettled()
				return s.getRunState()
			})
		})
	}
}

func TestFailureOnAWorkerThatHasLostALabelFailsAGlobalJob(t *testing.T) {
	for _, isLastAttempt := range []bool{false, true} {
		requireJobBehavior(t, 0, 1, func(t reporter) uint32 {
			s := newRegionalSimulation(t, 2)
			job := s.makeJob(onFailure, 0)
			job.Restart.MaxAttempts = 1
			s.deployAndSettle(job)
			if isLastAttempt {
				s.exitJobSlot(1, 1)
				s.runUntilSettled()
			}
			s.setDiskLabel("none")
			s.exitJobSlot(1, 1)
			s.runUntilSettled()
			s.setAvailability("worker-0", pause)
			s.require(s.getJob().GetSlot(1) == nil, "the slot of the excluded worker remains")
			return s.getJob().InterruptedReplicas
		})
	}
}

func TestUpdateThatExcludesTheWorkerOfAFailedReplicaInterruptsNothing(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	job := s.makeJob(onFailure, 0)
	s.deployAndSettle(job)
	s.exitJobSlot(1, 1)
	job.Task.Image, job.Placement.Constraints = "v2", []string{"node.hostname!=worker-0"}
	s.deployAndSettle(job)
	require.Nil(t, s.getJob().GetSlot(1))
	require.Zero(t, s.getJob().InterruptedReplicas)
}

func TestScheduledRunObeysAnAddedConstraint(t *testing.T) {
	for _, raisesLevel := range []bool{false, true} {
		level5Worker := map[bool]string{false: "worker-0", true: "worker-1"}[raisesLevel]
		requireJobBehavior(t, level5Worker, "worker-1", func(t reporter) string {
			s := newRegionalSimulation(t, 1)
			job := s.makeJob(onFailure, 1)
			s.startScheduledRun(job)
			s.addWorkers(1, 1, nil)
			job.Task.Image, job.Placement.Constraints = "v2", []string{"node.hostname!=worker-0"}
			if s.deployService(job); raisesLevel {
				s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(newestFeatureLevel) })
			}
			s.exitTasks(1)
			s.runUntilSettled()
			task := s.listAssignedTasks("web")[0]
			s.require(task.Revision == 1, "the run has started %v", task)
			return task.Worker
		})
	}
}

func TestDeployStartsNoTaskOfAScheduledGlobalJob(t *testing.T) {
	requireJobBehavior(t, 1, 0, func(t reporter) int {
		s := newRegionalSimulation(t, 2)
		job := s.makeJob(onFailure, 0)
		s.setDiskLabel("none")
		s.startScheduledRun(job)
		job.Task.Image, job.Placement = "v2", nil
		startCount := s.countStartsOf(func() { s.deployService(job) })
		s.exitTasks(0)
		s.requireRuns(runSucceeded)
		s.require(s.countStartsOf(func() { s.requireRunJob() }) == 2, "the next run lacks a worker")
		return startCount
	})
}

func TestOnlyACompletionProvesTheRevisionOfAJob(t *testing.T) {
	const succeeded, failed = api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED, api.RevisionOutcome_REVISION_OUTCOME_FAILED
	for _, isScheduled := range []bool{false, true} {
		for exitCode, expected := range []api.RevisionOutcome{succeeded, failed} {
			for _, deploysDuringRun := range []bool{false, isScheduled} {
				requireJobBehavior(t, succeeded, expected, func(t reporter) api.RevisionOutcome {
					s := newRegionalSimulation(t, 1)
					job := s.makeJob(never, 1)
					if isScheduled {
						s.startScheduledRun(job)
					} else {
						s.deployAndSettle(job)
					}
					s.advanceClock(60_000)
					if job.Task.Image = "v2"; deploysDuringRun {
						s.deployService(job)
					}
					s.exitTasks(int32(exitCode))
					s.deployService(job)
					return s.getJob().Config.Revisions[0].Outcome
				})
			}
		}
	}
}

func TestRestartWindowDoesNotProlongAScheduledRun(t *testing.T) {
	requireJobBehavior(t, runRunning, runFailed, func(t reporter) api.JobRunState {
		s := newRegionalSimulation(t, 1)
		job := s.makeJob(onFailure, 1)
		job.Restart.WindowMs = 5000
		s.startScheduledRun(job)
		for range 4 {
			s.advanceClock(3000)
			s.exitTasks(1)
			s.runUntilSettled()
		}
		return s.getRunState()
	})
}

func TestDeployDuringARunHidesNoFailureOnAnExcludedWorker(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	job := s.makeJob(onFailure, 0)
	s.startScheduledRun(job)
	s.setDiskLabel("none")
	s.deployImage(job, "v2")
	s.exitJobSlot(1, 1)
	s.runUntilSettled()
	s.exitJobSlot(2, 0)
	s.runUntilSettled()
	require.Equal(t, api.JobRunState_JOB_RUN_STATE_FAILED, s.getJob().GetRunState())
}
