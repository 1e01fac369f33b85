package manager_test

import (
	"testing"
	"time"

	"github.com/quorate/quorate/api"
)

// A worker does not act on a superseded order, so it does not acknowledge it either. It keeps its lease, and sends no read.
func TestHeldOrderIsPushedToAWorkerThatRequestsIt(t *testing.T) {
	t.Parallel()
	cluster := startProbedCluster(t)
	cluster.deployOnFirstManager(1)
	cluster.waitForAnswers(assignmentReadProbe)
	stream := cluster.openOrderStream(0)
	stream.readOrder(t, nil)
	cluster.deployOnFirstManager(2)
	stream.receiveOrder(t)
	cluster.deployOnFirstManager(3)

	// Closing the stream fails receiveOrder.
	defer time.AfterFunc(30*time.Second, stream.Close).Stop()
	stream.Send(&api.WorkerRequest{Heartbeat: &api.Heartbeat{Number: 2, Read: true, AcceptsPush: true}})
	for stream.receiveOrder(t); stream.response.Order == nil; {
		stream.receiveOrder(t)
	}
	if len(stream.assignment.Tasks) != 3 {
		t.Errorf("the order has %d tasks, expected 3", len(stream.assignment.Tasks))
	}
}
