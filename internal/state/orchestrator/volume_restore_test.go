package orchestrator

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// restoreSimulation keeps the markers that the stores have written, by worker name and copy ID. They outlast a restore.
type restoreSimulation struct {
	*simulation
	markers map[string]map[uint64]*statepb.CopyMarker
	backup  *Orchestrator
}

func newRestoreSimulation(t reporter) *restoreSimulation {
	return &restoreSimulation{simulation: newContainerSimulation(t, 3), markers: map[string]map[uint64]*statepb.CopyMarker{}}
}

// settleStores is runUntilSettled with stores that record their orders.
func (s *restoreSimulation) settleStores() (changes []TaskChange) {
	for !s.isSettled() {
		for index, workerSpec := range newReader(s.fleet).ListWorkers() {
			assignment, _, _ := newReader(s.fleet).GetAssignment(index)
			if s.markers[workerSpec.Name] == nil {
				s.markers[workerSpec.Name] = map[uint64]*statepb.CopyMarker{}
			}
			for _, order := range assignment.CopyOrders {
				if s.markers[workerSpec.Name][order.Marker.CopyId] = order.Marker; order.Deletes {
					delete(s.markers[workerSpec.Name], order.Marker.CopyId)
				}
			}
		}
		changes = append(changes, s.runStep(1000).TaskChanges...)
	}
	return changes
}

func (s *restoreSimulation) deployAndSettle(service *api.ServiceSpec) {
	s.requireNoError(s.tryDeploy(service))
	s.settleStores()
}

func (s *restoreSimulation) restoreBackup() {
	s.fleet = s.backup
	s.runBlock(func(o *Orchestrator) {
		o.RaiseFeatureLevel(max(5, o.store.FeatureLevel))
		o.PrepareRestore()
	})
	s.reportStores()
}

func (s *restoreSimulation) makeInventory(workerName string) (updates []*statepb.VolumeUpdate) {
	assignment, _, _ := newReader(s.fleet).GetAssignment(s.getWorkerIndex(workerName))
	end := &statepb.VolumeUpdate{
		WorkerIndex: s.getWorkerIndex(workerName), StoreKeyPrefix: binary.BigEndian.Uint64(makeStoreKey(workerName)), RestoreId: assignment.RestoreId,
	}
	for _, id := range slices.Sorted(maps.Keys(s.markers[workerName])) {
		update := end.CloneVT()
		update.CopyId, update.Marker, update.Outcome = id, s.markers[workerName][id], statepb.CopyOutcome_COPY_OUTCOME_DONE
		updates = append(updates, update)
	}
	end.MarkerCount = uint32(len(updates))
	return append(updates, end)
}

func (s *restoreSimulation) applyVolumeUpdates(updates ...*statepb.VolumeUpdate) {
	s.runBlock(func(o *Orchestrator) {
		for _, update := range updates {
			o.ApplyVolumeUpdate(update)
		}
	})
}

func (s *restoreSimulation) tryFinishRestore(withoutWorkers ...string) error {
	return s.runOperation(func(o *Orchestrator) error {
		return o.FinishRestore(&api.FinishRestore{WithoutWorkers: withoutWorkers})
	})
}

// finishRestore reports the markers of the other workers, and continues from a snapshot after each step of the comparison.
func (s *restoreSimulation) finishRestore(withoutWorkers ...string) {
	for _, workerSpec := range newReader(s.fleet).ListWorkers() {
		if !slices.Contains(withoutWorkers, workerSpec.Name) {
			s.applyVolumeUpdates(s.makeInventory(workerSpec.Name)...)
		}
	}
	s.budget = &tinyBudget
	s.requireNoError(s.tryFinishRestore(withoutWorkers...))
	for s.fleet.store.Catalog.GetRestoreID() != 0 {
		restored, err := reloadFleet(s.fleet)
		s.requireNoError(err)
		s.requireEqualFleets(restored)
		s.fleet = restored
		s.runBlock(nil)
	}
	s.budget = &blockBudget
	s.require(s.fleet.store.Catalog.GetReportedMarkers().Len() == 0, "reported markers remain")
}

