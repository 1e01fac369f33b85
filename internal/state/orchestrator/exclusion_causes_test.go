package orchestrator

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// checkExclusionCauses executes, in one block, a command for each of three services that excludes it from two workers. It fails
// if a change of a task names the command for another service.
func checkExclusionCauses(t *testing.T, isGlobal bool, available *budget) error {
	s, names := newRegionalSimulation(t, 3), []string{"first", "second", "third"}
	for _, name := range names {
		service := makeServiceSpec(name, "v1", 3)
		if service.Global = isGlobal; isGlobal {
			service.Replicas = nil
		}
		service.Placement = &api.Placement{Constraints: []string{"node.labels." + name + "!=none"}}
		s.deployService(service)
	}
	s.runUntilSettled()
	s.budget = available
	commandIDs := map[string][]byte{}
	changes := s.runBlock(func(o *Orchestrator) {
		for _, name := range names {
			id := s.nextCommandID()
			commandIDs[name] = id[:]
			for _, worker := range []string{"worker-0", "worker-1"} {
				s.requireNoError(o.UpdateWorker(id, &api.UpdateWorker{Name: worker, AddLabels: []*api.Label{{Key: name, Value: "none"}}}))
			}
		}
	}).TaskChanges
	eventCount := 0
	for _, change := range append(changes, s.runUntilSettled()...) {
		if event := new(api.Event); change.FillEvent(event) {
			if eventCount++; !bytes.Equal(commandIDs[event.Target], event.CommandId) {
				return fmt.Errorf("the history has %v, expected command %x", event, commandIDs[event.Target])
			}
		}
	}
	require.GreaterOrEqual(t, eventCount, 2*len(names))
	return nil
}

func TestHistoryNamesTheLabelCommandThatExcludedEachService(t *testing.T) {
	require.NoError(t, checkExclusionCauses(t, false, &blockBudget))
	require.NoError(t, checkExclusionCauses(t, true, &blockBudget))
}

func TestHistoryNamesEachLabelCommandAfterADeferredReconciliation(t *testing.T) {
	require.NoError(t, checkExclusionCauses(t, false, &tinyBudget))
	require.NoError(t, checkExclusionCauses(t, true, &tinyBudget))
}
