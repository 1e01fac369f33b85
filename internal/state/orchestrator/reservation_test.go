package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// makeQuarterSpec returns a service whose task needs a quarter of a worker's memory.
func makeQuarterSpec(name string, replicas uint32) *api.ServiceSpec {
	service := makeServiceSpec(name, "v1", replicas)
	service.Task.MemoryMib = makeWorkerSpec(0).GetMemoryMib() / 4
	return service
}

func (s *simulation) requireAssignedCount(service string, expected int) {
	s.t.Helper()
	s.require(len(s.listAssignedTasks(service)) == expected, "service %s has the tasks %v, expected %d", service, s.listTasks(service), expected)
}

func TestSlotKeepsItsResourcesThroughARestart(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		for _, ports := range [][]*api.Port{nil, {{Target: 80, Published: 80}}} {
			for _, available := range []*budget{&blockBudget, &tinyBudget} {
				s, web, batch := newRegionalSimulation(t, 1), makeQuarterSpec("web", 1), makeQuarterSpec("batch", 9)
				if web.Task.Ports, batch.Task.Ports = ports, ports; isGlobal {
					web.Global, web.Replicas = true, nil
				}
				taskID := s.deployService(web).TaskChanges[0].TaskID
				s.deployService(batch)
				s.runUntilSettled()
				s.budget = available
				s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 1})
				s.requireChanges(s.runUntilSettled(), 1, 0, api.CauseKind_CAUSE_KIND_TASK_EXIT)
				s.requireAssignedCount("web", 1)
			}
		}
	}
}

func TestStoppingTaskKeepsItsResourcesUntilItsExit(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.deployService(makeQuarterSpec("old", 4))
	s.deployService(makeQuarterSpec("new", 1))
	s.runUntilSettled()
	s.requireChanges(s.scaleService("old", 3).TaskChanges, 0, 1, byCommand)
	s.requireChanges(s.runStep(0).TaskChanges, 1, 0, continuation)
}

func TestSuccessorSharesTheResourcesOfItsStoppingPredecessor(t *testing.T) {
	s, web := newRegionalSimulation(t, 1), makeQuarterSpec("web", 4)
	s.deployService(web)
	s.deployService(makeServiceSpec("small", "v1", 1))
	s.runUntilSettled()
	web.Task.MemoryMib /= 2
	s.requireChanges(s.deployService(web).TaskChanges, 1, 1, byCommand)
	info := s.getWorker("worker-0")
	s.require(info.GetReservedMemoryMib() == info.GetSpec().GetMemoryMib(), "worker: %v", info)
	s.runStep(0)
	s.requireAssignedCount("small", 1)
}

func TestRaiseReservesTheResourcesOfStoppingTasks(t *testing.T) {
	s := newRegionalSimulation(level4Reporter{t}, 1)
	s.deployService(makeQuarterSpec("old", 4))
	s.runUntilSettled()
	s.scaleService("old", 2)
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(5) })
	restored, err := decodeSnapshot(encodeSnapshot(s.fleet))
	s.requireNoError(err)
	s.requireEqualFleets(restored)
	s.requireChanges(s.deployService(makeQuarterSpec("new", 2)).TaskChanges, 0, 0, 0)
	s.requireChanges(s.runStep(0).TaskChanges, 2, 0, continuation)
}

func TestGlobalServiceGetsItsResourcesBeforeTheReplicasOfTheSameCommand(t *testing.T) {
	for _, available := range []*budget{&blockBudget, &tinyBudget} {
		s, global := newRegionalSimulation(t, 40), makeQuarterSpec("logs", 0)
		s.budget, global.Global, global.Replicas = available, true, nil
		replicated := makeQuarterSpec("api", 80)
		replicated.Task.MemoryMib *= 4
		s.runBlock(func(o *Orchestrator) {
			id := s.nextCommandID()
			for _, service := range []*api.ServiceSpec{replicated, global} {
				_, err := o.DeployService(id, &api.DeployService{Spec: service}, s.resolveSecret)
				s.requireNoError(err)
			}
		})
		s.runUntilSettled()
		s.requireAssignedCount("logs", 40)
		s.requireAssignedCount("api", 0)
	}
}

func TestPendingGlobalTaskGetsFreedResourcesBeforeAQueuedService(t *testing.T) {
	s, global, job := newRegionalSimulation(t, 1), makeQuarterSpec("logs", 0), makeQuarterSpec("job", 9)
	global.Global, global.Replicas, job.Restart = true, nil, &api.RestartPolicy{Condition: onFailure}
	taskID := s.deployService(job).TaskChanges[0].TaskID
	s.deployService(global)
	s.runUntilSettled()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
	s.requireAssignedCount("logs", 1)
}

// A block runs each command on a fork, after which a record of a worker from before a write is outdated.
func TestTwoWokenGlobalSlotsDoNotReserveTheSameResources(t *testing.T) {
	s, job := newRegionalSimulation(t, 1), makeQuarterSpec("job", 4)
	job.Restart = &api.RestartPolicy{Condition: onFailure}
	taskID := s.deployService(job).TaskChanges[0].TaskID
	for _, name := range []string{"logs", "metrics"} {
		global := makeQuarterSpec(name, 0)
		global.Global, global.Replicas = true, nil
		s.deployService(global)
	}
	s.runUntilSettled()
	s.commitBlock(func(o *Orchestrator) *Orchestrator {
		o.ApplyStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
		return o.Fork()
	})
	s.requireAssignedCount("logs", 1)
	s.requireAssignedCount("metrics", 0)
}

func TestPendingServiceSaysWhetherStoppingTasksMakeRoom(t *testing.T) {
	s, global, large := newRegionalSimulation(t, 1), makeQuarterSpec("logs", 0), makeQuarterSpec("large", 1)
	global.Global, global.Replicas = true, nil
	large.Task.MemoryMib *= 3
	s.deployService(makeQuarterSpec("old", 4))
	s.runUntilSettled()
	for _, service := range []*api.ServiceSpec{makeQuarterSpec("small", 1), global, large} {
		s.deployService(service)
		s.require(!s.getService(service.Name).GetAwaitsStoppingTasks(), "%s awaits stopping tasks, and none stops", service.Name)
	}
	s.scaleService("old", 2)
	for name, expected := range map[string]bool{"small": true, "logs": true, "large": false, "old": false} {
		s.require(s.getService(name).GetAwaitsStoppingTasks() == expected, "awaits_stopping_tasks of %s is not %t", name, expected)
	}
	restored, err := decodeSnapshot(encodeSnapshot(s.fleet))
	s.requireNoError(err)
	s.require(restored.store.WorkerSets.IsReleasing(0), "the restored state lacks the worker with stopping tasks")
	s.runUntilSettled()
	s.require(!s.fleet.store.WorkerSets.HasReleasingWorkers(), "a worker without stopping tasks is still indexed")
}
