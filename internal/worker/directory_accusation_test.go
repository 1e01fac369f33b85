package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func TestHonestDirectoryResponseAccusesNoManager(t *testing.T) {
	selection := directory.Selection{Scope: "backend"}
	var root *directory.Node
	root = root.Set(selection.Scope, nil, root.Set("web", []byte{}, nil))
	root.Seal(1)
	hash := root.GetHash()
	tree := certificate.NewMerkleTree([][]byte{{}, directory.EncodeRootLeaf(hash)})
	createUpdate := func(signers authority, baseHeight uint64) *workerpb.DirectoryUpdate {
		checkpoint := signers.createCheckpoint(10)
		checkpoint.AssignmentsRoot = tree.Root()
		proof := &workerpb.DirectoryProof{Scope: selection.Scope, Nodes: directory.Query{Selection: selection}.Prove(root, baseHeight)}
		return &workerpb.DirectoryUpdate{Certificate: signers.certify(checkpoint), Root: hash[:], Path: tree.Prove(1), Proofs: []*workerpb.DirectoryProof{proof}}
	}
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		poller := &directoryPoller{Agent: c.agent, mirror: discovery.NewMirror(workerKey.Public())}
		poller.mirror.Subscribe([]directory.Selection{selection}, guard.Position{})
		countAccusations := func(update *workerpb.DirectoryUpdate) uint64 {
			poller.acceptUpdate(directoryResponse{&managerStream{}, update})
			c.agent.mutex.Lock()
			defer c.agent.mutex.Unlock()
			return c.agent.counters.invalidUpdates[0]
		}
		require.Zero(t, countAccusations(createUpdate(c.authority, 5)), "the response to an earlier query")
		require.Zero(t, countAccusations(createUpdate(c.reconfigure(9), 0)), "a certificate of another epoch")
		require.EqualValues(t, 1, countAccusations(createUpdate(newAuthority("forger"), 0)))
	})
}
