package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// requireJobBehavior runs scenario at feature level 5 and at the newest one, and compares its results.
func requireJobBehavior[T any](t *testing.T, level5Result, expected T, scenario func(t reporter) T) {
	t.Helper()
	require.Equal(t, level5Result, scenario(level5Reporter{t}), "at feature level 5")
	require.Equal(t, expected, scenario(t))
}

// makeJob returns the job web, which has a secret and no schedule. It is global if replicas is 0.
func (s *simulation) makeJob(condition api.RestartCondition, replicas uint32) *api.ServiceSpec {
	job := makeScheduledJob("web", replicas)
	job.Schedule, job.Restart.Condition, job.Task.Secrets = nil, condition, []*api.SecretReference{{Name: "key"}}
	job.Placement, s.secretVersions["key"] = &api.Placement{Constraints: []string{"node.labels.disk!=none"}}, 1
	if replicas == 0 {
		job.Global, job.Replicas = true, nil
	}
	return job
}

func (s *simulation) getJob() *store.Service { return s.fleet.store.LookUpService("web") }

func (s *simulation) exitJobSlot(number uint32, exitCode int32) {
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.getJob().GetSlot(number).TaskID, Exited: true, ExitCode: exitCode, Completed: exitCode == 0})
}

func (s *simulation) rotateJobSecret() {
	s.secretVersions["key"]++
	version, digest, _ := s.resolveSecret("key")
	s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), "key", version, digest) })
}

// countStartsOf runs action, continues from a snapshot until the fleet has settled, and returns the number of tasks that have started.
func (s *simulation) countStartsOf(action func()) int {
	firstSequence := s.fleet.store.TaskSequence
	action()
	reloaded, err := reloadFleet(s.fleet)
	s.requireNoError(err)
	s.fleet = reloaded
	s.runUntilSettled()
	return int(s.fleet.store.TaskSequence - firstSequence)
}

func TestRotationDoesNotRetryARestoredReplica(t *testing.T) {
	for _, hasTask := range []bool{false, true} {
		requireJobBehavior(t, 1, 0, func(t reporter) int {
			s := newRegionalSimulation(t, store.CountIf(hasTask))
			s.deployService(s.makeJob(onFailure, 1))
			s.restoreAndSettle()
			s.exitTasks(1)
			s.addWorkers(1, 1, nil)
			return s.countStartsOf(s.rotateJobSecret)
		})
	}
}

func TestRotationDoesNotResumeTheUpdateThatARestoreHasPaused(t *testing.T) {
	requireJobBehavior(t, 2, 0, func(t reporter) int {
		s := newRegionalSimulation(t, 1)
		job := s.makeJob(never, 2)
		s.deployAndSettle(job)
		s.exitTasks(0)
		s.runBlock((*Orchestrator).Pause)
		job.Task.Image = "v2"
		s.deployService(job)
		s.restoreAndSettle()
		s.runBlock((*Orchestrator).Resume)
		return s.countStartsOf(s.rotateJobSecret)
	})
}

func TestRestoredReplicaOfAGlobalJobOutlastsAChangeOfLabels(t *testing.T) {
	requireJobBehavior(t, 1, 0, func(t reporter) int {
		s := newRegionalSimulation(t, 1)
		s.deployAndSettle(s.makeJob(onFailure, 0))
		s.restoreAndSettle()
		s.exitTasks(1)
		s.setDiskLabel("none")
		return s.countStartsOf(func() { s.setDiskLabel("ssd") })
	})
}

func TestRestoredJobIsNoVictim(t *testing.T) {
	requireJobBehavior(t, 1, 0, func(t reporter) int {
		job := makePrioritySpec("web", priorityLow, 1, 4)
		job.Job, job.Restart = true, &api.RestartPolicy{Condition: onFailure}
		s := newPrioritySimulation(t, 1, job)
		s.restoreAndSettle()
		s.advanceClock(300_000)
		s.deployService(makePrioritySpec("server", priorityNormal, 1, 4))
		return len(s.listVictims(10_000))
	})
}

