package consensustest

import (
	"container/heap"
	"time"
)

// StartTime is the time of a Scheduler whose Elapsed is 0.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Scheduler runs events in virtual time. Events of one time run in the order in which they were scheduled. The zero
// value is ready for use.
type Scheduler struct {
	// Elapsed is the time since StartTime. The caller may advance it, and overdue events then run late.
	Elapsed time.Duration
	// OnAdvance is optional, and is called with the time of each event before it runs.
	OnAdvance func(now time.Time)
	events    eventQueue
	sequence  uint64
}

// GetTime returns the current virtual time.
func (s *Scheduler) GetTime() time.Time { return StartTime.Add(s.Elapsed) }

// ScheduleAt schedules run for the offset at from StartTime, or for now if that has passed.
func (s *Scheduler) ScheduleAt(at time.Duration, run func()) {
	s.sequence++
	s.events = append(s.events, event{max(at, s.Elapsed), s.sequence, run})
	heap.Fix(&s.events, len(s.events)-1)
}

// ScheduleAfter schedules run for delay from now.
func (s *Scheduler) ScheduleAfter(delay time.Duration, run func()) {
	s.ScheduleAt(s.Elapsed+delay, run)
}

// RunNextEvent runs the earliest event if it is due by deadline, and reports whether there was one. If not, it advances
// Elapsed to deadline.
func (s *Scheduler) RunNextEvent(deadline time.Duration) bool {
	if len(s.events) == 0 || s.events[0].at > deadline {
		s.Elapsed = max(s.Elapsed, deadline)
		return false
	}
	next, last := s.events[0], len(s.events)-1
	if s.events[0], s.events = s.events[last], s.events[:last]; last > 0 {
		heap.Fix(&s.events, 0)
	}
	s.Elapsed = max(s.Elapsed, next.at)
	if s.OnAdvance != nil {
		s.OnAdvance(s.GetTime())
	}
	next.run()
	return true
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface. Scheduler calls only heap.Fix, which does not box events.
type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int)   { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
