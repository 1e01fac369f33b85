package orchestrator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	testIntervalMs = 10_000

	runWaiting   = api.JobRunState_JOB_RUN_STATE_WAITING
	runRunning   = api.JobRunState_JOB_RUN_STATE_RUNNING
	runSucceeded = api.JobRunState_JOB_RUN_STATE_SUCCEEDED
	runFailed    = api.JobRunState_JOB_RUN_STATE_FAILED
	runTimedOut  = api.JobRunState_JOB_RUN_STATE_TIMED_OUT
	runReplaced  = api.JobRunState_JOB_RUN_STATE_REPLACED
	bySchedule   = api.CauseKind_CAUSE_KIND_SCHEDULE
)

// makeScheduledJob returns a job that is due 10 s after the start of a simulation, and then every 10 s.
func makeScheduledJob(name string, replicas uint32) *api.ServiceSpec {
	job := makeServiceSpec(name, "v1", replicas)
	job.Job, job.Restart = true, &api.RestartPolicy{Condition: onFailure, DelayMs: new(uint32(100))}
	job.Schedule = &api.JobSchedule{Expression: "@every 10s", Calendar: &api.Calendar{IntervalMs: testIntervalMs}}
	return job
}

func (s *simulation) requireRuns(expected ...api.JobRunState) {
	s.t.Helper()
	var states []api.JobRunState
	for _, run := range s.getService("web").GetJobStatus().GetRuns() {
		states = append(states, run.State)
	}
	s.require(slices.Equal(states, expected), "the runs are %v, expected %v: %v", states, expected, s.getService("web"))
}

// exitTasks makes every assigned task of web exit with exitCode.
func (s *simulation) exitTasks(exitCode int32) Effects {
	var exits []*statepb.TaskStatusUpdate
	for _, task := range s.listAssignedTasks("web") {
		exits = append(exits, &statepb.TaskStatusUpdate{TaskId: task.Id, Exited: true, ExitCode: exitCode, Completed: exitCode == 0})
	}
	return s.applyStatusUpdates(exits...)
}

func (s *simulation) runJob() (effects Effects, err error) {
	effects = s.runBlock(func(o *Orchestrator) { err = o.RunJob(s.nextCommandID(), &api.RunJob{Name: "web"}) })
	return effects, err
}

func (s *simulation) requireRunJob() Effects {
	s.t.Helper()
	effects, err := s.runJob()
	s.requireNoError(err)
	return effects
}

func (s *simulation) setSuspension(isSuspended bool) {
	s.runBlock(func(o *Orchestrator) { s.requireNoError(o.setSuspension("web", isSuspended)) })
}

func (s *simulation) getLastEvent() Event { return s.events[len(s.events)-1] }

func TestScheduleStartsOneRunForEachInstant(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		s, job := newRegionalSimulation(t, 3), makeScheduledJob("web", 3)
		if job.Global = isGlobal; isGlobal {
			job.Replicas = nil
		}
		startMs := s.timeMs
		s.requireChanges(s.deployService(job).TaskChanges, 0, 0, 0)
		for number := range int64(store.MaxJobRuns + 2) {
			s.requireChanges(s.advanceClock(testIntervalMs-maxClockStepMs), 0, 0, 0)
			s.require(s.isSettled() && newReader(s.fleet).Summarize().DegradedServices == 0, "an idle job counts as unfinished or degraded")
			s.requireChanges(s.runStep(maxClockStepMs).TaskChanges, 3, 0, bySchedule)
			s.exitTasks(0)
			status := s.getService("web").JobStatus
			last := status.GetLastRun()
			s.require(last.Number == uint64(number+1) && last.State == runSucceeded && last.ScheduledAtMs == startMs+(number+1)*testIntervalMs &&
				status.LastSuccessAtMs == s.timeMs && len(status.Runs) <= store.MaxJobRuns, "after run %d: %v", number+1, status)
		}
		s.require(s.getService("web").Revision == 1, "a run has made a revision")
	}
}

