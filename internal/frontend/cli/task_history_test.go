package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestMergePastTasksListsEachTaskOnce(t *testing.T) {
	newPastTask := func(id uint64, state api.TaskState) *api.TaskInfo {
		return &api.TaskInfo{Id: id, State: state, End: &api.TaskEnd{}}
	}
	current := []*api.TaskInfo{
		{State: api.TaskState_TASK_STATE_PENDING},
		{Id: 6, State: api.TaskState_TASK_STATE_RUNNING, Assigned: true},
		// The history was read after this task had ended.
		{Id: 5, State: api.TaskState_TASK_STATE_RUNNING, Assigned: true},
		{Id: 4, State: api.TaskState_TASK_STATE_STOPPING},
		{Id: 1, State: api.TaskState_TASK_STATE_FAILED},
		{Id: 2, State: api.TaskState_TASK_STATE_COMPLETE},
		{Id: 3, State: api.TaskState_TASK_STATE_FAILED},
	}
	past := []*api.TaskInfo{
		newPastTask(5, api.TaskState_TASK_STATE_SHUTDOWN), newPastTask(4, api.TaskState_TASK_STATE_SHUTDOWN), newPastTask(3, api.TaskState_TASK_STATE_FAILED),
	}
	actual := mapItems(mergePastTasks(current, past), func(task *api.TaskInfo) string {
		return fmt.Sprint(task.Id, " ", task.State.String()[len("TASK_STATE_"):], " ", task.End != nil)
	})
	expected := []string{"0 PENDING false", "6 RUNNING false", "5 SHUTDOWN true", "4 STOPPING true", "3 FAILED true", "2 COMPLETE false", "1 FAILED false"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the tasks are %q, expected %q", actual, expected)
	}
}

func TestCurrentTasksAreListedWhileTheHistoryIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1, WrapNetwork: func(_ int, network transport.Network) transport.Network {
		return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
			if result := new(api.QueryResult); result.UnmarshalVT(response.GetRead().GetResult()) == nil && len(result.Tasks) > 0 && result.Tasks[0].End != nil {
				response.Read, response.Error = nil, "the event archive lacks a segment"
			}
		})
	}})
	runCommand(t, cluster, 0, "service", "create", "--name", "web", "--replicas", "2", "nginx")
	runCommand(t, cluster, 0, "service", "scale", "web=1")
	var stdout, stderr strings.Builder
	code := Run(t.Context(), []string{"--config", cluster.AdminConfigPath, "service", "ps", "web"}, nil, &stdout, &stderr)
	if code != 0 || !strings.Contains(stdout.String(), "running") || !strings.Contains(stderr.String(), "Warning: past tasks are missing") {
		t.Errorf("the exit code is %d, with the output:\n%s%s", code, &stdout, &stderr)
	}
}
