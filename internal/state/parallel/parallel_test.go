package parallel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachJobRunsOnceBeforeWaitReturns(t *testing.T) {
	var group Group
	for _, costUs := range []int{0, 1, helperCostUs, 100 * helperCostUs} {
		runCounts := make([]int, 200)
		for index := range runCounts {
			group.Add(costUs*(index%3), func() { runCounts[index]++ })
		}
		group.Wait()
		for index, count := range runCounts {
			require.Equal(t, 1, count, "runs of job %d with cost %d", index, costUs)
		}
	}
}

func TestCheapJobsStayOnTheWaitingGoroutineAndRunCostliestFirst(t *testing.T) {
	var group Group
	var order []int
	for _, costUs := range []int{2, 3, 1} {
		group.Add(costUs, func() { order = append(order, costUs) })
	}
	require.Empty(t, order)
	group.Wait()
	require.Equal(t, []int{3, 2, 1}, order)
}
