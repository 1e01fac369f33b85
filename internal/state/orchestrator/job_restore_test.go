package orchestrator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// restoreAndSettle makes the current state that of a restored cluster, and lets 5 s pass.
func (s *simulation) restoreAndSettle() (changes []TaskChange) {
	changes = s.runBlock((*Orchestrator).PrepareRestore).TaskChanges
	changes = append(changes, s.runBlock(func(o *Orchestrator) { o.store.RecordTimeAfterRestore() }).TaskChanges...)
	return append(changes, s.advanceClock(5000)...)
}

func TestRestoreFailsARunThatWasWaiting(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		s, job := newRegionalSimulation(t, 2), makeScheduledJob("web", 2)
		if job.Global = isGlobal; isGlobal {
			job.Replicas = nil
		}
		s.deployService(job)
		s.setSuspension(true)
		s.runBlock((*Orchestrator).Pause)
		s.requireRunJob()
		s.requireRuns(runWaiting)
		s.requireChanges(s.restoreAndSettle(), 0, 0, 0)
		s.requireChanges(append(s.runBlock((*Orchestrator).Resume).TaskChanges, s.advanceClock(5000)...), 0, 0, 0)
		s.requireRuns(runFailed)
		s.requireContains(s.getLastEvent().Message, "2 of 2 replicas failed: "+restoredJobFailure)
		s.requireChanges(s.requireRunJob().TaskChanges, 2, 0, byCommand)
	}
}

func TestRestoreFailsThePendingReplicasOfAJob(t *testing.T) {
	s, job := newSimulation(t), makeScheduledJob("web", 2)
	job.Schedule = nil
	s.deployService(job)
	s.restoreAndSettle()
	s.addWorkers(0, 1, nil)
	s.advanceClock(5000)
	s.requireJobResult(0, 2)
	s.requireChanges(s.requireRunJob().TaskChanges, 2, 0, byCommand)
}

func TestRestoredJobThatTheOldClusterHasStoppedDoesNotComplete(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		s, _, taskID := startJob(t, onFailure, isGlobal)
		s.restoreAndSettle()
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Started: true, Exited: true})
		s.advanceClock(30_000)
		s.requireJobResult(0, 1)
	}
}

func TestRestoredServerThatTheOldClusterHasStoppedRestartsOnFailure(t *testing.T) {
	for isCompleted, runningCount := range map[bool]uint32{false: 1, true: 0} {
		s, web := newRegionalSimulation(t, 1), makeServiceSpec("web", "v1", 1)
		web.Restart = &api.RestartPolicy{Condition: onFailure}
		s.deployAndSettle(web)
		s.restoreAndSettle()
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedIDs("web")[0], Started: true, Exited: true, Completed: isCompleted})
		s.runSeconds(30)
		s.requireRunningCounts(map[string]uint32{"web": runningCount})
	}
}

func TestTaskOfARestoredJobContinuesAndHasNoSuccessor(t *testing.T) {
	for _, exitCode := range []int32{0, 1} {
		s, _, _ := startJob(t, onFailure, false)
		s.requireChanges(s.restoreAndSettle(), 0, 0, 0)
		s.exitTasks(exitCode)
		s.advanceClock(30_000)
		s.requireJobResult(uint32(1-exitCode), uint32(exitCode))

		// A task of the restored cluster restarts as usual.
		s.requireRunJob()
		s.exitTasks(1)
		s.advanceClock(30_000)
		s.require(len(s.listAssignedTasks("web")) == 1, "the next run has no restart: %v", s.listTasks("web"))
	}
}

func TestWorkerDoesNotStartTheUnconfirmedTaskOfARestoredJob(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	job.Schedule = nil
	taskID := s.deployService(job).TaskChanges[0].TaskID
	s.require(len(query.NewReader(s.fleet.store).ListStartedTasks(0, 0)) == 0, "the task has started before the restore")
	s.runBlock((*Orchestrator).PrepareRestore)
	started := query.NewReader(s.fleet.store).ListStartedTasks(0, 0)
	s.require(slices.Equal(started, []uint64{taskID}), "the started tasks are %v, expected %d", started, taskID)
}

