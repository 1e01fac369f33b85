package witness

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// storeFleet is a fleet of container workers, whose witness stands for each manager that signs a report.
type storeFleet struct {
	*scannedFleet
	storeKeys [][]byte
}

func createStoreKey() []byte {
	key := certificate.GenerateKey().Public()
	return key[:]
}

func newStoreFleet(t *testing.T, workerCount int) *storeFleet {
	f := &storeFleet{scannedFleet: newScannedFleet(t, 0)}
	for index := range workerCount {
		f.joinWorker(fmt.Sprint("north-", index), createStoreKey())
	}
	f.runReports(0, 1)
	return f
}

// joinWorker adds a worker that states the store with storeKey.
func (f *storeFleet) joinWorker(name string, storeKey []byte) {
	key := certificate.GenerateKey().Public()
	f.chain.Apply(&api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{
		Spec: &api.WorkerSpec{Name: name, Key: key[:], CpuMillis: 1000, MemoryMib: 1024, Runtime: api.Runtime_RUNTIME_CONTAINER, Address: name},
	}}})
	f.keys, f.storeKeys = append(f.keys, key), append(f.storeKeys, storeKey)
	require.NoError(f.t, f.BindAgent(key, &workerpb.AgentDescription{InstanceId: 5}, f.now))
	f.sendUpdates(len(f.keys) - 1)
}

func (f *storeFleet) getAssignment(index int) *workerpb.Assignment {
	workerIndex, _ := f.chain.State.Fleet().FindWorkerByKey(f.keys[index])
	assignment, _, _ := f.chain.State.Fleet().GetAssignment(workerIndex)
	return assignment
}

// sendUpdates sends the statuses of a worker that has acted on its assignment.
func (f *storeFleet) sendUpdates(index int, updates ...*statepb.VolumeUpdate) {
	require.NoError(f.t, f.RecordStatus(f.keys[index], &workerpb.WorkerStatus{ChangeCounter: f.getAssignment(index).GetChangeCounter()}))
	require.NoError(f.t, f.RecordVolumeStatus(f.keys[index], &workerpb.VolumeStatus{Store: &api.VolumeStoreStatus{Key: f.storeKeys[index]}, Updates: updates}))
}

// answerOrders sends outcome for each order of the worker.
func (f *storeFleet) answerOrders(index int, outcome statepb.CopyOutcome) {
	f.sendUpdates(index, lo.Map(f.getAssignment(index).CopyOrders, func(order *statepb.CopyOrder, _ int) *statepb.VolumeUpdate {
		return &statepb.VolumeUpdate{CopyId: order.Marker.CopyId, MarkerVersion: order.Marker.Version, Outcome: outcome}
	})...)
}

func (f *storeFleet) createReport() *statepb.Report {
	committed := f.chain.State
	return &statepb.Report{Sequence: committed.Height() + 1, Height: committed.Height(), ClockMs: committed.TimeMs() + 1000}
}

// runReports runs a block, one second later, with the reports of signers. It returns the last.
func (f *storeFleet) runReports(signers ...int) (report *statepb.Report) {
	conditions := f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} }).Conditions
	var block state.Block
	var statusUpdates []*statepb.TaskStatusUpdate
	for index, signer := range signers {
		report = f.createReport()
		volumes := f.CollectVolumeUpdates(Draft{Committed: f.chain.State, Signer: signer, Sequence: report.Sequence}, f.now)
		if index == 0 {
			statusUpdates = f.CollectStatusUpdates(volumes.Remainder)
		}
		report.VolumeUpdates, report.WorkerConditions, report.StatusUpdates = volumes.Updates, conditions, statusUpdates
		block.Reports = append(block.Reports, state.Report{Signer: signer, Body: report})
	}
	f.chain.Execute(block)
	return report
}

func (f *storeFleet) deployService(name, worker string, mounts ...*api.Mount) {
	task := &api.TaskSpec{Image: "registry.test/db@sha256:" + strings.Repeat("a", 64), Container: &api.ContainerSpec{Mounts: mounts}}
	service := &api.ServiceSpec{Name: name, Task: task}
	if worker != "" {
		service.Placement = &api.Placement{Constraints: []string{"node.hostname==" + worker}}
	}
	f.chain.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: service}}})
}

