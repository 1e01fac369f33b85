package orchestrator

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const faultyWorkerName = "worker-2"

// newOnceRestoredSimulation runs db on worker-0 of a cluster whose restore has finished.
func newOnceRestoredSimulation(t reporter) *restoreSimulation {
	s := newRestoreSimulation(t)
	s.deployAndSettle(makeMountingSpec("db", 1, namedText))
	s.runBlock((*Orchestrator).PrepareRestore)
	s.finishRestore()
	s.settleStores()
	return s
}

// reportFalseMarkers gives the faulty worker the store with storeName, from which it reports markers and never ends its inventory.
func (s *restoreSimulation) reportFalseMarkers(storeName string, markers ...*statepb.CopyMarker) {
	index := s.getWorkerIndex(faultyWorkerName)
	s.runBlock(func(o *Orchestrator) { reportStore(o, o.store.Workers.Get(index).Spec, storeName) })
	assignment, _, _ := newReader(s.fleet).GetAssignment(index)
	s.applyVolumeUpdates(lo.Map(markers, func(marker *statepb.CopyMarker, _ int) *statepb.VolumeUpdate {
		return &statepb.VolumeUpdate{
			WorkerIndex: index, StoreKeyPrefix: binary.BigEndian.Uint64(makeStoreKey(storeName)), RestoreId: assignment.RestoreId,
			CopyId: marker.CopyId, Marker: marker, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE,
		}
	})...)
}

func makeFalseMarker(copyID uint64, definition *api.VolumeDefinition, numbers ...uint32) *statepb.CopyMarker {
	return &statepb.CopyMarker{CopyId: copyID, Version: 1, IsActive: true, Volumes: []*statepb.MarkedVolume{{Definition: definition, Numbers: numbers}}}
}

func TestMarkerCannotTakeTheCopyIDOfAMove(t *testing.T) {
	s := newOnceRestoredSimulation(t)
	copyID := s.beginMove().Order.Copies[0].Marker.CopyId
	definition := s.fleet.store.Catalog.FindVolume("data").Definition
	s.reportFalseMarkers("other", makeFalseMarker(copyID, definition, 1), makeFalseMarker(copyID+1, definition, 1))
	require.Nil(t, s.fleet.store.Catalog.GetCopy(copyID))
	require.NotNil(t, s.fleet.store.Catalog.GetCopy(copyID+1), "the copy with an ID that no move has")
	s.requireReloadable()
}

func TestWorkerCannotChooseTheSourceOfAMount(t *testing.T) {
	s := newOnceRestoredSimulation(t)
	s.reportFalseMarkers("other", makeFalseMarker(7, &api.VolumeDefinition{Name: "uploads", Source: "private", Stack: "shop"}, 9999))
	s.requireReloadable()
	s.requireRejection(s.tryDeploy(makeMountingSpec("shop", 1, `source: "uploads"`)), api.ResultCode_RESULT_CODE_CONFLICT, "known only from a worker's marker")
	require.NoError(t, s.tryDeploy(makeMountingSpec("shop", 1, `source: "private" volume: "uploads"`)), "the remedy")
}

func TestVolumeFromAMarkerIsOrdinaryOnceAMountHasStatedIt(t *testing.T) {
	s := newOnceRestoredSimulation(t)
	s.reportFalseMarkers("other", makeFalseMarker(7, &api.VolumeDefinition{Name: "uploads", Source: "uploads", Stack: "shop"}, 1))
	require.NoError(t, s.tryDeploy(makeMountingSpec("shop", 1, `source: "uploads"`)))
	require.NoError(t, s.tryDeploy(makeMountingSpec("shop", 1, `source: "renamed" volume: "uploads"`)))
}

func TestWorkerCannotChooseTheOptionsOfAnExternalMount(t *testing.T) {
	s := newOnceRestoredSimulation(t)
	options := []*api.Label{{Key: "device", Value: "/srv/private"}, {Key: "o", Value: "bind"}}
	s.reportFalseMarkers("other", makeFalseMarker(7, &api.VolumeDefinition{Name: "uploads", Source: "uploads", Options: options}, 9999))
	s.requireRejection(s.tryDeploy(makeMountingSpec("shop", 1, `source: "uploads" external: true`)), api.ResultCode_RESULT_CODE_CONFLICT, "uploads")
}

