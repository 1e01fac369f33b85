package witness

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestFenceOfARemovedWorkerEndsWhenTwoManagersReportItsStop(t *testing.T) {
	f := newScannedFleet(t, 1)
	key, liveTasks := f.keys[0], LiveTasks{}
	f.executeReports(2, []*statepb.WorkerCondition{{WorkerKey: key[:], Runtime: api.Runtime_RUNTIME_CONTAINER.Enum()}})
	mount := &api.Mount{Source: "data", Target: "/data", Scope: api.MountScope_MOUNT_SCOPE_SHARED}
	task := &api.TaskSpec{Image: "registry.test/db@sha256:" + strings.Repeat("a", 64), Container: &api.ContainerSpec{Mounts: []*api.Mount{mount}}}
	f.chain.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: &api.ServiceSpec{Name: "db", Task: task}}}})
	f.chain.Apply(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: "north-0", Force: true}}})
	sendStatus := func(changeCounter uint64, statusUpdates ...*statepb.TaskStatusUpdate) []*statepb.WorkerCondition {
		status := &workerpb.WorkerStatus{ChangeCounter: changeCounter, StatusUpdates: statusUpdates}
		require.NoError(t, f.RecordStatusOfRemovedWorker(key, liveTasks, status))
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
