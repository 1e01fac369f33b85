package orchestrator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func makeDatabaseSpec(image string, replicas uint32, mounts ...*api.Mount) *api.ServiceSpec {
	service := makeServiceSpec("db", image, replicas)
	service.Task.UnresolvedImage, service.Task.Container = true, &api.ContainerSpec{Mounts: mounts}
	return service
}

// newDatabaseSimulation runs one replica of db on worker-0, of three workers.
func newDatabaseSimulation(t reporter, mounts ...*api.Mount) *simulation {
	s := newLevel4Simulation(t, 3)
	s.deployService(makeDatabaseSpec("v1", 1, mounts...))
	s.runUntilSettled()
	s.requireAssigned(0, "v1")
	return s
}

func (s *simulation) runFor(seconds int) (changes []TaskChange) {
	for range seconds {
		changes = append(changes, s.runStep(1000).TaskChanges...)
	}
	return changes
}

// requirePlacement compares the slots and workers of the assigned tasks of db, in the form "1@0 2@1".
func (s *simulation) requirePlacement(expected string) {
	s.t.Helper()
	var actual []string
	for _, info := range s.listAssignedTasks("db") {
		actual = append(actual, fmt.Sprintf("%d@%s", info.GetSlot(), strings.TrimPrefix(info.GetWorker(), "worker-")))
	}
	s.require(strings.Join(actual, " ") == expected, "the tasks are %v, expected %q", actual, expected)
}

// requireWaiting checks that service ps and the alert's count show the wait of the first task of db.
func (s *simulation) requireWaiting(expected string) {
	s.t.Helper()
	s.requireContains(s.listTasks("db")[0].GetMessage(), expected)
	count := newReader(s.fleet).Summarize().GetTasksAwaitingData()
	s.require(count == 1, "%d tasks await data, expected 1", count)
}

func (s *simulation) moveTask(worker string) (err error) {
	s.runBlock(func(o *Orchestrator) {
		err = o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "db", Slot: 1, Worker: worker})
	})
	return err
}

func (s *simulation) removeWorker(name string) {
	s.runBlock(func(o *Orchestrator) {
		w, err := o.store.FindWorkerByName(name)
		s.requireNoError(err)
		_, err = o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: name, Force: !w.Down})
		s.requireNoError(err)
		confirmStop(o, w)
	})
}

func TestMountScopeFollowsFromTheMount(t *testing.T) {
	const local, shared, disposable = api.MountScope_MOUNT_SCOPE_LOCAL, api.MountScope_MOUNT_SCOPE_SHARED,
		api.MountScope_MOUNT_SCOPE_DISPOSABLE
	const bind = api.MountType_MOUNT_TYPE_BIND
	makeOptions := func(fileSystem, device string) []*api.Label {
		return []*api.Label{{Key: "device", Value: device}, {Key: "type", Value: fileSystem}}
	}
	for mount, expected := range map[*api.Mount]api.MountScope{
		localMount: local, readOnlyMount: local, bindMount: local, sharedMount: shared,
		{Source: "data", External: true}:                                local,
		{Source: "data", VolumeDriver: "local-persist"}:                 local,
		{Source: "data-{{.Task.Slot}}"}:                                 local,
		{Source: "data", VolumeOptions: makeOptions("none", "/srv")}:    local,
		{Source: "data", VolumeOptions: makeOptions("nfs", ":/export")}: shared,
		{VolumeOptions: makeOptions("nfs", ":/export")}:                 shared,
		{Source: "data", VolumeOptions: makeOptions("tmpfs", "tmpfs")}:  disposable,
		{Source: "data-{{.Task.ID}}"}:                                   disposable,
		{Target: "/anonymous"}:                                          disposable,
		{Type: bind, Source: "/etc/localtime", ReadOnly: true}:          disposable,
		{Type: bind, Source: "/var/run/docker.sock"}:                    disposable,
		{Type: bind, Source: "/mnt/nfs", Scope: shared}:                 shared,
		{Type: api.MountType_MOUNT_TYPE_TMPFS}:                          disposable,
	} {
		if actual := mount.ResolveScope(); actual != expected {
			t.Errorf("the scope of {%v} is %s, expected %s", mount, actual, expected)
		}
	}
}

