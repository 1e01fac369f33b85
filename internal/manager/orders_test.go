package manager_test

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/link"
	"github.com/quorate/quorate/internal/transport"
)

func TestOrdersCoalesceUntilTheWorkerAcknowledges(t *testing.T) {
	t.Parallel()
	const replicaCount = 6
	cluster := startProbedCluster(t)
	cluster.Apply(newDeployOperation(1))
	cluster.waitForAnswers(assignmentReadProbe)
	stream, err := link.Dial(t.Context(), transport.NewNetwork(nil), transport.ChannelWorker, cluster.workerKey, cluster.Trust, cluster.Managers[0].Identity)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	receiveAssignment := func() *api.Assignment {
		response, assignment := &api.WorkerResponse{}, &api.Assignment{}
		if err := stream.Receive(response); err != nil {
			t.Fatal(err)
		}
		if err := assignment.UnmarshalVT(response.GetOrder().GetAssignment()); err != nil {
			t.Fatal(err)
		}
		return assignment
	}

	receiveAssignment()
	cluster.Apply(newDeployOperation(2))
	second := receiveAssignment()
	cluster.Apply(newDeployOperation(3))
	cluster.Apply(newDeployOperation(replicaCount))
	// Once the manager has answered a read, it has committed both changes.
	cluster.waitForAnswers(readProbe)
	stream.Send(&api.WorkerRequest{Status: &api.WorkerStatus{ChangeCounter: second.ChangeCounter}})
	if third := receiveAssignment(); len(third.Tasks) != replicaCount {
		t.Errorf("the third order has %d tasks, expected the newest assignment, with %d", len(third.Tasks), replicaCount)
	}
}
