package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

// makeRenamedSpec returns a service with name and the program of the database of newDatabaseSimulation.
func makeRenamedSpec(name string, mounts ...*api.Mount) *api.ServiceSpec {
	service := makeDatabaseSpec("v1", 1, mounts...)
	service.Name = name
	return service
}

// deployServices applies one command with all services, as the deploy of a stack does.
func (s *simulation) deployServices(services ...*api.ServiceSpec) {
	s.runBlock(func(o *Orchestrator) {
		commandID := s.nextCommandID()
		for _, service := range services {
			_, err := o.DeployService(commandID, &api.DeployService{Spec: service}, s.resolveSecret)
			s.requireNoError(err)
		}
	})
}

func TestManualRollbackDoesNotUndoAVolumeTransfer(t *testing.T) {
	for _, seconds := range []int{0, 30} {
		s := newDatabaseSimulation(t, localMount)
		s.deployServices(makeDatabaseSpec("v2", 1), makeNamedSpec("receiver", localMount))
		s.runFor(seconds)
		s.runBlock(func(o *Orchestrator) {
			_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
			s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `volume data is being transferred to service "receiver"`)
			s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "receiver"}))
			_, err = o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
			s.requireNoError(err)
		})
		s.runUntilSettled()
		s.requireAssigned(0, "v1")
	}
}

func TestScaleUpDoesNotUndoAVolumeTransfer(t *testing.T) {
	t.Run("before the takeover", func(t *testing.T) {
		s := newDatabaseSimulation(t, localMount)
		s.scaleService("db", 0)
		s.deployService(makeRenamedSpec("receiver", localMount))
		s.scaleService("db", 1)
		s.runFor(30)
		s.requireWorker("db", "worker-0")
		s.requirePending("receiver", "another service writes volume data")
	})
	for _, mount := range []*api.Mount{localMount, sharedMount} {
		t.Run("after the takeover of "+mount.Source, func(t *testing.T) {
			s := newDatabaseSimulation(t, mount)
			s.scaleService("db", 0)
			s.deployAndSettle(makeRenamedSpec("receiver", mount))
			s.scaleService("db", 1)
			s.requirePending("db", "another service writes volume")
			s.scaleService("receiver", 0)
			s.requirePending("db", "has not stopped yet")
			s.runUntilSettled()
			s.requireWorker("db", "worker-0")
		})
	}
}

func TestEarlierRevisionDoesNotReturnToATransferredVolume(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, sharedMount} {
		t.Run(mount.Source, func(t *testing.T) {
			s, receiver := newLevel4Simulation(t, 1), makeNamedSpec("receiver", mount)
			receiver.Restart = &api.RestartPolicy{DelayMs: new(uint32(5000))}
			s.deployAndSettle(makeDatabaseSpec("v1", 1, mount))
			s.deployServices(makeDatabaseSpec("missing", 1), receiver)
			s.runFor(10)
			s.exitTask(s.requireWorker("db", "worker-0"), 1)
			s.runFor(30)
			s.exitTask(s.requireWorker("receiver", "worker-0"), 1)
			s.scaleService("db", 2)
			s.runFor(30)
			s.requireWorker("receiver", "worker-0")
			for _, info := range s.listAssignedTasks("db") {
				s.require(info.GetImage() != "v1", "task {%v} writes the volume of the receiver", info)
			}
			s.removeServiceAndSettle("receiver")
			s.require(s.listAssignedTasks("db")[0].GetImage() == "v1", "db has the tasks %v, expected v1", s.listTasks("db"))
		})
	}
}

func TestFormerWriterWaitsAfterARestartAsAReader(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.deployServices(makeDatabaseSpec("v1", 1, readOnlyMount), makeNamedSpec("other", localMount))
	s.runUntilSettled()
	s.deployAndSettle(makeDatabaseSpec("v2", 1, readOnlyMount))
	writer := s.requireWorker("other", "worker-0")
	s.deployServices(makeDatabaseSpec("v3", 1, localMount), makeNamedSpec("other", readOnlyMount))
	for s.fleet.store.FindTask(writer.ID) != nil {
		for _, info := range s.listAssignedTasks("db") {
			s.require(info.GetImage() != "v3" || s.fleet.store.FindTask(info.GetId()).Held, "task {%v} starts beside the writer", info)
		}
		s.runStep(1000)
	}
	s.runUntilSettled()
	s.require(s.getService("db").GetUpdatedTasks() == 1, "db is %v, expected an updated task", s.getService("db"))
}

