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

func TestRenameWithAnotherProgramKeepsItsHostPathWithoutRemoval(t *testing.T) {
	s := newDatabaseSimulation(t, bindMount)
	s.deployAndSettle(makeNamedSpec("postgres", bindMount))
	s.removeServiceAndSettle("db")
	knownissue.ExpectFailure(t, "LOSS-25", s.checkTasks(s.listAssignedTasks("postgres")[0].GetWorker() == "worker-0", "postgres on worker-0"))
}

func TestExchangeOfVolumesWithANewImage(t *testing.T) {
	s, db := exchangeVolumesAndImages(t, "v2")
	knownissue.ExpectFailure(t, "TASK-37", s.checkTasks(db.GetUpdatedTasks() == 3, "three updated tasks of db"))
}

func TestHostPathOnARemovedWorkerBlocksNoSecondDatabase(t *testing.T) {
	s := newDatabaseSimulation(t, &api.Mount{Source: "first", Target: "/first"}, bindMount)
	s.removeServiceAndSettle("db")
	s.removeWorker("worker-0")
	s.deployAndSettle(makeRenamedSpec("db2", secondMount, bindMount))
	knownissue.ExpectFailure(t, "TASK-42", s.checkTasks(len(s.listAssignedTasks("db2")) == 1, "a task of db2"))
}
