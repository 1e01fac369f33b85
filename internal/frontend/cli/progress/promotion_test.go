package progress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestWarningOfAPromotionCountsReplicasOnlyIfSomeAreOutdated(t *testing.T) {
	for updatedCount, expected := range map[uint32]string{
		1: "only 1 of 4 replicas of service web have revision 2 and its secret versions: remedy",
		4: "the update of service web to revision 2 awaits its promotion: remedy",
	} {
		service := &api.ServiceInfo{
			Spec: &api.ServiceSpec{Name: "web"}, Revision: 2, DesiredTasks: 4, RunningTasks: 4, UpdatedTasks: updatedCount,
			RolloutState: api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION, RolloutMessage: "remedy",
		}
		require.Equal(t, expected, describeProgress(service, goalDeploy, 0, "").warning)
	}
}
