package driver_test

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestDockerContainersOutsideTheRouterCannotReachEachOther(t *testing.T) {
	f := newParallelDockerFixture(t)
	server := f.createSpec("serve=80", "wait")
	server.HealthCheck = &api.HealthCheck{TcpPort: 80, IntervalMs: 100}
	server.Container = &api.ContainerSpec{Labels: []*api.Label{{Key: "test", Value: f.directory}}}
	f.launchTask(1, server)
	f.waitForHealth(1)
	endpoints := lo.Values(f.inspectLabelledContainer(f.directory).NetworkSettings.Networks)
	require.Len(t, endpoints, 1)
	f.launchTask(2, f.createSpec("get=http://"+endpoints[0].IPAddress.String()))
	f.expectExit(2, 1, "")
	require.Contains(t, f.readOutput(2), "Timeout")
}
