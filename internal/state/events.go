package state

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

// eventClass selects a trail. Each trail is bounded by itself, so that an autoscaler or a stream of rejected
// commands cannot push a deploy or a change of access out of the record.
type eventClass int

const (
	// eventClassRoutine holds scaling, resharing and all rejected commands.
	eventClassRoutine eventClass = iota
	// eventClassWorkload holds the other changes of services, secrets and workers.
	eventClassWorkload
	// eventClassAccess holds what only administrators can do to keys and managers.
	eventClassAccess
	eventClassCount
)

// appendEvent numbers and dates event, which nothing else refers to, and queues it for storeEvents.
func (s *State) appendEvent(class eventClass, event *api.Event) {
	s.header.EventCount++
	event.Number, event.Height, event.TimeMs = s.header.EventCount, s.header.Height, s.header.TimeMs
	event.Target, event.Message = truncateText(event.Target, maxTargetBytes), truncateText(event.Message, maxMessageBytes)
	s.newEvents[class] = append(s.newEvents[class], event)
}

// storeEvents moves the queued events to their trails.
func (s *State) storeEvents() {
	for class, events := range s.newEvents {
		trail := &s.events[class]
		for _, event := range events {
			if trail.Set(event.Number, event); trail.Len() > eventsPerClass {
				oldest, _, _ := trail.Min()
				trail.Delete(oldest)
			}
		}
	}
	clear(s.newEvents[:])
}

// recordCommandEvents appends one event for each operation of an applied command, or one for a rejected command.
func (s *State) recordCommandEvents(request *request, result *api.Result) {
	operations := request.command.Body.Operations
	appendOperation := func(operation *api.Operation) {
		described, message := describeOperation(operation), result.Message
		if result.Code == api.ResultCode_RESULT_CODE_APPLIED {
			message = summarizeOperation(operation)
		} else {
			described.class = eventClassRoutine
		}
		s.appendEvent(described.class, &api.Event{
			Signer: request.signer.name, CommandId: result.CommandId, Code: result.Code,
			Action: described.action, Target: described.target, Message: message,
		})
	}
	switch {
	case len(operations) == 0:
		appendOperation(nil)
	case result.Code != api.ResultCode_RESULT_CODE_APPLIED:
		appendOperation(operations[request.operationIndex])
	default:
		for _, operation := range operations {
			appendOperation(operation)
		}
	}
}

// summarizeOperation returns the argument of an applied operation that matters most to an audit.
func summarizeOperation(operation *api.Operation) string {
	switch kind := operation.Kind.(type) {
	case *api.Operation_ScaleService:
		return "replicas " + strconv.FormatUint(uint64(kind.ScaleService.Replicas), 10)
	case *api.Operation_DeployService:
		return "image " + kind.DeployService.GetSpec().GetTask().GetImage()
	case *api.Operation_UpdateWorker:
		if availability := kind.UpdateWorker.Availability; availability != nil {
			return "availability " + stable.ToLower(strings.TrimPrefix(availability.String(), "AVAILABILITY_"))
		}
	case *api.Operation_AddOperator:
		return "role " + formatRole(kind.AddOperator.Role)
	case *api.Operation_CreateJoinToken:
		return fmt.Sprintf("uses %d", kind.CreateJoinToken.RemainingUses)
	case *api.Operation_BeginReplacement:
		return fmt.Sprintf("replaces manager %d", kind.BeginReplacement.Index)
	case *api.Operation_CompleteReplacement:
		return fmt.Sprintf("manager set %x", kind.CompleteReplacement.ManagerSetHash)
	}
	return ""
}

// isEventVisible limits an operator with a prefix to its own commands and to events about its services and secrets.
func isEventVisible(event *api.Event, reader *api.Operator) bool {
	if reader.ServicePrefix == "" || event.Signer == reader.Name {
		return true
	}
	return (isServiceEvent(event) || strings.HasPrefix(event.Action, "secret.")) && strings.HasPrefix(event.Target, reader.ServicePrefix)
}

func isServiceEvent(event *api.Event) bool {
	subject, _, _ := strings.Cut(event.Action, ".")
	return subject == "service" || subject == "rollout" || subject == "task"
}

// selectEvents returns the events that query asks for, oldest first.
func (s *State) selectEvents(reader *api.Operator, query *api.Query) []*api.Event {
	isSelected := func(event *api.Event) bool {
		return isEventVisible(event, reader) &&
			(len(query.CommandId) == 0 || slices.Equal(event.CommandId, query.CommandId)) &&
			(query.Service == "" || event.Target == query.Service && isServiceEvent(event)) &&
			(query.Worker == "" || event.Target == query.Worker && strings.HasPrefix(event.Action, "worker."))
	}
	isForward := query.AfterEvent > 0
	limit := int(min(query.Limit, eventsPerClass*uint32(eventClassCount)))
	if limit == 0 && isForward {
		limit = eventsPerClass * int(eventClassCount)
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
