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

func TestScaleUpBeforeTheTakeoverOfASharedVolume(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.scaleService("db", 0)
	s.deployService(makeRenamedSpec("receiver", sharedMount))
	s.scaleService("db", 1)
	s.runFor(30)
	knownissue.ExpectFailure(t, "LOSS-28", s.checkTasks(len(s.listAssignedTasks("receiver")) == 0, "no task of receiver"))
}
