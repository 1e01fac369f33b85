package store

import (
	"github.com/quorate/quorate/internal/state/table"
)

// queues holds the services that wait for reconciliation: at once in the backlog, or at the time of their timer.
type queues struct {
	// Sequence is the newest position in the backlog.
	Sequence uint64

	// Derived from the services.

	// Backlog maps positions to service indexes.
	Backlog table.Map[uint64, uint32]
	// Timers is keyed by the time, followed by the service index.
	Timers table.Map[uint64, struct{}]
	// rankCounts counts the services in Backlog by their rank in priorities.Pending. The count of rankNone has no meaning.
	rankCounts [RankLow + 1]int32
}

func (q *queues) fork() queues {
	return queues{Sequence: q.Sequence, Backlog: q.Backlog.Fork(), Timers: q.Timers.Fork(), rankCounts: q.rankCounts}
}

// Enqueue appends a service to the backlog, unless it is there already.
func (q *queues) Enqueue(s *Service) {
	if s.QueuePosition == 0 {
		q.Sequence++
		s.QueuePosition = q.Sequence
		q.Backlog.Set(s.QueuePosition, s.GetIndex())
		q.rankCounts[s.pendingRank]++
	}
}

func (q *queues) Dequeue(s *Service) {
	if s.QueuePosition != 0 {
		q.Backlog.Take(s.QueuePosition)
		q.rankCounts[s.pendingRank]--
		s.QueuePosition = 0
	}
}

// SetTimer sets the one timer of a service, or cancels it if wakeClockMs is 0.
func (q *queues) SetTimer(s *Service, wakeClockMs int64) {
	if wakeClockMs == s.wakeClockMs {
		return
	}
	if s.wakeClockMs != 0 {
		q.Timers.Take(uint64(s.wakeClockMs)<<ServiceIndexBits | uint64(s.GetIndex()))
	}
	if s.wakeClockMs = wakeClockMs; wakeClockMs != 0 {
		q.Timers.Set(uint64(wakeClockMs)<<ServiceIndexBits|uint64(s.GetIndex()), struct{}{})
	}
}

func (q *queues) FindDueTimer(clockMs int64) (serviceIndex uint32, found bool) {
	key, _, found := q.Timers.Min()
	return GetServiceIndex(key), found && int64(key>>ServiceIndexBits) <= clockMs
}
