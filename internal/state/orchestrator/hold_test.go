package orchestrator

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// makeExclusiveSpec returns a service of which no two tasks fit on a worker.
func makeExclusiveSpec(image string, isGlobal bool) *api.ServiceSpec {
	return &api.ServiceSpec{Name: "web", Global: isGlobal, Task: &api.TaskSpec{
		Image: image, UnresolvedImage: true, CpuMillis: makeWorkerSpec(0).CpuMillis, Ports: []*api.Port{{Target: 80, Published: 80}},
	}}
}

// requireAssigned compares the images in a worker's assignment, and returns its newest task.
func (s *simulation) requireAssigned(workerIndex uint32, expected string) (newestID uint64) {
	s.t.Helper()
	assignment, _, _ := newReader(s.fleet).GetAssignment(workerIndex)
	var images []string
	for _, assigned := range assignment.Tasks {
		newestID = assigned.Id
		images = append(images, s.fleet.store.FindTask(newestID).Template.Spec.Image+strings.Repeat("(held)", store.CountIf(assigned.Held)))
	}
	s.require(strings.Join(images, " ") == expected, "worker %d has %v, expected %q", workerIndex, images, expected)
	return newestID
}

func (s *simulation) countEndpoints() int {
	return len(s.readAllPages(&api.Query{Kind: api.QueryKind_QUERY_KIND_ENDPOINTS}).Endpoints)
}

func TestOldContainerServesUntilTheNewImageIsPulled(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		s := newContainerSimulation(t, 1)
		s.deployService(makeExclusiveSpec("v1", isGlobal))
		s.runUntilSettled()
		s.deployService(makeExclusiveSpec("v2", isGlobal))
		heldID := s.requireAssigned(0, "v1 v2(held)")
		s.require(s.countEndpoints() == 1, "the old task is no endpoint during the pull")
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: heldID, Prepared: true})
		s.require(s.requireAssigned(0, "v2") == heldID, "the prepared task was replaced")
		s.runUntilSettled()
		s.require(s.getService("web").RolloutState == api.RolloutState_ROLLOUT_STATE_COMPLETED, "the service is %v", s.getService("web"))
	}
}

func TestFailedPullCostsNoReplica(t *testing.T) {
	for _, test := range []struct {
		nextImage, expected string
		isGlobal            bool
	}{{"v1", "v1", false}, {"v1", "v1", true}, {"v3", "v1 v3(held)", false}, {"v3", "v1 v3(held)", true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			s := newContainerSimulation(t, 1)
			s.deployService(makeExclusiveSpec("v1", test.isGlobal))
			s.runUntilSettled()
			oldID := s.requireAssigned(0, "v1")
			s.deployService(makeExclusiveSpec("missing", test.isGlobal))
			s.requireAssigned(0, "v1 missing(held)")
			// This covers several restarts.
			for range 100 {
				s.runStep(250)
			}
			s.requireContains(s.getService("web").RolloutMessage, "manifest unknown")
			s.deployService(makeExclusiveSpec(test.nextImage, test.isGlobal))
			s.requireAssigned(0, test.expected)
			s.require(s.fleet.store.FindTask(oldID).IsServing(), "the old task has stopped")
			s.runUntilSettled()
			s.requireAssigned(0, test.nextImage)
		})
	}
}

func TestUpdateOntoAnotherWorkerPullsFirstAndStaysStopFirst(t *testing.T) {
	s := newContainerSimulation(t, 2)
	deployOnWorker := func(image, worker string) {
		service := makeExclusiveSpec(image, false)
		service.Placement = &api.Placement{Constraints: []string{"node.hostname==" + worker}}
		s.deployService(service)
	}
	deployOnWorker("v1", "worker-0")
	s.runUntilSettled()
	deployOnWorker("v2", "worker-1")
	oldID, heldID := s.requireAssigned(0, "v1"), s.requireAssigned(1, "v2(held)")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: heldID, Prepared: true})
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: heldID, Prepared: true})
	s.requireAssigned(0, "")
	s.requireAssigned(1, "v2(held)")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: oldID, Exited: true})
	s.require(s.requireAssigned(1, "v2") == heldID, "the prepared task was replaced")
}