func TestRenameWithoutRemovalWaitsForTheOldService(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		s := newDatabaseSimulation(t, mount)
		s.deployAndSettle(makeRenamedSpec("postgres", mount))
		s.requirePending("postgres", "another service writes volume "+mount.Source)
		s.removeServiceAndSettle("db")
		s.requireWorker("postgres", "worker-0")

		s.deployAndSettle(makeRenamedSpec("second", mount))
		s.moveService("second", "worker-1")
		s.requireWorker("second", "worker-1")
		third := makeRenamedSpec("third", mount)
		third.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-2"}}
		s.deployService(third)
		s.requireWorker("third", "worker-2")
	}
}

func TestServicesOfOneDeployKeepTheirOwnCopies(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	for range 2 {
		s.deployServices(makeRenamedSpec("db", localMount), makeRenamedSpec("db2", localMount))
		s.runUntilSettled()
		s.requireWorker("db", "worker-0")
		s.requireWorker("db2", "worker-1")
		s.removeServiceAndSettle("db")
		s.removeServiceAndSettle("db2")
	}
}

func TestRenameToANameWithAnotherCopyWaitsForASelection(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	s.deployServices(makeRenamedSpec("db", localMount), makeRenamedSpec("db2", localMount))
	s.runUntilSettled()
	s.removeServiceAndSettle("db2")
	s.replaceService("db", makeRenamedSpec("db2", localMount))
	s.runUntilSettled()
	s.requirePending("db2", "different copies")
	s.moveService("db2", "worker-0")
	s.requireWorker("db2", "worker-0")
}

func TestRenameToAnEarlierNameKeepsTheFirstSlot(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	for _, replicas := range []uint32{2, 1} {
		s.scaleService("db", replicas)
		s.runUntilSettled()
	}
	for _, names := range [][2]string{{"db", "db2"}, {"db2", "db3"}, {"db3", "db"}} {
		s.replaceService(names[0], makeRenamedSpec(names[1], localMount))
		s.runUntilSettled()
		s.requireWorker(names[1], "worker-0")
	}
}

func TestRenameThatAddsAMountKeepsItsHostPath(t *testing.T) {
	s := newDatabaseSimulation(t, bindMount)
	s.deployAndSettle(makeJobSpec(localMount))
	s.exitTask(s.requireWorker("job", "worker-1"), 0)
	s.replaceService("db", makeRenamedSpec("db2", bindMount, &api.Mount{Source: "data", Target: "/seed", ReadOnly: true}))
	s.runUntilSettled()
	s.requirePending("db2", "its local volumes are on two workers")
}

func TestHostPathOfARemovedServiceBlocksNoOtherProgram(t *testing.T) {
	t.Run("several copies", func(t *testing.T) {
		s, agent := newLevel4Simulation(t, 3), makeGlobalSpec("agent", "", bindMount)
		agent.Placement = nil
		s.deployAndSettle(agent)
		s.removeServiceAndSettle("agent")
		s.deployService(makeNamedSpec("web", bindMount))
		s.requireWorker("web", "worker-0")
	})
	t.Run("removed worker", func(t *testing.T) {
		s := newDatabaseSimulation(t, bindMount)
		s.removeServiceAndSettle("db")
		s.removeWorker("worker-0")
		s.deployServices(makeNamedSpec("web", bindMount), makeRenamedSpec("db2", bindMount))
		s.requireWorker("web", "worker-1")
		s.requirePending("db2", "has been removed")
	})
}