// startWriter runs a task with a volume of scope on worker 0, and returns it.
func (f *storeFleet) startWriter(scope api.MountScope) *workerpb.AssignedTask {
	f.deployService("db", "north-0", &api.Mount{Source: "data", Target: "/data", Scope: scope})
	for len(f.getAssignment(0).CopyOrders) > 0 {
		f.answerOrders(0, statepb.CopyOutcome_COPY_OUTCOME_DONE)
		require.NotEmpty(f.t, f.runReports(0, 1).VolumeUpdates)
	}
	task := f.getAssignment(0).Tasks[0]
	f.sendTaskStatus(&statepb.TaskStatusUpdate{TaskId: task.Id, Started: true, Healthy: true})
	f.runReports(0, 1)
	return task
}

func (f *storeFleet) sendTaskStatus(statusUpdates ...*statepb.TaskStatusUpdate) {
	require.NoError(f.t, f.RecordStatus(f.keys[0], &workerpb.WorkerStatus{ChangeCounter: f.getAssignment(0).ChangeCounter, StatusUpdates: statusUpdates}))
}

func (f *storeFleet) getOrderVersion() uint32 { return f.getAssignment(0).CopyOrders[0].Marker.Version }

func TestVolumeUpdateNeedsEqualRecentReportsOfTwoManagers(t *testing.T) {
	f := newStoreFleet(t, 1)
	f.deployService("db", "north-0", &api.Mount{Source: "data", Target: "/data"})
	version := f.getOrderVersion()
	f.answerOrders(0, statepb.CopyOutcome_COPY_OUTCOME_FOREIGN)
	foreign := f.runReports(3).VolumeUpdates
	require.Len(t, foreign, 1)
	require.Empty(t, f.runReports(3).VolumeUpdates, "the state has the claim")
	var snapshot bytes.Buffer
	require.NoError(t, f.chain.State.WriteSnapshot(&snapshot))
	require.True(t, lo.Must(state.ReadSnapshot(&snapshot)).HasVolumeClaim(3, foreign[0]))
	repeated := f.createReport()
	repeated.VolumeUpdates = slices.Concat(foreign, foreign)
	f.chain.Execute(state.Block{Reports: []state.Report{{Signer: 3, Body: repeated}}})

	f.answerOrders(0, statepb.CopyOutcome_COPY_OUTCOME_DONE)
	require.Len(t, f.runReports(0).VolumeUpdates, 1)
	require.Equal(t, version, f.getOrderVersion(), "one manager has confirmed an update, or two have confirmed different ones")

	for range 8 {
		f.executeReports(2, nil)
	}
	require.Len(t, f.runReports(1).VolumeUpdates, 1)
	require.Equal(t, version, f.getOrderVersion(), "an expired claim has counted")
	require.Len(t, f.runReports(0).VolumeUpdates, 1, "an expired claim is repeated")
	require.Greater(t, f.getOrderVersion(), version)
	require.Empty(t, f.runReports(0, 1).VolumeUpdates)
	require.False(t, f.HasUnsettledWorkers())
}

func TestWorkerCannotSpeakForAnotherStore(t *testing.T) {
	f := newStoreFleet(t, 2)
	f.deployService("db", "north-0", &api.Mount{Source: "data", Target: "/data"})
	marker := f.getAssignment(0).CopyOrders[0].Marker
	f.answerOrders(0, statepb.CopyOutcome_COPY_OUTCOME_DONE)
	forged := f.runReports(3).VolumeUpdates[0].CloneVT()
	require.Equal(t, marker.CopyId, forged.CopyId)
	f.sendUpdates(0)
	f.sendUpdates(1, forged)
	require.Empty(t, f.runReports(0, 1).VolumeUpdates)
}

func TestMissingCopyCountsOnlyUnderTheNewestAssignment(t *testing.T) {
	f := newStoreFleet(t, 1)
	missing := &statepb.VolumeUpdate{CopyId: f.startWriter(api.MountScope_MOUNT_SCOPE_LOCAL).CopyIds[0], Outcome: statepb.CopyOutcome_COPY_OUTCOME_MISSING}
	f.sendUpdates(0, missing)
	f.deployService("web", "north-0")
	require.Empty(t, f.runReports(0, 1).VolumeUpdates)
	f.sendUpdates(0, missing)
	require.Len(t, f.runReports(0, 1).VolumeUpdates, 1)
}

