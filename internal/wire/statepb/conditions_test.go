package statepb

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachFeatureLevelKeepsItsLimitsOnConditions(t *testing.T) {
	for keyBytes, expectedCounts := range map[int][]int{32: {16, 128, 512}, 800: {16, 17, 71}} {
		conditions := slices.Repeat([]*WorkerCondition{{WorkerKey: make([]byte, keyBytes)}}, 1000)
		for index, expectedCount := range expectedCounts {
			require.Len(t, LimitConditions(conditions, uint32(4+index)), expectedCount)
		}
	}
}
