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
			backup := makeBackupSpec(1, mount)
			backup.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-0"}}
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

func makeBackupSpec(replicas uint32, mounts ...*api.Mount) *api.ServiceSpec {
	backup := makeDatabaseSpec("backup", replicas, mounts...)
	backup.Name = "backup"
	return backup
}

func TestServiceRunsWhereAnotherHasItsNamedVolume(t *testing.T) {
	perSlotMount := &api.Mount{Source: "data-{{.Task.Slot}}", Target: "/data"}
	for name, test := range map[string]struct {
		mount     *api.Mount
		placement *api.Placement
		expected  map[string]int
	}{
		"writable":      {localMount, nil, map[string]int{"worker-0": 1, "worker-1": 1}},
		"read-only":     {readOnlyMount, nil, map[string]int{"worker-0": 2}},
		"for each slot": {perSlotMount, nil, map[string]int{"worker-0": 1, "worker-1": 1}},
		"replica limit": {readOnlyMount, &api.Placement{MaxReplicasPerWorker: 1}, map[string]int{"worker-0": 1, "worker-1": 1}},
		"constraint":    {localMount, &api.Placement{Constraints: []string{"node.hostname==worker-2"}}, map[string]int{"worker-2": 2}},
		"bind":          {bindMount, nil, map[string]int{"worker-1": 1, "worker-2": 1}},
	} {
		for _, order := range []string{"together", "later", "scaled to zero"} {
			if order == "scaled to zero" && test.mount == bindMount {
				continue
			}
			t.Run(name+", "+order, func(t *testing.T) {
				s := newContainerSimulation(t, 3)
				db, backup := makeDatabaseSpec("v1", 1, test.mount), makeBackupSpec(2, test.mount)
				backup.Placement = test.placement
				if order != "together" {
					s.deployService(db)
					s.runUntilSettled()
				}
				if order == "scaled to zero" {
					db.Replicas = new(uint32(0))
				}
				s.runBlock(func(o *Orchestrator) {
					s.submitDeploy(o, db)
					s.submitDeploy(o, backup)
				})
				s.runUntilSettled()
				s.requireCounts(s.countTasksBy("backup", (*api.WorkerSpec).GetName), test.expected)
			})
		}
	}
}

func TestServiceWaitsForTheWorkerOfAnotherServicesVolume(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	s.deployService(makeBackupSpec(1, readOnlyMount))
	s.runFor(20)
	s.requireContains(s.listTasks("backup")[0].GetMessage(), "volume data is on worker worker-0, which is down")
	s.runBlock(func(o *Orchestrator) { o.SetWorkerUp(0) })
	s.requireCounts(s.countTasksBy("backup", (*api.WorkerSpec).GetName), map[string]int{"worker-0": 1})
}