func TestRestoreKeepsRunningTasksAndStartsNoOtherUntilItIsFinished(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 2, namedText))
	s.backup = s.fleet
	firstID := s.getSlotTask("db", 1).ID
	s.restoreBackup()
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.getSlotTask("db", 2).ID, Exited: true, ExitCode: -1})
	s.runFor(10)
	s.requirePendingReason("db", "quorate restore finish")
	require.ErrorContains(t, s.tryMoveVolume("data", 1, "worker-2", false), "quorate restore finish")
	require.ErrorContains(t, s.tryFinishRestore("worker-1"), "2 workers have not reported their volumes, among them worker-0, worker-2")
	require.ErrorContains(t, s.tryFinishRestore("unknown"), "does not exist")

	// The end of an inventory counts only after all its markers.
	s.applyVolumeUpdates(s.makeInventory("worker-0")[1])
	require.EqualValues(t, 3, newReader(s.fleet).DescribeVolumeCluster().AwaitedWorkerCount)
	s.finishRestore()
	s.settleStores()
	require.EqualValues(t, 2, s.getService("db").RunningTasks)
	require.Equal(t, "data/1@0 data/2@1", s.formatInstances())
	require.Equal(t, firstID, s.getSlotTask("db", 1).ID)
	require.ErrorContains(t, s.tryFinishRestore(), "no restore")
}

func TestInstanceThatHasMovedSinceTheBackupIsLostUntilItsCopyIsSelected(t *testing.T) {
	for _, start := range []reporter{t, level4Reporter{t}} {
		s := newRestoreSimulation(start)
		s.deployAndSettle(makeMountingSpec("db", 2, namedText))
		if s.backup = s.fleet; s.fleet.store.IsBelowLevel5() {
			s.beginRaise()
			s.reportStores()
			s.settleStores()
		}
		require.NoError(t, s.tryMoveVolume("data", 1, "worker-2", false))
		s.settleStores()
		movedID := s.getCopyOfSlot("db", 1)

		s.restoreBackup()
		s.finishRestore()
		s.settleStores()
		require.Equal(t, "data/1@0(lost) data/2@1", s.formatInstances())
		s.requirePendingReason("db", "'quorate volume select data/1 --copy ID'")
		require.NoError(t, s.trySelectVolume("data", 1, movedID))
		s.settleStores()
		require.Equal(t, movedID, s.getCopyOfSlot("db", 1))
	}
}

func TestVolumeThatIsNewerThanTheBackupIsLostAndNotCreatedAgain(t *testing.T) {
	for _, start := range []reporter{t, level4Reporter{t}} {
		s := newRestoreSimulation(start)
		if s.backup = s.fleet; s.fleet.store.IsBelowLevel5() {
			s.beginRaise()
			s.reportStores()
		}
		s.deployAndSettle(constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText)))
		copyID := s.getCopyOfSlot("db", 1)
		s.restoreBackup()
		s.finishRestore()
		s.deployAndSettle(makeMountingSpec("db", 1, namedText))
		s.requirePendingReason("db", "the backup does not have it, but worker worker-1 does")
		require.NoError(t, s.trySelectVolume("data", 1, copyID))
		s.settleStores()
		require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
	}
}

func TestInstanceWithoutAnActiveMarkerIsLostAfterARestore(t *testing.T) {
	for reason, damage := range map[string]func(s *restoreSimulation) (withoutWorkers []string){
		"has not reported its store": func(*restoreSimulation) []string { return []string{"worker-0"} },
		"is missing": func(s *restoreSimulation) []string {
			clear(s.markers["worker-0"])
			return nil
		},
		"is not active": func(s *restoreSimulation) []string {
			s.requireNoError(s.tryMoveVolume("data", 1, "worker-2", false))
			s.settleStores()
			return []string{"worker-2"}
		},
	} {
		s := newRestoreSimulation(t)
		s.deployAndSettle(makeMountingSpec("db", 1, namedText))
		s.backup = s.fleet
		withoutWorkers := damage(s)
		s.restoreBackup()
		s.finishRestore(withoutWorkers...)
		s.settleStores()
		s.requirePendingReason("db", reason)
	}
}

