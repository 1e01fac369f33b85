package orchestrator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	priorityLow    = api.Priority_PRIORITY_LOW
	priorityNormal = api.Priority_PRIORITY_NORMAL
	priorityHigh   = api.Priority_PRIORITY_HIGH
)

// newPrioritySimulation has container workers with 4 CPUs each, which services fill.
func newPrioritySimulation(t reporter, workerCount int, services ...*api.ServiceSpec) *simulation {
	s := newSimulation(t)
	s.addWorkers(0, workerCount, func(_ int, worker *api.WorkerSpec) {
		worker.Runtime, worker.CpuMillis = api.Runtime_RUNTIME_CONTAINER, 4000
	})
	for _, service := range services {
		s.deployAndSettle(service)
	}
	return s
}

func makePrioritySpec(name string, priority api.Priority, replicas, cpuCount uint32, mounts ...*api.Mount) *api.ServiceSpec {
	service := makeDatabaseSpec("v1", replicas, mounts...)
	service.Name, service.Priority, service.Task.CpuMillis = name, priority, 1000*cpuCount
	return service
}

// listVictims runs blocks for durationMs, and returns the sorted services of the tasks that they preempt.
func (s *simulation) listVictims(durationMs int64) (services []string) {
	for range durationMs / 250 {
		services = append(services, listPreemptedServices(s.runStep(250))...)
	}
	slices.Sort(services)
	return services
}

func listPreemptedServices(effects Effects) (services []string) {
	for _, change := range effects.TaskChanges {
		if change.reason == api.EndReason_END_REASON_PREEMPTED {
			services = append(services, change.Service)
		}
	}
	return services
}

func (s *simulation) requireVictims(durationMs int64, expected ...string) {
	s.t.Helper()
	victims := s.listVictims(durationMs)
	s.require(slices.Equal(victims, expected), "the victims are %v, expected %v", victims, expected)
}

func (s *simulation) requireRunningCounts(expected map[string]uint32) {
	s.t.Helper()
	for name, count := range expected {
		s.require(s.getService(name).GetRunningTasks() == count, "expected %d running tasks: %v", count, s.getService(name))
	}
}

func TestHighPriorityPreemptsLowBeforeNormalAndTheVictimsReturn(t *testing.T) {
	s := newPrioritySimulation(t, 2, makePrioritySpec("web", priorityNormal, 6, 1), makePrioritySpec("batch", priorityLow, 2, 1))
	s.deployService(makePrioritySpec("critical", priorityHigh, 2, 1))
	s.require(s.getService("critical").GetAwaitsPreemption(), "the pending service does not await preemption")
	s.requireVictims(store.PreemptionDelayMs - 250)
	s.requireVictims(2000, "batch", "batch")
	s.scaleService("critical", 3)
	s.requireVictims(8000, "web")
	s.requireRunningCounts(map[string]uint32{"critical": 3, "web": 5, "batch": 0})
	batch := s.getService("batch")
	s.require(batch.GetPendingTasks() == 2 && batch.GetLastFailure() == "" && s.countEvents("service.preempting") == 2, "victims: %v, events: %v", batch, s.events)

	// Freed capacity goes to the higher priority, although the other service has waited longer.
	s.scaleService("critical", 2)
	s.runUntilSettled()
	s.requireRunningCounts(map[string]uint32{"web": 6, "batch": 0})
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "critical"}))
	})
	s.runUntilSettled()
	s.requireRunningCounts(map[string]uint32{"web": 6, "batch": 2})
}

func TestFreedCapacityGoesToThePendingHighPriorityBeforeACommand(t *testing.T) {
	s := newPrioritySimulation(t, 1, makePrioritySpec("old", priorityNormal, 4, 1), makePrioritySpec("web", priorityNormal, 1, 1), makePrioritySpec("critical", priorityHigh, 1, 1))
	s.scaleService("old", 3)
	statusUpdates := s.listStatusUpdates()
	s.runBlock(func(o *Orchestrator) {
		o.ApplyStatusUpdate(statusUpdates[0])
		s.submitScale(o, "web", 2)
	})
	s.requireVictims(1000)
	s.requireRunningCounts(map[string]uint32{"critical": 1, "web": 0})
}

