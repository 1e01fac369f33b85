package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

// deployWithMounts deploys one replica of the service name, whose image is name too.
func (s *simulation) deployWithMounts(name, constraint string, mounts ...*api.Mount) {
	service := makeDatabaseSpec(name, 1, mounts...)
	service.Name, service.Placement = name, &api.Placement{Constraints: []string{constraint}}
	s.deployService(service)
	s.runUntilSettled()
}

func (s *simulation) removeServiceAndSettle(name string) {
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: name}))
	})
	s.runUntilSettled()
}

func (s *simulation) excludeWorkerByLabel(name string) {
	operation := &api.UpdateWorker{Name: name, AddLabels: []*api.Label{{Key: "excluded", Value: "true"}}}
	s.runBlock(func(o *Orchestrator) { s.requireNoError(o.UpdateWorker(s.nextCommandID(), operation)) })
}

const labelConstraint = "node.labels.excluded!=true"

func TestSlotWithVolumesOnTwoWorkersWakesWhenOneRestrictionEnds(t *testing.T) {
	for name, endRestriction := range map[string]func(*simulation, string){
		"worker removal and move": func(s *simulation, name string) {
			s.removeWorker(name)
			s.runFor(30)
			s.requireContains(s.listTasks("merged")[0].GetMessage(), "on two workers")
			s.runBlock(func(o *Orchestrator) {
				s.requireNoError(o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "merged", Slot: 1, Worker: "worker-1"}))
			})
		},
		"label change": (*simulation).excludeWorkerByLabel,
	} {
		t.Run(name, func(t *testing.T) {
			logMount := &api.Mount{Source: "log", Target: "/log"}
			s := newDatabaseSimulation(t, localMount)
			s.deployWithMounts("logger", "node.hostname==worker-1", logMount)
			s.removeServiceAndSettle("db")
			s.removeServiceAndSettle("logger")
			s.deployWithMounts("merged", labelConstraint, localMount, logMount)
			s.requireContains(s.listTasks("merged")[0].GetMessage(), "on two workers")

			endRestriction(s, "worker-0")
			s.runUntilSettled()
			s.requireAssigned(1, "merged")
		})
	}
}

func TestUnplacedSlotKeepsItsInheritedVolumeWhenAnotherServiceStarts(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.removeServiceAndSettle("db")
	s.setAvailability("worker-0", drain)
	s.deployWithMounts("postgres", labelConstraint, localMount)
	s.deployWithMounts("backup", "node.hostname==worker-1", localMount)
	s.requireAssigned(1, "backup")
	s.requireContains(s.listTasks("postgres")[0].GetMessage(), "is on worker worker-0, which is draining")

	s.setAvailability("worker-0", active)
	s.runUntilSettled()
	s.requireAssigned(0, "postgres")
}

func TestRecreatedServiceKeepsItsInheritedVolumeWhenAnotherServiceStarts(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.removeServiceAndSettle("db")
	s.removeWorker("worker-0")
	s.deployWithMounts("second", "node.hostname==worker-1", localMount)
	s.removeServiceAndSettle("second")
	s.setAvailability("worker-1", drain)
	s.deployWithMounts("db", labelConstraint, localMount)
	s.requireWaiting("is on worker worker-1, which is draining")
	s.deployWithMounts("backup", "node.hostname==worker-2", localMount)
	s.requireWaiting("is on worker worker-1, which is draining")
}

func TestUnplacedSlotWakesWhenThePauseOfARollbackChangesTheOrder(t *testing.T) {
	s := newLevel4Simulation(t, 1)
	for _, image := range []string{"v1", "v2"} {
		// The host port keeps a second task off the worker, and a read-only mount permits start-first.
		service := makeDatabaseSpec(image, 1, readOnlyMount)
		service.Task.Ports = []*api.Port{{Target: 80, Published: 80}}
		service.Rollback = &api.UpdatePolicy{StartFirst: true, ProgressDeadlineMs: 3000}
		s.deployService(service)
		s.runUntilSettled()
	}
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
		s.requireNoError(err)
	})
	s.requireAssigned(0, "v2")
	count := newReader(s.fleet).Summarize().GetTasksAwaitingData()
	s.require(count == 1, "%d tasks await data during the rollback, expected 1", count)

	s.runFor(10)
	count = newReader(s.fleet).Summarize().GetTasksAwaitingData()
	s.require(count == 0, "%d tasks await data after the pause, expected 0", count)
}
