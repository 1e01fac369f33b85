package orchestrator

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestMoveWaitsForTheFirstReportOfItsTargetsStore(t *testing.T) {
	for name, move := range map[string]*api.MoveVolume{
		"named target": {Volume: "data", Instance: 1, Worker: "worker-1"},
		"drain":        {Volume: "data", Instance: 1, FromWorker: "worker-0"},
		"without data": {Volume: "data", Instance: 1, Worker: "worker-1", WithoutData: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, target := newContainerSimulation(t, 1), makeWorkerSpec(1)
			s.deployTogether(makeMountingSpec("db", 1, namedText))
			taskID := s.getSlotTask("db", 1).ID
			target.Runtime = api.Runtime_RUNTIME_CONTAINER
			s.addWorker(target)
			require.NoError(t, s.tryMoveWithData(move, MoveAuthority{}))
			s.runFor(20)
			s.fleet = lo.Must(reloadFleet(s.fleet))
			if !move.WithoutData {
				require.True(t, s.fleet.store.FindTask(taskID).IsServing())
				require.Equal(t, "worker worker-1 has not reported its store yet", s.getDataInstance().Move.Message)
			}
			s.runBlock(func(o *Orchestrator) { reportStore(o, target, target.Name) })
			s.runMoves(20, nil)
			require.Equal(t, "worker-1", s.getSlotWorker("db"))
			require.True(t, s.getSlotTask("db", 1).IsServing())
		})
	}
}

func TestMoveWithoutDataStopsNoTaskForAWorkerThatMayBringAKnownStore(t *testing.T) {
	s, target := newContainerSimulation(t, 2), makeWorkerSpec(2)
	s.deployOnSource(makeMountingSpec("db", 1, namedText))
	s.deployTogether(constrainToWorker("worker-1", makeMountingSpec("other", 1, `source: "other"`)))
	s.removeNamedWorker("worker-1", true)
	target.Runtime = api.Runtime_RUNTIME_CONTAINER
	s.addWorker(target)
	s.requireRejection(s.tryMoveVolume("data", 1, target.Name, true), api.ResultCode_RESULT_CODE_CONFLICT, "has not reported its store yet")
	require.True(t, s.getSlotTask("db", 1).IsServing())

	s.runBlock(func(o *Orchestrator) { reportStore(o, target, "worker-1") })
	require.NoError(t, s.tryMoveVolume("data", 1, target.Name, true))
	s.runFor(20)
	require.Equal(t, target.Name, s.getSlotWorker("db"))
}