func TestNothingIsPreemptedInVain(t *testing.T) {
	makeJob := func(priority api.Priority, condition api.RestartCondition) *api.ServiceSpec {
		job := makePrioritySpec("first", priority, 2, 2)
		job.Job, job.Restart = true, &api.RestartPolicy{Condition: condition}
		return job
	}
	global, high := makePrioritySpec("first", priorityLow, 0, 4), makePrioritySpec("second", priorityHigh, 1, 2)
	global.Global, global.Replicas = true, nil
	constrained := high.CloneVT()
	constrained.Placement = &api.Placement{Constraints: []string{"node.labels.disk==ssd"}}
	for name, services := range map[string][]*api.ServiceSpec{
		"equal normal":       {makePrioritySpec("first", priorityNormal, 4, 1), makePrioritySpec("second", priorityNormal, 1, 1)},
		"equal low":          {makePrioritySpec("first", priorityLow, 4, 1), makePrioritySpec("second", priorityLow, 1, 1)},
		"equal high":         {makePrioritySpec("first", priorityHigh, 4, 1), high},
		"too large":          {makePrioritySpec("first", priorityLow, 4, 1), makePrioritySpec("second", priorityHigh, 1, 5)},
		"constraint":         {makePrioritySpec("first", priorityLow, 4, 1), constrained},
		"global task":        {global, high},
		"volume":             {makePrioritySpec("first", priorityLow, 2, 2, &api.Mount{Source: "data{{.Task.Slot}}", Target: "/data"}), high},
		"normal job":         {makeJob(priorityNormal, api.RestartCondition_RESTART_CONDITION_ON_FAILURE), high},
		"job that runs once": {makeJob(priorityLow, api.RestartCondition_RESTART_CONDITION_NONE), high},
		"last ready task":    {makePrioritySpec("first", priorityNormal, 2, 2), makePrioritySpec("second", priorityHigh, 1, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPrioritySimulation(t, 1, services...)
			s.requireVictims(10_000)
			second := s.getService("second")
			s.require(second.GetPendingTasks() == 1 && !second.GetAwaitsPreemption() && s.isSettled(), "expected a replica that stays pending: %v", second)
		})
	}
}

func TestReplicasOfEveryKindPreempt(t *testing.T) {
	job, global := makePrioritySpec("batch", priorityLow, 4, 1), makePrioritySpec("web", priorityNormal, 0, 2)
	job.Job, job.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	global.Global, global.Replicas = true, nil
	for name, service := range map[string]*api.ServiceSpec{
		"replicated": makePrioritySpec("web", priorityNormal, 1, 2), "global": global,
		"with a volume": makePrioritySpec("web", priorityNormal, 1, 2, &api.Mount{Source: "data", Target: "/data"}),
	} {
		t.Run(name, func(t *testing.T) {
			s := newPrioritySimulation(t, 1, job, service)
			s.requireVictims(10_000, "batch", "batch")
			s.requireRunningCounts(map[string]uint32{"web": 1, "batch": 2})
			s.require(s.getService("batch").GetFailedTasks() == 0, "a preempted job has failed")
		})
	}
}

func TestReplicasThatShareAVolumePreemptTogetherOrNotAtAll(t *testing.T) {
	for replicas, expected := range map[uint32][]string{3: {"batch", "batch", "batch"}, 5: nil} {
		s := newPrioritySimulation(t, 2, makePrioritySpec("batch", priorityLow, 8, 1))
		s.deployService(makePrioritySpec("web", priorityNormal, replicas, 1, &api.Mount{Source: "data", Target: "/data", Instance: 1, SharingAll: true}))
		s.requireVictims(20_000, expected...)
		s.requireRunningCounts(map[string]uint32{"web": uint32(len(expected))})
	}
}

