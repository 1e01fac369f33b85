package state

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

func (c *cluster) listPastTasks(keyName string, query *api.Query) (tasks []*api.TaskInfo) {
	c.t.Helper()
	for query.Kind = api.QueryKind_QUERY_KIND_TASK_HISTORY; ; {
		page := c.queryAs(keyName, query)
		require.Equal(c.t, codeApplied, page.Code, "code of the page: "+page.Message)
		if tasks, query.PageToken = append(tasks, page.Tasks...), page.NextPageToken; len(query.PageToken) == 0 {
			return tasks
		}
	}
}

func (c *cluster) listAssignedWebTasks() []*api.TaskInfo {
	tasks := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: "web"}).Tasks
	return slices.DeleteFunc(tasks, func(task *api.TaskInfo) bool { return !task.Assigned })
}

func formatPastTasks(tasks []*api.TaskInfo) (text string) {
	for _, task := range tasks {
		text += fmt.Sprintf("%d on %s: %s; %d on %s\n", task.Id, task.Worker, task.FormatEndCause(), task.End.ReplacementId, task.End.ReplacementWorker)
	}
	return text
}

func TestTaskHistoryExplainsAMoveAfterManyLaterEnds(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("a"), buildAddWorker("b"), buildDeploy("web", 1), buildDeploy("churn", 0),
		buildAddOperator("alice", api.Role_ROLE_ADMIN, ""), buildAddOperator("tenant", api.Role_ROLE_VIEWER, "churn"))
	c.settleTasks()
	drained := c.listAssignedWebTasks()[0]
	drain := c.expectResult("alice", codeApplied, "", &api.Operation{Kind: &api.Operation_UpdateWorker{
		UpdateWorker: &api.UpdateWorker{Name: drained.Worker, Availability: api.Availability_AVAILABILITY_DRAIN.Enum()},
	}})
	c.settleTasks()
	crashed := c.listAssignedWebTasks()[0]
	c.advanceTime(500)
	crashedAtMs := c.state.TimeMs()
	c.executeReports(&statepb.Report{StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: crashed.Id, Exited: true, ExitCode: 137, Message: "out of memory"}}}, 0, 1, 2, 3)
	c.settleTasks()
	running := c.listAssignedWebTasks()[0]

	const roundCount, replicas = 30, 1000
	for range roundCount {
		for _, count := range []uint32{replicas, 0} {
			c.applyOperations(buildScale("churn", count))
			c.settleTasks()
		}
	}
	c.applyOperations(buildRemoveWorker(drained.Worker))
	c.state = reloadState(t, c.state)

	drainLine := fmt.Sprintf("%d on %s: its worker was drained (command by alice); %d on %s\n", drained.Id, drained.Worker, crashed.Id, crashed.Worker)
	crashLine := fmt.Sprintf("%d on %s: exited with code 137; %d on %s\n", crashed.Id, crashed.Worker, running.Id, running.Worker)
	for _, test := range []struct {
		query    *api.Query
		expected string
	}{
		{&api.Query{TaskId: drained.Id}, drainLine},
		{&api.Query{TaskId: crashed.Id}, crashLine + drainLine},
		{&api.Query{TaskId: running.Id}, crashLine},
		{&api.Query{TaskId: 1}, ""},
		{&api.Query{Service: "web"}, crashLine + drainLine},
		{&api.Query{Service: "web", Limit: 1}, crashLine},
		{&api.Query{Service: "web", Slot: 1}, crashLine + drainLine},
		{&api.Query{Service: "web", Slot: 2}, ""},
		{&api.Query{Service: "web", SinceMs: crashedAtMs}, crashLine},
		{&api.Query{UntilMs: crashedAtMs}, drainLine},
		{&api.Query{Worker: drained.Worker}, drainLine},
		{&api.Query{Worker: crashed.Worker, Service: "web"}, crashLine},
	} {
		require.Equal(t, test.expected, formatPastTasks(c.listPastTasks("root", test.query)), "past tasks of "+test.query.String())
	}
	past := c.listPastTasks("root", &api.Query{Service: "web"})
	if past[0].State != api.TaskState_TASK_STATE_FAILED || past[0].Message != "out of memory" || past[0].UpdatedAtMs != crashedAtMs ||
		past[0].End.StartedAtMs != crashed.UpdatedAtMs || !slices.Equal(past[1].Cause.CommandId, drain.Results[0].CommandId) {
		t.Errorf("the past tasks are %v", past)
	}
	require.Equal(t, api.DefaultPastTaskCount, len(c.listPastTasks("root", &api.Query{})), "default count")
	require.Equal(t, roundCount*replicas, len(c.listPastTasks("tenant", &api.Query{Limit: 1 << 30})), "count for a prefix")
	require.Equal(t, "", formatPastTasks(c.listPastTasks("tenant", &api.Query{TaskId: crashed.Id})), "tasks outside the prefix")
	require.Equal(t, 1, len(c.listEvents("root", &api.Query{Stream: api.EventStream_EVENT_STREAM_TASKS, Action: "task.exited"})), "crash events")

	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, TaskId: drained.Id}
	if result, err := c.state.QueryArchive(history.NoArchive{}, deriveKey("root").Public(), query); !errors.Is(err, history.ErrUnavailable) {
		t.Errorf("a manager without the archive returns %v, %v", result, err)
	}
}

