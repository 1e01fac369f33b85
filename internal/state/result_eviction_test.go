package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// runExitingClient executes commandCount commands in a new session, acknowledges none, and returns the last block's
// effects. Their results are long, because they repeat the unknown service's name.
func (c *cluster) runExitingClient(keyName string, commandCount int) *Effects {
	client, commands := c.openSession(keyName), make([]*Command, commandCount)
	for index := range commands {
		commands[index] = client.buildCommand(buildScale(strings.Repeat("\x00", 128), 1))
	}
	effects := c.executeBlock(nil, commands...)
	expectEqual(c.t, "result count", len(effects.Results), commandCount)
	expectEqual(c.t, "last code", effects.Results[commandCount-1].Code, codeNotFound)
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
	twin := *c
	twin.state = reloadState(t, c.state)
	twin.runExitingClient("root", 2000)
	effects := c.runExitingClient("root", 2000)
	expectEqual(t, "hash after a snapshot", twin.state.Hash(), c.state.Hash())
	expectEqual(t, "signer of an evicted result", effects.EvictedResults[0].Session.Signer, deriveKey("root").Public())
	for result, expected := range map[*api.Result]api.ResultCode{otherResult: codeApplied, oldestResult: codeNotFound, effects.Results[0]: codeApplied} {
		query := &api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: result.CommandId}
		expectEqual(t, fmt.Sprint("lookup of a result of height ", result.Height), c.queryAs("root", query).Code, expected)
	}
	nextSequence, _ := c.state.GetSessionProgress(effects.EvictedResults[0].Session)
	expectEqual(t, "next sequence of a session with evicted results", nextSequence, 2001)
}

func TestExitedClientsOfManyKeysStayWithinTheClusterQuota(t *testing.T) {
	t.Parallel()
	var store sessionStore
	message := strings.Repeat("x", 1<<20)
	for height := range uint64(400) {
		key := SessionKey{Signer: certificate.PublicKey{byte(height / 20)}, ExpiresAtMs: int64(height)}
		store.recordResult(key.encode(), nil, &api.Command{Sequence: 1}, &api.Result{CommandId: fmt.Append(nil, height), Height: height, Message: message})
		for _, evicted := range store.evictResults() {
			expectEqual(t, "the newest result was evicted", evicted.Session == key, false)
		}
		store.applyIndexWrites()
		expectEqual(t, "the quota is exceeded", store.exceedsUsage(key.Signer, signerQuotaBytes, clusterQuotaBytes), false)
	}
}
