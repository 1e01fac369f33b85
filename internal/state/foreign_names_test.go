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
