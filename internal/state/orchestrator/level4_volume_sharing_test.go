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
		s := newLevel4Simulation(t, 3)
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
		s := newLevel4Simulation(t, 1)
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
	s := newLevel4Simulation(t, 3)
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
	s, db, mount := newLevel4Simulation(t, 3), makeRenamedSpec("db", bindMount), bindMount.CloneVT()
	db.Task.StopGracePeriodMs, mount.Scope = new(uint32(90_000)), api.MountScope_MOUNT_SCOPE_SHARED
	s.deployAndSettle(db)
	removed := s.fleet.store.Workers.Get(0)
	s.setWorkersDown(true, 0)
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0", Force: true})
		s.requireNoError(err)
	})
	s.replaceService("db", makeRenamedSpec("db2", mount))
	s.requirePending("db2", "if that machine is off")
	s.addWorkers(3, 1, func(_ int, worker *api.WorkerSpec) { worker.Name = "worker-0" })
	s.runBlock(func(o *Orchestrator) { confirmStop(o, removed) })
	s.runFor(90)
	s.requirePending("db2", "the wait ends in")
	s.runFor(30)
	s.requireWorker("db2", "worker-1")
}

func TestSharingServiceStartsAfterItsRename(t *testing.T) {
	s := newLevel4Simulation(t, 1)
	s.deployServices(makeRenamedSpec("web", localMount), makeRenamedSpec("queue", localMount))
	s.runUntilSettled()
	s.replaceService("queue", makeRenamedSpec("consumer", localMount))
	s.runUntilSettled()
	s.requireWorker("consumer", "worker-0")
}

// exchangeVolumesAndImages returns the service db after an update to image that exchanges its volume with that of another service.
func exchangeVolumesAndImages(t *testing.T, image string) (*simulation, *api.ServiceInfo) {
	s, otherMount := newLevel4Simulation(t, 3), sharedMount.CloneVT()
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
	s, agent := newLevel4Simulation(t, 3), makeGlobalSpec("agent", "", localMount)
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

// newSharingSimulation returns web and queue, which have one program and write the same copy on worker-0, and an empty worker-1.
func newSharingSimulation(t *testing.T) *simulation {
	s := newLevel4Simulation(t, 2)
	s.deployServices(constrainSpec(makeRenamedSpec("web", localMount), "worker-0"), constrainSpec(makeRenamedSpec("queue", localMount), "worker-0"))
	s.runUntilSettled()
	s.deployServices(makeRenamedSpec("web", localMount), makeRenamedSpec("queue", localMount))
	s.runUntilSettled()
	return s
}

func TestSharingServiceReturnsToItsVolume(t *testing.T) {
	t.Run("reverted rename", func(t *testing.T) {
		s := newSharingSimulation(t)
		for _, names := range [][2]string{{"queue", "consumer"}, {"consumer", "queue"}, {"queue", "consumer"}} {
			s.replaceService(names[0], makeRenamedSpec(names[1], localMount))
			s.runUntilSettled()
			s.requireWorker(names[1], "worker-0")
		}
	})
	t.Run("removal and job", func(t *testing.T) {
		s := newSharingSimulation(t)
		s.removeServiceAndSettle("queue")
		s.completeJob(makeJobSpec(localMount))
		s.removeServiceAndSettle("job")
		s.deployAndSettle(makeRenamedSpec("queue", localMount))
		s.requireWorker("queue", "worker-0")
	})
	t.Run("rename with a job", func(t *testing.T) {
		s := newSharingSimulation(t)
		s.runBlock(func(o *Orchestrator) {
			s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "queue"}))
			s.submitDeploy(o, constrainSpec(makeJobSpec(localMount), "worker-0"))
			s.submitDeploy(o, makeRenamedSpec("consumer", localMount))
		})
		s.runUntilSettled()
		s.requireWorker("consumer", "worker-0")
	})
	t.Run("takeover by another program", func(t *testing.T) {
		s := newSharingSimulation(t)
		s.scaleService("queue", 0)
		s.deployAndSettle(makeNamedSpec("other", localMount))
		s.scaleService("queue", 1)
		s.requireWorker("queue", "worker-0")
	})
	t.Run("alternating scaling", func(t *testing.T) {
		s := newSharingSimulation(t)
		for _, name := range []string{"queue", "web", "queue"} {
			for _, replicas := range []uint32{2, 1} {
				s.scaleService(name, replicas)
				s.runUntilSettled()
				s.require(s.getService(name).GetRunningTasks() == replicas, "%s has the tasks %v, expected %d running", name, s.listTasks(name), replicas)
			}
		}
	})
}

