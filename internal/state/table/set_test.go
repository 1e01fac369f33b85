package table

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireMembers(t *testing.T, set *Set, members map[uint64]bool) {
	t.Helper()
	expected := slices.Sorted(maps.Keys(members))
	require.Equal(t, len(expected), set.Len())
	require.Equal(t, expected, slices.Collect(set.Ascend(0)))
	slices.Reverse(expected)
	require.Equal(t, expected, slices.Collect(set.Descend(math.MaxUint64)))
}

// countChunks also checks that no two neighbors are small enough to be one chunk.
func countChunks(t *testing.T, set *Set) int {
	t.Helper()
	if set.overflow == nil {
		return 0
	}
	chunks := set.overflow.chunks
	for index := 1; index < len(chunks); index++ {
		require.Greater(t, len(chunks[index-1].keys)+len(chunks[index].keys), maxSetChunkKeys/2)
	}
	return len(chunks)
}

func TestSetAgreesWithAMapAndLeavesItsParentIntact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	set, expected, formChangeCount := &Set{}, map[uint64]bool{}, 0
	for round := range 1500 {
		parent, parentExpected := set, maps.Clone(expected)
		set = new(parent.Fork())
		for range random.IntN(12) {
			// Keys wrap around, so they include 0 and the highest number.
			key := random.Uint64N(4*maxSetChunkKeys) - 5
			if isGrowing := round/150%2 == 0; isGrowing == (random.IntN(8) > 0) {
				set.Add(key)
				expected[key] = true
				continue
			}
			if member, found := set.Seek(key * random.Uint64N(2)); found && random.IntN(4) > 0 {
				key = member
			}
			set.Delete(key)
			delete(expected, key)
		}
		requireMembers(t, set, expected)
		requireMembers(t, parent, parentExpected)
		if countChunks(t, set) != countChunks(t, parent) {
			formChangeCount++
		}
	}
	require.GreaterOrEqual(t, formChangeCount, 20)
}

func TestTailsThatBranchConcurrentlyKeepTheirOwnItems(t *testing.T) {
	const maxCount = 7
	var tail Tail[int]
	var expected []int
	for item := range 100 {
		var branches [3]Tail[int]
		var group sync.WaitGroup
		for index := range branches {
			group.Go(func() { branches[index] = tail.Append(10*item+index, maxCount) })
		}
		group.Wait()
		require.Equal(t, expected, tail.List())
		kept := slices.Clip(expected[max(len(expected)+1-maxCount, 0):])
		for index, branch := range branches {
			require.Equal(t, append(kept, 10*item+index), branch.List())
		}
		tail = branches[item%3]
		expected = slices.Clone(tail.List())
	}
}
