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

func TestRenameWithAnotherProgramKeepsItsHostPathWithoutRemoval(t *testing.T) {
	s := newDatabaseSimulation(t, bindMount)
	s.deployAndSettle(makeNamedSpec("postgres", bindMount))
	s.removeServiceAndSettle("db")
	knownissue.ExpectFailure(t, "LOSS-25", s.checkTasks(s.listAssignedTasks("postgres")[0].GetWorker() == "worker-0", "postgres on worker-0"))
}

func TestHostPathOnARemovedWorkerBlocksNoSecondDatabase(t *testing.T) {
	s := newDatabaseSimulation(t, &api.Mount{Source: "first", Target: "/first"}, bindMount)
	s.removeServiceAndSettle("db")
	s.removeWorker("worker-0")
	s.deployAndSettle(makeRenamedSpec("db2", secondMount, bindMount))
	knownissue.ExpectFailure(t, "TASK-42", s.checkTasks(len(s.listAssignedTasks("db2")) == 1, "a task of db2"))
}

func TestBackupWithASecondVolumeThatPrecedesItsDatabase(t *testing.T) {
	s, db := newLevel4Simulation(t, 3), makeNamedSpec("db", localMount)
	db.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-2"}}
	s.deployAndSettle(makeNamedSpec("backup", readOnlyMount, &api.Mount{Source: "archive", Target: "/archive"}))
	s.deployAndSettle(db)
	tasks := s.listAssignedTasks("backup")
	knownissue.ExpectFailure(t, "LOSS-31", s.checkTasks(len(tasks) == 0 || tasks[0].GetWorker() == "worker-2", "backup pending or on worker-2"))
}

func TestRenameStartsBesideTheHostPathOfARemovedSibling(t *testing.T) {
	s := newDatabaseSimulation(t, bindMount)
	s.deployAndSettle(constrainSpec(addArgument(makeRenamedSpec("queue", bindMount)), "worker-1"))
	s.removeServiceAndSettle("db")
	s.removeServiceAndSettle("queue")
	s.deployAndSettle(makeRenamedSpec("database", bindMount))
	knownissue.ExpectFailure(t, "TASK-56", s.checkTasks(len(s.listAssignedTasks("database")) == 1, "a task of database"))
}

func TestSecondReplicaOfABackupFindsItsDatabase(t *testing.T) {
	s, backup := newDatabaseSimulation(t, localMount), makeNamedSpec("backup", readOnlyMount)
	backup.Replicas = new(uint32(2))
	s.deployAndSettle(backup)
	tasks := s.listAssignedTasks("backup")
	knownissue.ExpectFailure(t, "TASK-71", s.checkTasks(tasks[len(tasks)-1].GetWorker() == tasks[0].GetWorker(), "no task of backup on a second worker"))
}

func TestMoveWithoutAWriterBesideAPausedUpdatePermitsItsRollback(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.deployAndSettle(makeNamedSpec("batch", bindMount))
	s.deployAndSettle(constrainSpec(makeDatabaseSpec("v1", 3, bindMount), "worker-1"))
	s.requireWorker("batch", "worker-0")
	s.deployService(constrainSpec(makeDatabaseSpec("crash", 3), "worker-1"))
	s.runFor(30)
	s.moveService("batch", "worker-1")
	s.runFor(30)
	var violation error
	s.runBlock(func(o *Orchestrator) {
		_, violation = o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "db"}, s.resolveSecret)
	})
	knownissue.ExpectFailure(t, "TASK-70", violation)
}