func TestCreationThatWasUnconfirmedAtTheBackupIsNotRepeated(t *testing.T) {
	s := newRestoreSimulation(t)
	require.NoError(t, s.tryDeploy(makeMountingSpec("db", 1, namedText)))
	s.backup = s.fleet
	s.settleStores()
	copyID := s.getCopyOfSlot("db", 1)
	s.restoreBackup()
	s.finishRestore()
	assignment, _, _ := newReader(s.fleet).GetAssignment(0)
	require.False(t, slices.ContainsFunc(assignment.CopyOrders, (*statepb.CopyOrder).GetMayCreate))
	s.settleStores()
	require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
}

func TestBackupOfAClusterThatWasNeverRaisedKeepsItsInstances(t *testing.T) {
	s := newRestoreSimulation(level4Reporter{t})
	s.deployAndSettle(makeMountingSpec("db", 2, namedText))
	s.backup = s.fleet
	s.restoreBackup()
	s.finishRestore("worker-1")
	s.settleStores()
	require.Equal(t, "data/1@0 data/2@1(lost)", s.formatInstances())
	require.NoError(t, s.trySelectVolume("data", 2, statepb.MakeMigratedCopyID(makeWorkerSpec(1).Key, "data")))
	s.settleStores()
	s.requireUpdatesInPlace()
}

func TestCompromisedWorkerCanDelayButNotReplaceTheDataOfAnother(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 2, namedText))
	s.backup = s.fleet
	firstID, secondID := s.getCopyOfSlot("db", 1), s.getCopyOfSlot("db", 2)
	forged := s.markers["worker-0"][firstID].CloneVT()
	forged.CopyId = 7
	s.markers["worker-2"] = map[uint64]*statepb.CopyMarker{7: forged, secondID: s.markers["worker-1"][secondID]}
	s.restoreBackup()
	for _, damage := range []func(*statepb.CopyMarker){
		func(marker *statepb.CopyMarker) { marker.Volumes = nil },
		func(marker *statepb.CopyMarker) { marker.Volumes[0].Definition = nil },
		func(marker *statepb.CopyMarker) { marker.Volumes[0].Definition.Name = "a\nb" },
		func(marker *statepb.CopyMarker) { marker.Volumes[0].Definition.Source = strings.Repeat("a", 1<<16) },
		func(marker *statepb.CopyMarker) { marker.Volumes[0].Numbers = []uint32{1 << 31} },
		func(marker *statepb.CopyMarker) { marker.CopyId++ },
	} {
		update := s.makeInventory("worker-2")[0].CloneVT()
		damage(update.Marker)
		require.False(t, s.fleet.store.NeedsVolumeUpdate(update), "the marker %v is accepted", update.Marker)
	}
	s.finishRestore()
	s.settleStores()
	require.Equal(t, "data/1@0(lost) data/2@1", s.formatInstances())
	require.NoError(t, s.trySelectVolume("data", 1, firstID))
	s.settleStores()
	require.Equal(t, firstID, s.getCopyOfSlot("db", 1))
}

func TestBackupThatIsTakenDuringARestoreNeedsNewInventories(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 1, namedText))
	s.backup = s.fleet
	s.restoreBackup()
	inventory := s.makeInventory("worker-0")
	s.applyVolumeUpdates(inventory...)
	s.backup = s.fleet
	s.restoreBackup()
	s.applyVolumeUpdates(inventory...)
	require.EqualValues(t, 3, newReader(s.fleet).DescribeVolumeCluster().AwaitedWorkerCount)
	s.finishRestore()
	require.Equal(t, "data/1@0", s.formatInstances())
}