func TestOutageYieldsOneRunWithinTheStartDeadline(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeScheduledJob("web", 1))
	s.requireChanges(s.runStep(35_000).TaskChanges, 1, 0, bySchedule)
	s.exitTasks(0)
	s.requireChanges(s.advanceClock(4000), 0, 0, 0)
	s.requireRuns(runSucceeded)
	run := s.getService("web").JobStatus.GetLastRun()
	s.require(run.ScheduledAtMs == run.StartedAtMs-5000, "the run is not that of the newest instant: %v", run)

	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	job.Schedule.Calendar.IntervalMs, job.Schedule.StartDeadlineMs = 100_000, 20_000
	s.deployService(job)
	s.requireChanges(s.runStep(120_001).TaskChanges, 0, 0, 0)
	s.requireContains(s.getLastEvent().Message, "start deadline of 20s has passed")
	s.requireChanges(s.runStep(99_999).TaskChanges, 1, 0, bySchedule)
}

func TestChangesOfAScheduledJobAffectOnlyItsNextRun(t *testing.T) {
	s, job := newRegionalSimulation(t, 2), makeScheduledJob("web", 2)
	s.secretVersions["key"] = 1
	job.Task.Secrets = []*api.SecretReference{{Name: "key"}}
	changeJob := func(image string, replicas uint32) {
		job.Task.Image, job.Replicas = image, nil
		s.secretVersions["key"]++
		version, digest, _ := s.resolveSecret("key")
		s.requireChanges(slices.Concat(s.deployService(job).TaskChanges, s.scaleService("web", replicas).TaskChanges,
			s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), "key", version, digest) }).TaskChanges, s.advanceClock(2000)), 0, 0, 0)
	}
	requireTasks := func(count int, image string) {
		t.Helper()
		tasks := s.listAssignedTasks("web")
		s.require(len(tasks) == count && !slices.ContainsFunc(tasks, func(task *api.TaskInfo) bool { return task.Image != image }),
			"the tasks are %v, expected %d of %s", tasks, count, image)
	}
	s.deployService(job)
	changeJob("v2", 3)
	s.requireChanges(s.requireRunJob().TaskChanges, 3, 0, byCommand)
	changeJob("v3", 1)
	s.require(s.fleet.store.GetUsage("")[store.ResourceReplicas] == 3, "the scale has freed the quota that the run uses")
	s.exitTasks(1)
	s.advanceClock(1000)
	requireTasks(3, "v2")
	s.exitTasks(0)
	s.require(!s.fleet.store.IsSecretVersionUsed("key", 2), "the secret version of the ended run is retained")
	s.requireRunJob()
	requireTasks(1, "v3")
	s.requireRuns(runSucceeded, runRunning)
	s.require(s.getService("web").RolloutState == api.RolloutState_ROLLOUT_STATE_NONE, "the job has had a rollout")
}

func TestScheduledRunFailsAfterThreeRestarts(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	job.Task.Image = "crash"
	s.deployService(job)
	s.setSuspension(true)
	s.requireRunJob()
	s.runUntilSettled()
	s.requireRuns(runFailed)
	s.require(len(s.listTasks("web")) == 4, "the tasks are %v, expected 4", s.listTasks("web"))
	s.requireContains(s.getService("web").JobStatus.GetLastRun().Message, "exited with code 1: no such file")
	s.require(s.getLastEvent().Action == "job.failed", "the last event is %v", s.getLastEvent())
}

func TestOverlapPolicyForbidSkipsARun(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeScheduledJob("web", 1))
	s.requireChanges(s.advanceClock(3*testIntervalMs), 1, 0, bySchedule)
	s.requireContains(s.getLastEvent().Message, "run 1 is still active")
	s.require(s.getService("web").JobStatus.SkippedCount == 2, "expected 2 skipped runs: %v", s.getService("web"))
	_, err := s.runJob()
	s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, "run 1 is still active")
	s.requireChanges(append(s.exitTasks(0).TaskChanges[1:], s.advanceClock(testIntervalMs-maxClockStepMs)...), 0, 0, 0)
}

