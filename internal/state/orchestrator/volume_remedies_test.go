package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestPendingReplicaIsAdvisedToKeepItsDataFirst(t *testing.T) {
	for mountText, expected := range map[string]string{
		namedText:    "which is draining; 'quorate volume move data/1' takes the data along",
		hostPathText: "which is draining; the cluster cannot copy this data, so keep the replica there",
	} {
		s := newContainerSimulation(t, 2)
		s.deployTogether(makeMountingSpec("db", 1, mountText))
		s.deployTogether(makeMountingSpec("db", 0, mountText))
		require.NoError(t, s.runOperation(func(o *Orchestrator) error {
			return o.UpdateWorker(s.nextCommandID(), &api.UpdateWorker{Name: "worker-0", Availability: api.Availability_AVAILABILITY_DRAIN.Enum()})
		}))
		s.deployTogether(makeMountingSpec("db", 1, mountText))
		s.requirePendingReason("db", expected)
		if mountText == namedText {
			require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1}, MoveAuthority{}), "the remedy")
		}
		s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
		if mountText != namedText {
			s.requirePendingReason("db", "start its agent to keep the data")
		}
	}
}

func TestRejectionsAdviseAMoveWithData(t *testing.T) {
	const logsText = `source: "logs"`
	s := newContainerSimulation(t, 2)
	s.deployTogether(constrainToWorker("worker-0", makeMountingSpec("db", 1, namedText)), constrainToWorker("worker-1", makeMountingSpec("logger", 1, logsText)))
	s.requireRejection(s.tryDeploy(constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText))), api.ResultCode_RESULT_CODE_CONFLICT,
		"take the data along: admit both workers, run 'quorate volume move data/1 --to WORKER'")
	s.removeNamedService("logger")
	s.requireRejection(s.tryDeploy(makeMountingSpec("db", 1, namedText, logsText)), api.ResultCode_RESULT_CODE_CONFLICT,
		"take the data along with 'quorate volume move logs/1 --to worker-0'")
	require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "logs", Instance: 1, Worker: "worker-0"}, MoveAuthority{}), "the remedy")
}
