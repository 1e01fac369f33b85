package state

import (
	"bufio"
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

// At feature level 1, the state holds the newest eventsPerClass events of each class, and nothing older.

func (s level1Rules) storeEvents() {
	for _, queued := range s.newEvents {
		trail := &s.events[queued.class]
		if trail.Set(queued.event.Number, queued.event); trail.Len() > eventsPerClass {
			oldest, _, _ := trail.Min()
			trail.Delete(oldest)
		}
	}
	s.newEvents = nil
}

func (level1Rules) writeTaskEvents([]orchestrator.TaskChange) {}

func (level1Rules) chargeEvent(certificate.PublicKey, queuedEvent) {}

func (level1Rules) sealHistory(*bufio.Writer) []*history.Segment { return nil }

func (level1Rules) addHistoryToHash() {}

func (level1Rules) writeHistory(*table.Writer) {}

func (s level1Rules) readHistory(*table.Reader) { s.history = history.New() }

func (s level1Rules) queryEvents(_ history.Archive, reader authority, query *api.Query, result *api.QueryResult) error {
	result.Events, result.NextPageToken = fillPage(s.listLevel1Events(reader, query), 0)
	return nil
}

// migrateLevel1Events moves the trails to the history, in the block that raises the feature level.
func (s *State) migrateLevel1Events() {
	for class := range s.events {
		if s.events[class].Len() == 0 {
			continue
		}
		for _, event := range s.events[class].All() {
			s.newEvents = append(s.newEvents, queuedEvent{eventClass(class), event.CloneVT()})
		}
		s.events[class] = table.Table[uint64, *api.Event]{}
		// Event numbers are a total order.
		slices.SortFunc(s.newEvents, func(left, right queuedEvent) int { return cmp.Compare(left.event.Number, right.event.Number) })
	}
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
