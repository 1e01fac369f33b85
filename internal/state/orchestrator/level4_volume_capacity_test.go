package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
)

func reserveWholeWorker(service *api.ServiceSpec) *api.ServiceSpec {
	service.Task.MemoryMib = makeWorkerSpec(0).MemoryMib - 1
	return service
}

// newFullSimulation returns one worker that db fills, and a pending service web.
func newFullSimulation(t *testing.T, db *api.ServiceSpec) *simulation {
	s := newLevel4Simulation(t, 1)
	s.deployAndSettle(reserveWholeWorker(db))
	s.deployAndSettle(reserveWholeWorker(makeNamedSpec("web")))
	return s
}

func TestCapacityOfAGlobalSlotOutlastsTheRestartDelay(t *testing.T) {
	s := newFullSimulation(t, makeGlobalSpec("db", "worker-0", localMount))
	s.exitTask(s.requireWorker("db", "worker-0"), 1)
	s.runFor(30)
	s.exitTask(s.requireWorker("db", "worker-0"), 1)
	s.removeServiceAndSettle("db")
	s.requireWorker("web", "worker-0")
}

func TestCapacityPassesToTheNewNameOfAService(t *testing.T) {
	for removalIndex := range 2 {
		for _, db := range []*api.ServiceSpec{makeNamedSpec("db", localMount), makeNamedSpec("db", bindMount), makeGlobalSpec("db", "worker-0", localMount)} {
			t.Run(fmt.Sprint(removalIndex, db.Global), func(t *testing.T) {
				s := newFullSimulation(t, db)
				db.Name = "renamed"
				s.runBlock(func(o *Orchestrator) {
					for index := range 2 {
						if index == removalIndex {
							s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "db"}))
						} else {
							s.submitDeploy(o, reserveWholeWorker(makeNamedSpec("web")))
							s.submitDeploy(o, db)
						}
					}
				})
				s.runFor(30)
				s.requireWorker("renamed", "worker-0")
			})
		}
	}
}

func TestCapacityAndConstraintsOfAllUsersSelectTheWorkerOfANewVolume(t *testing.T) {
	for _, obstacle := range []string{"memory", "constraint"} {
		for _, user := range []*api.ServiceSpec{makeNamedSpec("backup", readOnlyMount), makeJobSpec(localMount)} {
			t.Run(obstacle+" "+user.Name, func(t *testing.T) {
				s, db := newLevel4Simulation(t, 4), makeNamedSpec("db", localMount)
				existing := constrainSpec(makeNamedSpec("existing"), "worker-0")
				user.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-2", "node.hostname!=worker-3"}}
				if memoryMiB := makeWorkerSpec(0).MemoryMib * 2 / 3; obstacle == "memory" {
					db.Task.MemoryMib, existing.Task.MemoryMib = memoryMiB, memoryMiB
				} else {
					db.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-0"}}
				}
				s.deployAndSettle(existing)
				s.deployAndSettle(constrainSpec(makeNamedSpec("web"), "worker-1"))
				s.deployServices(db, user)
				s.requireWorker("db", "worker-1")
				s.requireWorker(user.Name, "worker-1")
			})
		}
	}
}

func TestCapacityIsNotReservedOnAnExcludedWorker(t *testing.T) {
	db := makeNamedSpec("db", localMount)
	s := newFullSimulation(t, db)
	s.scaleService("db", 0)
	s.deployAndSettle(makeNamedSpec("other", localMount))
	db.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-0"}}
	s.removeServiceAndSettle("web")
	s.replaceService("other", db)
	reservations := s.fleet.store.Workers.Get(0).Reservations
	s.require(len(reservations) == 0, "worker-0 has the reservations %v, expected none", reservations)
}