func TestInstanceThatHasJoinedACopySinceTheBackupIsLost(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText+byWorkerText)))
	s.backup = s.fleet
	s.deployAndSettle(constrainToWorker("worker-1", makeMountingSpec("db", 2, namedText+byWorkerText)))
	s.restoreBackup()
	s.finishRestore()
	require.Empty(t, s.settleStores())
	require.Equal(t, "data/1@1 data/2@1(lost)", s.formatInstances())
	require.NoError(t, s.trySelectVolume("data", 2, s.getCopyOfSlot("db", 1)))
}

func TestStoreThatHasMissedTheRestoreReportsItsCopiesBeforeItCreatesOne(t *testing.T) {
	for _, workerName := range []string{"worker-1", "worker-2"} {
		s := newRestoreSimulation(t)
		s.backup = s.fleet
		s.deployAndSettle(constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText)))
		copyID := s.getCopyOfSlot("db", 1)
		s.restoreBackup()
		s.finishRestore("worker-1")
		require.NoError(t, s.tryDeploy(constrainToWorker(workerName, makeMountingSpec("db", 1, namedText))))
		s.runFor(5)
		s.requirePendingReason("db", "worker worker-1 has missed the restore")
		inventory := s.makeInventory("worker-1")
		require.NotZero(t, inventory[0].RestoreId, "the restore ID in the assignment")
		s.applyVolumeUpdates(inventory[0])
		s.fleet = lo.Must(reloadFleet(s.fleet))
		s.applyVolumeUpdates(inventory[1])
		require.Zero(t, s.makeInventory("worker-1")[0].RestoreId, "the restore ID after the inventory")
		require.Zero(t, s.fleet.store.Catalog.GetReportedMarkers().Len())
		s.settleStores()
		require.Equal(t, "data/1@1(lost)", s.formatInstances())
		s.deployAndSettle(makeMountingSpec("db", 0, namedText))
		require.NoError(t, s.trySelectVolume("data", 1, copyID))
		s.deployAndSettle(makeMountingSpec("db", 1, namedText))
		require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
	}
}

func TestRestoreWaitsForAWorkerThatIsNewerThanTheBackupAndOff(t *testing.T) {
	for _, doesReturn := range []bool{true, false} {
		s := newRestoreSimulation(t)
		s.backup = s.fleet
		addNewerWorker := func() {
			s.addWorkers(3, 1, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
		}
		addNewerWorker()
		s.deployAndSettle(constrainToWorker("worker-3", makeMountingSpec("db", 1, namedText)))
		copyID := s.getCopyOfSlot("db", 1)
		s.restoreBackup()
		for _, name := range []string{"worker-0", "worker-1", "worker-2"} {
			s.applyVolumeUpdates(s.makeInventory(name)...)
		}
		finishWithout := func(names ...string) error {
			return s.runOperation(func(o *Orchestrator) error { return o.FinishRestore(&api.FinishRestore{WithoutNewerWorkers: names}) })
		}
		require.ErrorContains(t, finishWithout("worker-1"), "name it with --without")
		require.ErrorContains(t, finishWithout("no name"), "worker name")
		require.NoError(t, finishWithout("worker-3", "worker-3"))
		s.settleStores()
		s.fleet = lo.Must(reloadFleet(s.fleet))
		require.NoError(t, s.tryDeploy(makeMountingSpec("db", 1, namedText)))
		s.runFor(5)
		s.requirePendingReason("db", "worker worker-3 has missed the restore")
		if !doesReturn {
			s.removeNamedWorker("worker-3", false)
			s.settleStores()
			require.NotEqual(t, copyID, s.getCopyOfSlot("db", 1))
			continue
		}
		addNewerWorker()
		s.runFor(5)
		s.requirePendingReason("db", "worker worker-3 has missed the restore")
		s.applyVolumeUpdates(s.makeInventory("worker-3")...)
		s.settleStores()
		require.Equal(t, "data/1@3(lost)", s.formatInstances())
		require.Nil(t, s.fleet.store.Catalog.FindAbsentStore())
	}
}

func TestInventoryEndsAfterAReportedMarkerHasVanished(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 1, namedText))
	s.backup = s.fleet
	s.restoreBackup()
	s.applyVolumeUpdates(s.makeInventory("worker-0")[0])
	clear(s.markers["worker-0"])
	s.finishRestore()
}

