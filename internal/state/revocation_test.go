package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestJoinTokenEndsWithTheRightsOfItsCreator(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("bob", roleAdmin, ""), c.buildCreateToken("kept", 1))
	create := c.buildCreateToken("token", 9)
	create.GetCreateJoinToken().Creator = "root"
	c.expectResult("bob", codeApplied, "", create)
	c.applyOperations(buildSuspend("bob"))
	c.expectResult("token", codeDenied, "is suspended", c.buildProvenJoin("token", "w0"))
	c.applyOperations(buildUpdateOperator(&api.UpdateOperator{Name: "bob", Resume: true}))
	c.expectResult("token", codeApplied, "", c.buildProvenJoin("token", "w0"))
	c.applyOperations(buildRemoveOperator("bob"))
	require.False(t, c.state.IsJoinToken(deriveKey("token").Public()))
	c.expectResult("kept", codeApplied, "", c.buildProvenJoin("kept", "w1"))
}

func TestLogGrantNamesItsOperator(t *testing.T) {
	effects := newCluster(t).applyOperations(buildDeploy("web", 0), buildGrantLogAccess("web", deriveSealingKey("reader").PublicKey().Bytes()))
	require.Equal(t, derivePublicKey("root"), effects.Results[0].LogGrant.OperatorKey)
}
