package manager_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func (c *probedCluster) scaleService(replicaCount uint32) {
	if err := c.Client.ScaleService(c.t.Context(), "web", replicaCount).Err; err != nil {
		c.t.Fatal(err)
	}
}

func TestShareTravelsOnlyWithTheAssignmentUpdateThatAddsATask(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deploySecretConsumer()
		cluster.waitForResponses(assignmentReadProbe)
		stream := cluster.openAssignmentStream(0)
		if stream.readAssignment(t, nil); len(stream.response.Shares) != 0 {
			t.Errorf("the first assignment update of a stream has the shares %v", stream.response.Shares)
		}
		// A manager that is briefly not current pushes no share, so the step repeats.
		replicaCount := uint32(1)
		cluster.WaitUntil(func(context.Context) error {
			stream.acknowledgeAssignment()
			replicaCount += 2
			cluster.scaleService(replicaCount)
			if stream.receiveAssignment(t); len(stream.response.Shares) != 1 || stream.response.Shares[0].Name != "db" {
				return fmt.Errorf("the assignment update that adds two tasks has the shares %v, expected one of secret db", stream.response.Shares)
			}
			return nil
		})
		stream.acknowledgeAssignment()
		cluster.scaleService(1)
		if stream.receiveAssignment(t); len(stream.response.Shares) != 0 {
			t.Errorf("an assignment update that only removes tasks has the shares %v", stream.response.Shares)
		}
	})
}

// The removal may have committed at a faulty manager, which has shown the receipt to the client.
func TestShareIsNotPushedAfterAVoteToRemoveItsTask(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.deploySecretConsumer()
		cluster.waitForResponses(assignmentReadProbe)
		var streams [certificate.ManagerCount]*assignmentStream
		for index := range streams {
			streams[index] = cluster.openAssignmentStream(index)
			streams[index].readAssignment(t, nil)
		}
		cluster.scaleService(2)
		for _, stream := range streams {
			stream.receiveAssignment(t)
		}
		// Two assignment updates are unacknowledged, so the managers hold the one with the third task.
		cluster.scaleService(3)
		cluster.waitForResponses(readProbe)
		var assignmentsRoot certificate.Hash
		cluster.setRule(func(checkpoint certificate.Checkpoint) bool {
			if assignmentsRoot == (certificate.Hash{}) {
				assignmentsRoot = checkpoint.AssignmentsRoot
			}
			return checkpoint.AssignmentsRoot != assignmentsRoot
		})
		cluster.scaleService(3)

		ctx, cancel := context.WithCancel(t.Context())
		removal := make(chan struct{})
		defer func() { cancel(); <-removal }()
		go func() { defer close(removal); cluster.Client.ScaleService(ctx, "web", 0) }()
		stream := streams[cluster.waitForVoter(cluster.Cluster)]
		stream.acknowledgeAssignment()
		if stream.receiveAssignment(t); len(stream.assignment.Tasks) != 3 || len(stream.response.Shares) != 0 {
			t.Errorf("the held assignment update has %d tasks and %d shares, expected 3 and 0", len(stream.assignment.Tasks), len(stream.response.Shares))
		}
	})
}
