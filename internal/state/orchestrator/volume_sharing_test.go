package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

var secondMount = &api.Mount{Source: "second", Target: "/second"}

func constrainSpec(service *api.ServiceSpec, worker string) *api.ServiceSpec {
	service.Placement = &api.Placement{Constraints: []string{"node.hostname==" + worker}}
	return service
}

func TestSharingDatabaseFollowsAConstrainedUserOfItsDeploy(t *testing.T) {
	for _, user := range []*api.ServiceSpec{makeNamedSpec("backup", readOnlyMount), makeJobSpec(localMount)} {
		s := newContainerSimulation(t, 3)
		s.deployServices(makeNamedSpec("db", localMount), constrainSpec(user, "worker-2"))
		s.requireWorker("db", "worker-2")
	}
}

func TestSharingOfAHostPathBlocksNoSecondDatabase(t *testing.T) {
	firstMount := &api.Mount{Source: "first", Target: "/first"}
	t.Run("running", func(t *testing.T) {
		s := newDatabaseSimulation(t, firstMount, bindMount)
		s.deployAndSettle(makeRenamedSpec("db2", secondMount, bindMount))
		s.requireWorker("db2", "worker-1")
	})
	t.Run("removed", func(t *testing.T) {
		s := newDatabaseSimulation(t, firstMount, bindMount)
		s.deployAndSettle(makeRenamedSpec("db2", secondMount))
		s.removeServiceAndSettle("db")
		for range 2 {
			s.removeServiceAndSettle("db2")
			s.deployAndSettle(makeRenamedSpec("db2", secondMount, bindMount))
			s.requireWorker("db2", "worker-1")
		}
	})
}

func TestSharingServicesReturnAfterAJob(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, sharedMount} {
		s := newContainerSimulation(t, 1)
		s.deployAndSettle(makeRenamedSpec("web", mount))
		if s.deployAndSettle(makeRenamedSpec("queue", mount)); mount == localMount {
			s.moveService("queue", "worker-0")
			s.runUntilSettled()
		}
		s.scaleService("web", 0)
		s.scaleService("queue", 0)
		s.runUntilSettled()
		s.deployAndSettle(makeJobSpec(mount))
		s.exitTask(s.requireWorker("job", "worker-0"), 0)
		for _, name := range []string{"web", "queue"} {
			s.scaleService(name, 1)
			s.requireWorker(name, "worker-0")
		}
	}
}

func TestSharingWithACompletedJobPreventsNoRollback(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployAndSettle(makeJobSpec(localMount))
	s.exitTask(s.requireWorker("job", "worker-0"), 0)
	s.deployAndSettle(makeDatabaseSpec("v1", 1, localMount))
	s.deployAndSettle(makeDatabaseSpec("v2", 1, secondMount))
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
		s.requireNoError(err)
	})
}

func TestSharingAfterAForcedRemovalWaitsForTheStopTimeOfTheOldTask(t *testing.T) {
	s, db, mount := newContainerSimulation(t, 3), makeRenamedSpec("db", bindMount), bindMount.CloneVT()
	db.Task.StopGracePeriodMs, mount.Scope = new(uint32(90_000)), api.MountScope_MOUNT_SCOPE_SHARED
	s.deployAndSettle(db)
	s.setWorkersDown(true, 0)
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0", Force: true})
		s.requireNoError(err)
	})
	s.replaceService("db", makeRenamedSpec("db2", mount))
	s.requirePending("db2", "if that machine is off")
	s.addWorkers(3, 1, func(_ int, worker *api.WorkerSpec) { worker.Name = "worker-0" })
	s.runFor(90)
	s.requirePending("db2", "the wait ends in")
	s.runFor(30)
	s.requireWorker("db2", "worker-1")
}

func TestSharingServiceStartsAfterItsRename(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployServices(makeRenamedSpec("web", localMount), makeRenamedSpec("queue", localMount))
	s.runUntilSettled()
	s.replaceService("queue", makeRenamedSpec("consumer", localMount))
	s.runUntilSettled()
	s.requireWorker("consumer", "worker-0")
}

// exchangeVolumesAndImages returns the service db after an update to image that exchanges its volume with that of another service.
func exchangeVolumesAndImages(t *testing.T, image string) (*simulation, *api.ServiceInfo) {
	s, otherMount := newContainerSimulation(t, 3), sharedMount.CloneVT()
	otherMount.Source += "-other"
	deployBoth := func(image string, first, second *api.Mount) {
		staging := makeDatabaseSpec(image, 3, second)
		staging.Name = "staging"
		s.deployServices(makeDatabaseSpec(image, 3, first), staging)
		s.runFor(120)
	}
	deployBoth("v1", sharedMount, otherMount)
	deployBoth(image, otherMount, sharedMount)
	return s, s.getService("db")
}

func TestExchangeWithAnUnpulledImageStopsOnlyItsBatch(t *testing.T) {
	s, _ := exchangeVolumesAndImages(t, "missing")
	for _, name := range []string{"db", "staging"} {
		s.require(s.getService(name).GetRunningTasks() >= 2, "%s has the tasks %v, expected two running ones", name, s.listTasks(name))
	}
}

func TestSharingWithABackupDoesNotEndTheWaitOfARename(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.deployAndSettle(makeNamedSpec("backup", readOnlyMount))
	s.deployAndSettle(makeNamedSpec("postgres", localMount))
	s.requirePending("postgres", "another service writes volume data")
}

func TestSharingReaderOfAGlobalWriterStaysWithItsCopy(t *testing.T) {
	s, agent := newContainerSimulation(t, 3), makeGlobalSpec("agent", "", localMount)
	agent.Placement = nil
	s.deployAndSettle(agent)
	s.deployAndSettle(makeNamedSpec("reader", readOnlyMount))
	s.deployAndSettle(constrainSpec(makeNamedSpec("writer", localMount), "worker-2"))
	s.requireWorker("reader", "worker-0")
}

func TestSharingServiceWithAnotherEnvironmentScalesUpAgain(t *testing.T) {
	s, sibling := newDatabaseSimulation(t, sharedMount), makeRenamedSpec("sibling", sharedMount)
	sibling.Task.Env = []string{"QUEUE=mail"}
	s.scaleService("db", 0)
	s.deployAndSettle(sibling)
	s.scaleService("db", 1)
	s.requireWorker("db", "worker-1")
}
