package workload

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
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
	actual := lists.Map(mergePastTasks(current, past), func(task *api.TaskInfo) string {
		return fmt.Sprint(task.Id, " ", task.State.String()[len("TASK_STATE_"):], " ", task.End != nil)
	})
	expected := []string{"0 PENDING false", "6 RUNNING false", "5 SHUTDOWN true", "4 STOPPING true", "3 FAILED true", "2 COMPLETE false", "1 FAILED false"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the tasks are %q, expected %q", actual, expected)
	}
}
