package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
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

func TestNewKeyDoesNotReadTheEventsOfItsName(t *testing.T) {
	for _, level := range []uint32{3, 4} {
		c := newClusterAtLevel(t, level)
		c.applyOperations(buildAddOperator("ci", roleAdmin, ""))
		c.expectResult("ci", codeApplied, "", buildDeploy("bank", 0))
		successor := buildAddOperator("ci", roleDeployer, "shop")
		successor.GetAddOperator().Key = derivePublicKey("successor")
		c.applyOperations(buildRemoveOperator("ci"), successor)
		c.activateLevel4()
		c.expectResult("successor", codeDenied, "", buildDeploy("typo", 0))
		events := c.queryAs("successor", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS}).Events
		require.Len(t, events, 1, "level %d", level)
		require.Equal(t, "typo", events[0].Target)
	}
}

func (c *cluster) activateLevel4() {
	c.executeReports(&statepb.Report{FeatureLevel: 4}, 0, 1, 2, 3)
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 4}}})
}

func TestRemovalIsProposedAndApprovedWithoutEventBudget(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("bob", roleAdmin, ""), buildAddOperator("stolen", roleAdmin, ""), buildSetThreshold(2))
	for _, name := range []string{"root", "bob"} {
		c.state.history.ChargeBudget(deriveKey(name).Public(),
			&api.Event{Stream: api.EventStream_EVENT_STREAM_ACCESS, TimeMs: c.clockMs, CommandId: make([]byte, 17<<20)})
	}
	c.expectResult("root", codeQuota, "budget", buildPropose(buildRemoveOperator("stolen"), buildAddOperator("eve", roleAdmin, "")))
	id := c.proposeAs("root", buildRemoveOperator("stolen"))
	c.expectResult("root", codeQuota, "budget", buildWithdraw(id))
	c.approveAs("bob", id, true)
}

func TestJoinTokenOfLevel3EndsWithTheRightsOfItsCreator(t *testing.T) {
	c := newClusterAtLevel(t, 3)
	c.applyOperations(buildAddOperator("bob", roleAdmin, ""))
	c.expectResult("bob", codeApplied, "", c.buildCreateToken("token", 9))
	c.applyOperations(c.buildCreateToken("kept", 1))
	c.activateLevel4()
	c.applyOperations(buildRemoveOperator("bob"))
	require.False(t, c.state.IsJoinToken(deriveKey("token").Public()))
	require.True(t, c.state.IsJoinToken(deriveKey("kept").Public()))
}

func TestJoinTokenEndsWithACreatorThatLevel3HasRemoved(t *testing.T) {
	c := newClusterAtLevel(t, 3)
	c.applyOperations(buildAddOperator("bob", roleAdmin, ""))
	c.expectResult("bob", codeApplied, "", c.buildCreateToken("token", 9))
	c.applyOperations(buildRemoveOperator("bob"))
	c.applyOperations(c.buildCreateToken("kept", 1))
	c.reportLevel5()
	c.applyOperations(buildSetLevel5())
	require.False(t, c.state.IsJoinToken(deriveKey("token").Public()))
	require.True(t, c.state.IsJoinToken(deriveKey("kept").Public()))
	require.Len(t, c.listEvents("root", &api.Query{Action: "join-token.revoke"}), 1)
}
