package progress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestMovedReplicasCountOnlyOnceTheyRun(t *testing.T) {
	running := &api.TaskInfo{Id: 9, Slot: 1, Assigned: true, State: api.TaskState_TASK_STATE_RUNNING}
	failed := &api.TaskInfo{Id: 8, Slot: 2, State: api.TaskState_TASK_STATE_FAILED, Message: "no such file"}
	describe := func(tasks ...*api.TaskInfo) observation {
		current, err := describeReplicas("db", []uint32{1, 2}, append(tasks, running))
		require.NoError(t, err)
		return current
	}
	require.True(t, describe(&api.TaskInfo{Slot: 3, State: api.TaskState_TASK_STATE_PENDING}).done, "slot 2 is removed, and slot 3 has not moved")
	require.True(t, describe(failed, &api.TaskInfo{Id: 10, Slot: 2, State: api.TaskState_TASK_STATE_COMPLETE}).done)

	starting := describe(&api.TaskInfo{Id: 10, Slot: 2, Assigned: true, State: api.TaskState_TASK_STATE_STARTING})
	require.False(t, starting.done || starting.isBlocked)

	delayed := describe(failed, &api.TaskInfo{Slot: 2, State: api.TaskState_TASK_STATE_PENDING, Message: "restarting", Cause: &api.Cause{Kind: api.CauseKind_CAUSE_KIND_TASK_EXIT}})
	require.True(t, delayed.isBlocked)
	require.Equal(t, "db: 1/2 replicas of the volumes running: restarting", delayed.String())

	_, err := describeReplicas("db", []uint32{2}, []*api.TaskInfo{failed})
	require.ErrorContains(t, err, "no such file")
}
