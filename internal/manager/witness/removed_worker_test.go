package witness

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// newFencedFleet returns a fleet at feature level 4 whose only worker has been removed with force while it had a writer of a shared volume.
func newFencedFleet(t *testing.T) *scannedFleet {
	f := newScannedFleetAtLevel(t, 1, 4)
	key := f.keys[0]
	f.executeReports(2, []*statepb.WorkerCondition{{WorkerKey: key[:], Runtime: api.Runtime_RUNTIME_CONTAINER.Enum()}})
	mount := &api.Mount{Source: "data", Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_SHARED}
	task := &api.TaskSpec{Image: "registry.test/db@sha256:" + strings.Repeat("a", 64), Container: &api.ContainerSpec{Mounts: []*api.Mount{mount}}}
	f.chain.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: &api.ServiceSpec{Name: "db", Task: task}}}})
	f.chain.Apply(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: "north-0", Force: true}}})
	return f
}

func TestFenceOfARemovedWorkerEndsWhenTwoManagersReportItsStop(t *testing.T) {
	f := newFencedFleet(t)
	removed := NewRemovedWorker(f.keys[0])
	sendStatus := func(changeCounter uint64, statusUpdates ...*statepb.TaskStatusUpdate) []*statepb.WorkerCondition {
		status := &workerpb.WorkerStatus{ChangeCounter: changeCounter, StatusUpdates: statusUpdates}
		require.NoError(t, f.RecordStatusOfRemovedWorker(removed, status, nil))
		return f.runSecond(func(int) *workerpb.Heartbeat { return nil }).Conditions
	}
	require.Empty(t, sendStatus(1), "the worker has not acted on its final assignment")
	require.Empty(t, sendStatus(1, &statepb.TaskStatusUpdate{TaskId: 1, Started: true}))
	require.Empty(t, sendStatus(math.MaxUint64), "task 1 has a process")
	conditions := sendStatus(math.MaxUint64, &statepb.TaskStatusUpdate{TaskId: 1, Started: true, Exited: true})
	f.executeReports(1, conditions)
	require.Len(t, f.chain.State.Fleet().GetFencedWorkerKeys(), 1)
	f.executeReports(2, conditions)
	require.Empty(t, f.chain.State.Fleet().GetFencedWorkerKeys())
	require.Empty(t, sendStatus(math.MaxUint64))
	require.Empty(t, f.stoppedWorkers)
}

// newRejoinedFleet is newFencedFleet after a join under the name of the removed worker.
func newRejoinedFleet(t *testing.T) *scannedFleet {
	f := newFencedFleet(t)
	key := certificate.GenerateKey().Public()
	f.keys[0] = key
	f.chain.Apply(&api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{
		Spec: &api.WorkerSpec{Name: "north-0", Key: key[:], CpuMillis: 1000, MemoryMib: 1024, Runtime: api.Runtime_RUNTIME_CONTAINER},
	}}})
	require.Len(t, f.chain.State.Fleet().GetFencedWorkerKeys(), 1, "a join confirms no stop")
	require.NoError(t, f.BindAgent(key, &workerpb.AgentDescription{InstanceId: 5}, f.now))
	return f
}

func TestFenceOfARejoinedWorkerEndsWhenItsNewAgentHasStoppedTheOldTasks(t *testing.T) {
	f := newRejoinedFleet(t)
	key := f.keys[0]
	scanStops := func(lacksEngine bool) []*statepb.WorkerCondition {
		conditions := f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{LacksEngine: lacksEngine} }).Conditions
		return slices.DeleteFunc(conditions, func(condition *statepb.WorkerCondition) bool { return !condition.HasStopped })
	}
	sendStatus := func(hasExited bool) {
		statusUpdates := []*statepb.TaskStatusUpdate{{TaskId: 1, Started: true, Exited: hasExited}}
		require.NoError(t, f.RecordStatus(key, &workerpb.WorkerStatus{Complete: !hasExited, StatusUpdates: statusUpdates}))
	}
	require.Empty(t, scanStops(false), "the agent has sent no status")
	sendStatus(false)
	require.Empty(t, scanStops(false), "task 1 has a process")
	sendStatus(true)
	require.Empty(t, scanStops(true), "the agent lacks its engine")
	f.executeReports(2, []*statepb.WorkerCondition{{WorkerKey: key[:], Runtime: new(api.Runtime)}})
	require.Empty(t, scanStops(false), "the agent's driver finds no containers")
	f.executeReports(2, []*statepb.WorkerCondition{{WorkerKey: key[:], Runtime: api.Runtime_RUNTIME_CONTAINER.Enum()}})
	f.executeReports(2, scanStops(false))
	require.Empty(t, f.chain.State.Fleet().GetFencedWorkerKeys())
	require.Empty(t, scanStops(false))
}

func TestFenceEndsWhenTheRejoinedWorkerConfirmsTheStopAfterItsOwnRemoval(t *testing.T) {
	f := newRejoinedFleet(t)
	scanStops := func() []*statepb.WorkerCondition {
		return f.runSecond(func(int) *workerpb.Heartbeat { return nil }).Conditions
	}
	require.Empty(t, scanStops())
	f.chain.Apply(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: "north-0", Force: true}}})
	require.Empty(t, scanStops())
	require.NoError(t, f.RecordStatusOfRemovedWorker(NewRemovedWorker(f.keys[0]), &workerpb.WorkerStatus{ChangeCounter: math.MaxUint64}, nil))
	f.executeReports(2, scanStops())
	require.Empty(t, f.chain.State.Fleet().GetFencedWorkerKeys())
	require.Empty(t, scanStops())
}

func TestAnotherMachineUnderTheNameOfARemovedWorkerConfirmsNoStop(t *testing.T) {
	f := newRejoinedFleet(t)
	require.NoError(t, f.RecordStatus(f.keys[0], &workerpb.WorkerStatus{Complete: true}))
	f.executeReports(2, f.runSecond(func(int) *workerpb.Heartbeat { return &workerpb.Heartbeat{} }).Conditions)
	var violation error
	if len(f.chain.State.Fleet().GetFencedWorkerKeys()) == 0 {
		violation = errors.New("an agent that has never seen task 1 has confirmed its stop")
	}
	knownissue.ExpectFailure(t, "LOSS-53", violation)
}