func TestReplicaPreemptsOnTheWorkerOfItsVolume(t *testing.T) {
	database := makePrioritySpec("db", priorityHigh, 1, 2, &api.Mount{Source: "data", Target: "/data"})
	s := newPrioritySimulation(t, 2, makePrioritySpec("first", priorityLow, 1, 1), database)
	worker := s.listAssignedTasks("db")[0].GetWorker()
	s.scaleService("db", 0)
	s.runUntilSettled()
	s.deployAndSettle(makePrioritySpec("batch", priorityLow, 7, 1))
	s.scaleService("db", 1)
	s.requireVictims(10_000, "batch", "batch")
	s.require(s.listAssignedTasks("db")[0].GetWorker() == worker, "the replica has left its volume")
}

// runUntilPreemption withholds all status updates until tasks have been preempted.
func (s *simulation) runUntilPreemption() {
	s.t.Helper()
	for range 100 {
		if s.timeMs += 250; len(listPreemptedServices(s.runBlock(nil))) > 0 {
			return
		}
	}
	s.t.Fatalf("no task has been preempted")
}

func TestClaimKeepsWhatEachVictimFreesUntilTheLastExit(t *testing.T) {
	s := newPrioritySimulation(t, 1, makePrioritySpec("batch", priorityLow, 4, 1), makePrioritySpec("critical", priorityHigh, 1, 3))
	s.runUntilPreemption()
	exits := s.listStatusUpdates()
	s.require(len(exits) == 3, "%d victims, expected 3", len(exits))
	for _, exit := range exits[:2] {
		s.requireChanges(s.applyStatusUpdates(exit).TaskChanges, 0, 0, continuation)
		var err error
		s.fleet, err = reloadFleet(s.fleet)
		s.requireNoError(err)
		s.require(s.getWorker("worker-0").GetReservedCpuMillis() == 4000, "the worker reserves %v", s.getWorker("worker-0"))
	}
	s.requireChanges(s.applyStatusUpdates(exits[2]).TaskChanges, 1, 0, continuation)
	s.requireVictims(10_000)
	s.requireRunningCounts(map[string]uint32{"critical": 1, "batch": 1})
}

func TestWorkerThatConfirmsNoExitLosesTheReplica(t *testing.T) {
	s := newPrioritySimulation(t, 2, makePrioritySpec("batch", priorityLow, 2, 4), makePrioritySpec("critical", priorityHigh, 1, 4))
	s.runUntilPreemption()
	for range 40 {
		s.timeMs += maxClockStepMs
		s.require(len(s.runBlock(nil).TaskChanges) == 0, "a replica with a claim has preempted again")
	}
	s.runUntilPreemption()
	s.applyStatusUpdates(s.listStatusUpdates()[1])
	s.require(s.listAssignedTasks("critical")[0].GetWorker() == "worker-1", "expected the other worker")
}

func TestSlotInACrashLoopIsAVictimAndPreemptsNothing(t *testing.T) {
	s, crashing := newPrioritySimulation(t, 1), makePrioritySpec("batch", priorityLow, 1, 4)
	crashing.Task.Image, crashing.Restart = "crash", &api.RestartPolicy{DelayMs: new(uint32(60_000))}
	s.deployService(crashing)
	s.deployService(makePrioritySpec("critical", priorityHigh, 1, 4))
	s.requireVictims(7000)
	s.requireRunningCounts(map[string]uint32{"critical": 1})

	crashing = makePrioritySpec("critical", priorityHigh, 1, 4)
	crashing.Task.Image = "crash"
	s = newPrioritySimulation(t, 2, makePrioritySpec("batch", priorityLow, 1, 4))
	s.deployService(crashing)
	s.requireVictims(8000)
	s.setAvailability("worker-1", drain)
	s.requireVictims(60_000)
	s.require(s.getService("critical").GetPendingTasks() == 1, "expected a pending replica: %v", s.getService("critical"))
}

