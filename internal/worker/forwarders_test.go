package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestWorkerWhoseAssignmentIsNotConfirmedAsksForAForwarder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.managers[3].isUnreachable = true
		c.startAgent()
		advanceClock(2 * streampb.LeaseDuration)
		require.Empty(t, c.agent.listForwarders(3), "forwarders of a worker that may act")

		c.configure(func() {
			c.managers[0].tamper = func(response *workerpb.WorkerResponse) bool {
				if response.Heartbeat != nil {
					response.Heartbeat.ChangeCounter += 1000
				}
				return true
			}
		})
		advanceClock(2 * streampb.LeaseDuration)
		require.Subset(t, c.agent.listForwarders(3), []int{1, 2})
	})
}
