package orchestrator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// measureHighPriorityDelayMs returns how long a high replica is pending while normalCount normal ones preempt 2,400 low tasks.
func measureHighPriorityDelayMs(t *testing.T, normalCount uint32) int64 {
	makeSpec := func(name string, priority api.Priority, replicas uint32) *api.ServiceSpec {
		service := makePrioritySpec(name, priority, replicas, 0)
		service.Task.CpuMillis = 10
		return service
	}
	s := newPrioritySimulation(t, 6)
	s.checked = false
	s.deployAndSettle(makeSpec("batch", priorityLow, 2400))
	s.deployService(makeSpec("web", priorityNormal, normalCount))
	s.listVictims(store.PreemptionDelayMs + 1000)
	createdAtMs := s.timeMs
	s.deployService(makeSpec("critical", priorityHigh, 1))
	s.runUntil(250, func() bool { return s.getService("critical").GetRunningTasks() == 1 })
	return s.timeMs - createdAtMs
}

func TestHighPriorityDoesNotWaitForTheSweepOfNormalServices(t *testing.T) {
	baselineMs, delayMs := measureHighPriorityDelayMs(t, 0), measureHighPriorityDelayMs(t, 2000)
	require.LessOrEqual(t, delayMs, 2*baselineMs, "the replica was pending for %d ms, and %d ms without normal replicas", delayMs, baselineMs)
}

func TestOneLargeVictimMakesRoomForSeveralReplicas(t *testing.T) {
	s := newPrioritySimulation(t, 4, makePrioritySpec("batch", priorityLow, 4, 4))
	s.deployService(makePrioritySpec("web", priorityNormal, 4, 1))
	victims := s.listVictims(10_000)
	s.requireRunningCounts(map[string]uint32{"web": 4})
	s.require(len(victims) == 1, "the victims are %v, expected one", victims)
}

func TestUpdateThatEnlargesAContainerPreempts(t *testing.T) {
	s := newPrioritySimulation(t, 1, makePrioritySpec("web", priorityHigh, 1, 2), makePrioritySpec("batch", priorityLow, 1, 2))
	s.deployService(makePrioritySpec("web", priorityHigh, 1, 3))
	s.listVictims(45_000)
	s.require(s.getService("web").GetUpdatedTasks() == 1, "the replica is pending: %s", s.getService("web").GetPendingReason())
}

func TestHighPriorityDoesNotWaitForTheExitsOfOtherVictims(t *testing.T) {
	s := newPrioritySimulation(t, 100)
	s.checked = false
	s.deployAndSettle(makePrioritySpec("batch", priorityLow, 400, 1))
	s.deployService(makePrioritySpec("web", priorityNormal, 390, 1))
	// No victim exits, so the claims of web reach their limit.
	s.requireChanges(s.passTimeWithoutUpdates(12_000), 0, maxClaimedTasks/2, api.CauseKind_CAUSE_KIND_PREEMPTION)
	s.deployService(makePrioritySpec("critical", priorityHigh, 1, 1))
	s.requireChanges(s.passTimeWithoutUpdates(store.PreemptionDelayMs+2*sweepIntervalMs), 0, 1, api.CauseKind_CAUSE_KIND_PREEMPTION)
}

func TestSweepOfNormalServicesContinuesAfterEachInterruption(t *testing.T) {
	s := newPrioritySimulation(t, 8*maxSearchedWorkers)
	s.checked = false
	s.deployAndSettle(makePrioritySpec("filler", priorityNormal, 8*maxSearchedWorkers-1, 4))
	s.deployAndSettle(makePrioritySpec("batch", priorityLow, 1, 4))
	s.deployService(makePrioritySpec("oversized", priorityHigh, 1, 5))
	s.deployService(makePrioritySpec("web", priorityNormal, 1, 4))
	s.requireVictims(30_000, "batch")
}

func TestServicesShareAVictimWhoseResourcesNoOtherReplicaTakes(t *testing.T) {
	s := newPrioritySimulation(t, 2, makePrioritySpec("batch", priorityLow, 2, 4), makePrioritySpec("idle", priorityLow, 1, 1))
	s.deployService(makePrioritySpec("critical", priorityHigh, 1, 1))
	s.deployService(makePrioritySpec("web", priorityNormal, 1, 3))
	s.requireChanges(s.passTimeWithoutUpdates(10_000), 0, 1, api.CauseKind_CAUSE_KIND_PREEMPTION)
	var err error
	s.fleet, err = reloadFleet(s.fleet)
	s.requireNoError(err)
	s.requireVictims(10_000)
	s.requireRunningCounts(map[string]uint32{"critical": 1, "web": 1, "batch": 1, "idle": 0})
}

func TestClaimsReserveTheirSharesOfEachExit(t *testing.T) {
	s := newPrioritySimulation(t, 1, makePrioritySpec("batch", priorityLow, 2, 2), makePrioritySpec("idle", priorityLow, 1, 1))
	s.deployService(makePrioritySpec("critical", priorityHigh, 1, 1))
	s.deployService(makePrioritySpec("web", priorityNormal, 1, 3))
	s.requireChanges(s.passTimeWithoutUpdates(10_000), 0, 2, api.CauseKind_CAUSE_KIND_PREEMPTION)
	fleet, exits := s.fleet, s.listStatusUpdates()
	for _, exit := range exits {
		s.fleet = fleet
		s.applyStatusUpdates(exit)
		s.require(s.getWorker("worker-0").GetReservedCpuMillis() == 4000, "the worker reserves %v", s.getWorker("worker-0"))
		s.requireVictims(10_000)
		s.requireRunningCounts(map[string]uint32{"critical": 1, "web": 1, "idle": 0})
	}
}

