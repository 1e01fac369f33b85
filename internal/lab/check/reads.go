package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/quorate/quorate/internal/lab/clock"
	"github.com/quorate/quorate/internal/lab/history"
)

// boundedRead is a read with the positions in serviceHistory.states that real time allows it to observe.
type boundedRead struct {
	*read
	first, last int
}

// checkReads checks, for each service, that its reads and commands are linearizable in the certified order.
func (c *checker) checkReads(histories map[string]*serviceHistory) {
	byService := map[string][]*read{}
	for _, answered := range c.reads {
		if answered.Status != history.StatusRefused {
			byService[answered.event.Service] = append(byService[answered.event.Service], answered)
			c.report.Checked.Reads++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byService)) {
		service := cmp.Or(histories[name], &serviceHistory{states: []history.Service{{}}})
		reads := c.boundReads(service, byService[name])
		for len(reads) > 1 {
			count, last := 2, max(reads[0].last, reads[1].last)
			for ; count < len(reads) && count+last-reads[0].first < maxSegmentOperations; count++ {
				last = max(last, reads[count].last)
			}
			c.checkSegment(service, reads[:count], last)
			// Successive segments share a read.
			reads = reads[count-1:]
		}
	}
}

// boundReads reports each read that observed none of the states that it may, and returns the others by start time.
func (c *checker) boundReads(service *serviceHistory, reads []*read) []boundedRead {
	// A read must reflect write i once that or a later one is acknowledged, and cannot until all up to i are sent.
	requiredFrom, allowedFrom := make([]clock.Time, len(service.writes)), make([]clock.Time, len(service.writes))
	earliest, latest := clock.Never, -clock.Never
	for i, write := range service.writes {
		latest = max(latest, write.getEarliestStart())
		allowedFrom[i] = latest
	}
	for i, write := range slices.Backward(service.writes) {
		earliest = min(earliest, write.getAcknowledgement())
		requiredFrom[i] = earliest
	}
	slices.SortFunc(reads, func(a, b *read) int { return cmp.Compare(a.getEarliestStart(), b.getEarliestStart()) })
	var valid []boundedRead
	for _, answered := range reads {
		first, _ := slices.BinarySearch(requiredFrom, answered.getEarliestStart())
		last, _ := slices.BinarySearch(allowedFrom, answered.getLatestEnd()+1)
		last = max(first, last)
		if slices.ContainsFunc(service.states[first:last+1], func(state history.Service) bool { return matchesState(state, answered.Service) }) {
			valid = append(valid, boundedRead{read: answered, first: first, last: last})
		} else {
			c.addViolation(RuleStaleRead, "the read of %s at %.0f ms (event %d) returned %+v, expected %+v or one of the next %d states",
				answered.event.Service, c.getRunMs(answered.dueAt), answered.Event, answered.Service, service.states[first], last-first)
		}
	}
	return valid
}

// checkSegment gives reads, and the writes up to position last that are concurrent with them, to porcupine.
// Its state is a position, and each write is valid only at its own, so only the reads are searched over.
func (c *checker) checkSegment(service *serviceHistory, reads []boundedRead, last int) {
	first := reads[0].first
	var operations []porcupine.Operation
	for position := first; position < last; position++ {
		write := service.writes[position]
		operations = append(operations, porcupine.Operation{Input: position, Call: int64(write.getEarliestStart()), Return: int64(write.getAcknowledgement())})
	}
	for _, answered := range reads {
		operations = append(operations, porcupine.Operation{Output: answered.Service, Call: int64(answered.getEarliestStart()), Return: int64(answered.getLatestEnd())})
	}
	specification := porcupine.Model{
		Init: func() any { return first },
		Step: func(state, input, output any) (bool, any) {
			if position, isWrite := input.(int); isWrite {
				return state == position, position + 1
			}
			return matchesState(service.states[state.(int)], output.(history.Service)), state
		},
	}
	switch porcupine.CheckOperationsTimeout(specification, operations, linearizabilityTimeout) {
	case porcupine.Illegal:
		c.addViolation(RuleLinearizable, "the reads of %s between %.0f and %.0f ms are not linearizable",
			reads[0].event.Service, c.getRunMs(reads[0].dueAt), c.getRunMs(reads[len(reads)-1].doneAt))
	case porcupine.Unknown:
		c.report.Checked.ReadSegmentTimeouts++
	}
}
