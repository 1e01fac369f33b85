package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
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

func TestMoveFromAWorkerThatIsDownWaitsForAConfirmedExit(t *testing.T) {
	for _, mount := range []string{pluginText, `source: "data" external: true`, hostPathText + ` volume: "data"`} {
		for _, removal := range []string{"none", "before the move", "after the move"} {
			s := newContainerSimulation(t, 2)
			s.deployTogether(makeMountingSpec("db", 1, mount))
			oldCopyID := s.getCopyOfSlot("db", 1)
			s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
			if removal == "before the move" {
				s.removeNamedWorker("worker-0", true)
			}
			require.NoError(t, s.tryMoveVolume("data", 1, "worker-1", false))
			if removal == "after the move" {
				s.removeNamedWorker("worker-0", true)
			}
			s.runFor(600)
			require.Nil(t, s.getSlotTask("db", 1), "%s, removal: %s", mount, removal)
			s.requirePendingReason("db", "'quorate node rm worker-0'")
			require.ErrorContains(t, s.runOperation(func(o *Orchestrator) error {
				return o.RemoveVolume(&api.RemoveVolume{Volume: "data", CopyId: oldCopyID})
			}), "if that machine is off")

			if removal == "none" {
				s.removeNamedWorker("worker-0", false)
			} else {
				s.runBlock(func(o *Orchestrator) { require.True(t, o.ReleaseRemovedWorker(&api.RemoveWorker{Name: "worker-0"})) })
			}
			s.runUntilSettled()
			require.True(t, s.getSlotTask("db", 1).IsServing())
		}
	}
}

func TestMoveWaitsForAWorkerThatWasRemovedByForceBeforeTheRaise(t *testing.T) {
	s := newContainerSimulation(level4Reporter{t}, 2)
	s.deployTogether(makeMountingSpec("db", 1, pluginText))
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	s.removeNamedWorker("worker-0", true)
	s.runUntilSettled()
	s.beginRaise()
	s.reportStores()
	s.runUntilSettled()
	require.NoError(t, s.tryMoveVolume("data", 1, "worker-1", false))
	s.runUntilSettled()
	s.requirePendingReason("db", "'quorate node rm worker-0'")
}

func TestMoveToTheHostPathOfAnotherStacksGlobalServiceHasARemedy(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, hostPathText+` volume: "data"`))
	global := convertToGlobal(makeMountingSpec("agent", 0, hostPathText+` volume: "other"`))
	s.deployTogether(global)
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	s.removeNamedWorker("worker-0", false)
	require.ErrorContains(t, s.tryMoveVolume("data", 1, "worker-1", false), "'quorate volume rm --copy'")
	removal := &api.RemoveVolume{Volume: "other", CopyId: s.getCopyOfSlot("agent", 2)}
	removeOccupant := func(o *Orchestrator) error { return o.RemoveVolume(removal) }
	require.ErrorContains(t, s.runOperation(removeOccupant), "exclude the worker")

	global.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-1"}}
	s.deployTogether(global)
	require.NoError(t, s.runOperation(removeOccupant))
	require.NoError(t, s.tryMoveVolume("data", 1, "worker-1", false))
	s.runUntilSettled()
	require.True(t, s.getSlotTask("db", 1).IsServing())
}
