package check

import (
	"cmp"
	"maps"
	"runtime"
	"slices"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
)

// boundedRead is a read with the positions in serviceHistory.states that real time allows it to observe.
type boundedRead struct {
	*read
	first, last int
	// firstMatch and lastMatch are the extreme ones of those positions whose state it observed.
	firstMatch, lastMatch int
}

// checkReads checks, for each service, that its reads and commands are linearizable in the certified order.
func (c *checker) checkReads(histories map[string]*serviceHistory) {
	byService := map[string][]*read{}
	for _, completed := range c.reads {
		if completed.Status != history.StatusRefused {
			byService[completed.event.Service] = append(byService[completed.event.Service], completed)
			c.report.Checked.Reads++
		}
	}
	// The segments of an overloaded run can each take linearizabilityTimeout.
	var searches errgroup.Group
	searches.SetLimit(runtime.GOMAXPROCS(0))
	var segments []*readSegment
	for _, name := range slices.Sorted(maps.Keys(byService)) {
		service := cmp.Or(histories[name], &serviceHistory{states: []history.Service{{}}})
		reads := c.boundReads(service, byService[name])
		for len(reads) > 1 {
			count, last := 2, max(reads[0].last, reads[1].last)
			for ; count < len(reads) && count+last-reads[0].first < maxSegmentOperations; count++ {
				last = max(last, reads[count].last)
			}
			segment := &readSegment{reads: reads[:count]}
			segments = append(segments, segment)
			searches.Go(func() error {
				segment.result = checkSegment(service, segment.reads, last)
				return nil
			})
			// Successive segments share a read.
			reads = reads[count-1:]
		}
	}
	_ = searches.Wait()
	for _, segment := range segments {
		c.recordSegment(segment)
	}
}

// readSegment holds consecutive reads of one service, and whether they are linearizable.
type readSegment struct {
	reads  []boundedRead
	result porcupine.CheckResult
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
	for _, completed := range reads {
		first, _ := slices.BinarySearch(requiredFrom, completed.getEarliestStart())
		last, _ := slices.BinarySearch(allowedFrom, completed.getLatestEnd()+1)
		last = max(first, last)
		bounded := boundedRead{read: completed, first: first, last: last, firstMatch: last + 1}
		for position := first; position <= last; position++ {
			if matchesState(service.states[position], completed.Service) {
				bounded.firstMatch, bounded.lastMatch = min(bounded.firstMatch, position), position
			}
		}
		if bounded.firstMatch <= last {
			valid = append(valid, bounded)
		} else {
			c.addViolation(RuleStaleRead, "the read of %s at %.0f ms (event %d) returned %+v, expected %+v or one of the next %d states",
				completed.event.Service, c.getRunMs(completed.dueAt), completed.Event, completed.Service, service.states[first], last-first)
		}
	}
	return valid
}

// checkSegment gives reads, and the writes up to position last that are concurrent with them, to porcupine.
//
// The writes have a certified assignment update, and a read that matches one state has a known position among them. Reads of
// one position can always be ordered by their start. These operations therefore form a fixed sequence of steps, the
// model's state is an index into it, and only the reads that match several states are searched over.
func checkSegment(service *serviceHistory, reads []boundedRead, last int) porcupine.CheckResult {
	var operations []porcupine.Operation
	pinnedReads := map[int][]boundedRead{}
	for _, completed := range reads {
		if completed.firstMatch == completed.lastMatch {
			pinnedReads[completed.firstMatch] = append(pinnedReads[completed.firstMatch], completed)
		} else {
			operations = append(operations, porcupine.Operation{Output: completed.Service, Call: int64(completed.getEarliestStart()), Return: int64(completed.getLatestEnd())})
		}
	}
	// positions holds the position before each step, and after the last.
	positions := []int{reads[0].first}
	addStep := func(start, end clock.Time, nextPosition int) {
		operations = append(operations, porcupine.Operation{Input: len(positions) - 1, Call: int64(start), Return: int64(end)})
		positions = append(positions, nextPosition)
	}
	for position := reads[0].first; position <= last; position++ {
		for _, completed := range pinnedReads[position] {
			addStep(completed.getEarliestStart(), completed.getLatestEnd(), position)
		}
		if position < last {
			addStep(service.writes[position].getEarliestStart(), service.writes[position].getAcknowledgement(), position+1)
		}
	}
	specification := porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, output any) (bool, any) {
			if step, isStep := input.(int); isStep {
				return state == step, step + 1
			}
			return matchesState(service.states[positions[state.(int)]], output.(history.Service)), state
		},
	}
	return porcupine.CheckOperationsTimeout(specification, operations, linearizabilityTimeout)
}

func (c *checker) recordSegment(segment *readSegment) {
	reads := segment.reads
	switch segment.result {
	case porcupine.Illegal:
		c.addViolation(RuleLinearizable, "the reads of %s between %.0f and %.0f ms are not linearizable",
			reads[0].event.Service, c.getRunMs(reads[0].dueAt), c.getRunMs(reads[len(reads)-1].doneAt))
	case porcupine.Unknown:
		c.report.Checked.ReadSegmentTimeouts++
	}
}
