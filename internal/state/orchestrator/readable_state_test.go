package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// Feature level 5 writes these states, so the reader must accept them. Level 6 rejects the commands that lead to them.

func (s *simulation) requireReloadable() {
	reloaded, err := reloadFleet(s.fleet)
	s.requireNoError(err)
	s.requireEqualFleets(reloaded)
}

func TestRestartOnAFullWorkerLeavesAReadableState(t *testing.T) {
	for _, start := range []reporter{t, level5Reporter{t}} {
		s := newRegionalSimulation(start, 1)
		s.checked = false
		service := makeServiceSpec("web", "v1", store.MaxWorkerTasks)
		service.Task.CpuMillis, service.Task.MemoryMib = 0, 0
		s.deployService(service)
		s.runUntilSettled()
		if _, err := s.restartTask(s.getSlotTask("web", 1).ID); s.fleet.store.IsBelowLevel6() {
			require.NoError(t, err)
			require.Equal(t, store.MaxWorkerTasks+1, s.fleet.store.Workers.Get(0).Tasks.Len())
		} else {
			s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, "its worker is at its limit")
		}
		s.requireReloadable()
	}
}

func TestVolumeWithAnEmptyNameLeavesAReadableState(t *testing.T) {
	for _, mountText := range []string{`source: "logs" volume: "{{/**/}}"`, `source: "{{\"\"}}" volume: "logs"`} {
		service := makeMountingSpec("db", 1, namedText, mountText)
		s := newContainerSimulation(t, 3)
		s.requireRejection(s.tryDeploy(service), api.ResultCode_RESULT_CODE_INVALID, "the volume has no name or no source")

		s = newContainerSimulation(level5Reporter{t}, 3)
		s.deployTogether(service)
		require.Len(t, s.beginMove().Order.Copies, 2)
		s.requireReloadable()
	}
}
