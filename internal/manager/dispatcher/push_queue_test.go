package dispatcher

import (
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

func listPushOrder(indexes []uint32, managerIndex int) (order []uint32) {
	var queue pushQueue
	queue.addWorkers(indexes, managerIndex)
	queue.addWorkers(indexes, managerIndex)
	for !queue.isEmpty() {
		order = append(order, queue.takeBatch()...)
	}
	return order
}

func TestManagersDivideABacklogOfPushes(t *testing.T) {
	const workerCount, noManager = 2000, -1
	for _, stride := range []uint32{1, 4, 12} {
		indexes := lo.RangeWithSteps(0, workerCount*stride, stride)
		for faultyIndex := noManager; faultyIndex < certificate.ManagerCount; faultyIndex++ {
			prefixLength := lo.Ternary(faultyIndex == noManager, workerCount*35/100, workerCount*60/100)
			var served []uint32
			for managerIndex := range certificate.ManagerCount {
				order := listPushOrder(indexes, managerIndex)
				require.Equal(t, indexes, slices.Sorted(slices.Values(order)))
				if managerIndex != faultyIndex {
					served = append(served, order[:prefixLength]...)
				}
			}
			require.Equal(t, workerCount, len(lo.Uniq(served)), "workers served with stride %d and faulty manager %d", stride, faultyIndex)
		}
	}
}

func TestNoRankOfPushesStarves(t *testing.T) {
	var queue pushQueue
	indexes := lo.RangeFrom(uint32(0), 16)
	primaries := lo.Filter(indexes, func(index uint32, _ int) bool { return getPushRank(index, 0) == rankPrimary })
	queue.addWorkers(indexes, 0)
	var served []uint32
	for range indexes {
		queue.addWorkers(primaries, 0)
		served = append(served, queue.takeBatch()...)
	}
	require.ElementsMatch(t, indexes, lo.Uniq(served))
}