func TestReplacementsSurvivePageBoundaries(t *testing.T) {
	const replicas = maxPagePastTasks + 500
	c := newCluster(t)
	c.applyOperations(buildAddWorker("old"), buildDeploy("web", replicas))
	c.settleTasks()
	// All tasks end before the first replacement starts.
	c.applyOperations(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: "old", Force: true}}})
	c.applyOperations(buildAddWorker("new"))
	c.settleTasks()

	past, current := c.listPastTasks("root", &api.Query{Worker: "old", Limit: 2 * replicas}), c.listAssignedWebTasks()
	require.Equal(t, replicas, len(past), "count")
	for _, task := range past {
		if task.End.Reason != api.EndReason_END_REASON_WORKER_REMOVED || task.End.ReplacementId != current[task.Slot-1].Id || task.End.ReplacementWorker != "new" {
			t.Fatalf("the past task is %v, expected the replacement %v", task, current[task.Slot-1])
		}
	}
}

func TestInvalidQueriesOfTheTaskHistoryAreRejected(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("tenant", api.Role_ROLE_VIEWER, "team-"))
	for expected, queries := range map[api.ResultCode][]*api.Query{
		api.ResultCode_RESULT_CODE_INVALID:           {{Slot: 1}, {Stack: "shop"}, {PageToken: []byte{0xff}}, {PageToken: []byte{8, 1}}},
		api.ResultCode_RESULT_CODE_PERMISSION_DENIED: {{Service: "web"}},
	} {
		for _, query := range queries {
			query.Kind = api.QueryKind_QUERY_KIND_TASK_HISTORY
			require.Equal(t, expected, c.queryAs("tenant", query).Code, "code of "+query.String())
		}
	}
	atLevel1 := newClusterAtLevel(t, 1).queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY})
	require.Equal(t, api.ResultCode_RESULT_CODE_INVALID, atLevel1.Code, "code at feature level 1")
}

// BenchmarkWriteTaskEvents measures what the task history adds to the execution of a block that stops 32 tasks.
func BenchmarkWriteTaskEvents(b *testing.B) {
	c := newLargeCluster(b)
	var operations []*api.Operation
	for index := range 16 {
		operations = append(operations, buildScale(fmt.Sprint("web", index), 28))
	}
	changes, next := c.applyOperations(operations...).TaskChanges, c.state.fork()
	require.Equal(b, 32, len(changes), "task change count")
	for b.Loop() {
		next.getRules().writeTaskEvents(changes)
		next.history.EndBlock(io.Discard)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(changes)), "ns/task")
}