func TestSharingOfAHostPathYieldsToTheNamedVolume(t *testing.T) {
	firstMount := &api.Mount{Source: "first", Target: "/first"}
	t.Run("rename", func(t *testing.T) {
		s := newDatabaseSimulation(t, bindMount, firstMount)
		s.deployAndSettle(makeRenamedSpec("db2", bindMount, secondMount))
		s.removeServiceAndSettle("db")
		s.replaceService("db2", makeRenamedSpec("db3", bindMount, secondMount))
		s.runUntilSettled()
		s.requireWorker("db3", "worker-1")
	})
	t.Run("second job", func(t *testing.T) {
		s := newDatabaseSimulation(t, firstMount)
		s.deployAndSettle(makeRenamedSpec("db2", secondMount))
		first, second := makeJobSpec(firstMount), makeJobSpec(secondMount)
		second.Name = "job2"
		for _, job := range []*api.ServiceSpec{first, second} {
			job.Task.Container.Mounts = append(job.Task.Container.Mounts, bindMount)
		}
		s.completeJob(first)
		s.deployAndSettle(second)
		s.requireWorker("job2", "worker-1")
	})
}

func TestScaleUpBesideAPausedUpdateTakesNoSharedVolumeOver(t *testing.T) {
	s, batch := newLevel4Simulation(t, 3), makeNamedSpec("batch", sharedMount)
	batch.Replicas = new(uint32(2))
	s.deployServices(makeDatabaseSpec("v1", 3, sharedMount), batch)
	s.runUntilSettled()
	writers := s.listAssignedTasks("db")
	s.deployService(makeDatabaseSpec("v2", 3))
	s.scaleService("batch", 3)
	s.require(len(s.listAssignedTasks("batch")) == 3 && !s.fleet.store.FindTask(writers[2].GetId()).IsStopping(), "the tasks are %v, expected 6 writers", s.listTasks(""))
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
		s.requireNoError(err)
	})
}

func TestMoveBeforeThePreviousWriterStopsIsATakeover(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.deployServices(makeDatabaseSpec("v2", 1), makeNamedSpec("receiver", localMount))
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "receiver", Slot: 1, Worker: "worker-0"}))
	})
	s.runFor(30)
	s.requireWorker("receiver", "worker-0")
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, "is being transferred")
	})
}

func TestMoveBesideAPausedUpdateTakesNoVolumeOver(t *testing.T) {
	for index, worker := range []string{"worker-1", "worker-0"} {
		s, batch := newLevel4Simulation(t, 2), makeNamedSpec("batch", bindMount)
		batch.Replicas = new(uint32(2))
		s.deployAndSettle(batch)
		s.deployAndSettle(constrainSpec(makeDatabaseSpec("v1", 3, bindMount), worker))
		s.requireSlotWorkers("batch", "worker-0", "worker-1")
		s.deployService(constrainSpec(makeDatabaseSpec("crash", 3), worker))
		s.runFor(30)
		s.runBlock(func(o *Orchestrator) {
			s.requireNoError(o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "batch", Slot: uint32(index + 1), Worker: worker}))
		})
		s.runFor(30)
		s.requireSlotWorkers("batch", worker, worker)
		s.runBlock(func(o *Orchestrator) {
			_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
			s.requireNoError(err)
		})
		s.runUntilSettled()
		s.requireSlotWorkers("db", worker, worker, worker)
	}
}
