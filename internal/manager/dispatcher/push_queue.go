package dispatcher

import "github.com/quorate/quorate/certificate"

const (
	// pushBatchSize is the number of workers of one rank after which a push of an earlier rank can go first.
	pushBatchSize = 128
	// A batch has one worker of each later rank for each laterRankDivisor of its first, so that no rank starves.
	laterRankDivisor = 8
)

// pushRank is the position of a manager among those that push to a worker. Each worker has one primary and one
// secondary manager, so it gets an early update even if one manager withholds its own.
type pushRank int

const (
	rankPrimary pushRank = iota
	rankSecondary
	rankOther
	rankCount
)

// getPushRank divides the workers evenly among the primaries, and those of one primary among the other managers.
func getPushRank(workerIndex uint32, managerIndex int) pushRank {
	// Workers that enrol in turns, or that a service fills at a fixed stride, must not all get one primary.
	const goldenRatio, count = 0x9e3779b9, certificate.ManagerCount
	pair := int(uint64(workerIndex*goldenRatio) * (count * (count - 1)) >> 32)
	switch primary := pair % count; managerIndex {
	case primary:
		return rankPrimary
	case (primary + 1 + pair/count) % count:
		return rankSecondary
	}
	return rankOther
}

// pushQueue orders the workers that wait for a push by rank, and then by arrival.
//
// A worker acts on the first copy of an update, so the four managers cover a backlog in a quarter of the time that one
// needs, or in half of it beside a faulty one. In four random orders, the last of 1,000 workers waits for about 80% of
// that time. The later copies are often skipped, because the worker has reported the change by then.
type pushQueue struct {
	byRank   [rankCount][]uint32
	isQueued map[uint32]bool
}

// addWorkers ignores the indexes that are queued already.
func (q *pushQueue) addWorkers(indexes []uint32, managerIndex int) {
	if q.isQueued == nil {
		q.isQueued = map[uint32]bool{}
	}
	for _, index := range indexes {
		if !q.isQueued[index] {
			rank := getPushRank(index, managerIndex)
			q.isQueued[index], q.byRank[rank] = true, append(q.byRank[rank], index)
		}
	}
}

func (q *pushQueue) isEmpty() bool { return len(q.isQueued) == 0 }

// takeBatch removes up to pushBatchSize workers of the first rank that has any, and a few of each later rank.
func (q *pushQueue) takeBatch() (batch []uint32) {
	limit := pushBatchSize
	for rank, indexes := range q.byRank {
		count := min(limit, len(indexes))
		if len(batch) == 0 && count > 0 {
			limit = (count + laterRankDivisor - 1) / laterRankDivisor
		}
		batch, q.byRank[rank] = append(batch, indexes[:count]...), indexes[count:]
	}
	for _, index := range batch {
		delete(q.isQueued, index)
	}
	return batch
}