func TestOverlapPolicyForbidReplacesAPendingRunOfAnEarlierRevision(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	job.Task.CpuMillis = makeWorkerSpec(0).CpuMillis + 1
	s.deployService(job)
	s.requireChanges(s.advanceClock(2*testIntervalMs), 0, 0, 0)
	s.requireRuns(runRunning)
	job.Task.CpuMillis = 0
	s.deployService(job)
	s.requireChanges(s.advanceClock(testIntervalMs), 1, 0, bySchedule)
	s.requireRuns(runReplaced, runRunning)

	job.Task.Image = "v2"
	s.deployService(job)
	s.requireChanges(s.advanceClock(testIntervalMs), 0, 0, 0)
	s.requireRuns(runReplaced, runRunning)
}

func TestGlobalTaskThatWaitsForAnIdleJobNamesTheRemedy(t *testing.T) {
	s, agent, job := newContainerSimulation(t, 2), makeMountingSpec("agent", 0, namedText), makeScheduledJob("web", 1)
	agent.Global, agent.Replicas, job.Task, job.Schedule.Calendar.IntervalMs = true, nil, agent.Task.CloneVT(), 1<<31
	s.deployTogether(agent, job)
	s.requirePending("agent", "'quorate job run'")
	s.requireRunJob()
	s.runUntilSettled()
	s.require(s.getService("agent").RunningTasks == 2, "the global service is %v", s.getService("agent"))
}

func TestOverlapPolicyReplaceWaitsForTheExit(t *testing.T) {
	s, job := newRegionalSimulation(t, 2), makeScheduledJob("web", 1)
	job.Schedule.Overlap, job.Update = api.OverlapPolicy_OVERLAP_POLICY_REPLACE, &api.UpdatePolicy{ProgressDeadlineMs: 23_000}
	s.deployService(job)
	s.advanceClock(2*testIntervalMs - maxClockStepMs)
	s.requireChanges(s.runStep(maxClockStepMs).TaskChanges, 0, 1, bySchedule)
	s.requireRuns(runReplaced, runWaiting)
	s.requireChanges(append(s.runStep(0).TaskChanges, s.runStep(0).TaskChanges...), 1, 0, bySchedule)
	s.requireRuns(runReplaced, runRunning)

	// From here on the worker confirms no exit. The wait of 35 s spans several runs.
	var changes []TaskChange
	for range 45 {
		s.require(!slices.ContainsFunc(changes, func(change TaskChange) bool { return change.Start }), "a run has started beside a stopping task")
		s.timeMs += maxClockStepMs
		changes = append(changes, s.runBlock(nil).TaskChanges...)
	}
	s.requireChanges(changes, 1, 1, bySchedule)
}

func TestSuspendedScheduleStartsNothing(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	s.deployService(job)
	s.setSuspension(true)
	job.Task.Image = "v2"
	s.deployService(job)
	s.requireChanges(s.advanceClock(25_000), 0, 0, 0)
	s.setSuspension(false)
	s.requireChanges(s.advanceClock(4000), 0, 0, 0)
	s.requireChanges(s.advanceClock(1000), 1, 0, bySchedule)
}

func TestRunStopsAtItsTimeout(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	job.Schedule.TimeoutMs = 5000
	s.deployService(job)
	s.setSuspension(true)
	s.requireRunJob()
	// An outage of the managers counts as one step of the clock.
	s.requireChanges(append(s.runStep(60_000).TaskChanges, s.advanceClock(3000)...), 0, 0, 0)
	s.requireChanges(s.runStep(1000).TaskChanges, 0, 1, bySchedule)
	s.requireRuns(runTimedOut)
}

func TestRunWithoutATaskIsNoSuccess(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 0)
	s.deployService(job)
	s.advanceClock(testIntervalMs)
	s.requireRuns()
	s.requireContains(s.getLastEvent().Message, "0 replicas")

	s = newRegionalSimulation(t, 1)
	job.Global, job.Replicas, job.Placement = true, nil, &api.Placement{Constraints: []string{"node.labels.disk==ssd"}}
	s.deployService(job)
	s.advanceClock(testIntervalMs + maxClockStepMs)
	s.requireRuns(runFailed)
	s.requireChanges(s.setDiskLabel("ssd"), 0, 0, 0)
}

func TestRestoreSkipsTheInstantsBeforeIt(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeScheduledJob("web", 1))
	s.runBlock((*Orchestrator).PrepareRestore)
	s.timeMs += 35_000
	s.requireChanges(s.runBlock(func(o *Orchestrator) { o.store.RecordTimeAfterRestore() }).TaskChanges, 0, 0, 0)
	s.requireContains(s.getLastEvent().Message, "before the restore")
	s.requireChanges(s.advanceClock(5000), 1, 0, bySchedule)
}

