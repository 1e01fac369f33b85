package manager_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// assignmentStream is a worker's stream to one manager, which acknowledges assignment updates only when the test says so.
type assignmentStream struct {
	transport.Stream
	response   *workerpb.WorkerResponse
	assignment *workerpb.Assignment
	deltaBase  delta.Base
}

func (c *probedCluster) openAssignmentStream(index int) *assignmentStream {
	stream := lo.Must(link.Dial(c.t.Context(), c.NewNetwork(), transport.ChannelWorker, c.workerKey, c.Trust, c.Managers[index].Identity))
	c.t.Cleanup(stream.Close)
	return &assignmentStream{Stream: stream}
}

// deployOnFirstManager returns once manager 0, which need not be among the signers, has committed the deploy.
func (c *probedCluster) deployOnFirstManager(replicas uint32) {
	height := c.Apply(newDeployOperation(replicas)).Result.Height
	c.WaitUntil(func(context.Context) error {
		if committed := c.Managers[0].GetCommittedHeight(); committed < height {
			return fmt.Errorf("manager 0 is at height %d, expected %d", committed, height)
		}
		return nil
	})
}

// readAssignment sends status, which may be nil, with a read, and receives the response.
func (s *assignmentStream) readAssignment(t *testing.T, status *workerpb.WorkerStatus) {
	t.Helper()
	s.Send(&workerpb.WorkerRequest{Status: status, Heartbeat: &workerpb.Heartbeat{Number: 1, Read: true}})
	for s.receiveAssignment(t); s.response.Heartbeat == nil; {
		s.receiveAssignment(t)
	}
}

func (s *assignmentStream) receiveAssignment(t *testing.T) {
	t.Helper()
	s.response, s.assignment = &workerpb.WorkerResponse{}, &workerpb.Assignment{}
	if err := s.Receive(s.response); err != nil {
		t.Fatal(err)
	}
	require.NoError(t, s.deltaBase.Expand(s.response, api.MaxMessageBytes))
	if err := s.assignment.UnmarshalVT(s.response.GetAssignmentUpdate().GetAssignment()); err != nil {
		t.Fatal(err)
	}
}

func (s *assignmentStream) acknowledgeAssignment() {
	s.Send(&workerpb.WorkerRequest{Status: &workerpb.WorkerStatus{ChangeCounter: s.assignment.ChangeCounter}})
}

func TestAssignmentThatTheWorkerAlreadyRunsIsNotPushed(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deployOnFirstManager(1)
		cluster.waitForResponses(assignmentReadProbe)
		stream := cluster.openAssignmentStream(0)
		stream.readAssignment(t, nil)
		// The worker reports a later assignment, as if another manager had been faster. Change counters follow the height,
		// so only an upper bound is known. The read assignment updates that report before the commit.
		stream.readAssignment(t, &workerpb.WorkerStatus{ChangeCounter: math.MaxUint32, HasStartedAll: true})
		cluster.deployOnFirstManager(2)
		stream.Send(&workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 1, Read: true}})
		if stream.receiveAssignment(t); stream.response.Heartbeat == nil {
			t.Fatal("the manager pushed an assignment that the worker already runs")
		}
		stream.readAssignment(t, &workerpb.WorkerStatus{ChangeCounter: stream.assignment.ChangeCounter, HasStartedAll: true})
		cluster.Apply(newDeployOperation(3))
		if stream.receiveAssignment(t); len(stream.assignment.Tasks) != 3 {
			t.Errorf("the next assignment update has %d tasks, expected 3", len(stream.assignment.Tasks))
		}
	})
}

func TestRefusalOfADuplicateAgentCarriesItsAssignment(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deployOnFirstManager(2)
		var instanceID uint64
		response := &workerpb.WorkerResponse{}
		// If the takeover delay has passed, the manager binds this instance, and refuses the next.
		cluster.WaitUntil(func(context.Context) error {
			instanceID++
			request := &workerpb.WorkerRequest{Agent: &workerpb.AgentDescription{InstanceId: instanceID}}
			return cluster.sendProbe(0, newWorkerProbe(request, func(received *workerpb.WorkerResponse) bool {
				response = received
				return response.IsDuplicateAgent && response.AssignmentUpdate != nil
			}), time.Second)
		})
		assignment := &workerpb.Assignment{}
		require.NoError(t, assignment.UnmarshalVT(response.AssignmentUpdate.Assignment))
		require.Len(t, assignment.Tasks, 2)
		require.NotNil(t, response.AssignmentUpdate.Certificate)
		require.Empty(t, response.AssignmentUpdate.Specs)
		require.Nil(t, response.Heartbeat, "a refusal must confirm no lease")
	})
}