func TestDrainLeavesATaskWithItsLocalVolume(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	changes := slices.Concat(s.setAvailability("worker-0", drain).TaskChanges, s.runFor(30))
	s.require(len(changes) == 0 && s.getWorker("worker-0").GetPinnedTaskCount() == 1, "the drain changed %v", changes)
	s.requireContains(s.getWorker("worker-0").GetMessage(), "db.1: stays on worker worker-0, which has its volume data")
	s.requireWaiting("service move db.1 --without-data")

	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.requireAssigned(0, "v1"), Exited: true, ExitCode: 1})
	s.runFor(30)
	s.requireWaiting("volume data is on worker worker-0, which is draining")
	s.setAvailability("worker-0", active)
	s.requirePlacement("1@0")
}

func TestDisposableVolumeMovesLikeNone(t *testing.T) {
	s := newDatabaseSimulation(t,
		&api.Mount{Source: "cache", Target: "/cache", Scope: api.MountScope_MOUNT_SCOPE_DISPOSABLE})
	s.setAvailability("worker-0", drain)
	s.requireAssigned(0, "v1")
	s.requireAssigned(1, "v1")
}

func TestWriterOfASharedVolumeMovesAfterItsStopIsConfirmed(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.setAvailability("worker-0", drain)
	oldID, newID := s.requireAssigned(0, "v1"), s.requireAssigned(1, "v1(held)")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: newID, Prepared: true})
	s.requireAssigned(0, "")
	for range 3600 {
		s.timeMs += 1000
		s.applyStatusUpdates(slices.DeleteFunc(s.listStatusUpdates(),
			func(u *statepb.TaskStatusUpdate) bool { return u.TaskId == oldID })...)
	}
	s.requirePlacement("")
	s.requireWaiting("may still write its volumes")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: oldID, Exited: true})
	s.requirePlacement("1@1")
}

func TestStatedOrderHoldsForTheDrainOfSimulatedTasks(t *testing.T) {
	s, service := newRegionalSimulation(pinLevel4(t), 2), makeServiceSpec("db", "v1", 1)
	service.Update = &api.UpdatePolicy{StopFirst: true}
	s.deployService(service)
	s.runUntilSettled()
	oldID := s.requireAssigned(0, "v1")
	s.setAvailability("worker-0", drain)
	s.requireAssigned(0, "")
	s.requireAssigned(1, "v1(held)")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: oldID, Exited: true})
	s.requireAssigned(1, "v1")
}

func TestDownWorkerKeepsAWriterUntilItIsRemoved(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.runFor(300)
	downAtMs := s.timeMs
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	changes := slices.Concat(s.runFor(30), s.setAvailability("worker-0", drain).TaskChanges, s.runFor(30))
	s.require(len(changes) == 0, "the eviction and the drain changed %v", changes)
	s.requireWaiting("'node rm worker-0' releases them")
	s.require(s.listTasks("db")[0].GetUpdatedAtMs() == downAtMs, "the task is lost since %v, expected %d",
		s.listTasks("db")[0], downAtMs)
	s.requireRejection(s.moveTask(""), api.ResultCode_RESULT_CODE_CONFLICT, "may still write a shared volume")
	s.removeWorker("worker-0")
	s.requirePlacement("1@1")
}

func TestForcedRemovalGivesAWriterTimeToStop(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.removeWorker("worker-0")
	s.runFor(21)
	s.requirePlacement("")
	s.runFor(1)
	s.requirePlacement("1@1")
}

func TestRemovedWorkerIsNotReplacedByANewOneOfItsName(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.removeWorker("worker-0")
	s.addWorkers(9, 1, func(_ int, worker *api.WorkerSpec) {
		worker.Name, worker.Runtime = "worker-0", api.Runtime_RUNTIME_CONTAINER
	})
	s.runFor(30)
	s.requireWaiting("volume data is on worker worker-0, which has been removed")
	s.requireNoError(s.moveTask("worker-0"))
	s.requirePlacement("1@0")
}

func TestMoveLeavesTheDataOfADownWorkerBehind(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	s.runFor(30)
	s.requireRejection(s.moveTask("worker-0"), api.ResultCode_RESULT_CODE_CONFLICT, "already on worker")
	s.requireRejection(s.moveTask("worker-7"), api.ResultCode_RESULT_CODE_NOT_FOUND, "does not exist")
	s.requireNoError(s.moveTask("worker-2"))
	s.requirePlacement("1@2")
	s.runBlock(func(o *Orchestrator) { o.SetWorkerUp(0) })
	s.runUntilSettled()
	s.deployService(makeDatabaseSpec("v2", 1, localMount))
	s.runUntilSettled()
	s.requirePlacement("1@2")
}

