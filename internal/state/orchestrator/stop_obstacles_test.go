package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newOnlyReadyTaskSimulation has a stop-first service with two replicas. It returns the ready task, and the one that has started and
// not passed its health check.
func newOnlyReadyTaskSimulation(t *testing.T, workerCount int) (s *simulation, ready, unready *api.TaskInfo) {
	s, service := newRegionalSimulation(t, workerCount), makeServiceSpec("web", "v1", 2)
	service.Task.HealthCheck, service.Update = &api.HealthCheck{HttpPort: 80}, &api.UpdatePolicy{StopFirst: true}
	s.deployService(service)
	tasks := s.listAssignedTasks("web")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: tasks[0].Id, Started: true, Healthy: true}, &statepb.TaskStatusUpdate{TaskId: tasks[1].Id, Started: true})
	return s, tasks[0], tasks[1]
}

func (s *simulation) isServing(task *api.TaskInfo) bool {
	return s.fleet.store.FindTask(task.Id).IsServing()
}

func TestStopFirstDrainKeepsTheOnlyReadyTaskUntilAnotherIsReady(t *testing.T) {
	s, ready, unready := newOnlyReadyTaskSimulation(t, 3)
	s.setAvailability(ready.Worker, drain)
	s.require(s.isServing(ready), "the drain has stopped the only ready task")
	s.requireContains(s.getWorker(ready.Worker).Message, "the only ready task")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: unready.Id, Started: true, Healthy: true})
	s.require(!s.isServing(ready), "the drain has not continued")
}

func TestStopFirstRebalancePassesOverTheOnlyReadyTask(t *testing.T) {
	s, ready, _ := newOnlyReadyTaskSimulation(t, 1)
	s.addWorkers(1, 1, nil)
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RebalanceService(s.nextCommandID(), &api.RebalanceService{Name: "web"}))
	})
	s.require(s.isServing(ready), "the rebalance has stopped the only ready task")
}

func TestStopFirstDrainOfAllReplicasKeepsOneReady(t *testing.T) {
	for _, replicaCount := range []uint32{1, 2, 3} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			s, service := newRegionalSimulation(t, 1), makeServiceSpec("web", "v1", replicaCount)
			service.Update, service.MaxDisruptions = &api.UpdatePolicy{StopFirst: true}, replicaCount
			s.deployService(service)
			s.runUntilSettled()
			s.addWorkers(1, 1, nil)
			s.setAvailability("worker-0", drain)
			s.runUntil(250, func() bool {
				s.require(replicaCount == 1 || s.getService("web").RunningTasks > 0, "the service has no ready task")
				return s.getWorker("worker-0").TaskCount == 0 && s.getService("web").RunningTasks == replicaCount
			})
		})
	}
}

func TestStopFirstRebalanceWaitsForTheStatus(t *testing.T) {
	s, service := newRegionalSimulation(t, 1), makeServiceSpec("web", "v1", 4)
	service.Update = &api.UpdatePolicy{StopFirst: true}
	s.deployService(service)
	s.runUntilSettled()
	s.addWorkers(1, 1, nil)
	s.runBlock(func(o *Orchestrator) {
		o.BeginStatusWait()
		s.requireNoError(o.RebalanceService(s.nextCommandID(), &api.RebalanceService{Name: "web"}))
	})
	s.require(s.getService("web").RunningTasks == 4, "a task has stopped during the status wait")
	s.runBlock(func(o *Orchestrator) { o.AdvanceStatusWait(0b111) })
	s.runUntilSettled()
	s.require(s.getWorker("worker-1").TaskCount == 2, "the rebalance has not continued: %v", s.listTasks("web"))
}
