package orchestrator

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// measureHighPriorityDelayMs returns how long a high replica is pending while normalCount normal ones preempt 2,400 low tasks.
func measureHighPriorityDelayMs(t *testing.T, normalCount uint32) int64 {
	makeSpec := func(name string, priority api.Priority, replicas uint32) *api.ServiceSpec {
		service := makePrioritySpec(name, priority, replicas, 0)
		service.Task.CpuMillis = 10
		return service
	}
	s := newPrioritySimulation(t, 6)
	s.checked = false
	s.deployAndSettle(makeSpec("batch", priorityLow, 2400))
	s.deployService(makeSpec("web", priorityNormal, normalCount))
	s.listVictims(store.PreemptionDelayMs + 1000)
	createdAtMs := s.timeMs
	s.deployService(makeSpec("critical", priorityHigh, 1))
	s.runUntil(250, func() bool { return s.getService("critical").GetRunningTasks() == 1 })
	return s.timeMs - createdAtMs
}

func TestHighPriorityDoesNotWaitForTheSweepOfNormalServices(t *testing.T) {
	baselineMs, delayMs := measureHighPriorityDelayMs(t, 0), measureHighPriorityDelayMs(t, 2000)
	knownissue.ExpectFailure(t, "TASK-205", lo.Validate(delayMs <= 2*baselineMs, "the replica was pending for %d ms, and %d ms without normal replicas", delayMs, baselineMs))
}

func TestOneLargeVictimMakesRoomForSeveralReplicas(t *testing.T) {
	s := newPrioritySimulation(t, 4, makePrioritySpec("batch", priorityLow, 4, 4))
	s.deployService(makePrioritySpec("web", priorityNormal, 4, 1))
	victims := s.listVictims(10_000)
	s.requireRunningCounts(map[string]uint32{"web": 4})
	knownissue.ExpectFailure(t, "TASK-206", lo.Validate(len(victims) == 1, "the victims are %v, expected one", victims))
}

func TestUpdateThatEnlargesAContainerPreempts(t *testing.T) {
	s := newPrioritySimulation(t, 1, makePrioritySpec("web", priorityHigh, 1, 2), makePrioritySpec("batch", priorityLow, 1, 2))
	s.deployService(makePrioritySpec("web", priorityHigh, 1, 3))
	s.listVictims(45_000)
	knownissue.ExpectFailure(t, "TASK-208", lo.Validate(s.getService("web").GetUpdatedTasks() == 1, "the replica is pending: %s", s.getService("web").GetPendingReason()))
}

func TestRegionThatReturnsBeforeTheReplacementsAreReadyGetsItsReplicasBack(t *testing.T) {
	s := newRegionalSimulation(t, 4)
	s.deployAndSettle(makeServiceSpec("web", "v1", 8))
	var exits []*statepb.TaskStatusUpdate
	for task := range s.fleet.store.Workers.Get(0).Tasks.All() {
		exits = append(exits, &statepb.TaskStatusUpdate{TaskId: task.ID, Exited: true, ExitCode: -1})
	}
	s.setWorkersDown(true, 0)
	s.requireChanges(s.passTimeWithoutUpdates(20_000), 2, 0, api.CauseKind_CAUSE_KIND_WORKER_DOWN)
	s.setWorkersDown(false, 0)
	s.applyStatusUpdates(exits...)
	s.runSeconds(350)
	counts := s.countTasksBy("web", (*api.WorkerSpec).GetRegion)
	knownissue.ExpectFailure(t, "TASK-210", lo.Validate(counts["north"] == 2, "the regions have %v tasks, expected 2 in each", counts))
}

func TestWorkerCannotHideACopyByReportingItsIDFirst(t *testing.T) {
	s := newRestoreSimulation(level4Reporter{t})
	s.deployAndSettle(makeMountingSpec("db", 1, namedText))
	s.backup = s.fleet
	s.beginRaise()
	s.reportStores()
	s.settleStores()
	s.fleet = s.backup
	s.removeNamedWorker("worker-0", true)
	// The machine of worker-0 has joined as worker-1, and worker-2 claims the same copy.
	s.backup, s.markers["worker-1"], s.markers["worker-2"] = s.fleet, s.markers["worker-0"], s.markers["worker-0"]
	s.restoreBackup()
	s.finishRestore("worker-1")
	s.applyVolumeUpdates(s.makeInventory("worker-1")...)
	copies := newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES}, "").VolumeInstances[0].Copies
	isListed := lo.ContainsBy(copies, func(info *api.VolumeCopyInfo) bool { return info.Worker == "worker-1" })
	knownissue.ExpectFailure(t, "SEC-73", lo.Validate(isListed, "the copies are %v, expected one on worker-1", copies))
}

func TestRenameWithoutAStackCannotSilentlyStartOnAnEmptyGeneratedVolume(t *testing.T) {
	s := newContainerSimulation(t, 3)
	makeSpec := func(name string) *api.ServiceSpec {
		return addMount(setImage("postgres", makeMountingSpec(name, 1)), &api.Mount{Source: api.FormatImageVolumeName(name, "/data"), Target: "/data"})
	}
	s.deployTogether(makeSpec("db"))
	s.removeNamedService("db")
	err := s.tryDeployWithRemovals(nil, makeSpec("orders"))
	knownissue.ExpectFailure(t, "LOSS-113", lo.Validate(err != nil, "the successor of db gets a new volume"))
}

func TestCommonVariableCannotHideAnExchangeOfGeneratedVolumes(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployTogether(makeRoleSpec("a", "", "ROLE=orders"), makeRoleSpec("b", "", "ROLE=users"))
	err := s.tryDeployWithRemovals(nil, makeRoleSpec("b", "", "ROLE=orders", "TZ=UTC"), makeRoleSpec("a", "", "ROLE=users", "TZ=UTC"))
	knownissue.ExpectFailure(t, "LOSS-131", lo.Validate(err != nil, "the exchange is accepted, so each role has the other's volume"))
}

func TestServicesWithEqualTasksCannotSilentlyExchangeGeneratedVolumes(t *testing.T) {
	s := newContainerSimulation(t, 3)
	makeSpec := func(name, role string) *api.ServiceSpec {
		service := makeRoleSpec(name, "")
		service.Labels = append(service.Labels, &api.Label{Key: "role", Value: role})
		return service
	}
	s.deployTogether(makeSpec("a", "orders"), makeSpec("b", "users"))
	err := s.tryDeployWithRemovals(nil, makeSpec("b", "orders"), makeSpec("a", "users"))
	knownissue.ExpectFailure(t, "LOSS-131", lo.Validate(err != nil, "the exchange is accepted, so each role has the other's volume"))
}
