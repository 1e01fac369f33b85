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

// renameService replaces the service oldName by newName with mount, in one block. The image is newName too.
func (s *simulation) renameService(oldName, newName string, mount *api.Mount, constraints ...string) {
	renamed := makeDatabaseSpec(newName, 1, mount)
	renamed.Name, renamed.Placement = newName, &api.Placement{Constraints: constraints}
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, renamed)
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: oldName}))
	})
}

func TestRenamedServiceKeepsItsVolumeAndWaitsForTheOldWriter(t *testing.T) {
	for name, mount := range map[string]*api.Mount{"local": localMount, "bind": bindMount, "shared": sharedMount} {
		t.Run(name, func(t *testing.T) {
			s := newDatabaseSimulation(t, mount)
			backup := makeDatabaseSpec("backup", 1, mount)
			backup.Name = "backup"
			if mount == localMount {
				backup.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-0"}}
			}
			s.deployService(backup)
			s.runUntilSettled()
			s.requireAssigned(1, "backup")
			// Without a location, the scheduler passes over a paused worker.
			s.setAvailability("worker-0", pause)
			expectedWorker := uint32(0)
			if mount == sharedMount {
				expectedWorker = 2
			}
			for _, names := range [][2]string{{"db", "postgres"}, {"postgres", "db"}} {
				s.renameService(names[0], names[1], mount)
				s.require(len(s.listAssignedTasks(names[1])) == 0, "%s starts while %s is stopping", names[1], names[0])
				s.requireContains(s.listTasks(names[1])[0].GetMessage(), "has not stopped yet on worker")
				s.runUntilSettled()
				s.requireAssigned(expectedWorker, names[1])
			}
		})
	}
}

func TestConstraintsOverrideTheVolumeOfARemovedService(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.renameService("db", "postgres", localMount, "node.hostname==worker-2")
	s.requireAssigned(2, "postgres")
}
