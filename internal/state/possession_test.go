package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// addJoinProof gives join the proof of its worker for tokenName, if the cluster's feature level has such proofs.
func (c *cluster) addJoinProof(tokenName string, join *api.Operation) *api.Operation {
	if worker := join.GetJoinWorker(); !c.state.IsBelowLevel4() {
		worker.PossessionProof = deriveKey(worker.Spec.Name).ProvePossession(c.state.ClusterID(), deriveKey(tokenName).Public())
	}
	return join
}

func (c *cluster) buildProvenJoin(tokenName, workerName string) *api.Operation {
	return c.addJoinProof(tokenName, buildJoinWorker(buildWorkerSpec(workerName)))
}

func (c *cluster) buildProvenStage() *api.Operation {
	stage, epoch := c.buildStage(), c.state.Managers().Epoch
	for _, offer := range stage.GetStageManagerSet().Offers {
		current, next := deriveKey(formatKeyName(offer.Manager.Name, epoch)), deriveKey(formatKeyName(offer.Manager.Name, epoch+1))
		offer.PossessionProof = next.ProvePossession(c.state.ClusterID(), current.Public())
	}
	return stage
}

func TestJoinMustProveItsPrivateKey(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(c.buildCreateToken("token", 1))
	c.expectResult("token", codeDenied, "has not proved", buildJoinWorker(buildWorkerSpec("w0")))
	c.expectResult("token", codeDenied, "has not proved", c.buildProvenJoin("other-token", "w0"))
	substituted := c.buildProvenJoin("token", "w0")
	substituted.GetJoinWorker().Spec.Key = derivePublicKey("m0/2")
	c.expectResult("token", codeDenied, "has not proved", substituted)
	c.expectResult("token", codeApplied, "", c.buildProvenJoin("token", "w0"))
}

func TestRegistrationOfOfferedKeysDoesNotBlockAReplacement(t *testing.T) {
	c := newCluster(t)
	enrolled, removed, token := buildAddWorker("enrolled"), buildAddWorker("removed"), c.buildCreateToken("token", 1)
	enrolled.GetAddWorker().Spec.Key, removed.GetAddWorker().Spec.Key = derivePublicKey("m0/2"), derivePublicKey("m1/2")
	token.GetCreateJoinToken().Key = derivePublicKey("m2/2")
	c.applyOperations(buildBegin(3, deriveManager("m4", 2)), enrolled, removed, token, buildRemoveWorker("removed"))

	// Without a proof, a faulty manager could have any worker removed by offering its key.
	unproven := c.buildProvenStage()
	unproven.GetStageManagerSet().Offers[2].PossessionProof[0] ^= 1
	c.expectResult("root", codeConflict, "already belongs to", unproven)
	require.EqualValues(t, 1, c.state.Fleet().Summarize().Workers, "workers after the rejection")

	require.True(t, c.applyOperations(c.buildProvenStage()).AccessRevoked)
	require.Zero(t, c.state.Fleet().Summarize().Workers)
	require.False(t, c.state.IsJoinToken(deriveKey("m2/2").Public()))
	require.NotNil(t, c.applyOperations(c.buildComplete()).NextManagers)
}
