package worker

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestContainerWithoutAnAddressFailsOnAWorkerWithARouter(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.driver.traits = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER, Tunnel: &api.WorkerTunnel{}}
		c.driver.prepare = func(context.Context, uint64) error { return nil }
		c.startAgent()
		encodeSpec := func(hasHostNetwork bool) []byte {
			return api.Encode(&api.TaskSpec{Image: "web", Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Container: &api.ContainerSpec{HostNetwork: hasHostNetwork}})
		}
		c.commitTasks([]testTask{{1, 1, encodeSpec(false), nil}, {2, 2, encodeSpec(true), nil}}, allManagers...)
		c.expectRunning(2)
		require.Contains(t, c.getStatusUpdate(0, 1).GetMessage(), "no free address")
	})
}

// NET-119: the router has a task from Prepare on, so even that must wait.
func TestTaskIsNotPreparedWhileAnOmittedTaskHasItsAddress(t *testing.T) {
	containerSpec := api.Encode(&api.TaskSpec{Image: "web", Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Container: &api.ContainerSpec{}})
	for _, slot := range []uint32{1, 2} {
		for _, isAdopted := range []bool{false, true} {
			t.Run(fmt.Sprintf("slot=%d,adopted=%t", slot, isAdopted), func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, c *fakeCluster) {
					c.driver.traits = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER, Tunnel: &api.WorkerTunnel{}}
					c.driver.ignoresStop, c.taskAddresses = true, map[uint64]uint32{1: 7, 2: 7, 3: 8}
					var isSuccessorPrepared atomic.Bool
					c.driver.prepare = func(_ context.Context, taskID uint64) error {
						isSuccessorPrepared.CompareAndSwap(false, taskID == 2)
						return nil
					}
					c.commitTasks([]testTask{{id: 1, slot: 1, spec: containerSpec}}, allManagers...)
					c.startAgent()
					c.expectRunning(1)
					if isAdopted {
						c.startAgent()
					}
					c.commitTasks([]testTask{{id: 2, slot: slot, spec: containerSpec}, {id: 3, slot: 3, spec: containerSpec}}, allManagers...)
					advanceClock(streampb.LeaseDuration)
					c.expectRunning(1, 3)
					require.False(t, isSuccessorPrepared.Load())
					require.EqualValues(t, 1, c.agent.counters.stops, "the predecessor must not wait for the preparation of its successor")
					c.driver.ExitTask(1, 0, "stopped")
					advanceClock(0)
					c.expectRunning(2, 3)
				})
			})
		}
	}
}