func TestLevel2UpdateOntoAnotherWorkerStaysStopFirst(t *testing.T) {
	s := newContainerSimulation(level2Reporter{t}, 2)
	for index, image := range []string{"v1", "v2"} {
		s.runUntilSettled()
		service := makeExclusiveSpec(image, false)
		service.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-" + strconv.Itoa(index)}}
		s.deployService(service)
	}
	oldID, heldID := s.requireAssigned(0, "v1"), s.requireAssigned(1, "v2(held)")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: heldID, Prepared: true})
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: heldID, Exited: true})
	s.requireAssigned(0, "")
	s.requireAssigned(1, "")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: oldID, Exited: true})
	s.requireAssigned(1, "v2")
}

func TestNewRegistryCredentialsReplaceNoTask(t *testing.T) {
	s, service := newContainerSimulation(t, 2), makeExclusiveSpec("v1", false)
	s.secretVersions["login"], service.Task.Secrets = 1, []*api.SecretReference{{Name: "login", RegistryCredentials: true}}
	s.deployService(service)
	s.runUntilSettled()
	changes := s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), "login", 2, nil) }).TaskChanges
	changes = slices.Concat(changes, s.runUntilSettled())
	s.require(len(changes) == 0 && s.getService("web").UpdatedTasks == 1, "the changes are %v, and the service is %v", changes, s.getService("web"))
	addedID := s.scaleService("web", 2).TaskChanges[0].TaskID
	s.require(newReader(s.fleet).WorkerUsesSecret(store.GetWorkerIndex(addedID), "login", 2, nil), "a new task gets the old credentials")
}

// The holds use up each block's budget before the three pending replicas are placed.
func TestHoldsBesideMissingReplicasAreNotRepeatedWithoutEnd(t *testing.T) {
	s, service := newSimulation(t), makeServiceSpec("web", "v1", 11)
	s.addWorkers(0, 6, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	service.Task.UnresolvedImage, service.Task.CpuMillis, service.Update = true, 4000, &api.UpdatePolicy{Parallelism: new(uint32(0))}
	service.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-0"}}
	s.deployService(service)
	s.runUntilSettled()
	s.budget, service.Task.Image, service.Placement = &tinyBudget, "v2", &api.Placement{MaxReplicasPerWorker: 2}
	s.deployService(service)
	s.runUntilSettled()
	s.requireCounts(s.countImages(), map[string]int{"v2": 11})
}

func TestHoldsYieldCapacityToMissingReplicas(t *testing.T) {
	s := newContainerSimulation(t, 2)
	// Two jobs reserve all CPU of worker-0. The exit of the first frees enough for one task of db.
	var exits []*statepb.TaskStatusUpdate
	targetConstraints := []string{"node.hostname==worker-0"}
	for index, cpuMillis := range []uint32{100, makeWorkerSpec(0).CpuMillis - 100} {
		job := makeDatabaseSpec("job", 1)
		job.Name, job.Task.CpuMillis = fmt.Sprintf("job-%d", index), cpuMillis
		job.Placement = &api.Placement{Constraints: targetConstraints}
		job.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
		s.deployService(job)
		exits = append(exits, &statepb.TaskStatusUpdate{TaskId: s.listTasks(job.Name)[0].GetId(), Exited: true})
	}
	previous := makeDatabaseSpec("v1", 8)
	previous.Placement = &api.Placement{MaxReplicasPerWorker: 4}
	s.deployService(previous)
	s.runUntilSettled()

	next := makeDatabaseSpec("v2", 8)
	next.Placement = &api.Placement{Constraints: targetConstraints, MaxReplicasPerWorker: 2}
	next.Update = &api.UpdatePolicy{Parallelism: new(uint32(3)), ProgressDeadlineMs: 3000}
	s.deployService(next)
	for _, exit := range exits {
		s.applyStatusUpdates(append(s.listStatusUpdates(), exit)...)
	}
	s.runUntilSettled()
	s.requireAssigned(0, "v2 v2")
	s.requireAssigned(1, "v1 v1 v1 v1")
}