func TestEnlargedContainersOfEveryKindPreemptOnlyTheDifference(t *testing.T) {
	setCPUs := func(service *api.ServiceSpec, count uint32) { service.Task.CpuMillis = 1000 * count }
	for name, test := range map[string]struct {
		configure func(*api.ServiceSpec)
		setSize   func(*api.ServiceSpec, uint32)
	}{
		"CPU":            {func(*api.ServiceSpec) {}, setCPUs},
		"memory":         {func(*api.ServiceSpec) {}, func(service *api.ServiceSpec, count uint32) { service.Task.MemoryMib = 1024 * count }},
		"GPUs":           {func(*api.ServiceSpec) {}, func(service *api.ServiceSpec, count uint32) { service.Task.Gpus = count }},
		"global":         {func(service *api.ServiceSpec) { service.Global, service.Replicas = true, nil }, setCPUs},
		"volume":         {func(service *api.ServiceSpec) { addMount(service, &api.Mount{Source: "data", Target: "/data"}) }, setCPUs},
		"stop-first":     {func(service *api.ServiceSpec) { service.Update = &api.UpdatePolicy{StopFirst: true} }, setCPUs},
		"one per worker": {func(service *api.ServiceSpec) { service.Placement = &api.Placement{MaxReplicasPerWorker: 1} }, setCPUs},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			s.addWorkers(0, 1, func(_ int, worker *api.WorkerSpec) {
				worker.Runtime, worker.CpuMillis, worker.MemoryMib, worker.Gpus = api.Runtime_RUNTIME_CONTAINER, 4000, 4096, 4
			})
			web, batch := makeGPUSpec("web", priorityHigh, 1, 0), makeGPUSpec("batch", priorityLow, 2, 0)
			test.configure(web)
			test.setSize(web, 2)
			test.setSize(batch, 1)
			s.deployAndSettle(web)
			s.deployAndSettle(batch)
			test.setSize(web, 3)
			s.deployService(web)
			s.requireVictims(20_000, "batch")
			s.require(s.getService("web").GetUpdatedTasks() == 1, "the replica is not updated: %v", s.getService("web"))
		})
	}
}

func TestEachEnlargedContainerOfABatchPreemptsOnItsOwnWorker(t *testing.T) {
	for _, protectedWorker := range []string{"worker-0", "worker-1", "worker-2"} {
		web, protected := makePrioritySpec("web", priorityHigh, 3, 2), makePrioritySpec("protected", priorityHigh, 1, 2)
		web.Update, protected.Placement = &api.UpdatePolicy{Parallelism: new(uint32(3))}, &api.Placement{Constraints: []string{"node.hostname==" + protectedWorker}}
		s := newPrioritySimulation(t, 3, web, protected, makePrioritySpec("batch", priorityLow, 4, 1))
		web.Task.CpuMillis = 3000
		s.deployService(web)
		s.requireVictims(20_000, "batch", "batch")
		s.require(s.getService("web").GetUpdatedTasks() == 2, "expected 2 updated replicas: %v", s.getService("web"))
	}
}

func TestEnlargedContainerPrefersLowVictimsOnAnotherWorker(t *testing.T) {
	web := makePrioritySpec("web", priorityHigh, 1, 2)
	s := newPrioritySimulation(t, 1, web, makePrioritySpec("api", priorityNormal, 2, 1))
	s.addWorkers(1, 1, func(_ int, worker *api.WorkerSpec) {
		worker.Runtime, worker.CpuMillis = api.Runtime_RUNTIME_CONTAINER, 4000
	})
	s.deployAndSettle(makePrioritySpec("batch", priorityLow, 4, 1))
	web.Task.CpuMillis = 3000
	s.deployService(web)
	s.requireVictims(20_000, "batch", "batch", "batch")
	s.require(s.getService("web").GetUpdatedTasks() == 1, "the replica is not updated: %v", s.getService("web"))
}

func TestExitOfThePredecessorDuringAClaimDoesNotSuspendPreemption(t *testing.T) {
	web := makePrioritySpec("web", priorityHigh, 1, 2)
	s := newPrioritySimulation(t, 1, web, makePrioritySpec("batch", priorityLow, 4, 1))
	web.Task.CpuMillis = 3000
	s.deployService(web)
	s.runUntilPreemption()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.listAssignedTasks("web")[0].GetId(), Exited: true, ExitCode: 1})
	s.require(!slices.Contains(s.listVictims(20_000), "web"), "web is a victim")
	s.require(s.getService("web").GetUpdatedTasks() == 1, "the replica is not updated: %v", s.getService("web"))
}

func TestRevisionWhoseLastTaskIsPreemptedHasSucceeded(t *testing.T) {
	web := makePrioritySpec("web", priorityLow, 1, 4)
	s := newPrioritySimulation(t, 1, web)
	s.deployService(makePrioritySpec("critical", priorityHigh, 1, 4))
	s.requireVictims(7000, "web")
	s.deployImage(web, "v2")
	require.Equal(t, api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED, s.fleet.store.LookUpService("web").Config.Revisions[0].Outcome)
}
