package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func (s *simulation) drainVolumes(volumes ...string) {
	s.setAvailability("worker-0", drain)
	for _, volume := range volumes {
		s.requireNoError(s.tryMoveWithData(&api.MoveVolume{Volume: volume, Instance: 1, FromWorker: "worker-0"}, MoveAuthority{}))
	}
	s.runMoves(10, nil)
}

func TestDrainKeepsTheVolumesOfAStoppedServiceTogetherAndWithinItsConstraints(t *testing.T) {
	s, db := newContainerSimulation(t, 4), makeMountingSpec("db", 1, namedText, `source: "logs"`)
	db.Placement = &api.Placement{Constraints: []string{"node.hostname!=worker-1"}}
	s.deployTogether(db)
	s.scaleService("db", 0)
	s.runUntilSettled()
	s.drainVolumes("data", "logs")
	s.scaleService("db", 1)
	s.runUntilSettled()
	require.Equal(t, "worker-2", s.getSlotWorker("db"))
}

func TestMoveTakesTheVolumesOfTheSlotsThatAScaleDownHasRemoved(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 3, readerText+" instance: 1", perSlotText))
	s.scaleService("db", 1)
	s.runUntilSettled()
	require.Len(t, s.beginMove().Order.Copies, 4)
	s.runMoves(10, nil)
	s.scaleService("db", 3)
	s.requirePlacement("1@1 2@1 3@1")
}

func TestDrainKeepsTheVolumesOfARemovedServiceTogether(t *testing.T) {
	s := newMoveSimulation(t)
	s.removeNamedService("db")
	s.runUntilSettled()
	s.drainVolumes("data", "logs")
	s.deployTogether(makeMountingSpec("db", 1, namedText, `source: "logs"`))
	require.Equal(t, "worker-1", s.getSlotWorker("db"))
}

func TestCommandsThatGiveAnInstanceAnotherCopyAreRejectedDuringAPause(t *testing.T) {
	s := newMoveSimulation(t)
	oldCopyID := s.getCopyOfSlot("db", 1)
	require.NoError(t, s.tryMoveVolume("data", 1, "worker-1", false))
	s.runUntilSettled()
	s.runBlock((*Orchestrator).Pause)
	require.ErrorContains(t, s.tryMoveVolume("data", 1, "worker-2", false), "orchestration is paused")
	require.ErrorContains(t, s.moveTask("worker-2"), "orchestration is paused")
	require.ErrorContains(t, s.trySelectVolume("data", 1, oldCopyID), "orchestration is paused")
	require.True(t, s.getSlotTask("db", 1).IsServing())
}

func TestMoveRejectsTheRemovalOfACopyOrOfTheLastMount(t *testing.T) {
	s := newMoveSimulation(t)
	oldCopyID := s.getCopyOfSlot("db", 1)
	require.NoError(t, s.tryMoveVolume("data", 1, "worker-2", false))
	s.runUntilSettled()
	s.beginMove()
	require.ErrorContains(t, s.tryRemoveVolume("data", 0, oldCopyID), "is moving")
	require.ErrorContains(t, s.tryDeploy(makeMountingSpec("db", 1)), "its mounts cannot change")
}

func TestImageDoesNotChangeWhileAMoveHasStoppedTheTasks(t *testing.T) {
	s, next := newMoveSimulation(t), makeMountingSpec("db", 1, namedText, `source: "logs"`)
	next.Task.Image = "v2"
	s.beginMove()
	s.advanceMove(api.MovePhase_MOVE_PHASE_STOPPING)
	require.ErrorContains(t, s.tryDeploy(next), "its image cannot change")
	s.runMoves(10, nil)
	require.NoError(t, s.tryDeploy(next))
}
