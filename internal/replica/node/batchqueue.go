package node

import (
	"cmp"
	"slices"
)

// batchQueue holds the verified blocks that wait for the core.
type batchQueue struct {
	// ready continues the committed chain without a gap. Neighbors may overlap.
	ready []*finalBatch
	// isExecuting is set once the core has the first of ready.
	isExecuting bool
	// ahead holds the batches behind a gap, sorted by their first height.
	ahead []*finalBatch
	// readySize measures ready, and recentSize roughly the last maxQueuedBlocks that have entered it.
	readySize, recentSize blockTotal
}

type blockTotal struct{ blockCount, payloadBytes int }

func (b *finalBatch) countBlocks() int { return len(b.entries) - 1 }

// getWeight estimates the memory that the batch takes while the core executes it.
func (b *finalBatch) getWeight() int { return b.payloadBytes + b.countBlocks()*speculativeStateBytes }

// getFetchedHeight returns the height that the ready batches are certain to reach. The blocks that end an epoch repeat
// one height, so only the core can tell whether such a batch is complete.
func (q *batchQueue) getFetchedHeight(committedHeight uint64) uint64 {
	if len(q.ready) == 0 {
		return committedHeight
	}
	last := q.ready[len(q.ready)-1]
	if last.checkpoint.EndsEpoch() {
		return max(committedHeight, last.firstHeight-1)
	}
	return max(committedHeight, last.checkpoint.Height)
}

func (q *batchQueue) isFull() bool {
	return q.readySize.blockCount >= maxQueuedBlocks || q.readySize.payloadBytes >= maxQueuedPayloadBytes
}

func (q *batchQueue) addBatch(batch *finalBatch, committedHeight uint64) {
	index, _ := slices.BinarySearchFunc(q.ahead, batch, func(first, second *finalBatch) int {
		return cmp.Compare(first.firstHeight, second.firstHeight)
	})
	q.ahead = slices.Insert(q.ahead, index, batch)
	q.promoteBatches(committedHeight)
}

// promoteBatches moves the batches that no gap precedes any more to ready, and drops those that add nothing.
func (q *batchQueue) promoteBatches(committedHeight uint64) {
	for len(q.ahead) > 0 && q.ahead[0].firstHeight <= q.getFetchedHeight(committedHeight)+1 {
		batch := q.ahead[0]
		q.ahead = slices.Delete(q.ahead, 0, 1)
		if batch.checkpoint.Height <= q.getFetchedHeight(committedHeight) {
			continue
		}
		q.ready = append(q.ready, batch)
		q.readySize.addBlocks(batch.countBlocks(), batch.payloadBytes)
		q.recentSize.addBlocks(batch.countBlocks(), batch.payloadBytes)
		if q.recentSize.blockCount > maxQueuedBlocks {
			q.recentSize = blockTotal{q.recentSize.blockCount / 2, q.recentSize.payloadBytes / 2}
		}
	}
}

func (q *batchQueue) removeFirstBatch() {
	q.readySize.addBlocks(-q.ready[0].countBlocks(), -q.ready[0].payloadBytes)
	q.ready[0] = nil
	q.ready, q.isExecuting = q.ready[1:], false
}

func (t *blockTotal) addBlocks(blockCount, payloadBytes int) {
	t.blockCount += blockCount
	t.payloadBytes += payloadBytes
}

// getRangeLength returns the number of blocks to request from one peer, given the sizes of the recent ones.
func (q *batchQueue) getRangeLength() uint64 {
	meanPayloadBytes := q.recentSize.payloadBytes/max(q.recentSize.blockCount, 1) + 1
	return uint64(min(max(maxResponseBytes/meanPayloadBytes, 1), maxRangeBlocks))
}
