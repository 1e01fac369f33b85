package worker

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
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
