package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/table"
)

// At feature level 1, each event class has a trail of its newest eventsPerClass events, and nothing older is kept.
const (
	level1ClassCount = int(eventClassTask)
	eventsPerClass   = 8192
)

// Level 1 has no history, and so no event budgets, no events of tasks, and no changed fields in an event.

func (level1State) sealHistory([]orchestrator.TaskChange, *bytes.Buffer) []*history.Segment {
	return nil
}
func (level1State) hashHistory()                                   {}
func (level1State) writeHistory(*table.Writer)                     {}
func (level1State) chargeEvent(certificate.PublicKey, queuedEvent) {}

func (level1State) captureFields(*operationDefinition[*api.Operation], string) func() []field {
	return nil
}

func (s level1State) queryEvents(_ history.Archive, reader authority, query *api.Query, result *api.QueryResult) error {
	result.Events, result.NextPageToken = fillPage(s.listLevel1Events(reader, query), 0)
	return nil
}

func (s level1State) storeEvents() {
	for _, queued := range s.newEvents {
		trail := &s.events[queued.class]
		if trail.Set(queued.event.Number, queued.event); trail.Len() > eventsPerClass {
			oldest, _, _ := trail.Min()
			trail.Delete(oldest)
		}
	}
	s.newEvents = nil
}

// migrateLevel1Events queues the events of the trails for the history, before those of the current block.
func (s *State) migrateLevel1Events() {
	// s may be a fork that is discarded, which shares the queue with its parent.
	s.newEvents = slices.Clone(s.newEvents)
	for class := range s.events {
		for _, event := range s.events[class].All() {
			s.newEvents = append(s.newEvents, queuedEvent{eventClass(class), event.CloneVT()})
		}
		s.events[class] = table.Table[uint64, *api.Event]{}
	}
	// Event numbers are a total order.
	slices.SortFunc(s.newEvents, func(left, right queuedEvent) int { return cmp.Compare(left.event.Number, right.event.Number) })
}

// selectLevel1Events returns the events that query asks for, oldest first.
func (s *State) selectLevel1Events(reader authority, query *api.Query) []*api.Event {
	isSelected := func(event *api.Event) bool {
		return isEventVisible(event, reader) &&
			(len(query.CommandId) == 0 || slices.Equal(event.CommandId, query.CommandId)) &&
			(query.Service == "" || event.Target == query.Service && isServiceEvent(event)) &&
			(query.Worker == "" || event.Target == query.Worker && strings.HasPrefix(event.Action, "worker."))
	}
	isForward := query.AfterEvent > 0
	limit := int(min(query.Limit, eventsPerClass*uint32(level1ClassCount)))
	if limit == 0 && isForward {
		limit = eventsPerClass * level1ClassCount
	} else if limit == 0 {
		limit = defaultEventCount
	}
	var events []*api.Event
	for class := range s.events {
		candidates := s.events[class].Descend(s.header.EventCount)
		if isForward {
			candidates = s.events[class].Ascend(query.AfterEvent)
		}
		end := len(events) + limit
		for number, event := range candidates {
			if len(events) == end {
				break
			}
			if number > query.AfterEvent && isSelected(event) {
				events = append(events, event)
			}
		}
	}
	// Event numbers are a total order.
	slices.SortFunc(events, func(left, right *api.Event) int { return cmp.Compare(left.Number, right.Number) })
	if isForward {
		return events[:min(limit, len(events))]
	}
	return events[max(len(events)-limit, 0):]
}

// listLevel1Events yields the selected events from the query's page token on. A token is a big-endian event number.
func (s *State) listLevel1Events(reader authority, query *api.Query) iter.Seq2[string, *api.Event] {
	return func(yield func(string, *api.Event) bool) {
		for _, event := range s.selectLevel1Events(reader, query) {
			token := string(binary.BigEndian.AppendUint64(nil, event.Number))
			if token >= string(query.PageToken) && !yield(token, event) {
				return
			}
		}
	}
}
