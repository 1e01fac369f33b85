package state

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// digestVersion covers all that a reader can see of a state, and through the next block also its derived indexes.
func digestVersion(t testing.TB, state *State, next Block) certificate.Hash {
	hasher := sha256.New()
	hasher.Write(encodeSnapshot(t, state))
	for index := range state.Fleet().ListWorkers() {
		_, encoded, path := state.Fleet().GetAssignment(index)
		hasher.Write(append(encoded, path.Siblings...))
	}
	for kind := range api.QueryKind(len(api.QueryKind_name)) {
		hasher.Write(api.Encode(state.Query(deriveKey("root").Public(), &api.Query{Kind: kind, IncludeStoppedTasks: true})))
	}
	next.Height = state.Height() + 1
	after, _ := state.Execute(next)
	fmt.Fprintln(hasher, after.Hash(), after.AssignmentsRoot())
	return certificate.Hash(hasher.Sum(nil))
}

// FuzzDiscardedBranchesChangeNoVersion executes a history while other goroutines read earlier versions and execute
// branches on them, as a view change or a fork does. A write to memory that versions share would corrupt all managers
// alike, so comparing managers cannot find it. Here it changes a digest, or the race detector reports it.
func FuzzDiscardedBranchesChangeNoVersion(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const blockCount, maxBranchLength = 150, 6
		level := FeatureLevel - uint32(seed%2)
		steps, _ := generateReplaySteps(t, seed, level, level)
		states, blocks := []*State{newUntimedClusterAtLevel(t, level).state}, []Block(nil)
		for _, step := range steps[:blockCount] {
			blocks = append(blocks, decodeStep(t, states[0], step))
		}

		random := rand.New(rand.NewPCG(seed, 2))
		var digests []certificate.Hash
		var group sync.WaitGroup
		for index, block := range blocks {
			block.Height = states[index].Height() + 1
			// A state from a snapshot shares no memory with any version.
			digests = append(digests, digestVersion(t, reloadState(t, states[index]), block))
			root, firstBlock := states[max(index-random.IntN(maxBranchLength), 0)], max(index-random.IntN(3), 0)
			branch := blocks[firstBlock:min(firstBlock+1+random.IntN(maxBranchLength), blockCount)]
			group.Go(func() {
				head := root
				for _, conflicting := range branch {
					conflicting.Height = head.Height() + 1
					head, _ = executeAndEnterEpoch(head, conflicting)
				}
			})
			group.Go(func() { digestVersion(t, root, block) })
			next, _ := executeAndEnterEpoch(states[index], block)
			states = append(states, next)
		}
		group.Wait()
		for index, block := range blocks {
			require.Equal(t, digests[index], digestVersion(t, states[index], block), "digest of the version before block %d", index)
		}
	})
}

func decodeStep(t testing.TB, genesis *State, step replayStep) (block Block) {
	for signer, encoded := range step.Reports {
		if encoded != nil {
			body, err := DecodeReport(encoded, api.MaxMessageFields<<8)
			require.NoError(t, err)
			block.Reports = append(block.Reports, Report{Signer: signer, Body: body})
		}
	}
	for _, encoded := range step.Commands {
		// The generator also draws commands that do not decode.
		command, err := DecodeCommand(genesis.ClusterID(), &api.SignedCommand{Command: encoded})
		if err == nil {
			block.Commands = append(block.Commands, command)
		}
	}
	return block
}
