package state

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/stretchr/testify/require"
)

// largeBlockDigest comes from a release that executed each block on one goroutine.
const largeBlockDigest = "dc8b090cfefb168b68896070457a36e3acd626c8229fc2f6286c0f73fd233dea"

func drawLargeBlockOperation(random *rand.Rand) *api.Operation {
	service, worker := fmt.Sprint("web", random.IntN(40)), fmt.Sprint("w", random.IntN(500))
	operations := []*api.Operation{
		buildDeploy(service, random.Uint32N(300)), buildScale(service, random.Uint32N(300)), buildScale(service, random.Uint32N(300)),
		buildAddWorker(worker), buildAddWorker(worker), buildAddWorker(worker), buildRemoveWorker(worker), buildRemoveService(service),
	}
	return operations[random.IntN(len(operations))]
}

// The blocks of generateHistory are too small for the parallel paths of Execute.
func TestLargeBlocksMatchSequentialExecution(t *testing.T) {
	c, random, hasher := newClusterAtLevel(t, 1), rand.New(rand.NewPCG(1, 0)), sha256.New()
	client := c.openSession("root")
	maxChangedWorkers := 0
	for range 25 {
		parent, block := c.state, Block{Height: c.state.Height() + 1}
		c.clockMs += random.Int64N(2000)
		for signer := range certificate.ManagerCount {
			block.Reports = append(block.Reports, c.buildReports(drawReport(c, random, 0), signer)...)
		}
		client.acknowledged = client.sequence
		for range 64 + random.IntN(128) {
			operations := []*api.Operation{drawLargeBlockOperation(random)}
			if random.IntN(4) == 0 {
				operations = append(operations, drawLargeBlockOperation(random))
			}
			block.Commands = append(block.Commands, client.buildCommand(operations...))
		}
		// A reader and a second execution share the parent, for the race detector.
		var group sync.WaitGroup
		var repeated *State
		var effects *Effects
		group.Go(func() { repeated, _ = parent.Execute(block) })
		group.Go(func() {
			for index := range parent.Fleet().ListWorkers() {
				parent.Fleet().GetAssignment(index)
			}
			for kind := range 12 {
				parent.Query(deriveKey("root").Public(), &api.Query{Kind: api.QueryKind(kind)})
			}
		})
		c.state, effects = parent.Execute(block)
		group.Wait()
		require.Equal(t, c.state.Hash(), repeated.Hash(), "hash of the second execution")
		for _, command := range block.Commands {
			if _, _, found := c.state.sessions.findResult(command.ID[:]); !found {
				t.Fatalf("the result of command %d is not indexed at height %d", command.Body.Sequence, block.Height)
			}
		}
		maxChangedWorkers = max(maxChangedWorkers, len(effects.ChangedWorkers))
		fmt.Fprintln(hasher, c.state.Hash(), c.state.AssignmentsRoot(), effects.ResultsTree.Root())
	}
	if maxChangedWorkers < 256 {
		t.Errorf("a block changed at most %d workers, expected at least 256", maxChangedWorkers)
	}
	require.Equal(t, c.state.AssignmentsRoot(), reloadState(t, c.state).AssignmentsRoot(), "assignments root after a reload")
	hasher.Write(encodeSnapshot(t, c.state))
	require.Equal(t, largeBlockDigest, fmt.Sprintf("%x", hasher.Sum(nil)), "digest")
}