func TestSlotThatHasRecoveredFromItsFailuresPreempts(t *testing.T) {
	s := newPrioritySimulation(t, 2, makePrioritySpec("critical", priorityHigh, 1, 4))
	for range 2 {
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedTasks("critical")[0].GetId(), Exited: true, ExitCode: 1})
		s.runUntilSettled()
	}
	s.deployAndSettle(makePrioritySpec("batch", priorityLow, 1, 4))
	s.setAvailability(s.listAssignedTasks("critical")[0].GetWorker(), drain)
	s.requireVictims(10_000, "batch")
}

func TestNothingIsPreemptedWhileEvictionsArePaused(t *testing.T) {
	s := newPrioritySimulation(t, 5, makePrioritySpec("batch", priorityLow, 5, 4))
	s.runBlock(func(o *Orchestrator) {
		for index := range uint32(3) {
			o.SetWorkerDown(index)
		}
		s.submitDeploy(o, makePrioritySpec("critical", priorityHigh, 1, 4))
	})
	s.requireVictims(20_000)
	s.runBlock(func(o *Orchestrator) { o.SetWorkerUp(0) })
	s.requireVictims(store.RecoveryGraceMs - 1000)
	s.requireVictims(3000, "batch")
}

func TestChangeOfPriorityReplacesNoTask(t *testing.T) {
	batch := makePrioritySpec("batch", priorityNormal, 4, 1)
	s := newPrioritySimulation(t, 1, batch, makePrioritySpec("web", priorityNormal, 1, 1))
	s.requireVictims(10_000)
	batch.Priority = priorityLow
	s.require(len(listPreemptedServices(s.deployService(batch))) == 1, "expected one victim at once")
	s.require(len(s.runUntilSettled()) == 1, "expected only the start of web")
}

func TestLowVictimsOfAnyWorkerPrecedeNormalOnes(t *testing.T) {
	const workerCount = maxSearchedWorkers + 44
	s := newPrioritySimulation(t, workerCount)
	s.checked = false
	s.deployAndSettle(makePrioritySpec("web", priorityNormal, workerCount-1, 4))
	s.deployAndSettle(makePrioritySpec("batch", priorityLow, 4, 1))
	s.deployService(makePrioritySpec("critical", priorityHigh, 1, 4))
	s.requireVictims(10_000, "batch", "batch", "batch", "batch")
}

func TestPreemptionIsLimitedTo100TasksASecond(t *testing.T) {
	s := newPrioritySimulation(t, 200)
	s.checked = false
	s.deployAndSettle(makePrioritySpec("batch", priorityLow, 800, 1))
	s.deployService(makePrioritySpec("critical", priorityHigh, 800, 1))
	s.requireVictims(store.PreemptionDelayMs - 250)
	count := len(s.listVictims(4000))
	s.require(count >= 350 && count <= 401, "%d victims in 4 s, expected about 400", count)
	s.require(count+len(s.listVictims(10_000)) == 800, "expected one victim for each replica")
	s.requireRunningCounts(map[string]uint32{"critical": 800})
}

func (s *simulation) listGPUs(service string) (gpus []string) {
	for _, info := range s.listAssignedTasks(service) {
		gpus = append(gpus, fmt.Sprint(info.GetWorker(), info.GetGpuIndexes()))
	}
	return gpus
}

func (s *simulation) requireGPUs(service string, expected ...string) {
	s.t.Helper()
	s.require(slices.Equal(s.listGPUs(service), expected), "service %s has the GPUs %v, expected %v", service, s.listGPUs(service), expected)
}

func makeGPUSpec(name string, priority api.Priority, replicas, gpuCount uint32) *api.ServiceSpec {
	service := makePrioritySpec(name, priority, replicas, 0)
	service.Task.Gpus, service.Task.MemoryMib = gpuCount, 0
	return service
}

