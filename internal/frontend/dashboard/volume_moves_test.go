package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestMovingInstanceShowsItsProgress(t *testing.T) {
	row := describeInstance(classifyInstance(&api.VolumeInstanceInfo{
		Volume: "data", Number: 1, State: api.InstanceState_INSTANCE_STATE_READY,
		Move: &api.VolumeMoveInfo{TargetWorker: "w2", CopiedBytes: 1 << 30, TotalBytes: 5 << 30, BandwidthLimit: 50 << 20},
	}, 0))
	require.Equal(t, state{"moving", "accent"}, row.State)
	require.Equal(t, "moving to w2: copied 1GiB of 5GiB, at most 50MiB/s", row.Cause)
}
