package state

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var (
	pauseOperation  = &api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}}
	resumeOperation = &api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}}
)

func newClusterWithTasks(t *testing.T) *cluster {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), buildAddWorker("w2"), buildDeploy("web", 3))
	c.settleTasks()
	return c
}

func (c *cluster) reportUnresponsive(workerIndex uint32) {
	for range 3 {
		c.clockMs += 250
		c.executeReports(&statepb.Report{UnresponsiveWorkers: []uint32{workerIndex}}, 0, 1, 2, 3)
	}
}

func TestPauseAppliesCommandsAndClocksOnly(t *testing.T) {
	c := newClusterWithTasks(t)
	c.applyOperations(pauseOperation)
	pause, root := &api.OrchestrationPause{Signer: "root", PausedAtMs: c.clockMs}, c.state.AssignmentsRoot()

	c.applyOperations(buildScale("web", 5))
	exit := &statepb.TaskStatusUpdate{TaskId: c.listTaskIDs(0)[0], Exited: true}
	c.executeReports(&statepb.Report{StatusUpdates: []*statepb.TaskStatusUpdate{exit}}, 0, 1, 2, 3)
	c.reportUnresponsive(1)
	c.applyOperations(pauseOperation)
	c.state = reloadState(t, c.state)

	info := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}).Cluster
	require.True(t, pause.EqualVT(info.OrchestrationPause), "the pause is %v, expected %v", info.OrchestrationPause, pause)
	require.Equal(t, c.clockMs, info.TimeMs)
	require.Equal(t, root, c.state.AssignmentsRoot())
	require.Zero(t, info.Fleet.DownWorkers)
	require.True(t, c.state.NeedsStatusUpdate(0, 0, exit))
	require.False(t, c.state.HasWork())

	c.applyOperations(resumeOperation)
	c.settleTasks()
	require.EqualValues(t, 5, c.getService("web").RunningTasks)
	var actions []string
	for _, event := range c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS}).Events {
		actions = append(actions, event.Action)
	}
	require.Subset(t, actions, []string{"orchestration.pause", "orchestration.resume"})
}

func TestNoDeadlineExpiresDuringAPause(t *testing.T) {
	c := newClusterWithTasks(t)
	update := buildDeploy("web", 3)
	update.GetDeployService().Spec.Task.Image = "other"
	c.applyOperations(update)
	c.applyOperations(pauseOperation)
	c.advanceTime(20 * 60_000)
	c.applyOperations(resumeOperation)
	c.advanceTime(1000)
	require.Equal(t, api.RolloutState_ROLLOUT_STATE_UPDATING, c.getService("web").RolloutState)
}

func TestResumeBeginsAGracePeriod(t *testing.T) {
	c := newClusterWithTasks(t)
	c.reportUnresponsive(0)
	c.applyOperations(pauseOperation)
	c.advanceTime(1000)
	c.applyOperations(resumeOperation)
	c.advanceTime(store.RecoveryGraceMs - 250)
	require.Len(t, append(c.listTaskIDs(1), c.listTaskIDs(2)...), 2)
	c.advanceTime(500)
	require.Len(t, append(c.listTaskIDs(1), c.listTaskIDs(2)...), 3)
}

func TestPauseNeedsAnAdministratorAndLevel5(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("deployer", roleDeployer, ""))
	for _, operation := range []*api.Operation{pauseOperation, resumeOperation} {
		c.expectResult("deployer", api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "admin", operation)
		newClusterAtLevel(t, 4).expectResult("root", api.ResultCode_RESULT_CODE_INVALID, "feature level 4", operation)
	}
}

func TestOnlyAnAdministratorsPauseExecutesWhileClusterTimeLags(t *testing.T) {
	c, level4 := newCluster(t), newClusterAtLevel(t, 4)
	c.applyOperations(buildAddOperator("deployer", roleDeployer, ""))
	c.clockMs += 24 * hourMs
	level4.clockMs += 24 * hourMs
	require.Equal(t, Executable, c.state.Classify(c.openSession("root").buildCommand(pauseOperation)))
	require.Equal(t, Future, c.state.Classify(c.openSession("root").buildCommand(pauseOperation, resumeOperation)))
	require.Equal(t, Future, c.state.Classify(c.openSession("deployer").buildCommand(pauseOperation)))
	require.Equal(t, Future, level4.state.Classify(level4.openSession("root").buildCommand(pauseOperation)))
	c.clockMs += maxPauseLagMs
	require.Equal(t, Future, c.state.Classify(c.openSession("root").buildCommand(pauseOperation)))
}

func TestSnapshotWithAnInvalidPauseIsRefused(t *testing.T) {
	c := newCluster(t)
	c.state.getStore().Pause = &api.OrchestrationPause{Signer: "root", PausedAtMs: c.clockMs + 1}
	_, err := ReadSnapshot(bytes.NewReader(encodeSnapshot(t, c.state)))
	require.ErrorContains(t, err, "the pause of orchestration")
}

// An earlier job of finishBlock has filled its buffers when the worker's event panics in the uninitialized history.
func TestPanicInSealingChangesNoLaterHash(t *testing.T) {
	c := newClusterWithTasks(t)
	block := Block{Height: c.state.Height() + 1, Commands: []*Command{c.openSession("root").buildCommand(buildScale("web", 9))}}
	expected, _ := c.state.Execute(block)
	for range 10 {
		damaged, effects := c.state.fork(), &Effects{}
		damaged.executeCommand(block.Commands[0], effects)
		damaged.orchestrator.SetWorkerDown(0)
		damaged.history, damaged.newEvents = history.History{}, nil
		require.Panics(t, func() { damaged.finishBlock(c.state.hash, false, false, effects) })
		actual, _ := c.state.Execute(block)
		require.Equal(t, expected.Hash(), actual.Hash())
	}
}
