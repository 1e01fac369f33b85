package state

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func TestSnapshotKeepsALogReaderUntilItsGrantExpires(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("web", 0), buildAddOperator("alice", roleDeployer, ""))
	grant := &api.GrantLogAccess{Service: "web", ReaderKey: deriveSealingKey("reader").PublicKey().Bytes()}
	result := c.expectResult("alice", codeApplied, "", &api.Operation{Kind: &api.Operation_GrantLogAccess{GrantLogAccess: grant}}).Results[0]
	c.applyOperations(buildRemoveOperator("alice"))
	c.jumpTime(logGrantLifetimeMs - 1000)
	c.state = reloadState(t, c.state)
	expected := map[certificate.PublicKey]int64{deriveKey("alice").Public(): result.LogGrant.ExpiresAtMs}
	require.Equal(t, expected, maps.Collect(c.state.ListLogReaders()))
	c.advanceTime(2000)
	require.Empty(t, maps.Collect(c.state.ListLogReaders()))
}