func TestPauseOfOrchestrationYieldsOneRunAfterIt(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeScheduledJob("web", 1))
	s.runBlock((*Orchestrator).Pause)
	for range 35 {
		s.requireChanges(s.runStep(1000).TaskChanges, 0, 0, 0)
		s.require(!s.fleet.HasWork(), "a due job calls for blocks during the pause")
	}
	s.requireChanges(s.runBlock((*Orchestrator).Resume).TaskChanges, 1, 0, bySchedule)
	s.requireRuns(runRunning)
}

func TestDeployKeepsAnInstantThatIsDueInItsBlock(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeScheduledJob("web", 1)
	s.deployService(job)
	s.timeMs, job.Task.Image = s.timeMs+testIntervalMs, "v2"
	s.requireChanges(s.deployService(job).TaskChanges, 1, 0, bySchedule)
}

func TestRunJobRepeatsAJobWithoutASchedule(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		s, _, _ := startJob(t, never, isGlobal)
		_, err := s.runJob()
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, "its tasks have not finished")
		s.exitTasks(1)
		s.requireChanges(s.requireRunJob().TaskChanges, 1, 0, byCommand)
		s.exitTasks(0)
		s.requireRuns(runSucceeded)
		s.requireJobResult(1, 0)
		s.requireChanges(s.advanceClock(5000), 0, 0, 0)
	}
}

func TestScheduleIsAddedOnlyToAFinishedJobAndNeverRemoved(t *testing.T) {
	s, job, _ := startJob(t, onFailure, false)
	scheduled := job.CloneVT()
	scheduled.Schedule, scheduled.Task.Image = makeScheduledJob("web", 1).Schedule, "v2"
	requireConflict := func(message string, run func(o *Orchestrator) error) {
		t.Helper()
		s.runBlock(func(o *Orchestrator) { s.requireRejection(run(o), api.ResultCode_RESULT_CODE_CONFLICT, message) })
	}
	requireConflict("unfinished tasks", func(o *Orchestrator) error { return s.runDeploy(o, s.nextCommandID(), scheduled) })
	s.exitTasks(0)
	s.requireChanges(s.deployService(scheduled).TaskChanges, 0, 0, 0)
	requireConflict("cannot lose its schedule", func(o *Orchestrator) error { return s.runDeploy(o, s.nextCommandID(), job) })
	requireConflict("cannot lose its schedule", func(o *Orchestrator) error { return s.runRollback(o, s.nextCommandID(), "web") })
	s.requireChanges(s.advanceClock(testIntervalMs), 1, 0, bySchedule)
}

