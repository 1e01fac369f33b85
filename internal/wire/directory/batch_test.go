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
		var edits []NestedEdit
		for _, number := range random.Perm(60)[:random.IntN(30)] {
			key := strconv.Itoa(number)
			edit := actual.BeginEdit(key)
			switch random.IntN(4) {
			case 0:
				edit.Nested = nil
			case 1, 2:
				edit.Nested = empty.Set(strconv.Itoa(random.Int()), []byte{}, nil)
			}
			edits, expected = append(edits, edit), expected.Set(key, nil, edit.Nested)
		}
		actual = actual.ApplyEdits(edits)
		actual.Seal(height)
		expected.Seal(height)
		require.Equal(t, expected.GetHash(), actual.GetHash(), "height %d", height)
		require.Equal(t, parentHash, parent.GetHash(), "parent of height %d", height)
	}
}