func TestVolumeStatusIsBoundedAndLosesUnknownFields(t *testing.T) {
	f := newStoreFleet(t, 1)
	store := &api.VolumeStoreStatus{Key: f.storeKeys[0]}
	for _, status := range []*workerpb.VolumeStatus{
		{Updates: []*statepb.VolumeUpdate{{CopyId: 1}}},
		{Store: store, Updates: []*statepb.VolumeUpdate{{Message: strings.Repeat("m", statepb.MaxStatusUpdateMessageBytes+1)}}},
		{Store: store, Updates: []*statepb.VolumeUpdate{{Message: "\xff"}}},
		{Store: store, Updates: slices.Repeat([]*statepb.VolumeUpdate{{CopyId: 1}}, workerpb.MaxVolumeStatusBytes/8)},
	} {
		require.Error(t, f.RecordVolumeStatus(f.keys[0], status))
	}

	f.deployService("db", "north-0", &api.Mount{Source: "data", Target: "/data"})
	marker := f.getAssignment(0).CopyOrders[0].Marker
	update := &statepb.VolumeUpdate{CopyId: marker.CopyId, MarkerVersion: marker.Version, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE}
	update.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), []byte("padding")))
	f.sendUpdates(0, slices.Repeat([]*statepb.VolumeUpdate{update}, 1000)...)
	reported := f.runReports(0).VolumeUpdates
	require.Len(t, reported, 1)
	require.Empty(t, reported[0].ProtoReflect().GetUnknown())
}

func TestWorkersTakeTurnsInSmallReports(t *testing.T) {
	f := newStoreFleet(t, 2)
	for service := range 4 {
		name := "many" + string(rune('a'+service))
		f.deployService(name, "north-0", lo.Times(32, func(index int) *api.Mount {
			return &api.Mount{Source: name + api.FormatCopyID(uint64(index)), Target: "/" + api.FormatCopyID(uint64(index))}
		})...)
	}
	f.deployService("db", "north-1", &api.Mount{Source: "data", Target: "/data"})
	f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} })
	f.sendUpdates(0, lo.Map(f.getAssignment(0).CopyOrders, func(order *statepb.CopyOrder, _ int) *statepb.VolumeUpdate {
		return &statepb.VolumeUpdate{
			CopyId: order.Marker.CopyId, MarkerVersion: order.Marker.Version, Outcome: statepb.CopyOutcome_COPY_OUTCOME_FAILED, Message: strings.Repeat("m", 250),
		}
	})...)
	f.answerOrders(1, statepb.CopyOutcome_COPY_OUTCOME_DONE)
	var firstWorkers []uint32
	for range 2 {
		volumes := f.CollectVolumeUpdates(Draft{Committed: f.chain.State, IsSmall: true}, f.now)
		require.LessOrEqual(t, (&statepb.Report{VolumeUpdates: volumes.Updates}).SizeVT(), volumes.Remainder.VolumeUpdateBytes)
		require.LessOrEqual(t, volumes.Remainder.VolumeUpdateBytes, smallReportVolumeUpdateBytes)
		require.Greater(t, volumes.Remainder.ReducedStatusUpdates, len(volumes.Updates))
		firstWorkers = append(firstWorkers, volumes.Updates[0].WorkerIndex)
	}
	require.Equal(t, []uint32{0, 1}, firstWorkers)
}

func TestCountedFieldsBoundThoseOfAVolumeUpdate(t *testing.T) {
	definition := &api.VolumeDefinition{
		Name: "n", Kind: 1, Source: "s", Stack: "s", Origin: "o", IsShared: true, External: true, Driver: "d", Options: []*api.Label{{Key: "k", Value: "v"}},
	}
	update := &statepb.VolumeUpdate{
		WorkerIndex: 1, StoreKeyPrefix: 1, CopyId: 1, MarkerVersion: 1, Outcome: 1, Message: strings.Repeat("m", 200), RestoreId: 1, MarkerCount: 1,
		Marker: &statepb.CopyMarker{CopyId: 1, Version: 1, IsActive: true, Volumes: []*statepb.MarkedVolume{{Definition: definition, Numbers: []uint32{1, 2}}}},
	}
	report := &statepb.Report{VolumeUpdates: []*statepb.VolumeUpdate{update}}
	require.NoError(t, api.CheckFieldCount(api.Encode(report), report, countFields(update)))
	require.Less(t, maxReportVolumeUpdateFields/statusUpdateFields, validity.MaxReportStatusUpdates)
}

func TestReportHasNoFieldOfLevel5AtLevel4(t *testing.T) {
	f := &storeFleet{scannedFleet: newScannedFleetAtLevel(t, 1, 4), storeKeys: [][]byte{createStoreKey()}}
	require.NoError(t, f.BindAgent(f.keys[0], &workerpb.AgentDescription{InstanceId: 5, CpuMillis: 7}, f.now))
	f.sendUpdates(0, &statepb.VolumeUpdate{CopyId: 1, Outcome: statepb.CopyOutcome_COPY_OUTCOME_MISSING})
	report := f.runReports(0)
	require.Len(t, report.WorkerConditions, 1)
	require.LessOrEqual(t, state.GetReportLevel(api.Encode(report)), uint32(4))
}

