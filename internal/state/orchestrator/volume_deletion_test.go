package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletionOrderStatesWhetherAnInstanceWithItsSourceRemains(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, pluginText))
	oldCopyID := s.getCopyOfSlot("db", 1)
	require.NoError(t, s.tryMoveVolume("data", 1, "", true))
	s.runUntilSettled()
	newCopyID := s.getCopyOfSlot("db", 1)
	require.NoError(t, s.tryRemoveVolume("data", 0, oldCopyID))
	order := s.fleet.store.Catalog.GetCopy(oldCopyID).Order
	require.True(t, order.Deletes && order.IsSourceInUse, "the order is %v", order)

	s.removeNamedService("db")
	s.runUntilSettled()
	require.NoError(t, s.tryRemoveVolume("data", 0, 0))
	order = s.fleet.store.Catalog.GetCopy(newCopyID).Order
	require.True(t, order.Deletes && !order.IsSourceInUse, "the order is %v", order)
}

func TestNewInstanceUpdatesThePendingDeletionsOfItsSourceOnOtherStores(t *testing.T) {
	for workerName, isSourceInUse := range map[string]bool{"worker-0": false, "worker-1": true} {
		s := newContainerSimulation(t, 2)
		deployOn := func(name string) { s.deployService(constrainToWorker(name, makeMountingSpec("db", 1, pluginText))) }
		deployOn("worker-0")
		s.runUntilSettled()
		oldCopyID := s.getCopyOfSlot("db", 1)
		s.removeNamedService("db")
		s.runUntilSettled()
		require.NoError(t, s.tryRemoveVolume("data", 0, 0))
		reloaded, err := reloadFleet(s.fleet)
		require.NoError(t, err)
		s.fleet = reloaded
		deployOn(workerName)
		order := s.fleet.store.Catalog.GetCopy(oldCopyID).Order
		require.True(t, order.Deletes && order.IsSourceInUse == isSourceInUse, "after a deploy on %s, the order is %v", workerName, order)
	}
}

func TestRaiseUpdatesThePendingDeletionsOfASourceInUse(t *testing.T) {
	for _, isSourceInUse := range []bool{true, false} {
		s := newContainerSimulation(level5Reporter{t}, 2)
		s.deployTogether(makeMountingSpec("db", 1, pluginText))
		oldCopyID := s.getCopyOfSlot("db", 1)
		require.NoError(t, s.tryMoveVolume("data", 1, "", true))
		s.runUntilSettled()
		if isSourceInUse {
			require.NoError(t, s.tryRemoveVolume("data", 0, oldCopyID))
		} else {
			s.removeNamedService("db")
			s.runUntilSettled()
			require.NoError(t, s.tryRemoveVolume("data", 0, 0))
		}
		s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(6) })
		order := s.fleet.store.Catalog.GetCopy(oldCopyID).Order
		require.True(t, order.Deletes && order.IsSourceInUse == isSourceInUse, "the order is %v, expected is_source_in_use %t", order, isSourceInUse)
	}
}