// TestRestoredJobStartsNoTask restores random states of a job, and then lets its tasks fail and its workers change.
func TestRestoredJobStartsNoTask(t *testing.T) {
	for seed := range uint64(300) {
		random, s, job := rand.New(rand.NewPCG(seed, 0)), newRegionalSimulation(t, 3), makeScheduledJob("web", 2)
		if seed%2 == 0 {
			small := blockBudget
			small.foreground, small.perCommand, small.idleBacklog, small.busyBacklog, small.firstQuantum, small.backlogQuantum = 40, 0, 40, 40, 40, 40
			s.budget = &small
		}
		job.Schedule.Overlap = api.OverlapPolicy(random.IntN(2))
		if seed%3 == 0 {
			job.Global, job.Replicas = true, nil
		}
		if seed%5 < 2 {
			job.Schedule = nil
		}
		s.deployService(job)
		for range random.IntN(30) {
			s.applyRandomJobStep(random, job, job.Schedule)
		}
		s.runBlock(func(o *Orchestrator) {
			o.PrepareRestore()
			o.store.RecordTimeAfterRestore()
			_ = o.setSuspension("web", true)
		})
		reloaded, err := reloadFleet(s.fleet)
		s.requireNoError(err)
		s.fleet = reloaded
		restoredSequence := s.fleet.store.TaskSequence
		for _, task := range s.listAssignedTasks("web") {
			s.require(store.GetTaskSequence(task.Id) < restoreSequenceStep, "seed %d: the restore has started %v", seed, task)
		}
		s.advanceClock(3000)
		s.setAvailability("worker-0", drain)
		s.advanceClock(random.Int64N(2) * 700_000)
		s.exitTasks(1)
		s.runUntilSettled()
		s.advanceClock(30_000)
		web := s.fleet.store.LookUpService("web")
		s.require(s.fleet.store.TaskSequence == restoredSequence, "seed %d: a task has started after the restore: %v", seed, s.listTasks("web"))
		s.require(!hasUnfinishedWork(web) && !web.Job.GetStatus().GetLastRun().IsActive(), "seed %d: the job has not ended: %v", seed, s.getService("web"))
	}
}

func TestRestoredGlobalJobStartsNoTaskOnAWorkerThatIsAdmittedLater(t *testing.T) {
	for _, isRepeatedByUpdate := range []bool{false, true} {
		s, job := newRegionalSimulation(t, 2), makeScheduledJob("web", 1)
		job.Global, job.Replicas, job.Schedule = true, nil, nil
		s.setAvailability("worker-0", drain)
		s.deployService(job)
		s.restoreAndSettle()
		s.exitTasks(0)
		reloaded, err := reloadFleet(s.fleet)
		s.requireNoError(err)
		s.fleet = reloaded
		s.setAvailability("worker-0", api.Availability_AVAILABILITY_ACTIVE)
		s.addWorkers(2, 1, nil)
		s.advanceClock(5000)
		s.require(len(s.listAssignedTasks("web")) == 0, "a task has started after the restore: %v", s.listTasks("web"))
		s.requireJobResult(1, 2)

		if isRepeatedByUpdate {
			job = job.CloneVT()
			job.Task.Image += "-next"
			s.deployService(job)
		} else {
			s.requireRunJob()
		}
		s.addWorkers(3, 1, nil)
		for range 10 {
			s.advanceClock(10_000)
			s.exitTasks(0)
		}
		s.requireJobResult(4, 0)
	}
}

func TestGlobalJobThatIsCompleteInTheBackupStartsNoTaskOnAWorkerThatIsAdmittedLater(t *testing.T) {
	s, job := newRegionalSimulation(t, 2), makeScheduledJob("web", 1)
	job.Global, job.Replicas, job.Schedule = true, nil, nil
	s.setAvailability("worker-0", drain)
	s.deployService(job)
	s.advanceClock(5000)
	s.exitTasks(0)
	s.requireJobResult(1, 0)
	// The old cluster may have activated worker-0 after the backup, and run the job there.
	s.restoreAndSettle()
	s.setAvailability("worker-0", active)
	s.advanceClock(5000)
	s.require(len(s.listAssignedTasks("web")) == 0, "a task has started after the restore")
	s.requireJobResult(1, 1)
	s.requireChanges(s.requireRunJob().TaskChanges, 2, 0, byCommand)
}
