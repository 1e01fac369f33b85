package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestReplacementThatBeganInALaterEpochNamesItsActualTarget(t *testing.T) {
	r := &replacement{ReplaceOptions: ReplaceOptions{OldName: "m1", Newcomer: &api.Manager{Name: "m5"}}}
	cluster := &api.ClusterInfo{Managers: &api.ManagerSet{Epoch: 2, Managers: []*api.Manager{{Name: "m6"}}}}
	require.ErrorIs(t, r.checkBegunEpoch(cluster, 1), errOtherReplacementCompleted)
	cluster.Replacement = &api.Replacement{Newcomer: r.Newcomer}
	require.ErrorContains(t, r.checkBegunEpoch(cluster, 1), `"m6" is now being replaced by "m5"`)
	require.NoError(t, r.checkBegunEpoch(cluster, 2))
}
