package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestTaskThatReturnsToTheListIsNotReadAgain(t *testing.T) {
	reader := &logReader{options: LogOptions{Follow: true}, tasks: map[uint64]*loggedTask{}, unlisted: map[uint64]*loggedTask{}}
	listed := []*api.TaskInfo{{Id: 1, Worker: "w"}, {Id: 2, Worker: "w"}}
	reader.updateTasks(listed, true)
	interrupted := reader.tasks[2]
	reader.tasks[1].isDone, interrupted.hasFailed = true, true
	reader.updateTasks(nil, false)
	require.Empty(t, reader.tasks)
	reader.updateTasks(listed, false)
	require.Len(t, reader.tasks, 1)
	require.Same(t, interrupted, reader.tasks[2])
}
