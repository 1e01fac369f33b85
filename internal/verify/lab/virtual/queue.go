package virtual

import (
	"cmp"
	"container/heap"
	"time"
)

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

// eventQueue implements heap.Interface. Events of one time run in the order of their scheduling.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return cmp.Or(int(q[i].at-q[j].at), q[i].sequence-q[j].sequence) < 0
}
func (q *eventQueue) Push(added any) { *q = append(*q, added.(*event)) }
func (q *eventQueue) Pop() (last any) {
	*q, last = (*q)[:len(*q)-1], (*q)[len(*q)-1]
	return last
}

var startTime = time.Unix(1e9, 0)

// scheduler is the virtual clock. Its times are offsets from startTime.
type scheduler struct {
	now        time.Duration
	queue      eventQueue
	eventCount int
}

func (s *scheduler) getTime() time.Time { return startTime.Add(s.now) }

func (s *scheduler) scheduleEvent(at time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.queue, &event{max(at, s.now), s.eventCount, run})
}

func (s *scheduler) runNextEvent() {
	next := heap.Pop(&s.queue).(*event)
	s.now = next.at
	next.run()
}
