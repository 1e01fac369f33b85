package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestRejectionNamesNoServiceOutsideThePrefix(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("shop", roleDeployer, "shop"), c.buildPutSecret("shop-key", "x"), buildDeploy("bank", 0, "shop-key"))
	require.NotContains(t, c.expectResult("shop", codeConflict, "outside", buildRemoveSecret("shop-key")).Results[0].Message, "bank")
	require.NotContains(t, c.expectResult("shop", codeDenied, "outside", c.buildPutSecret("shop-key", "y")).Results[0].Message, "bank")
	c.expectResult("root", codeConflict, "bank", buildRemoveSecret("shop-key"))
}

func TestRaiseReportsANetworkThatLeavesAPrefix(t *testing.T) {
	c := newClusterAtLevel(t, 2)
	deploy := buildContainerDeploy("shop-db", 0, &api.ContainerSpec{})
	deploy.GetDeployService().Spec.Task.Networks = []*api.NetworkAttachment{{Name: "shopnet"}}
	c.applyOperations(buildAddOperator("ci", roleDeployer, "shop"), buildAddContainerWorker("w0"), deploy)
	c.activateLevel4()
	events := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Action: "operator.narrow"}).Events
	require.Len(t, events, 1)
	require.Contains(t, events[0].Message, "shopnet")
}
