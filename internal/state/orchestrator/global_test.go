package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newGlobalJobSimulation runs the global job web on three workers, and returns the ID of its task on worker-0.
func newGlobalJobSimulation(t *testing.T) (s *simulation, job *api.ServiceSpec, taskID uint64) {
	s, job = newRegionalSimulation(t, 3), &api.ServiceSpec{Name: "web", Global: true, Task: &api.TaskSpec{Image: "v1"}}
	job.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	job.Placement = &api.Placement{Constraints: []string{"node.labels.disk!=none"}}
	taskID = s.deployService(job).TaskChanges[0].TaskID
	s.runUntilSettled()
	return s, job, taskID
}

func (s *simulation) setDiskLabel(value string) []TaskChange {
	return s.updateWorker(&api.UpdateWorker{Name: "worker-0", AddLabels: []*api.Label{{Key: "disk", Value: value}}}).TaskChanges
}

func TestCompletedGlobalJobOutlastsAChangeOfLabels(t *testing.T) {
	s, job, taskID := newGlobalJobSimulation(t)
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
	s.setDiskLabel("none")
	s.requireChanges(s.setDiskLabel("ssd"), 0, 0, 0)

	// A new task spec runs again, but only where the constraints admit it.
	s.setDiskLabel("none")
	s.deployImage(job, "v2")
	s.runUntilRolloutState(stateCompleted, 1)
	s.require(s.getService("web").GetDesiredTasks() == 2, "the service is %v", s.getService("web"))
	s.requireChanges(s.setDiskLabel("ssd"), 1, 0, byCommand)
}

func TestGlobalJobThatCompletesDuringAnEvictionDoesNotRunAgain(t *testing.T) {
	for _, isExitFirst := range []bool{false, true} {
		s, _, taskID := newGlobalJobSimulation(t)
		s.setWorkersDown(true, 0)
		s.passEvictionDelay()
		s.require(s.getService("web").GetDesiredTasks() == 2, "an evicted worker counts as a replica: %v", s.getService("web"))
		if !isExitFirst {
			s.setWorkersDown(false, 0)
		}
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
		s.setWorkersDown(false, 0)
		s.runSteps(10)
		s.requireAssigned(0, "")
		s.require(s.getService("web").GetDesiredTasks() == 3, "the service is %v", s.getService("web"))
	}
}

func TestTaskOfAGlobalJobOnAnEvictedWorkerBlocksNoUpdate(t *testing.T) {
	s, job, _ := newGlobalJobSimulation(t)
	s.setWorkersDown(true, 2)
	s.passEvictionDelay()
	s.deployImage(job, "v2")
	s.runUntilRolloutState(stateCompleted, 1)
	s.requireCounts(s.countImages(), map[string]int{"v2": 2})
	s.requireChanges(s.setWorkersDown(false, 2).TaskChanges, 1, 0, api.CauseKind_CAUSE_KIND_WORKER_UP)
}

func TestGlobalServiceFollowsAChangeOfItsRuntime(t *testing.T) {
	s, service := newSimulation(t), &api.ServiceSpec{Name: "web", Global: true, Task: &api.TaskSpec{Image: "v1", UnresolvedImage: true}}
	s.deployService(service)
	s.addWorkers(0, 2, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	s.requireChanges(s.deployService(service).TaskChanges, 2, 0, byCommand)
}

func TestGlobalJobCountsTheReplicasThatLoseTheirWorkerBeforeCompletion(t *testing.T) {
	removeWorker := func(s *simulation) {
		s.runBlock(func(o *Orchestrator) {
			_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0", Force: true})
			s.requireNoError(err)
		})
	}
	evictWorker := func(s *simulation) {
		s.setWorkersDown(true, 0)
		s.passEvictionDelay()
	}
	for name, interrupt := range map[string]func(*simulation){
		"drain":                func(s *simulation) { s.setAvailability("worker-0", drain) },
		"exclusion":            func(s *simulation) { s.setDiskLabel("none") },
		"removal":              removeWorker,
		"eviction":             evictWorker,
		"eviction and removal": func(s *simulation) { evictWorker(s); removeWorker(s) },
	} {
		for hasCompleted, expectedCount := range map[bool]uint32{false: 1, true: 0} {
			s, job, taskID := newGlobalJobSimulation(t)
			if hasCompleted {
				s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
			}
			interrupt(s)
			s.require(s.getService("web").GetInterruptedReplicas() == expectedCount, "after the %s, the service is %v", name, s.getService("web"))

			// The next run skips that worker, and its constraints remove another replica.
			job.Placement.Constraints = append(job.Placement.Constraints, "node.hostname!=worker-1")
			s.deployImage(job, "v2")
			s.runUntilRolloutState(stateCompleted, 0)
			service := s.getService("web")
			s.require(service.DesiredTasks == 1 && service.GetInterruptedReplicas() == expectedCount, "after the %s and an update, the service is %v", name, service)
		}
	}
}
