package state

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/stable"
)

// eventClass selects the stream of an event, and at feature level 1 its trail.
type eventClass int

const (
	// eventClassRoutine holds scaling, resharing and all rejected commands.
	eventClassRoutine eventClass = iota
	// eventClassWorkload holds the other changes of services, secrets and workers.
	eventClassWorkload
	// eventClassAccess holds what only administrators can do to keys and managers.
	eventClassAccess
	// eventClassTask holds the changes of single tasks, from feature level 2.
	eventClassTask

	level1ClassCount = int(eventClassTask)
)

type queuedEvent struct {
	class eventClass
	event *api.Event
}

func selectStream(class eventClass, event *api.Event) api.EventStream {
	switch reason := event.GetTask().GetReason(); {
	case reason == api.EndReason_END_REASON_SCALED_DOWN || reason == api.EndReason_END_REASON_CANCELED:
		return api.EventStream_EVENT_STREAM_SCALE_DOWNS
	case class == eventClassTask:
		return api.EventStream_EVENT_STREAM_TASKS
	case event.Code > api.ResultCode_RESULT_CODE_APPLIED:
		return api.EventStream_EVENT_STREAM_REJECTIONS
	case class == eventClassAccess:
		return api.EventStream_EVENT_STREAM_ACCESS
	case event.Signer == "":
		return api.EventStream_EVENT_STREAM_CLUSTER
	}
	return api.EventStream_EVENT_STREAM_COMMANDS
}

// formatStream returns the name that users know a stream by.
func formatStream(stream api.EventStream) string {
	return stable.ToLower(strings.TrimPrefix(stream.String(), "EVENT_STREAM_"))
}

func (s *State) numberEvent(event *api.Event) {
	s.header.EventCount++
	event.Number, event.Height, event.TimeMs = s.header.EventCount, s.header.Height, s.header.TimeMs
	event.Target, event.Message = truncateText(event.Target, maxTargetBytes), truncateText(event.Message, maxMessageBytes)
}

// appendEvent numbers and dates event, which nothing else refers to, and queues it for storeEvents.
func (s *State) appendEvent(class eventClass, event *api.Event) {
	s.numberEvent(event)
	s.newEvents = append(s.newEvents, queuedEvent{class, event})
}

// storeEvents moves the queued events to the history.
func (s currentRules) storeEvents() {
	s.migrateLevel1Events()
	for _, queued := range s.newEvents {
		queued.event.Stream = selectStream(queued.class, queued.event)
		s.history.Append(queued.event)
	}
	s.newEvents = nil
}

// checkEventBudget rejects an operation whose signer has no budget in stream. An applied operation always has its event,
// so a key that writes faster than its budget cannot displace events: it has to wait.
func (s *State) checkEventBudget(request *request, stream api.EventStream) error {
	if delayMs := s.history.GetBudgetDelayMs(request.command.Signer, stream, s.header.TimeMs); delayMs > 0 {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"%q has exhausted its budget in the event stream %s, which limits the rate of its commands: retry in %d ms",
			request.signer.name, formatStream(stream), delayMs)
	}
	return nil
}

// revokesKey reports whether operation suspends or removes an operator, or revokes a join token, which no event budget
// delays. Its event is still charged, and it can apply again only after an operation that needs a budget.
func (s *State) revokesKey(operation *api.Operation) bool {
	if suspend := operation.GetSuspendOperator(); suspend != nil {
		operator, _ := s.operators.byName.Get(suspend.Name)
		return !operator.GetSuspended()
	}
	changes := operation.GetCreateProposal().GetChanges()
	if approve := operation.GetApproveProposal(); approve != nil {
		proposal, _ := s.proposals.Get(string(approve.Id))
		changes = proposal.GetChanges()
	}
	return operation.GetRemoveOperator() != nil || operation.GetRevokeJoinToken() != nil || s.getRules().proposesOnlyRevocations(changes)
}

// proposesOnlyRevocations reports whether changes is not empty, and revokesKey holds for each. maxOpenProposals bounds the events
// of such proposals, because a withdrawal needs a budget.
func (s currentRules) proposesOnlyRevocations(changes []*api.AccessChange) bool {
	return len(changes) > 0 && !slices.ContainsFunc(changes, func(change *api.AccessChange) bool { return !s.revokesKey(change.ToOperation()) })
}

// recordCommandEvents appends one event for each operation of an applied command, or one for a rejected command.
// A dry run has none, like a read.
func (s *State) recordCommandEvents(request *request, result *api.Result) {
	if request.isDryRun() {
		return
	}
	events, signer := request.events, request.command.Signer
	if result.Code != api.ResultCode_RESULT_CODE_APPLIED {
		var operation *api.Operation
		if operations := request.command.Body.Operations; len(operations) > 0 {
			operation = operations[request.operationIndex]
		}
		event := &api.Event{
			Signer: request.signer.name, Code: result.Code, Message: result.Message,
			Action: findDefinition(operation).action, Target: getTarget(operation),
		}
		if stream := selectStream(eventClassRoutine, event); s.history.GetBudgetDelayMs(signer, stream, s.header.TimeMs) > 0 {
			if s.history.ClaimBudgetReport(signer, stream, s.header.TimeMs) {
				s.appendEvent(eventClassRoutine, &api.Event{
					Signer: event.Signer, Code: api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, Action: "history.throttled",
					Message: "some rejected commands of this key have no event, because they exceed its budget in the event stream rejections",
				})
			}
			return
		}
		events = []queuedEvent{{eventClassRoutine, event}}
	} else {
		for _, completeEvent := range request.eventCompletions {
			completeEvent()
		}
	}
	for _, queued := range events {
		queued.event.CommandId = result.CommandId
		s.appendEvent(queued.class, queued.event)
		s.getRules().chargeEvent(signer, queued)
	}
}

// chargeEvent assigns the event of a command to its stream, and takes it from the budget of signer there.
func (s currentRules) chargeEvent(signer certificate.PublicKey, queued queuedEvent) {
	queued.event.Stream = selectStream(queued.class, queued.event)
	s.history.ChargeBudget(signer, queued.event)
}

// isEventVisible limits an operator with a prefix to its own commands and to events about its services and secrets.
func isEventVisible(event *api.Event, reader authority) bool {
	if reader.scope.Prefix == "" || event.Signer == reader.operator.Name && event.Number > reader.operator.AddedAfterEvent {
		return true
	}
	return (isServiceEvent(event) || strings.HasPrefix(event.Action, "secret.")) && reader.scope.Covers(event.Target)
}

func isServiceEvent(event *api.Event) bool {
	subject, _, _ := strings.Cut(event.Action, ".")
	return subject == "service" || subject == "rollout" || subject == "task" || subject == "job"
}