func TestFailedUpdateOfAJobDoesNotRollBack(t *testing.T) {
	requireJobBehavior(t, 2, 1, func(t reporter) int {
		s := newRegionalSimulation(t, 1)
		job := s.makeJob(never, 1)
		job.Update = &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
		s.deployAndSettle(job)
		s.exitTasks(0)
		job.Task.Image = "crash"
		startCount := s.countStartsOf(func() { s.deployService(job) })
		if startCount == 1 {
			s.requireContains(s.getService("web").RolloutMessage, "`quorate service rollback --to-revision 1 web`")
			rollBack := func(revision uint64) error {
				return s.runOperation(func(o *Orchestrator) error {
					_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web", Revision: revision}, s.resolveSecret)
					return err
				})
			}
			s.requireRejection(rollBack(0), api.ResultCode_RESULT_CODE_CONFLICT, "--to-revision 1 web")
			s.require(s.countStartsOf(func() { s.requireNoError(rollBack(1)) }) == 1, "the named revision has not run")
		}
		return startCount
	})
}

func TestScaleUpRepeatsOnlyReplicasThatCanRunAgain(t *testing.T) {
	// Slot 1 has completed, slot 2 has failed for good, and slot 3 runs.
	for condition, expected := range map[api.RestartCondition]int{never: 0, onFailure: 2} {
		requireJobBehavior(t, 3, expected, func(t reporter) int {
			s := newRegionalSimulation(t, 1)
			job := s.makeJob(condition, 3)
			job.Restart.MaxAttempts = 1
			s.deployAndSettle(job)
			s.exitJobSlot(1, 0)
			for s.getJob().FailedCount == 0 {
				s.exitJobSlot(2, 1)
				s.runUntilSettled()
			}
			s.countStartsOf(func() { s.scaleService("web", 0) })
			s.rotateJobSecret()
			startCount := s.countStartsOf(func() { s.scaleService("web", 3) })
			s.require(int(s.getJob().GetCompletedCount()) == store.CountIf(startCount < 3), "the job is %v", s.getService("web"))
			return startCount
		})
	}
}

func TestExitAfterAScaleDownDecidesWhetherTheReplicaRunsAgain(t *testing.T) {
	for _, test := range []struct {
		condition   api.RestartCondition
		isCompleted bool
	}{{never, false}, {never, true}, {onFailure, true}} {
		s := newRegionalSimulation(t, 1)
		taskID := s.deployService(s.makeJob(test.condition, 1)).TaskChanges[0].TaskID
		s.scaleService("web", 0)
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, Started: test.isCompleted, Completed: test.isCompleted})
		require.Equal(t, store.CountIf(!test.isCompleted), s.countStartsOf(func() { s.scaleService("web", 1) }))
		require.EqualValues(t, store.CountIf(test.isCompleted), s.getJob().GetCompletedCount())
	}
}

func TestNewTaskSpecAndNewRunStartTheRemovedReplicas(t *testing.T) {
	for _, isRun := range []bool{false, true} {
		s := newRegionalSimulation(t, 1)
		job := s.makeJob(never, 3)
		s.deployAndSettle(job)
		s.exitTasks(0)
		s.scaleService("web", 1)
		require.Equal(t, 3, s.countStartsOf(func() {
			if job.Task.Image, job.Replicas = "v2", nil; isRun {
				s.requireRunJob()
			} else {
				s.deployService(job)
			}
			s.scaleService("web", 3)
		}))
	}
}

func TestRunningContainerOfAServerDoesNotBecomeAJob(t *testing.T) {
	requireJobBehavior(t, false, true, func(t reporter) bool {
		s, service := newContainerSimulation(t, 1), makeMountingSpec("web", 1)
		s.deployAndSettle(service)
		service.Job, service.Restart = true, &api.RestartPolicy{Condition: onFailure}
		isRejected := s.tryDeploy(service) != nil
		service.Task.Image = "v2"
		s.deployAndSettle(service)
		s.require(s.fleet.store.FindTask(s.getJob().GetSlot(1).TaskID).RunsToCompletion, "the job's task has no init")
		return isRejected
	})
}

func TestGlobalJobWhoseVolumeIsLostInARestoreDoesNotRunAgain(t *testing.T) {
	requireJobBehavior(t, 1, 0, func(t reporter) int {
		s, job := newRestoreSimulation(t), constrainToWorker("worker-0", makeMountingSpec("web", 0, namedText))
		job.Job, job.Global, job.Replicas, job.Restart = true, true, nil, &api.RestartPolicy{Condition: never}
		s.deployAndSettle(job)
		copyID := s.getCopyOfSlot("web", 1)
		s.runBlock((*Orchestrator).PrepareRestore)
		s.reportStores()
		s.finishRestore("worker-0")
		s.settleStores()
		s.applyVolumeUpdates(s.makeInventory("worker-0")...)
		return s.countStartsOf(func() { s.requireNoError(s.trySelectVolume("data", 0, copyID)) })
	})
}
