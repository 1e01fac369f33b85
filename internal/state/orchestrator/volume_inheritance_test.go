package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestRaiseToLevel3PinsAServiceThatIsScaledToZero(t *testing.T) {
	for _, state := range []string{"stopping", "stopped", "crashed"} {
		t.Run(state, func(t *testing.T) {
			s := newDatabaseSimulation(level2Reporter{t}, localMount)
			if state == "crashed" {
				s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.requireAssigned(0, "v1"), Exited: true, ExitCode: 1})
			}
			s.scaleService("db", 0)
			if state == "stopped" {
				s.runUntilSettled()
			}
			s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(3) })
			// Without a location, the scheduler passes over a paused worker.
			s.setAvailability("worker-0", pause)
			s.runUntilSettled()
			s.scaleService("db", 1)
			s.requirePlacement("1@0")
		})
	}
}

// renameDatabase replaces db by the service postgres with the same volume, in one block.
func (s *simulation) renameDatabase(constraints ...string) {
	renamed := makeDatabaseSpec("v2", 1, localMount)
	renamed.Name, renamed.Placement = "postgres", &api.Placement{Constraints: constraints}
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, renamed)
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "db"}))
	})
}

func TestRenamedServiceKeepsItsVolumeAndWaitsForTheOldWriter(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	backup := makeDatabaseSpec("backup", 1, localMount)
	backup.Name = "backup"
	s.deployService(backup)
	s.runUntilSettled()
	s.requireAssigned(1, "backup")

	s.renameDatabase()
	s.require(len(s.listAssignedTasks("postgres")) == 0, "postgres starts while db is stopping")
	s.requireContains(s.listTasks("postgres")[0].GetMessage(), "has not stopped yet on worker worker-0")
	s.setAvailability("worker-0", pause)
	s.runUntilSettled()
	s.requireAssigned(0, "v2")
}

func TestConstraintsOverrideTheVolumeOfARemovedService(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.renameDatabase("node.hostname==worker-2")
	s.requireAssigned(2, "v2")
}