func TestBackupAndJobFollowAConstrainedDatabaseOfTheSameDeploy(t *testing.T) {
	s, db := newLevel4Simulation(t, 3), makeNamedSpec("db", localMount)
	db.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-2"}}
	s.deployServices(makeNamedSpec("backup", readOnlyMount), makeJobSpec(localMount), db)
	for _, name := range []string{"backup", "job", "db"} {
		s.requireWorker(name, "worker-2")
	}
}

func TestChangeOfScopeDoesNotEndTheWaitAfterAForcedRemoval(t *testing.T) {
	s, mount := newDatabaseSimulation(t, bindMount), bindMount.CloneVT()
	mount.Scope = api.MountScope_MOUNT_SCOPE_SHARED
	s.removeWorker("worker-0")
	s.deployService(makeDatabaseSpec("v1", 1, mount))
	s.requirePending("db", "a task on the removed worker worker-0 may still write")
	s.runFor(30)
	s.requireWorker("db", "worker-1")
}

func TestOnlyTaskOfAGlobalServiceMovesStopFirst(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	s.deployAndSettle(makeGlobalSpec("db", "worker-1", sharedMount))
	for _, worker := range []string{"worker-2", "worker-0", "worker-1"} {
		s.deployService(makeGlobalSpec("db", worker, sharedMount))
		s.requirePending("db", "has not stopped yet")
		s.runUntilSettled()
		s.requireWorker("db", worker)
	}
}

func TestLostTaskOfARemovedReplicaDoesNotBlockItsSharedVolume(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	s.deployAndSettle(makeDatabaseSpec("v1", 3, sharedMount))
	s.setWorkersDown(true, 2)
	s.scaleService("db", 2)
	s.requirePlacement("1@0 2@1")
	s.deployService(makeNamedSpec("web", sharedMount))
	s.requireWorker("web", "worker-0")
}

func TestNextTaskOfABackupFollowsItsMovedDatabase(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.deployAndSettle(makeNamedSpec("backup", readOnlyMount))
	s.moveService("db", "worker-2")
	s.exitTask(s.requireWorker("backup", "worker-0"), 0)
	s.runFor(30)
	s.requireWorker("backup", "worker-2")
}

func TestRollbackBeforeTheReceiverOfPerSlotVolumesHasSlots(t *testing.T) {
	s, mount := newDatabaseSimulation(t), &api.Mount{Source: "data-{{.Task.Slot}}", Target: "/data", VolumeDriver: "nfs"}
	s.scaleService("db", 2)
	s.runUntilSettled()
	s.scaleService("db", 1)
	s.deployAndSettle(makeDatabaseSpec("v1", 1, mount))
	s.requirePlacement("2@1")
	var err error
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, makeDatabaseSpec("v2", 1))
		s.submitDeploy(o, makeNamedSpec("receiver", mount))
		_, err = o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
	})
	s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `volume data-2 is being transferred to service "receiver"`)
}

func TestRenameWithAnotherProgramAndWithoutRemoval(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.deployAndSettle(makeNamedSpec("postgres", localMount))
	s.requirePending("postgres", "another service writes volume data on worker worker-0")
	s.removeServiceAndSettle("db")
	s.requireWorker("postgres", "worker-0")

	s.deployAndSettle(makeNamedSpec("moved", localMount))
	s.moveService("moved", "worker-0")
	s.requireWorker("moved", "worker-0")
	constrained := makeNamedSpec("constrained", localMount)
	constrained.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-0"}}
	s.deployService(constrained)
	s.requireWorker("constrained", "worker-0")
}

func TestBackupThatPrecedesItsConstrainedDatabase(t *testing.T) {
	s, db := newLevel4Simulation(t, 3), makeNamedSpec("db", localMount)
	db.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-2"}}
	s.deployAndSettle(makeNamedSpec("backup", readOnlyMount))
	s.deployAndSettle(db)
	s.requireWorker("backup", "worker-2")
}

func TestScaleUpBeforeTheTakeoverOfASharedVolume(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.scaleService("db", 0)
	s.deployService(makeRenamedSpec("receiver", sharedMount))
	s.scaleService("db", 1)
	s.runFor(30)
	s.requirePending("receiver", "another service writes volume")
	s.removeServiceAndSettle("db")
	s.requireWorker("receiver", "worker-0")
}