func TestAgentWithoutTheStoreConfirmsNoExit(t *testing.T) {
	for name, isStopping := range map[string]bool{"reported": false, "inferred": true} {
		t.Run(name, func(t *testing.T) {
			f := newStoreFleet(t, 1)
			taskID := f.startWriter(api.MountScope_MOUNT_SCOPE_SHARED).Id
			status := &workerpb.WorkerStatus{Complete: true, StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: taskID, Exited: true, ExitCode: -1}}}
			if isStopping {
				f.chain.Apply(&api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: "db"}}})
				status.StatusUpdates = nil
			}
			// A copy of the data directory takes over.
			f.now = f.now.Add(time.Minute)
			require.NoError(t, f.BindAgent(f.keys[0], &workerpb.AgentDescription{}, f.now))
			status.ChangeCounter = f.getAssignment(0).ChangeCounter
			require.NoError(t, f.RecordStatus(f.keys[0], status))
			require.Empty(t, f.runReports(0, 1).StatusUpdates, "the agent has not opened its store yet")

			require.NoError(t, f.RecordVolumeStatus(f.keys[0], &workerpb.VolumeStatus{Store: &api.VolumeStoreStatus{Problem: "absent"}}))
			for range 3 {
				f.runReports(0, 1)
			}
			progress, found := f.chain.State.Fleet().GetTaskProgress(taskID)
			require.True(t, found && progress.Failing)
			require.Empty(t, f.runReports(0, 1).StatusUpdates)

			f.sendUpdates(0)
			f.runReports(0, 1)
			require.False(t, f.chain.State.Fleet().HasTask(taskID))
			require.Empty(t, f.observations[f.keys[0]].withheldExits)
		})
	}
}

// newFencedStoreFleet returns a fleet whose only worker has been removed with force while it had a writer of a shared volume.
func newFencedStoreFleet(t *testing.T) *storeFleet {
	f := newStoreFleet(t, 1)
	f.startWriter(api.MountScope_MOUNT_SCOPE_SHARED)
	f.chain.Apply(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: "north-0", Force: true}}})
	return f
}

func (f *storeFleet) expectFenceCount(expected int) {
	f.t.Helper()
	for range 3 {
		f.runReports(0, 1)
	}
	require.Len(f.t, f.chain.State.Fleet().GetFencedWorkerKeys(), expected)
}

func TestRemovedWorkerConfirmsItsStopOnlyWithItsStore(t *testing.T) {
	f := newFencedStoreFleet(t)
	original, copied := NewRemovedWorker(f.keys[0]), NewRemovedWorker(f.keys[0])
	running := &workerpb.WorkerStatus{ChangeCounter: math.MaxUint64, StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: 1, Started: true}}}
	require.NoError(t, f.RecordStatusOfRemovedWorker(original, running, f.storeKeys[0]))
	require.NoError(t, f.RecordStatusOfRemovedWorker(copied, &workerpb.WorkerStatus{ChangeCounter: math.MaxUint64}, nil))
	f.expectFenceCount(1)
	require.NoError(t, f.RecordStatusOfRemovedWorker(copied, nil, createStoreKey()))
	f.expectFenceCount(1)
	running.StatusUpdates[0].Exited = true
	require.NoError(t, f.RecordStatusOfRemovedWorker(original, running, f.storeKeys[0]))
	require.NoError(t, f.RecordStatusOfRemovedWorker(NewRemovedWorker(f.keys[0]), &workerpb.WorkerStatus{ChangeCounter: math.MaxUint64}, nil))
	f.expectFenceCount(0)
}

func TestOnlyAWorkerWithTheStoreOfARemovedOneConfirmsItsStop(t *testing.T) {
	f := newFencedStoreFleet(t)
	f.joinWorker("north-0", createStoreKey())
	f.expectFenceCount(1)
	f.joinWorker("north-1", f.storeKeys[0])
	f.expectFenceCount(0)
}

func TestMarkerOutsideAnInventoryIsNotReported(t *testing.T) {
	f := newStoreFleet(t, 1)
	copyID := f.startWriter(api.MountScope_MOUNT_SCOPE_LOCAL).CopyIds[0]
	f.sendUpdates(0, &statepb.VolumeUpdate{CopyId: copyID, Outcome: statepb.CopyOutcome_COPY_OUTCOME_MISSING, Marker: &statepb.CopyMarker{CopyId: copyID}})
	reported := f.runReports(0).VolumeUpdates
	require.Len(t, reported, 1)
	require.Nil(t, reported[0].Marker)
}