// TestRandomHistoriesOfRuns checks after each block that no instant starts twice, that the tasks of two runs are never assigned together, and
// that a snapshot gives the same next block. The simulation checks its own invariants too.
func TestRandomHistoriesOfRuns(t *testing.T) {
	for seed := range uint64(16) {
		random, s, job := rand.New(rand.NewPCG(seed, 0)), newRegionalSimulation(t, 3), makeScheduledJob("web", 2)
		if seed%2 == 0 {
			small := blockBudget
			small.foreground, small.perCommand, small.idleBacklog, small.busyBacklog, small.firstQuantum, small.backlogQuantum = 40, 0, 40, 40, 40, 40
			s.budget = &small
		}
		schedule := job.Schedule
		schedule.Overlap, schedule.TimeoutMs = api.OverlapPolicy(random.IntN(2)), uint32(random.IntN(2)*7000)
		if job.Restart.Condition = []api.RestartCondition{onFailure, never}[random.IntN(2)]; seed%3 == 0 {
			job.Global, job.Replicas = true, nil
		}
		if seed%5 == 0 {
			job.Schedule = nil
		}
		s.deployService(job)
		runsByInstant := map[int64]uint64{}
		for range 150 {
			s.applyRandomJobStep(random, job, schedule)
			current := s.fleet.store.LookUpService("web")
			if run := current.Job.GetStatus().GetLastRun(); run.GetScheduledAtMs() != 0 {
				earlier, found := runsByInstant[run.ScheduledAtMs]
				s.require(!found || earlier == run.Number, "seed %d: runs %d and %d have the same instant", seed, earlier, run.Number)
				runsByInstant[run.ScheduledAtMs] = run.Number
			}
			for _, task := range s.listAssignedTasks("web") {
				run := current.Job.GetStatus().GetLastRun()
				s.require(!current.IsScheduled() || current.IsBetweenRuns() && s.fleet.HasWork() || run.GetState() == runRunning && task.UpdatedAtMs >= run.StartedAtMs,
					"seed %d: task %v is not of run %v", seed, task, run)
			}
			reloaded, err := reloadFleet(s.fleet)
			s.requireNoError(err)
			keep := func(o *Orchestrator) *Orchestrator { return o }
			next, _, hash := s.executeBlock(s.fleet, keep)
			reloadedNext, _, reloadedHash := s.executeBlock(reloaded, keep)
			s.require(hash == reloadedHash && bytes.Equal(encodeSnapshot(next), encodeSnapshot(reloadedNext)), "seed %d: the snapshot changes the next block", seed)
		}
		s.runBlock(func(o *Orchestrator) {
			s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "web"}))
		})
		s.runUntilSettled()
		s.timeMs += testIntervalMs
		s.runBlock(nil)
		s.require(s.fleet.store.Services.Len() == 0 && !s.fleet.HasWork(), "seed %d: the removed job remains", seed)
	}
}

// applyRandomJobStep runs one block. Some of its commands are rejected.
func (s *simulation) applyRandomJobStep(random *rand.Rand, job *api.ServiceSpec, schedule *api.JobSchedule) {
	runCommand := func(run func(o *Orchestrator) error) { s.runBlock(func(o *Orchestrator) { _ = run(o) }) }
	switch random.IntN(14) {
	case 0:
		if job.Task.Image = []string{"v1", "v2", "v3", "crash"}[random.IntN(4)]; random.IntN(4) == 0 {
			job.Schedule = schedule
		}
		runCommand(func(o *Orchestrator) error { return s.runDeploy(o, s.nextCommandID(), job) })
	case 1:
		runCommand(func(o *Orchestrator) error { return runScale(o, s.nextCommandID(), "web", random.Uint32N(6)) })
	case 2:
		runCommand(func(o *Orchestrator) error { return s.runRollback(o, s.nextCommandID(), "web") })
	case 3:
		runCommand(func(o *Orchestrator) error { return o.setSuspension("web", random.IntN(4) == 0) })
	case 4:
		_, _ = s.runJob()
	case 5:
		s.setAvailability(fmt.Sprint("worker-", random.IntN(3)), []api.Availability{active, active, pause, drain}[random.IntN(4)])
	case 6, 7:
		s.exitTasks(random.Int32N(3) / 2)
	case 8:
		s.timeMs += random.Int64N(30_000)
		s.runBlock(nil)
	default:
		s.runStep(random.Int64N(3000))
	}
}

func TestDueJobsShareBlocksWithCommands(t *testing.T) {
	const jobCount = 1000
	s := newRegionalSimulation(t, 40)
	s.checked = false
	s.deployService(makeServiceSpec("main", "v1", 0))
	s.runBlock(func(o *Orchestrator) {
		for number := range jobCount {
			s.submitDeploy(o, makeScheduledJob(fmt.Sprint("job-", number), 1))
		}
	})
	s.runUntil(0, func() bool { return !s.fleet.HasWork() })
	s.timeMs += testIntervalMs
	startCount := 0
	for replicas := range uint32(10) {
		changes := s.scaleService("main", replicas+1).TaskChanges
		s.require(changes[0].Service == "main" && len(changes) == 1+busyJobCount, "a block with a command has the changes %v", changes)
		startCount += busyJobCount
	}
	s.timeMs += busyPeriodMs
	for s.fleet.HasWork() {
		changeCount := len(s.runBlock(nil).TaskChanges)
		s.require(changeCount > 0 && changeCount <= idleJobCount, "a block without a command has %d changes", changeCount)
		startCount += changeCount
	}
	s.require(startCount == jobCount, "%d runs have started, expected %d", startCount, jobCount)
}