func TestDisplacedAgentIsRefusedEvenIfTheKeyIsUnused(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deployOnFirstManager(2)
		cluster.WaitUntil(func(context.Context) error {
			request := &workerpb.WorkerRequest{Agent: &workerpb.AgentDescription{InstanceId: 1, IsDisplaced: true}}
			return cluster.sendProbe(0, newWorkerProbe(request, func(response *workerpb.WorkerResponse) bool {
				return response.IsDuplicateAgent && response.AssignmentUpdate != nil
			}), time.Second)
		})
	})
}

func TestSpecIsSentOnlyForATaskThatHasNotStarted(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deployOnFirstManager(1)
		cluster.waitForResponses(assignmentReadProbe)
		stream := cluster.openAssignmentStream(0)
		expectSpecs := func(expectedCount int) {
			t.Helper()
			if len(stream.response.AssignmentUpdate.Specs) != expectedCount {
				t.Fatalf("the assignment update has %d specs, expected %d", len(stream.response.AssignmentUpdate.Specs), expectedCount)
			}
		}
		stream.readAssignment(t, nil)
		expectSpecs(1)
		status := &workerpb.WorkerStatus{ChangeCounter: stream.assignment.ChangeCounter, LastStartedTaskId: stream.assignment.Tasks[0].Id}
		// A new stream has carried no spec.
		stream = cluster.openAssignmentStream(0)
		stream.readAssignment(t, status)
		expectSpecs(0)
		cluster.Apply(newDeployOperation(2))
		stream.receiveAssignment(t)
		expectSpecs(1)
	})
}

func TestMissedAssignmentUpdateIsPushedApartFromTheHeartbeatReply(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.waitForResponses(leaseProbe)
		request := &workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 1, Read: true, AcceptsPush: true}}
		cluster.waitForResponses(newWorkerProbe(request, func(response *workerpb.WorkerResponse) bool {
			return response.Heartbeat != nil && response.AssignmentUpdate == nil
		}))
		cluster.waitForResponses(newWorkerProbe(request, func(response *workerpb.WorkerResponse) bool {
			return response.Heartbeat == nil && response.AssignmentUpdate != nil
		}))
	})
}

func TestAssignmentUpdatesCoalesceUntilTheWorkerAcknowledges(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		const replicaCount = 6
		cluster := startProbedCluster(t, start)
		cluster.deployOnFirstManager(1)
		cluster.waitForResponses(assignmentReadProbe)
		stream := cluster.openAssignmentStream(0)
		stream.readAssignment(t, nil)
		cluster.Apply(newDeployOperation(2))
		stream.receiveAssignment(t)
		cluster.Apply(newDeployOperation(3))
		cluster.deployOnFirstManager(replicaCount)
		stream.acknowledgeAssignment()
		if stream.receiveAssignment(t); len(stream.assignment.Tasks) != replicaCount {
			t.Errorf("the third assignment update has %d tasks, expected the newest assignment, with %d", len(stream.assignment.Tasks), replicaCount)
		}
	})
}

// A worker does not act on a superseded assignment update, so it does not acknowledge it either. It keeps its lease,
// and sends no read.
func TestHeldAssignmentUpdateIsPushedToAWorkerThatRequestsIt(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deployOnFirstManager(1)
		cluster.waitForResponses(assignmentReadProbe)
		stream := cluster.openAssignmentStream(0)
		stream.readAssignment(t, nil)
		cluster.deployOnFirstManager(2)
		stream.receiveAssignment(t)
		cluster.deployOnFirstManager(3)

		// Closing the stream fails receiveAssignment.
		defer time.AfterFunc(30*time.Second, stream.Close).Stop()
		stream.Send(&workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 2, Read: true, AcceptsPush: true}})
		for stream.receiveAssignment(t); stream.response.AssignmentUpdate == nil; {
			stream.receiveAssignment(t)
		}
		if len(stream.assignment.Tasks) != 3 {
			t.Errorf("the assignment update has %d tasks, expected 3", len(stream.assignment.Tasks))
		}
	})
}

func TestAssignmentUpdateOfABulkChangeIsPushed(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		const workerCount = 5000
		cluster := startProbedCluster(t, start)
		var operations []*api.Operation
		for index := range workerCount {
			key := certificate.GenerateKey().Public()
			spec := &api.WorkerSpec{Name: fmt.Sprint("absent-", index), Key: key[:], Region: "region1", CpuMillis: 1000, MemoryMib: 1000}
			operations = append(operations, &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}})
		}
		cluster.waitForResponses(assignmentReadProbe)
		stream := cluster.openAssignmentStream(0)
		stream.readAssignment(t, nil)
		for batch := range slices.Chunk(operations, 2500) {
			cluster.Apply(batch...)
		}
		// The block of this command starts the first 1,536 tasks or more, and one of them on the worker with index 0.
		cluster.Apply(newDeployOperation(workerCount))
		if stream.receiveAssignment(t); len(stream.assignment.Tasks) != 1 {
			t.Errorf("the pushed assignment has %d tasks, expected 1", len(stream.assignment.Tasks))
		}
	})
}
