package orchestrator

import (
	"maps"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

func (s *simulation) requireCounts(actual, expected map[string]int) {
	s.t.Helper()
	s.require(maps.Equal(actual, expected), "task counts are %v, expected %v", actual, expected)
}

func getRack(worker *api.WorkerSpec) string {
	rack, _ := getAttribute(worker, "node.labels.rack")
	return rack
}

func TestTasksSpreadOverRegionsAndThenWorkers(t *testing.T) {
	s := newSimulation(t)
	s.addWorkers(0, 5, func(number int, worker *api.WorkerSpec) { worker.Region = regions[min(number, 1)] })
	s.requireChanges(s.deployService(makeServiceSpec("web", "v1", 16)).TaskChanges, 16, 0, byCommand)
	s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-0": 8, "worker-1": 2, "worker-2": 2, "worker-3": 2, "worker-4": 2})
	s.requireChanges(s.scaleService("web", 8).TaskChanges, 0, 8, byCommand)
	s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-0": 4, "worker-1": 1, "worker-2": 1, "worker-3": 1, "worker-4": 1})
}

func TestSingleReplicaServicesGoToTheLeastLoadedWorkers(t *testing.T) {
	s := newRegionalSimulation(t, 6)
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		s.deployService(makeServiceSpec(name, "v1", 1))
	}
	s.require(len(s.countTasksBy("", (*api.WorkerSpec).GetName)) == 6, "six tasks share workers")
}

func TestSpreadPreferenceTreatsAMissingLabelAsOneGroup(t *testing.T) {
	s := newSimulation(t)
	s.addWorkers(0, 6, func(number int, worker *api.WorkerSpec) {
		if number < 4 {
			worker.Labels = []*api.Label{{Key: "rack", Value: []string{"a", "b", "b", "b"}[number]}}
		}
	})
	service := makeServiceSpec("web", "v1", 9)
	service.Placement = &api.Placement{Spread: []string{"node.labels.rack"}}
	s.deployService(service)
	s.requireCounts(s.countTasksBy("web", getRack), map[string]int{"a": 3, "b": 3, "": 3})
}

func TestScaleUpReusesTheLowestFreeSlots(t *testing.T) {
	s := newRegionalSimulation(t, 3)
	s.deployService(makeServiceSpec("web", "v1", 20))
	s.scaleService("web", 7)
	s.scaleService("web", 20)
	for position, info := range s.listAssignedTasks("web") {
		s.require(info.GetSlot() == uint32(position+1), "task %d has slot %d", position, info.GetSlot())
	}
}

func TestPendingTaskSaysWhyAndIsPlacedOnceCapacityOrLabelsAllow(t *testing.T) {
	s := newRegionalSimulation(t, 3)
	s.updateWorker(&api.UpdateWorker{Name: "worker-0", AddLabels: []*api.Label{{Key: "disk", Value: "SSD"}}})
	service := makeServiceSpec("first", "v1", 1)
	service.Task.CpuMillis, service.Placement = 20000, &api.Placement{Constraints: []string{"node.labels.disk == ssd", "node.role==worker"}}
	s.deployService(service)
	service.Name, service.Replicas = "second", new(uint32(3))
	s.requireChanges(s.deployService(service).TaskChanges, 0, 0, byCommand)

	const reason = `no suitable worker among 3: constraint "node.labels.disk == ssd" not satisfied on 2; insufficient CPU on 1`
	s.requireContains(s.getService("second").GetPendingReason(), reason)
	s.requireContains(s.listTasks("second")[2].GetMessage(), reason)
	s.require(newReader(s.fleet).Summarize().GetPendingTasks() == 3 && newReader(s.fleet).Summarize().GetUnfinishedWork() == 0, "summary: %v", newReader(s.fleet).Summarize())

	s.requireChanges(s.scaleService("first", 0).TaskChanges, 0, 1, byCommand)
	s.requireChanges(s.runStep(0).TaskChanges, 1, 0, continuation)
	s.requireChanges(s.updateWorker(&api.UpdateWorker{Name: "worker-1", AddLabels: []*api.Label{{Key: "disk", Value: "ssd"}}}).TaskChanges, 1, 0, continuation)
	s.requireChanges(s.addWorkers(3, 1, func(_ int, worker *api.WorkerSpec) {
		worker.Labels = []*api.Label{{Key: "disk", Value: "ssd"}}
	}).TaskChanges, 1, 0, continuation)
	s.require(s.getService("second").GetPendingReason() == "", "a placed service has a pending reason")
}

func TestPendingTasksDisappearWhenTheSpecIsFixedOrScaledToZero(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	service := makeServiceSpec("web", "v1", 4)
	service.Placement = &api.Placement{Constraints: []string{"node.region==nowhere"}}
	s.deployService(service)
	s.scaleService("web", 0)
	s.require(len(s.listTasks("web")) == 0 && newReader(s.fleet).Summarize().GetPendingTasks() == 0, "pending tasks outlive the scale to zero")
	s.scaleService("web", 4)
	service.Placement = nil
	s.require(len(s.deployService(service).TaskChanges) == 4 && newReader(s.fleet).Summarize().GetPendingTasks() == 0, "the fixed spec left tasks pending")
}

