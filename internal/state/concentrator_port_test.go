package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func buildPortDeploy(name string, port *api.Port) *api.Operation {
	deploy := buildContainerDeploy(name, 1, &api.ContainerSpec{})
	deploy.GetDeployService().Spec.Task.Ports = []*api.Port{port}
	return deploy
}

func TestPortOfConcentratorsNeedsAGrant(t *testing.T) {
	for _, port := range []*api.Port{{Target: 80, Published: 7410}, {Target: 80, Ingress: 7410}} {
		c := newCluster(t)
		c.applyOperations(buildAddContainerWorker("engine"))
		c.expectResult("root", codeDenied, "quorate grant add web port:7410", buildPortDeploy("web", port))
		c.applyOperations(buildUpdateGrant("web", "port:7410", ""), buildPortDeploy("web", port))
	}
}

func TestRaiseGrantsThePortOfConcentratorsToItsUsers(t *testing.T) {
	c := newClusterAtLevel(t, 4)
	c.applyOperations(buildAddContainerWorker("engine"))
	c.applyOperations(buildPortDeploy("tcp", &api.Port{Target: 80, Published: 7410}), buildPortDeploy("udp", &api.Port{Target: 80, Published: 7410, Protocol: "udp"}))
	c.executeReports(&statepb.Report{FeatureLevel: 5}, 0, 1, 2, 3)
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 5}}})
	grants := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_GRANTS}).Grants
	require.Len(t, grants, 2)
	require.Equal(t, []string{"port:7410/tcp"}, grants[0].Permissions)
	require.Equal(t, []string{"port:7410/udp"}, grants[1].Permissions)
}
