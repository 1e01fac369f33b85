package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestProgressDeadlineAllowsForAnExtendedStopDelay(t *testing.T) {
	const deadlineMs, gracePeriodMs = 5000, 10_000
	s, web := newContainerSimulation(t, 1), makeNetworkedSpec("web", "v1", 1, 8080)
	web.Update = &api.UpdatePolicy{ProgressDeadlineMs: deadlineMs}
	s.deployService(web)
	s.runUntilSettled()
	web.Task.Image = "v2"
	successorID := s.deployService(web).TaskChanges[0].TaskID
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: successorID, Prepared: true})
	s.advanceClock(api.MaxDefaultStopDelay.Milliseconds() + gracePeriodMs + deadlineMs - maxClockStepMs)
	s.requireWebRolloutState(api.RolloutState_ROLLOUT_STATE_UPDATING)
	s.advanceClock(2 * maxClockStepMs)
	s.requireWebRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED)
}

func TestMaxStopTimeIncludesOnlyAnExtensionThatAWorkerMayMake(t *testing.T) {
	container, networks := api.Runtime_RUNTIME_CONTAINER.Enum(), []*api.NetworkAttachment{{Name: "backend"}}
	for name, test := range map[string]struct {
		featureLevel uint32
		task         *api.TaskSpec
		expectedMs   int64
	}{
		"network":        {6, &api.TaskSpec{Runtime: container, Networks: networks}, 20_000},
		"ingress port":   {6, &api.TaskSpec{Runtime: container, Ports: []*api.Port{{Target: 80, Ingress: 80}}}, 20_000},
		"host port":      {6, &api.TaskSpec{Runtime: container, Ports: []*api.Port{{Target: 80, Published: 80}}}, 12_000},
		"explicit delay": {6, &api.TaskSpec{Runtime: container, Networks: networks, StopDelayMs: new(uint32(3000))}, 13_000},
		"simulated task": {6, &api.TaskSpec{Networks: networks}, 12_000},
		"level 5":        {5, &api.TaskSpec{Runtime: container, Networks: networks}, 12_000},
	} {
		require.Equal(t, test.expectedMs, store.New(test.featureLevel).GetMaxStopMs(test.task), name)
	}
}
