package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestRolloutThatWaitsForACommandIsAWarning(t *testing.T) {
	for rollout, expectedCount := range map[api.RolloutState]int{
		api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION: 1, api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR: 1, api.RolloutState_ROLLOUT_STATE_UPDATING: 0,
	} {
		service := &api.ServiceInfo{Spec: &api.ServiceSpec{}, RolloutState: rollout, DesiredTasks: 3, RunningTasks: 3}
		entries := []entry[*api.ServiceInfo]{{name: "web", state: classifyService(service, 0)}}
		require.Len(t, listWarnings("service", entries), expectedCount, rollout)
	}
}
