package orchestrator

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestReplicaThatCannotStartOnTheTargetReturnsToItsSource(t *testing.T) {
	s := newMoveSimulation(t)
	failStarts := func(task *store.Task, statusUpdate *statepb.TaskStatusUpdate) {
		if !task.IsStandby() {
			failPreparations(func(*api.TaskSpec) bool { return true })(task, statusUpdate)
		}
	}
	s.beginMove()
	s.runMoves(300, failStarts)
	isServing := len(s.listServingTasks()) == 1
	if !isServing {
		require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1, Worker: "worker-0"}, MoveAuthority{}))
		s.runMoves(300, failStarts)
	}
	require.Equal(t, "worker-0", s.getSlotWorker("db"))
	knownissue.ExpectFailure(t, "TASK-255", lo.Validate(isServing, "the replica is down until another command"))
}