func TestInventoryLimitAppliesToAllStoresOfAWorker(t *testing.T) {
	s := newOnceRestoredSimulation(t)
	s.checked = false
	// A marker counts as just over 512 KiB, so 32 of them reach the limit of a late inventory.
	const markersPerStore, instancesPerMarker, expectedMarkerCount = 12, 2 * store.MaxWorkerTasks, 31
	numbers := lo.RangeFrom(uint32(1), instancesPerMarker)
	for storeIndex := range 4 {
		s.reportFalseMarkers(fmt.Sprint("store-", storeIndex), lo.Times(markersPerStore, func(index int) *statepb.CopyMarker {
			name := fmt.Sprint("invented-", storeIndex, "-", index)
			return makeFalseMarker(uint64(1+storeIndex*markersPerStore+index), &api.VolumeDefinition{Name: name, Source: name}, numbers...)
		})...)
	}
	require.InDelta(t, expectedMarkerCount, s.fleet.store.Catalog.CountLostInstances()/instancesPerMarker, 1)
	require.Equal(t, s.fleet.store.Workers.Get(2).InventoryUsage.ByteCount, lo.Must(reloadFleet(s.fleet)).store.Workers.Get(2).InventoryUsage.ByteCount)
}

// newOverwrittenCopySimulation commits a move at feature level 5, after the faulty worker has reported a marker with its copy ID.
func newOverwrittenCopySimulation(t *testing.T) *restoreSimulation {
	s := newOnceRestoredSimulation(level5Reporter{t})
	s.deployAndSettle(constrainToWorker("worker-0", makeMountingSpec("other", 1, `source: "logs"`)))
	s.checked = false
	moved := s.beginMove().Order.Copies[0]
	definition := s.fleet.store.Catalog.FindVolume("logs").Definition
	marker := makeFalseMarker(moved.Marker.CopyId, definition, 1)
	marker.Version = 0x9e3779b9
	// The second marker has the ID of an existing copy, so it creates no record.
	s.reportFalseMarkers("other", marker, makeFalseMarker(moved.SourceCopyId, definition, 1))
	s.reportMove(0, &statepb.MoveUpdate{IsConverged: true})
	s.runUntil(1000, func() bool { return s.getMove().Order.Phase == api.MovePhase_MOVE_PHASE_FINISHING })
	s.reportMove(1, &statepb.MoveUpdate{IsComplete: true})
	require.NotEqual(t, s.fleet.store.Trees.AssignmentsRoot(), lo.Must(reloadFleet(s.fleet)).store.Trees.AssignmentsRoot(), "the root of level 5, which is released")
	return s
}

func (s *restoreSimulation) matchSnapshot() *store.Store {
	return lo.Must(reloadFleet(s.fleet)).store.MatchOverwrittenCopies(s.fleet.store.Trees.AssignmentsRoot())
}

func TestSnapshotOfLevel5LoadsAfterAMarkerHasTakenTheCopyIDOfAMove(t *testing.T) {
	s := newOverwrittenCopySimulation(t)
	matched := s.matchSnapshot()
	require.NotNil(t, matched)
	s.requireEqualFleets(New(matched))
	for vs := range s.fleet.store.Catalog.ListStores() {
		require.Equal(t, vs.CopyCount, matched.Catalog.GetStore(vs.Id).CopyCount, vs.WorkerName)
	}
	require.Nil(t, matched.MatchOverwrittenCopies(certificate.Hash{1}), "an uncertified root")
}

func TestOnlyTheFaultyWorkerHasAnOverwrittenCopy(t *testing.T) {
	s := newOverwrittenCopySimulation(t)
	for index, w := range s.fleet.store.Workers.Ascend(0) {
		require.Equal(t, w.Name == faultyWorkerName, s.fleet.store.HasOverwrittenCopy(index), w.Name)
	}
}

func TestRaiseToLevel6DiscardsACopyThatAMoveHasOverwritten(t *testing.T) {
	s := newOverwrittenCopySimulation(t)
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(6) })
	s.requireReloadable()
}

func TestSnapshotOfLevel5LoadsAfterTheInventoryWithTheCopyIDOfAMoveHasEnded(t *testing.T) {
	s := newOverwrittenCopySimulation(t)
	index := s.getWorkerIndex(faultyWorkerName)
	assignment, _, _ := newReader(s.fleet).GetAssignment(index)
	s.applyVolumeUpdates(&statepb.VolumeUpdate{WorkerIndex: index, StoreKeyPrefix: binary.BigEndian.Uint64(makeStoreKey("other")), RestoreId: assignment.RestoreId})
	violation := lo.Validate(s.matchSnapshot() != nil, "the snapshot has another assignments root")
	s.removeNamedWorker(faultyWorkerName, true)
	require.Equal(t, s.fleet.store.Trees.AssignmentsRoot(), lo.Must(reloadFleet(s.fleet)).store.Trees.AssignmentsRoot(), "after the workaround")
	knownissue.ExpectFailure(t, "HALT-112", violation)
}
