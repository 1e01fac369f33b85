package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestGlobalTaskWaitsForEveryWriterOnAnExcludedWorker(t *testing.T) {
	for name, replaceTask := range map[string]func(*simulation){
		"removal": func(s *simulation) {
			s.runBlock(func(o *Orchestrator) {
				s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "db"}))
			})
		},
		"update": func(s *simulation) {
			s.deployService(addArgument(makeGlobalSpec("db", "worker-0", sharedMount)))
			s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.fleet.store.Workers.Get(0).Tasks.Collect()[1].ID, Prepared: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLevel4Simulation(t, 2)
			s.deployAndSettle(makeGlobalSpec("db", "worker-0", sharedMount))
			replaceTask(s)
			s.deployService(makeGlobalSpec("db", "worker-1", sharedMount))
			for _, task := range s.fleet.store.Workers.Get(1).Tasks.Collect() {
				s.require(task.Held, "db has the tasks %v, expected none that may start on worker-1", s.listTasks("db"))
			}
			s.runUntilSettled()
			s.require(s.requireWorker("db", "worker-1").Started, "db has the tasks %v, expected a started one", s.listTasks("db"))
		})
	}
}

func TestLostTaskOfAGlobalServiceDoesNotBlockItsSharedVolume(t *testing.T) {
	s, agent := newLevel4Simulation(t, 3), makeGlobalSpec("agent", "", sharedMount)
	agent.Placement = nil
	s.deployAndSettle(agent)
	s.setWorkersDown(true, 2)
	s.passEvictionDelay()
	s.deployService(makeNamedSpec("web", sharedMount))
	s.require(len(s.listAssignedTasks("web")) == 1, "web is %v, expected one task", s.getService("web"))
}

func TestRecreatedGlobalServiceDoesNotWaitForATaskBesideWhichItHasWritten(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		s, agent := newLevel4Simulation(t, 3), makeGlobalSpec("agent", "", sharedMount)
		agent.Placement = nil
		s.deployAndSettle(agent)
		if s.setWorkersDown(true, 2); isEvicted {
			s.passEvictionDelay()
		}
		s.runBlock(func(o *Orchestrator) {
			s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "agent"}))
		})
		agent.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-2"}}
		s.deployService(agent)
		s.runFor(10)
		s.require(s.getService("agent").GetRunningTasks() == 2, "agent has the tasks %v, expected 2 running", s.listTasks("agent"))
	}
}
