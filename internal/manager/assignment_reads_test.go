package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// If each read waited by itself, a manager would hold as many as a stream may have, and drop the newest.
func TestReadsOfOneWorkerCoalesceWhileNothingCommits(t *testing.T) {
	const readCount = 200
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		cluster.waitForResponses(assignmentReadProbe)
		cluster.setRule(func(certificate.Checkpoint) bool { return true })
		voter := cluster.Managers[cluster.waitForVoter(cluster.Cluster)]
		stream, err := link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelWorker, cluster.workerKey, cluster.Trust, voter.Identity)
		require.NoError(t, err)
		defer stream.Close()
		for number := range uint64(readCount) {
			stream.Send(&workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: number + 1, Read: true}})
		}
		time.Sleep(refusalWindow)
		cluster.setRule(nil)

		defer time.AfterFunc(time.Minute, stream.Close).Stop()
		var numbers []uint64
		for response := (&workerpb.WorkerResponse{}); response.GetHeartbeat().GetNumber() != readCount; {
			response = &workerpb.WorkerResponse{}
			require.NoError(t, stream.Receive(response), "the replies so far have the numbers %v", numbers)
			numbers = append(numbers, response.GetHeartbeat().GetNumber())
		}
		require.LessOrEqual(t, len(numbers), 2)
	})
}
