package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestOnlyANewServiceGetsPortNumbers(t *testing.T) {
	newService := func(ports ...*api.Port) *api.ServiceSpec {
		return &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Runtime: new(api.Runtime_RUNTIME_CONTAINER), Ports: ports}}
	}
	cluster := &api.ClusterInfo{Fleet: &api.FleetSummary{ContainerWorkers: 1}}
	for name, test := range map[string]struct {
		deployed *api.ServiceSpec
		expected uint32
	}{
		"new service":          {nil, 30002},
		"number from before":   {newService(&api.Port{Target: 80, Ingress: 31000}), 31000},
		"closed port":          {newService(&api.Port{Target: 80}), 0},
		"added port":           {newService(), 0},
		"removed fixed number": {newService(&api.Port{Target: 80, Ingress: 8080}), 0},
		"other protocol":       {newService(&api.Port{Target: 80, Ingress: 31000, Protocol: "udp"}), 0},
	} {
		services := []*api.ServiceSpec{newService(&api.Port{Target: 80}, &api.Port{Target: 81, Ingress: 30000}, &api.Port{Target: 82, Published: 30001})}
		_, err := publishUnnumberedPorts(services, []*api.ServiceInfo{{Spec: test.deployed}}, cluster, listFreePortNumbers(services))
		require.NoError(t, err, name)
		require.Equal(t, test.expected, services[0].Task.Ports[0].Ingress, name)
	}
	_, err := publishUnnumberedPorts([]*api.ServiceSpec{newService(&api.Port{Target: 80})}, nil, cluster, nil)
	require.ErrorContains(t, err, "none from 30000 to 32767 is free")
}