func TestGPUsAreExclusiveUntilAConfirmedExit(t *testing.T) {
	service := makeGPUSpec("train", priorityNormal, 3, 1)
	s := newPrioritySimulation(t, 2, service)
	s.requireContains(s.getService("train").GetPendingReason(), `"the worker has GPUs" not satisfied on 2`)
	s.updateWorker(&api.UpdateWorker{Name: "worker-1", Gpus: new(uint32(2))})
	s.runUntilSettled()
	s.requireGPUs("train", "worker-1[0]", "worker-1[1]")
	s.requireContains(s.getService("train").GetPendingReason(), "insufficient GPUs on 1")
	s.require(s.getWorker("worker-1").GetReservedGpus() == 2, "worker: %v", s.getWorker("worker-1"))
	s.requireRejection(s.fleet.UpdateWorker(s.nextCommandID(), &api.UpdateWorker{Name: "worker-1", Gpus: new(uint32(1))}),
		api.ResultCode_RESULT_CODE_CONFLICT, "has GPU 1")

	// An update and a restart keep the GPUs from the pending replica of another service.
	s.deployAndSettle(makeGPUSpec("other", priorityNormal, 1, 1))
	service.Replicas = new(uint32(2))
	s.deployImage(service, "v2")
	s.runUntilSettled()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedTasks("train")[0].GetId(), Exited: true, ExitCode: 1})
	s.runUntilSettled()
	s.requireGPUs("train", "worker-1[0]", "worker-1[1]")

	s.requireChanges(s.scaleService("train", 1).TaskChanges, 0, 1, byCommand)
	s.requireGPUs("other")
	s.runUntilSettled()
	s.requireGPUs("other", "worker-1[1]")
}

func TestReplicaPreemptsForGPUs(t *testing.T) {
	s := newPrioritySimulation(t, 1, makePrioritySpec("filler", priorityLow, 4, 1), makeGPUSpec("batch", priorityLow, 3, 1))
	s.updateWorker(&api.UpdateWorker{Name: "worker-0", Gpus: new(uint32(4))})
	s.deployService(makeGPUSpec("train", priorityNormal, 1, 3))
	s.requireVictims(10_000, "batch", "batch")
	s.requireGPUs("train", "worker-0[1 2 3]")
}

// BenchmarkPreemptionStorm has a tenth of a full fleet preempted, beside 10 scale commands in each block. The control has the same
// replicas pending without a priority.
func BenchmarkPreemptionStorm(b *testing.B) {
	const workerCount, tasksPerWorker = 5000, 16
	for _, priority := range []api.Priority{priorityLow, priorityHigh} {
		b.Run("pending="+priority.FormatName(), func(b *testing.B) {
			w := newWorkload(b, workerCount)
			for _, service := range w.services {
				service.Task.CpuMillis = 0
			}
			w.deployAll()
			batch, critical := makeServiceSpec("batch", "v1", workerCount*tasksPerWorker), makeServiceSpec("critical", "v1", workerCount)
			batch.Priority, batch.Task.CpuMillis, critical.Priority, critical.Task.CpuMillis = priorityLow, 2000, priority, 4000
			for _, service := range []*api.ServiceSpec{batch, critical} {
				w.runTimedBlock(func(o *Orchestrator) { w.submitDeploy(o, service) })
				w.runUntilIdle()
			}
			for range store.PreemptionDelayMs / 25 {
				w.runTimedBlock(nil)
			}
			w.measure(b, func() { w.runTimedBlock(w.submitScales(10)) })
			b.ReportMetric(float64(w.getService("batch").GetPendingTasks())/float64(b.N)*float64(time.Second/(25*time.Millisecond)), "victims/s")
			b.ReportMetric(w.blockTimes[len(w.blockTimes)/2].Seconds()*1000, "p50-block-ms")
		})
	}
}