func TestScalingAndRecreationReturnToTheSameVolumes(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.scaleService("db", 3)
	s.runUntilSettled()
	s.scaleService("db", 1)
	s.requirePlacement("1@0")
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "db"}))
	})
	s.runUntilSettled()
	// The scheduler would now avoid worker-0.
	other := makeDatabaseSpec("v1", 1)
	other.Name = "other"
	s.deployService(other)
	s.deployService(makeDatabaseSpec("v2", 3, localMount))
	s.requirePlacement("1@0 2@1 3@2")
}

func TestTaskThatNeverRanPinsNothing(t *testing.T) {
	s, service := newLevel4Simulation(t, 2), makeDatabaseSpec("missing", 1, localMount)
	s.deployService(service)
	s.runStep(0)
	service.Task.Image, service.Placement = "v1", &api.Placement{Constraints: []string{"node.hostname==worker-1"}}
	s.deployService(service)
	s.runUntilSettled()
	s.requirePlacement("1@1")
}

func TestConstraintThatExcludesTheVolumeStopsNothing(t *testing.T) {
	s, service := newDatabaseSimulation(t, localMount), makeDatabaseSpec("v1", 1, localMount)
	service.Placement = &api.Placement{Constraints: []string{"node.hostname==worker-1"}}
	changes := slices.Concat(s.deployService(service).TaskChanges, s.runFor(700))
	s.require(len(changes) == 0, "the update changed %v", changes)
	s.requireContains(s.getService("db").GetRolloutMessage(),
		"volume data is on worker worker-0, which does not satisfy the constraint")
	s.requireNoError(s.moveTask(""))
	s.runUntilSettled()
	s.requirePlacement("1@1")
}

func TestStartFirstUpdateOfAWriterStopsFirst(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		s, service := newLevel4Simulation(t, 1), makeDatabaseSpec("v1", 1, localMount)
		service.Update = &api.UpdatePolicy{StartFirst: true}
		if service.Global = isGlobal; isGlobal {
			service.Replicas = nil
		}
		s.deployService(service)
		s.runUntilSettled()
		service.Task.Image = "v2"
		s.deployService(service)
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.requireAssigned(0, "v1 v2(held)"), Prepared: true})
		s.requireAssigned(0, "v2")
	}
}

func TestRaiseToLevel3PinsRunningServices(t *testing.T) {
	for _, state := range []string{"running", "moving", "restarting"} {
		t.Run(state, func(t *testing.T) {
			s := newDatabaseSimulation(level2Reporter{t}, localMount)
			switch state {
			case "moving":
				s.setAvailability("worker-0", drain)
				s.requirePlacement("1@1 1@0")
			case "restarting":
				s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.requireAssigned(0, "v1"), Exited: true,
					ExitCode: 1})
			}
			s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(3) })
			s.setAvailability("worker-0", pause)
			s.runUntilSettled()
			s.requirePlacement("1@0")
			s.scaleService("db", 0)
			s.runUntilSettled()
			s.scaleService("db", 1)
			s.requirePlacement("1@0")
		})
	}
}

func TestUpdateOfOnlyAConstraintPullsFirst(t *testing.T) {
	for _, worker := range []string{"worker-1", "misspelled"} {
		s, service := newDatabaseSimulation(t), makeDatabaseSpec("v1", 1)
		oldID := s.requireAssigned(0, "v1")
		service.Placement = &api.Placement{Constraints: []string{"node.hostname==" + worker}}
		s.deployService(service)
		if worker == "worker-1" {
			s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.requireAssigned(1, "v1(held)"), Exited: true,
				ExitCode: -1})
		} else {
			s.runFor(700)
		}
		info := s.getService("db")
		s.require(s.fleet.store.FindTask(oldID).IsServing() &&
			info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_PAUSED, "the service is %v", info)
	}
}

