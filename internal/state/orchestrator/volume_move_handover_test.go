package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const pluginText = `source: "data" volume_driver: "san"`

func TestWriterOfANewCopyWaitsForTheWriterOfTheOldOne(t *testing.T) {
	for _, mount := range []string{pluginText, `source: "data" external: true`, hostPathText + ` volume: "data"`} {
		s := newContainerSimulation(t, 2)
		s.deployTogether(makeMountingSpec("db", 1, mount))
		oldCopyID := s.getCopyOfSlot("db", 1)
		for _, changeCopy := range []func() error{
			func() error { return s.tryMoveVolume("data", 1, "", false) },
			func() error { return s.trySelectVolume("data", 1, oldCopyID) },
		} {
			oldTaskID := s.getSlotTask("db", 1).ID
			require.NoError(t, changeCopy())
			require.NotNil(t, s.fleet.store.FindTask(oldTaskID))
			require.Nil(t, s.getSlotTask("db", 1), mount)
			s.requirePendingReason("db", "has not stopped yet")
			s.runUntilSettled()
			require.True(t, s.getSlotTask("db", 1).IsServing())
		}
	}
}

func TestMoveOfAPlainVolumeWaitsForNoExit(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	require.NoError(t, s.tryMoveVolume("data", 1, "", false))
	require.NotNil(t, s.getSlotTask("db", 1))
}

func TestMoveDoesNotWaitForAWorkerThatIsDown(t *testing.T) {
	for _, isDownBeforeMove := range []bool{true, false} {
		s := newContainerSimulation(t, 2)
		s.deployTogether(makeMountingSpec("db", 1, pluginText))
		oldTaskID := s.getSlotTask("db", 1).ID
		if isDownBeforeMove {
			s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
		}
		require.NoError(t, s.tryMoveVolume("data", 1, "worker-1", false))
		if !isDownBeforeMove {
			s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
		}
		s.runUntil(10, func() bool { return s.getSlotTask("db", 1) != nil && s.getSlotTask("db", 1).IsServing() })
		require.NotNil(t, s.fleet.store.FindTask(oldTaskID), "the exit on worker-0 must remain unconfirmed")
		_, workerName := s.locateSlot("db", 1)
		require.Equal(t, "worker-1", workerName)
	}
}
