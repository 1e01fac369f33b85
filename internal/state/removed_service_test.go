package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestTasksOfARemovedServiceAreSelectedByID(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildDeploy("web", 1))
	c.settleTasks()
	oldTaskID := c.listTaskIDs(0)[0]
	removed := c.applyOperations(buildRemoveService("web")).Results[0].RemovedServices
	require.Len(t, removed, 1)
	c.applyOperations(buildDeploy("web", 2))
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: "other", RemovedServiceId: removed[0].Id}
	require.Equal(t, codeNotFound, c.queryAs("root", query).Code, "the ID under another name")
	query.Service = "web"
	tasks := c.queryAs("root", query).Tasks
	require.Len(t, tasks, 1)
	require.Equal(t, oldTaskID, tasks[0].Id)
	c.settleTasks()
	require.Equal(t, codeNotFound, c.queryAs("root", query).Code)
}
