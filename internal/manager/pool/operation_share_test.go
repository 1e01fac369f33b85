package pool

import (
	"math"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/quorate/quorate/internal/manager/managertest"
)

func TestOperationShareIsTheLowestLimitPerSignerThatReachesTheTarget(t *testing.T) {
	parent := managertest.NewChain(t).State
	rapid.Check(t, func(t *rapid.T) {
		counts := rapid.SliceOf(rapid.IntRange(0, 2*targetBlockOperations)).Draw(t, "counts")
		expected := math.MaxInt
		for limit := targetBlockOperations; lo.SumBy(counts, func(count int) int { return min(count, limit) }) >= targetBlockOperations; limit-- {
			expected = limit
		}
		require.Equal(t, expected, computeOperationShare(parent, counts))
	})
}
