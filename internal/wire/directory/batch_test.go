package directory

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditsGiveTheTrieThatSetGives(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var actual, expected, empty *Node
	for height := range uint64(200) {
		parent, parentHash := actual, actual.GetHash()
		var keys []string
		for _, number := range random.Perm(60)[:random.IntN(30)] {
			keys = append(keys, strconv.Itoa(number))
		}
		// A block also writes the trie directly, and leaves those nodes unsealed.
		if random.IntN(2) == 0 {
			key, nested := strconv.Itoa(random.IntN(60)), empty.Set("direct", []byte{}, nil)
			actual, expected = actual.Set(key, nil, nested), expected.Set(key, nil, nested)
		}
		parts := actual.Partition(keys, 1+random.IntN(10))
		for index := range parts {
			var edits []NestedEdit
			for _, keyIndex := range parts[index].KeyIndexes {
				edit := parts[index].BeginEdit(keyIndex, keys[keyIndex])
				require.Equal(t, expected.FindNested(keys[keyIndex]), edit.Nested)
				switch random.IntN(4) {
				case 0:
					edit.Nested = nil
				case 1, 2:
					edit.Nested = empty.Set(strconv.Itoa(random.Int()), []byte{}, nil)
				}
				edits, expected = append(edits, edit), expected.Set(keys[keyIndex], nil, edit.Nested)
			}
			parts[index].ApplyEdits(edits, height)
		}
		actual = actual.JoinParts(parts)
		actual.Seal(height)
		expected.Seal(height)
		require.Equal(t, expected.GetHash(), actual.GetHash(), "height %d", height)
		require.Equal(t, parentHash, parent.GetHash(), "parent of height %d", height)
	}
}
