package orchestrator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// checkNetworkChanges applies the network changes since previous to the networks of its workers, and compares the result with
// the simulation's state. It returns the number of changes.
func (s *simulation) checkNetworkChanges(t *testing.T, previous *Orchestrator) (changeCount int) {
	t.Helper()
	before, after, networks := newReader(previous), newReader(s.fleet), map[uint32][]string{}
	for index := range before.ListWorkers() {
		networks[index] = slices.Collect(before.ListWorkerNetworks(index))
	}
	require.NoError(t, directory.VisitNetworkChanges(after.EncodeNetworkChanges(before), func(index uint32, encoded []byte) error {
		change := &workerpb.NetworkChange{}
		require.NoError(t, change.UnmarshalVT(encoded))
		networks[index] = append(networks[index], change.AddedNetworks...)
		for _, removed := range change.RemovedNetworks {
			position := slices.Index(networks[index], removed)
			networks[index] = slices.Delete(networks[index], position, position+1)
		}
		if changeCount++; change.IsWorkerRemoved {
			delete(networks, index)
		}
		return nil
	}))
	for index, actual := range networks {
		require.Equal(t, before.GetWorkerSpec(index).Key, after.GetWorkerSpec(index).GetKey(), "the key of worker %d", index)
		require.ElementsMatch(t, slices.Collect(after.ListWorkerNetworks(index)), actual, "the networks of worker %d", index)
	}
	return changeCount
}

func TestNetworkChangesLeadToTheNetworksOfEachWorker(t *testing.T) {
	s := newContainerSimulation(t, 4)
	deployService := func(name string, replicas uint32, networks ...string) func(*Orchestrator) {
		service := makeNetworkedSpec(name, fmt.Sprint("v", len(networks)), replicas, 0)
		service.Task.Networks = lo.Map(networks, func(network string, _ int) *api.NetworkAttachment { return &api.NetworkAttachment{Name: network} })
		return func(o *Orchestrator) { s.submitDeploy(o, service) }
	}
	changeCount := 0
	for _, change := range []func(*Orchestrator){
		deployService("web", 9, "front", "back"), deployService("db", 3, "back"), deployService("web", 6, "other"),
		func(o *Orchestrator) { s.submitAvailability(o, "worker-1", api.Availability_AVAILABILITY_DRAIN) },
		func(o *Orchestrator) {
			lo.Must(o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0", Force: true}))
			lo.Must(o.AddWorker(s.nextCommandID(), makeWorkerSpec(7)))
		},
		func(o *Orchestrator) {
			s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "db"}))
		},
	} {
		first := s.fleet
		s.runBlock(change)
		for range 40 {
			previous := s.fleet
			s.runStep(1000)
			changeCount += s.checkNetworkChanges(t, previous)
			s.checkNetworkChanges(t, first)
		}
	}
	require.Greater(t, changeCount, 10)
	require.Zero(t, s.checkNetworkChanges(t, lo.Must(decodeSnapshot(encodeSnapshot(s.fleet)))), "changes after the load of a snapshot")
}