func TestReplicaLimitAndHostPortsExcludeWorkers(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	limited := makeServiceSpec("limited", "v1", 5)
	limited.Placement = &api.Placement{MaxReplicasPerWorker: 2}
	s.requireChanges(s.deployService(limited).TaskChanges, 4, 0, byCommand)
	s.requireContains(s.getService("limited").GetPendingReason(), "maximum replicas per worker reached on 2")

	service := makeServiceSpec("tcp", "v1", 2)
	service.Task.Ports = []*api.Port{{Target: 80, Published: 8080}}
	s.deployService(service)
	service.Name = "conflict"
	s.requireChanges(s.deployService(service).TaskChanges, 0, 0, byCommand)
	s.requireContains(s.getService("conflict").GetPendingReason(), "host port in use on 2")
	service.Name, service.Task.Ports[0].Protocol = "udp", "udp"
	s.requireChanges(s.deployService(service).TaskChanges, 2, 0, byCommand)

	// The port is free only once the exit is confirmed.
	s.requireChanges(s.scaleService("tcp", 1).TaskChanges, 0, 1, byCommand)
	s.requireChanges(s.runStep(0).TaskChanges, 1, 0, continuation)
}

func TestWorkerTakesNoMoreThanItsTaskLimit(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	service := makeServiceSpec("web", "v1", store.MaxWorkerTasks+1)
	service.Task.CpuMillis, service.Task.MemoryMib = 0, 0
	s.deployService(service)
	s.runUntilSettled()
	s.require(s.getService("web").GetRunningTasks() == store.MaxWorkerTasks, "service: %v", s.getService("web"))
	s.requireContains(s.getService("web").GetPendingReason(), "task limit reached on 1")
}

func TestPausedWorkerKeepsItsTasksAndGetsNoMore(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	s.deployService(makeServiceSpec("web", "v1", 2))
	s.requireChanges(s.setAvailability("worker-0", pause).TaskChanges, 0, 0, byCommand)
	s.scaleService("web", 5)
	s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-0": 1, "worker-1": 4})
}

func TestRemovedLabelMovesTheTasksThatNeedIt(t *testing.T) {
	s := newSimulation(t)
	s.addWorkers(0, 2, func(_ int, worker *api.WorkerSpec) { worker.Labels = []*api.Label{{Key: "disk", Value: "ssd"}} })
	service := makeServiceSpec("web", "v1", 2)
	service.Placement = &api.Placement{Constraints: []string{"node.labels.disk==ssd"}}
	s.deployService(service)
	s.requireChanges(s.updateWorker(&api.UpdateWorker{Name: "worker-0", RemoveLabels: []string{"disk"}}).TaskChanges, 1, 1, byCommand)
	s.requireCounts(s.countTasksBy("web", (*api.WorkerSpec).GetName), map[string]int{"worker-1": 2})
}

func TestGlobalServiceFollowsTheEligibleWorkers(t *testing.T) {
	s := newRegionalSimulation(t, 4)
	service := &api.ServiceSpec{
		Name: "agent", Global: true, Task: &api.TaskSpec{Image: "v1", CpuMillis: 500},
		Placement: &api.Placement{Constraints: []string{"node.region!=west"}},
	}
	s.requireChanges(s.deployService(service).TaskChanges, 3, 0, byCommand)
	s.requireChanges(s.addWorkers(4, 2, func(number int, worker *api.WorkerSpec) {
		worker.CpuMillis = uint32(100 + 1000*(number%2))
	}).TaskChanges, 1, 0, byCommand)
	s.requireContains(s.getService("agent").GetPendingReason(), "insufficient CPU on worker worker-4")
	s.requireChanges(s.setAvailability("worker-1", drain).TaskChanges, 0, 1, byCommand)
	s.setAvailability("worker-2", pause)

	service.Task, service.Placement = &api.TaskSpec{Image: "v2"}, nil
	s.deployService(service)
	s.runUntilSettled()
	info := s.getService("agent")
	s.require(info.GetDesiredTasks() == 5 && info.GetUpdatedTasks() == 5 && info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_COMPLETED, "service: %v", info)
	s.require(s.listAssignedTasks("agent")[1].GetSlot() == 0, "a global task has a slot number")
}

func TestRebalanceFillsNewWorkersAtALimitedRate(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	service := makeServiceSpec("web", "v1", 24)
	service.MaxDisruptions = 2
	s.deployService(service)
	s.runUntilSettled()
	s.require(len(s.addWorkers(2, 6, nil).TaskChanges) == 0, "new workers moved tasks by themselves")

	startMs := s.timeMs
	changes := s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RebalanceService(s.nextCommandID(), &api.RebalanceService{Name: "web"}))
	}).TaskChanges
	changes = append(changes, s.runUntil(100, func() bool {
		info := s.getService("web")
		s.require(info.GetRunningTasks() == 24, "a rebalance reduced the running tasks: %v", info)
		return !info.GetRebalancing()
	})...)
	counts := slices.Collect(maps.Values(s.countTasksBy("web", (*api.WorkerSpec).GetName)))
	s.require(slices.Equal(counts, slices.Repeat([]int{3}, 8)), "tasks per worker: %v", counts)
	s.require(len(changes) <= 2*20 && s.timeMs-startMs >= 8*rebalanceIntervalMs, "%d changes in %d ms", len(changes), s.timeMs-startMs)
}
