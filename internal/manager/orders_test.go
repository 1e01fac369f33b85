package manager_test

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/link"
	"github.com/quorate/quorate/internal/require"
	"github.com/quorate/quorate/internal/transport"
)

// orderStream is a worker's stream to one manager, which acknowledges orders only when the test says so.
type orderStream struct {
	transport.Stream
	response   *api.WorkerResponse
	assignment *api.Assignment
}

func (c *probedCluster) openOrderStream(index int) *orderStream {
	stream := require.Value(link.Dial(c.t.Context(), transport.NewNetwork(nil), transport.ChannelWorker, c.workerKey, c.Trust, c.Managers[index].Identity))
	c.t.Cleanup(stream.Close)
	return &orderStream{Stream: stream}
}

func (s *orderStream) receiveOrder(t *testing.T) {
	t.Helper()
	s.response, s.assignment = &api.WorkerResponse{}, &api.Assignment{}
	if err := s.Receive(s.response); err != nil {
		t.Fatal(err)
	}
	if err := s.assignment.UnmarshalVT(s.response.GetOrder().GetAssignment()); err != nil {
		t.Fatal(err)
	}
}

func (s *orderStream) acknowledgeOrder() {
	s.Send(&api.WorkerRequest{Status: &api.WorkerStatus{ChangeCounter: s.assignment.ChangeCounter}})
}

func TestOrdersCoalesceUntilTheWorkerAcknowledges(t *testing.T) {
	t.Parallel()
	const replicaCount = 6
	cluster := startProbedCluster(t)
	cluster.Apply(newDeployOperation(1))
	cluster.waitForAnswers(assignmentReadProbe)
	stream := cluster.openOrderStream(0)
	stream.receiveOrder(t)
	cluster.Apply(newDeployOperation(2))
	stream.receiveOrder(t)
	cluster.Apply(newDeployOperation(3))
	cluster.Apply(newDeployOperation(replicaCount))
	// Once the manager has answered a read, it has committed both changes.
	cluster.waitForAnswers(readProbe)
	stream.acknowledgeOrder()
	if stream.receiveOrder(t); len(stream.assignment.Tasks) != replicaCount {
		t.Errorf("the third order has %d tasks, expected the newest assignment, with %d", len(stream.assignment.Tasks), replicaCount)
	}
}
