package state

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestRejectionNamesNoServiceOutsideThePrefix(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("shop", roleDeployer, "shop"), c.buildPutSecret("shop-key", "x"), buildDeploy("bank", 0, "shop-key"))
	require.NotContains(t, c.expectResult("shop", codeConflict, "outside", buildRemoveSecret("shop-key")).Results[0].Message, "bank")
	require.NotContains(t, c.expectResult("shop", codeDenied, "outside", c.buildPutSecret("shop-key", "y")).Results[0].Message, "bank")
	c.expectResult("root", codeConflict, "bank", buildRemoveSecret("shop-key"))
}

// listNarrowEvents returns the events of a raise from level 2 that takes the network shopnet out of a prefix.
func listNarrowEvents(t *testing.T, level uint32) []*api.Event {
	c := newClusterAtLevel(t, 2)
	deploy := buildContainerDeploy("shop-db", 0, &api.ContainerSpec{})
	deploy.GetDeployService().Spec.Task.Networks = []*api.NetworkAttachment{{Name: "shopnet"}}
	c.applyOperations(buildAddOperator("ci", roleDeployer, "shop"), buildAddContainerWorker("w0"), deploy)
	c.executeReports(&statepb.Report{FeatureLevel: level}, 0, 1, 2, 3)
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: level}}})
	return c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Action: "operator.narrow"}).Events
}

func TestRaiseToLevel3ReportsANetworkThatLeavesAPrefix(t *testing.T) {
	var violation error
	if len(listNarrowEvents(t, 3)) == 0 {
		violation = errors.New("the raise has no event operator.narrow")
	}
	knownissue.ExpectFailure(t, "TOOL-15", violation)
}

func TestRaiseReportsANetworkThatLeavesAPrefix(t *testing.T) {
	events := listNarrowEvents(t, 4)
	require.Len(t, events, 1)
	require.Contains(t, events[0].Message, "shopnet")
}
