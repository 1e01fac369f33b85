package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var streamsWithOverflow = []api.EventStream{
	api.EventStream_EVENT_STREAM_CLUSTER, api.EventStream_EVENT_STREAM_TASKS, api.EventStream_EVENT_STREAM_SCALE_DOWNS,
}

// causeServiceEvents has the operator named owner update and scale a service of that prefix, one of whose tasks crashes.
func (c *cluster) causeServiceEvents(owner, service string) {
	update := buildDeploy(service, 2)
	update.GetDeployService().Spec.Task.Image = "app:2"
	for _, operation := range []*api.Operation{buildDeploy(service, 2), update, buildScale(service, 1)} {
		c.expectResult(owner, codeApplied, "", operation)
		for range 4 {
			c.settleTasks()
			c.jumpTime(10_000)
		}
	}
	taskIDs := c.listTaskIDs(0)
	c.reportStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskIDs[len(taskIDs)-1], Started: true, Exited: true, ExitCode: 1}, 0, 1)
	c.jumpTime(60_000)
	c.settleTasks()
}

func TestEventsBeyondADeployersBudgetGoToTheOverflowAndStayReadable(t *testing.T) {
	// The budget of a name with the length of a key can be spent through ChargeBudget, without writing 416 MiB.
	flooder := strings.Repeat("f", len(certificate.PublicKey{}))
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddOperator(flooder, roleDeployer, "shop"), buildAddOperator("banker", roleDeployer, "bank"))
	for _, stream := range streamsWithOverflow {
		c.state.history.ChargeBudget(certificate.PublicKey([]byte(flooder)), &api.Event{Stream: stream, TimeMs: c.state.header.TimeMs + 86_400_000})
	}
	c.causeServiceEvents(flooder, "shop")
	c.causeServiceEvents("banker", "bank")
	c.state = reloadState(t, c.state)

	var actions []string
	for _, stream := range streamsWithOverflow {
		var expected, actual []string
		for _, event := range c.listEvents("root", &api.Query{Stream: stream, Service: "bank"}) {
			require.Equal(t, stream, event.Stream, "stream of %v", event)
			expected, actions = append(expected, fmt.Sprint(event.Action, stream.GetOverflow())), append(actions, event.Action)
		}
		for _, event := range c.listEvents("root", &api.Query{Stream: stream, Service: "shop"}) {
			actual = append(actual, fmt.Sprint(event.Action, event.Stream))
		}
		require.NotEmpty(t, expected, "events in %v", stream)
		require.Equal(t, expected, actual)
	}
	require.Subset(t, actions, []string{"rollout.completed", "task.exited", "task.replaced", "task.stopped"})
	require.Len(t, c.listPastTasks("root", &api.Query{Service: "shop"}), 4, "task history")
	require.Len(t, c.listEvents("root", &api.Query{Action: "rollout.completed"}), 2, "events of the default streams")
}
