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