func TestSecretRotationsEvictNoOtherRevision(t *testing.T) {
	s := newRegionalSimulation(pinLevel4(t), 1)
	s.secretVersions["key"] = 1
	for _, image := range []string{"v1", "v2", "v3"} {
		service := makeServiceSpec("web", image, 1)
		service.Task.Secrets = []*api.SecretReference{{Name: "key"}}
		s.deployService(service)
		s.runUntilSettled()
		for range 2 * maxRevisions {
			s.secretVersions["key"]++
			version, digest, _ := s.resolveSecret("key")
			s.runBlock(func(o *Orchestrator) { o.RollSecret(s.nextCommandID(), "key", version, digest) })
		}
	}
	var succeeded []string
	for _, revision := range s.getService("web").GetRevisions() {
		if revision.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED {
			succeeded = append(succeeded, revision.GetSpec().GetTask().GetImage())
		}
	}
	s.require(slices.Equal(succeeded, []string{"v1", "v2", "v3"}), "the revisions that succeeded have the images %v",
		succeeded)
	restored, err := reloadFleet(s.fleet)
	s.requireNoError(err)
	s.requireEqualFleets(restored)
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web", Revision: 2}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_NOT_FOUND, "no longer keeps revision 2")
		_, err = o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web", Revision: 22}, s.resolveSecret)
		s.requireNoError(err)
	})
	s.require(getImage(s.getService("web")) == "v2", "revision 22 is %v", s.getService("web").GetSpec())
}

// Each case waits for another status update of worker-1, which sends only heartbeats.
func TestEveryWaitForASilentWorkerEnds(t *testing.T) {
	for _, awaited := range []string{"start", "pull", "stop"} {
		t.Run(awaited, func(t *testing.T) {
			s, service := newDatabaseSimulation(t), makeDatabaseSpec("v1", 2)
			service.Update = &api.UpdatePolicy{StopFirst: true}
			switch awaited {
			case "start":
				s.deployService(service)
			case "pull":
				service.Replicas = nil
				s.deployService(service)
				s.setAvailability("worker-0", drain)
			case "stop":
				s.deployService(service)
				s.runUntilSettled()
				s.setAvailability("worker-1", drain)
			}
			s.require(len(s.fleet.store.Workers.Get(1).Tasks.Collect()) == 1, "worker-1 has no task to be silent about")
			for range 1500 {
				s.timeMs += 1000
				s.applyStatusUpdates(slices.DeleteFunc(s.listStatusUpdates(),
					func(statusUpdate *statepb.TaskStatusUpdate) bool {
						return store.GetWorkerIndex(statusUpdate.TaskId) == 1
					})...)
			}
			s.requireAssigned(1, "")
			s.require(s.fleet.store.FindTask(s.requireAssigned(2, "v1")).IsServing(), "the replacement is not ready")
		})
	}
}

func TestRestoredClusterDelaysTheRestartOfAWriterOfASharedVolume(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.fleet = s.fleet.Fork()
	s.fleet.PrepareRestore()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.requireAssigned(0, "v1"), Exited: true, ExitCode: -1})
	s.runFor(restoreGraceMs/1000 - 1)
	s.requirePlacement("")
	s.runFor(1)
	s.requirePlacement("1@0")
}

func TestTaskPinsItsSlotBeforeItsStartIsConfirmed(t *testing.T) {
	for _, start := range []reporter{t, level3Reporter{t}} {
		s, other := newLevel4Simulation(start, 2), makeDatabaseSpec("v1", 1)
		s.deployService(makeDatabaseSpec("v1", 1, readOnlyMount))
		s.scaleService("db", 0)
		other.Name = "other"
		s.deployService(other)
		s.scaleService("db", 1)
		s.requirePlacement("1@0")
	}
}

func TestUpdateThatFitsOnNoWorkerKeepsTheTaskUntilItFits(t *testing.T) {
	s, service, other := newLevel4Simulation(t, 1), makeDatabaseSpec("v1", 1), makeDatabaseSpec("other", 1)
	other.Name, service.Task.CpuMillis = "other", 20_000
	s.deployService(other)
	s.deployService(service)
	s.runUntilSettled()
	service.Task.Image, service.Task.CpuMillis = "v2", makeWorkerSpec(0).CpuMillis
	s.deployService(service)
	s.runFor(30)
	s.requireAssigned(0, "other v1")
	s.scaleService("other", 0)
	s.runFor(30)
	s.requireAssigned(0, "v2")
}

// An evicted task that stayed assigned would run beside its replacement when its worker returned.
func TestStatedOrderStopsAnEvictedTaskBeforeItsReplacementStarts(t *testing.T) {
	s, service := newLevel4Simulation(t, 3), makeDatabaseSpec("v1", 1)
	service.Update = &api.UpdatePolicy{StopFirst: true}
	s.deployService(service)
	s.runUntilSettled()
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	s.runFor(store.EvictionDelayMs / 1000)
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.requireAssigned(1, "v1(held)"), Prepared: true})
	s.requireAssigned(0, "")
	s.requireAssigned(1, "v1")
}
