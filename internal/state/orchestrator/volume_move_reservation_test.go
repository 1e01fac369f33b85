package orchestrator

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestStoppedTaskOfAMoveKeepsItsResourcesOnTheSourceUntilTheCommit(t *testing.T) {
	for _, phase := range []api.MovePhase{api.MovePhase_MOVE_PHASE_STOPPING, api.MovePhase_MOVE_PHASE_FINISHING} {
		for _, isCancelled := range []bool{true, false} {
			s := newContainerSimulation(t, 2)
			db, other := makeMountingSpec("db", 1, namedText), constrainToWorker("worker-0", makeMountingSpec("other", 1))
			db.Task.CpuMillis = s.fleet.store.Workers.Get(0).Spec.GetCpuMillis()
			other.Task.CpuMillis = db.Task.CpuMillis
			s.deployTogether(db)
			s.requirePlacement("1@0")
			s.deployTogether(other)
			isOtherPlaced := func() bool { return s.fleet.store.LookUpService("other").GetSlot(1) != nil }
			s.beginMove()
			s.advanceMove(phase)
			s.fleet = lo.Must(reloadFleet(s.fleet))
			require.False(t, isOtherPlaced(), "phase %v", phase)
			if isCancelled {
				require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1, Cancel: true}, MoveAuthority{}))
			} else {
				s.runUntilSettled()
				s.reportMove(1, &statepb.MoveUpdate{IsComplete: true})
			}
			s.runUntilSettled()
			require.True(t, s.getSlotTask("db", 1).IsServing())
			require.Equal(t, !isCancelled, isOtherPlaced())
			require.Empty(t, s.fleet.store.Workers.Get(0).Reservations)
		}
	}
}
