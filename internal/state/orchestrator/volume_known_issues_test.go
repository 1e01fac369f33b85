package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func (s *simulation) checkTasks(isExpected bool, expected string) error {
	if isExpected {
		return nil
	}
	return fmt.Errorf("the tasks are %v, expected %s", s.listTasks(""), expected)
}

func TestRenameWithAnotherProgramAndWithoutRemoval(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.deployAndSettle(makeNamedSpec("postgres", localMount))
	s.removeServiceAndSettle("db")
	knownissue.ExpectFailure(t, "LOSS-25", s.checkTasks(s.listAssignedTasks("postgres")[0].GetWorker() == "worker-0", "postgres on worker-0"))
}

func TestBackupThatPrecedesItsConstrainedDatabase(t *testing.T) {
	s, db := newContainerSimulation(t, 3), makeNamedSpec("db", localMount)
	db.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-2"}}
	s.deployAndSettle(makeNamedSpec("backup", readOnlyMount))
	s.deployAndSettle(db)
	knownissue.ExpectFailure(t, "LOSS-31", s.checkTasks(s.listAssignedTasks("backup")[0].GetWorker() == "worker-2", "backup on worker-2"))
}

func TestExchangeOfVolumesWithTwoReplicas(t *testing.T) {
	s, otherMount := newContainerSimulation(t, 3), sharedMount.CloneVT()
	otherMount.Source += "-other"
	for _, mounts := range [][2]*api.Mount{{sharedMount, otherMount}, {otherMount, sharedMount}} {
		staging := makeDatabaseSpec("staging", 2, mounts[1])
		staging.Name = "staging"
		s.deployServices(makeDatabaseSpec("v1", 2, mounts[0]), staging)
		s.runFor(120)
	}
	knownissue.ExpectFailure(t, "TASK-37", s.checkTasks(s.getService("db").GetUpdatedTasks() == 2, "two updated tasks of db"))
}

func TestGlobalSlotKeepsItsMemoryInTheRestartDelay(t *testing.T) {
	s := newContainerSimulation(t, 1)
	for _, service := range []*api.ServiceSpec{makeGlobalSpec("db", "worker-0", localMount), makeNamedSpec("web")} {
		service.Task.MemoryMib = makeWorkerSpec(0).MemoryMib - 1
		s.deployAndSettle(service)
	}
	s.exitTask(s.requireWorker("db", "worker-0"), 1)
	s.runFor(30)
	knownissue.ExpectFailure(t, "TASK-38", s.checkTasks(len(s.listAssignedTasks("db")) == 1, "a task of db"))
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
	knownissue.ExpectFailure(t, "LOSS-28", s.checkTasks(err != nil, "a rejection of the rollback"))
}
