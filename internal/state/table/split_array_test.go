package table

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func collectRecords(array *SplitArray[int, int]) map[uint32]SplitEntry[int, int] {
	records := map[uint32]SplitEntry[int, int]{}
	for index, record := range array.Ascend(0) {
		records[index] = record
	}
	return records
}

func TestSplitArrayAgreesWithAMapAndLeavesOtherVersionsIntact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	type version struct {
		array    SplitArray[int, int]
		expected map[uint32]SplitEntry[int, int]
	}
	versions := []*version{{expected: map[uint32]SplitEntry[int, int]{}}}
	for round := range 600 {
		// Some versions have siblings.
		parent := versions[max(len(versions)-1-random.IntN(8)/7, 0)]
		next := &version{parent.array.Fork(), maps.Clone(parent.expected)}
		array, expected := &next.array, next.expected
		for range 8 {
			index, record := random.Uint32N(1<<random.IntN(1+round/30)), SplitEntry[int, int]{Compact: random.Int()}
			if random.IntN(3) == 0 {
				record = SplitEntry[int, int]{Full: new(random.Int())}
			}
			if isGrowing := round/150%2 == 0; isGrowing != (random.IntN(5) > 0) {
				if existing, found := array.Seek(index); found && round%2 == 0 {
					index = existing
				}
				array.Delete(index)
				delete(expected, index)
				continue
			}
			if random.IntN(3) > 0 {
				index = array.FindFreeIndex()
			}
			expected[index] = record
			array.Set(index, record)
			stored, found := array.Get(index)
			require.True(t, found && stored == record, "Get(%d)", index)
		}
		first, indexes := random.Uint32N(1<<random.IntN(22)), slices.Sorted(maps.Keys(expected))
		position, _ := slices.BinarySearch(indexes, first)
		index, found := array.Seek(first)
		require.Equal(t, position < len(indexes), found, "Seek(%d)", first)
		require.True(t, !found || index == indexes[position], "Seek(%d) returned index %d", first, index)
		require.Equal(t, len(expected), array.Len())
		freeIndex := uint32(0)
		for int(freeIndex) < len(indexes) && indexes[freeIndex] == freeIndex {
			freeIndex++
		}
		require.Equal(t, freeIndex, array.FindFreeIndex())
		for _, start := range []uint32{0, random.Uint32N(freeIndex + 20), first} {
			expectedIndex := start
			for _, isPresent := expected[expectedIndex]; isPresent; _, isPresent = expected[expectedIndex] {
				expectedIndex++
			}
			require.Equal(t, expectedIndex, array.SeekFreeIndex(start), "SeekFreeIndex(%d)", start)
		}
		versions = append(versions, next)
	}
	for index, earlier := range versions {
		require.True(t, maps.Equal(earlier.expected, collectRecords(&earlier.array)), "version %d", index)
	}
}
