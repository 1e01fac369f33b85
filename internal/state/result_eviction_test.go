package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/stretchr/testify/require"
)

// runExitingClient executes commandCount commands in a new session, acknowledges none, and returns the last block's
// effects. Their results are long, because they repeat the unknown service's name.
func (c *cluster) runExitingClient(keyName string, commandCount int) *Effects {
	client, commands := c.openSession(keyName), make([]*Command, commandCount)
	for index := range commands {
		commands[index] = client.buildCommand(buildScale(strings.Repeat("\x00", 128), 1))
	}
	effects := c.executeBlock(nil, commands...)
	require.Equal(c.t, commandCount, len(effects.Results), "result count")
	require.Equal(c.t, codeNotFound, effects.Results[commandCount-1].Code, "last code")
	return effects
}

func TestExitedClientsDoNotLockTheirKeyOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.applyOperations(buildAddOperator("alice", api.Role_ROLE_SCALER, ""))
	otherResult, oldestResult := c.runExitingClient("alice", 1).Results[0], c.runExitingClient("root", 1).Results[0]
	for range 30 {
		c.runExitingClient("root", 2000)
	}
	replica := *c
	replica.state = reloadState(t, c.state)
	replica.runExitingClient("root", 2000)
	effects := c.runExitingClient("root", 2000)
	require.Equal(t, c.state.Hash(), replica.state.Hash(), "hash after a snapshot")
	require.Equal(t, deriveKey("root").Public(), effects.EvictedResults[0].Session.Signer, "signer of an evicted result")
	for result, expected := range map[*api.Result]api.ResultCode{otherResult: codeApplied, oldestResult: codeNotFound, effects.Results[0]: codeApplied} {
		query := &api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: result.CommandId}
		require.Equal(t, expected, c.queryAs("root", query).Code, fmt.Sprint("lookup of a result of height ", result.Height))
	}
	nextSequence, _ := c.state.GetSessionProgress(effects.EvictedResults[0].Session)
	require.Equal(t, uint64(2001), nextSequence, "next sequence of a session with evicted results")
}

func TestExitedClientsOfManyKeysStayWithinTheClusterQuota(t *testing.T) {
	t.Parallel()
	var store sessionStore
	message := strings.Repeat("x", 1<<20)
	for height := range uint64(400) {
		key := SessionKey{Signer: certificate.PublicKey{byte(height / 20)}, ExpiresAtMs: int64(height)}
		store.recordResult(key.encode(), nil, &api.Command{Sequence: 1}, &api.Result{CommandId: fmt.Append(nil, height), Height: height, Message: message})
		for _, evicted := range store.evictResults() {
			require.False(t, evicted.Session == key, "the newest result was evicted")
		}
		store.applyIndexWrites()
		require.False(t, store.exceedsUsage(key.Signer, signerQuotaBytes, clusterQuotaBytes), "the quota is exceeded")
	}
}