func TestMarkerWithACopyIDOfAMoveIsNotReportedAtLevel5(t *testing.T) {
	f := &storeFleet{scannedFleet: newScannedFleetAtLevel(t, 0, 5)}
	f.chain.Restore()
	f.chain.Apply(&api.Operation{Kind: &api.Operation_FinishRestore{FinishRestore: &api.FinishRestore{}}})
	for index := range 3 {
		f.joinWorker(fmt.Sprint("north-", index), createStoreKey())
	}
	f.runReports(0, 1)
	f.runReports(0, 1)
	restoreID := f.getAssignment(2).RestoreId
	require.NotZero(t, restoreID)
	for index := range 2 {
		f.sendUpdates(index, &statepb.VolumeUpdate{RestoreId: restoreID})
	}
	f.runReports(0, 1)
	f.startWriter(api.MountScope_MOUNT_SCOPE_LOCAL)
	f.deployService("db", "", &api.Mount{Source: "data", Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_LOCAL})
	f.chain.Apply(&api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: &api.MoveVolume{Volume: "data", Instance: 1, Worker: "north-1"}}})
	moved := f.getAssignment(0).Moves[0].Copies[0].Marker
	f.runReports(0, 1)
	f.runReports(0, 1)

	pastID, imminentID, distantID := moved.CopyId+1, uint64(f.chain.State.TimeMs()+500)<<20, uint64(f.chain.State.TimeMs()+3_600_000)<<20
	f.sendUpdates(2, lo.Map([]uint64{moved.CopyId, pastID, imminentID, distantID}, func(id uint64, _ int) *statepb.VolumeUpdate {
		return &statepb.VolumeUpdate{RestoreId: restoreID, CopyId: id, Marker: &statepb.CopyMarker{CopyId: id, Version: 1, Volumes: moved.Volumes}}
	})...)
	reportCopyIDs := func() []uint64 {
		return lo.Map(f.runReports(0, 1).VolumeUpdates, func(update *statepb.VolumeUpdate, _ int) uint64 { return update.CopyId })
	}
	require.Equal(t, []uint64{pastID, distantID}, reportCopyIDs())
	require.Equal(t, []uint64{imminentID}, reportCopyIDs(), "no move can get that ID any more")
}

// Managers of release 0.5.0 have reported the marker.
func TestEndOfAnInventoryWithACopyIDOfAMoveIsNotReportedAtLevel5(t *testing.T) {
	for _, takesCopyID := range []bool{false, true} {
		f := &storeFleet{scannedFleet: newScannedFleetAtLevel(t, 0, 5)}
		f.chain.Restore()
		f.chain.Apply(&api.Operation{Kind: &api.Operation_FinishRestore{FinishRestore: &api.FinishRestore{}}})
		for index := range 3 {
			f.joinWorker(fmt.Sprint("north-", index), createStoreKey())
		}
		f.runReports(0, 1)
		f.runReports(0, 1)
		restoreID := f.getAssignment(2).RestoreId
		for index := range 2 {
			f.sendUpdates(index, &statepb.VolumeUpdate{RestoreId: restoreID})
		}
		f.runReports(0, 1)
		f.startWriter(api.MountScope_MOUNT_SCOPE_LOCAL)
		f.deployService("db", "", &api.Mount{Source: "data", Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_LOCAL})
		f.chain.Apply(&api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: &api.MoveVolume{Volume: "data", Instance: 1, Worker: "north-1"}}})
		moved := f.getAssignment(0).Moves[0].Copies[0].Marker

		id, report := lo.Ternary(takesCopyID, moved.CopyId, 7), f.createReport()
		report.VolumeUpdates = []*statepb.VolumeUpdate{{
			WorkerIndex: 2, StoreKeyPrefix: binary.BigEndian.Uint64(f.storeKeys[2]), RestoreId: restoreID, CopyId: id,
			Marker: &statepb.CopyMarker{CopyId: id, Version: 1, IsActive: true, Volumes: moved.Volumes},
		}}
		f.chain.Execute(state.Block{Reports: []state.Report{{Signer: 0, Body: report}, {Signer: 1, Body: report}}})
		f.sendUpdates(2, &statepb.VolumeUpdate{RestoreId: restoreID, MarkerCount: 1})
		f.runReports(0, 1)
		require.Equal(t, takesCopyID, f.getAssignment(2).RestoreId != 0, "whether the inventory continues")
	}
}
