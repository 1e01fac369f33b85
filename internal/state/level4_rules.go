package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// level4Rules has the rules in which feature level 4 differs from level 5. Level 4 has no owners of events, no tombstones and no
// volume objects.
type level4Rules struct{ level5Rules }

func (s level4Rules) storeFleetEvents(effects orchestrator.Effects) {
	for _, effect := range effects.Events {
		s.appendEvent(eventClassWorkload, &api.Event{Action: effect.Action, Target: effect.Target, Message: effect.Message})
	}
	s.getRules().storeEvents()
	s.getRules().writeTaskEvents(effects.TaskChanges)
}

func (s level4Rules) writeServiceEvent(class eventClass, _ string, event *api.Event) {
	s.numberEvent(event)
	event.Stream = selectStream(class, event)
	s.history.Append(event)
}

func (level4Rules) isChargedRemoval(*api.Operation) bool { return false }

func (level4Rules) chargeWorkerRemoval(_ *request, err error) error { return err }

func (s level4Rules) removeService(r *request, operation *api.RemoveService) error {
	return s.orchestrator.RemoveService(r.command.ID, operation)
}

func (level4Rules) needsVolumeAdmission(*api.Operation) bool { return false }

func (level4Rules) admitVolumes(*State, *request) error { return nil }

type level4ContextRules struct{ level5ContextRules }

func (level4ContextRules) admitsEarlyPause(*Command, signer) bool { return false }

func (c level4ContextRules) copyCondition(condition *statepb.WorkerCondition) *statepb.WorkerCondition {
	copied := c.currentContextRules.copyCondition(condition)
	copied.Architecture, copied.VolumeStore = "", nil
	return copied
}