func TestSecondRestoreFindsAnInstanceThatHasMovedToAnotherCopyOfItsVolume(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 4, namedText+byWorkerText))
	s.backup = s.fleet
	require.NoError(t, s.tryMoveVolume("data", 4, "worker-1", false))
	s.settleStores()
	for range 2 {
		s.restoreBackup()
		s.finishRestore()
		// A scale-up orders the markers of the copies that it joins.
		s.deployAndSettle(makeMountingSpec("db", 9, namedText+byWorkerText))
		require.Contains(t, s.formatInstances(), "data/4@0(lost)")
		require.Contains(t, s.markers["worker-1"][s.getCopyOfSlot("db", 2)].Volumes[0].Numbers, uint32(4))
		require.NotContains(t, s.markers["worker-0"][s.getCopyOfSlot("db", 1)].Volumes[0].Numbers, uint32(4))
	}
}

func TestInstanceThatHasLeftASharedCopyForAWorkerThatIsOffIsLost(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 4, namedText+byWorkerText))
	s.backup = s.fleet
	require.NoError(t, s.tryMoveVolume("data", 4, "worker-1", false))
	s.settleStores()
	s.restoreBackup()
	s.finishRestore("worker-1")
	require.Equal(t, "data/1@0 data/2@1(lost) data/3@2 data/4@0(lost)", s.formatInstances())
}

func TestCopyOfTheRaiseFollowsItsStoreToANewWorkerAfterARestore(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		s := newRestoreSimulation(level4Reporter{t})
		s.deployAndSettle(makeMountingSpec("db", 1, namedText))
		s.backup = s.fleet
		s.beginRaise()
		s.reportStores()
		s.settleStores()
		copyID := s.getCopyOfSlot("db", 1)
		s.fleet = s.backup
		s.removeNamedWorker("worker-0", true)
		s.backup, s.markers["worker-1"] = s.fleet, s.markers["worker-0"]
		s.restoreBackup()
		if isLate {
			s.finishRestore("worker-1")
			s.applyVolumeUpdates(s.makeInventory("worker-1")...)
		} else {
			s.finishRestore()
		}
		s.requireEqualFleets(lo.Must(reloadFleet(s.fleet)))
		require.Equal(t, "data/1@1(lost)", s.formatInstances())
		require.NoError(t, s.trySelectVolume("data", 1, copyID))
		s.settleStores()
		require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
	}
}

func TestInstanceThatHasJoinedTheCopyOfAnAbsentWorkerIsLostAtItsReturn(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText+byWorkerText)))
	s.backup = s.fleet
	s.deployAndSettle(constrainToWorker("worker-1", makeMountingSpec("db", 2, namedText+byWorkerText)))
	s.restoreBackup()
	s.finishRestore("worker-1")
	s.applyVolumeUpdates(s.makeInventory("worker-1")...)
	require.Equal(t, "data/1@1(lost) data/2@1(lost)", s.formatInstances())
}

func TestReplicaThatAnOperatorHasStartedEmptyStopsWhenTheAbsentStoreReturns(t *testing.T) {
	s := newRestoreSimulation(t)
	s.backup = s.fleet
	s.deployAndSettle(constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText)))
	s.restoreBackup()
	s.finishRestore("worker-1")
	s.deployAndSettle(makeMountingSpec("db", 1, namedText))
	s.requirePendingReason("db", "'quorate service move db.1 --without-data'")
	require.NoError(t, s.runOperation(func(o *Orchestrator) error {
		return objectRules{o}.moveTask(s.nextCommandID(), &api.MoveTask{Service: "db", Slot: 1, Worker: "worker-2"}, MoveAuthority{})
	}))
	s.settleStores()
	require.True(t, s.getSlotTask("db", 1).IsServing())
	s.applyVolumeUpdates(s.makeInventory("worker-1")...)
	require.Equal(t, "data/1@2(lost)", s.formatInstances())
	require.Nil(t, s.getSlotTask("db", 1))
}

