package table

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSiblingVersionsOfATailKeepTheirOwnItems(t *testing.T) {
	const maxCount = 5
	var parent Tail[int]
	var expected []int
	for item := 1; item < 40; item++ {
		// The siblings compete for the next cell of the parent's buffer.
		first, second := parent.Append(item, maxCount), parent.Append(-item, maxCount)
		require.Equal(t, expected, parent.List())
		kept := expected[max(len(expected)+1-maxCount, 0):]
		require.Equal(t, append(append([]int{}, kept...), -item), second.List())
		expected = append(append([]int{}, kept...), item)
		require.Equal(t, expected, first.List())
		parent = first
	}
}
