package dispatcher

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

// The hashes have only eight distinct prefixes, so the search also meets equal ones.
func TestSpecSetFollowsTheSpecsThatAWorkerKeeps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set specSet
	kept := map[certificate.Hash]bool{}
	for range 500 {
		hashes := make([]*certificate.Hash, random.IntN(80))
		lastStartedTaskID := random.Uint64N(80)
		next, expected := map[certificate.Hash]bool{}, map[certificate.Hash]bool{}
		for taskID := range hashes {
			hash := certificate.Hash{7: byte(random.IntN(8)), 31: byte(random.IntN(8))}
			hashes[taskID] = &hash
			if kept[hash] {
				next[hash] = true
			} else if uint64(taskID) > lastStartedTaskID {
				next[hash], expected[hash] = true, true
			}
		}
		kept = next

		unsent := set.applyAssignment(func(yield func(uint64, *certificate.Hash) bool) {
			for taskID, hash := range hashes {
				yield(uint64(taskID), hash)
			}
		}, lastStartedTaskID)
		require.Equal(t, slices.SortedFunc(maps.Keys(expected), compareHashes), unsent)
		require.Equal(t, append(specSet{}, slices.SortedFunc(maps.Keys(kept), compareHashes)...), set)
	}
}