func TestInstanceThatHasMovedToAnAbsentStoreIsLostAtItsReturn(t *testing.T) {
	for _, variant := range []string{"new copy", "copy of the backup", "new worker"} {
		s := newRestoreSimulation(t)
		s.deployAndSettle(makeMountingSpec("db", 1, namedText))
		firstID := s.getCopyOfSlot("db", 1)
		s.backup = s.fleet
		staleMarkers := maps.Clone(s.markers["worker-0"])
		require.NoError(t, s.tryMoveVolume("data", 1, "worker-1", false))
		s.settleStores()
		movedID := s.getCopyOfSlot("db", 1)
		if variant == "copy of the backup" {
			require.NoError(t, s.trySelectVolume("data", 1, firstID))
			s.settleStores()
			s.backup, staleMarkers = s.fleet, maps.Clone(s.markers["worker-0"])
			require.NoError(t, s.trySelectVolume("data", 1, movedID))
			s.settleStores()
		}
		// worker-0 has missed the move.
		s.markers["worker-0"] = staleMarkers
		s.restoreBackup()
		s.finishRestore("worker-1")
		require.Equal(t, "data/1@0", s.formatInstances())
		if variant == "new worker" {
			workerSpec := s.fleet.store.Workers.Get(1).Spec.CloneVT()
			workerSpec.Key = makeWorkerSpec(7).Key
			s.removeNamedWorker("worker-1", false)
			s.runBlock(func(o *Orchestrator) {
				lo.Must(o.AddWorker(s.nextCommandID(), workerSpec))
				reportStore(o, workerSpec, "worker-1")
			})
		}
		s.fleet = lo.Must(reloadFleet(s.fleet))
		s.applyVolumeUpdates(s.makeInventory("worker-1")...)
		require.Equal(t, "data/1@0(lost)", s.formatInstances(), variant)
		require.Nil(t, s.getSlotTask("db", 1))
		require.NoError(t, s.trySelectVolume("data", 1, movedID))
		s.settleStores()
		require.Equal(t, movedID, s.getCopyOfSlot("db", 1))
	}
}

func TestStoreThatIsNewerThanTheRestoreStopsNoTask(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 1, namedText))
	s.backup = s.fleet
	s.restoreBackup()
	s.finishRestore()
	forged := s.markers["worker-0"][s.getCopyOfSlot("db", 1)].CloneVT()
	forged.CopyId = 7
	s.markers["worker-2"][7] = forged
	s.runBlock(func(o *Orchestrator) { reportStore(o, o.store.Workers.Get(2).Spec, "spare") })
	inventory := s.makeInventory("worker-2")
	for _, update := range inventory {
		update.StoreKeyPrefix = binary.BigEndian.Uint64(makeStoreKey("spare"))
	}
	s.applyVolumeUpdates(inventory...)
	require.NotNil(t, s.fleet.store.Catalog.GetCopy(7))
	require.Equal(t, "data/1@0", s.formatInstances())
}

func TestRestoreDoesNotReturnToAnOlderCopyIfTheNewerOneIsMissing(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 1, namedText))
	s.backup = s.fleet
	staleMarkers := maps.Clone(s.markers["worker-0"])
	require.NoError(t, s.tryMoveVolume("data", 1, "worker-1", false))
	s.settleStores()
	// worker-0 has missed the move, and worker-1 has only the marker of its copy.
	s.markers["worker-0"] = staleMarkers
	s.restoreBackup()
	inventory := s.makeInventory("worker-1")
	inventory[0].Outcome = statepb.CopyOutcome_COPY_OUTCOME_MISSING
	s.applyVolumeUpdates(inventory...)
	s.finishRestore()
	require.Equal(t, api.InstanceState_INSTANCE_STATE_LOST, s.getDataInstance().State)
}
