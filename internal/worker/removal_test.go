package worker

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestRemovedAgentExitsOnceThreeManagersHaveItsLastStatus(t *testing.T) {
	for _, isReachable := range []bool{true, false} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			c.expectedRunError, c.driver.ignoresStop = ErrRemoved, true
			c.startAgent()
			c.commit(1)
			key, checkpoint := workerKey.Public(), c.createCheckpoint(c.height+1)
			leaf := api.Encode(&workerpb.Assignment{WorkerKey: key[:], ChangeCounter: math.MaxUint64, Removed: true})
			checkpoint.AssignmentsRoot = certificate.HashLeaf(leaf)
			c.pushFromFaulty(&workerpb.AssignmentUpdate{Assignment: leaf, Path: &api.MerkleProof{}, Certificate: c.certify(checkpoint)})
			c.setReachable(false, 0, 1)
			c.driver.ExitTask(1, 0, "")
			advanceClock(10 * time.Second)
			require.False(t, c.hasRunReturned.Load())

			c.setReachable(isReachable, 0)
			advanceClock(10 * time.Second)
			require.Equal(t, isReachable, c.hasRunReturned.Load())
			advanceClock(finalStatusTimeout)
			require.True(t, c.hasRunReturned.Load())
		})
	}
}
