package compose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestJobIsAwaitedFromLevel2AndStoredFromLevel3(t *testing.T) {
	for level, expected := range map[uint32][2]bool{1: {false, false}, 2: {true, false}, 3: {true, true}} {
		service := &api.ServiceSpec{Job: true}
		isAwaited := AdaptJob(service, &api.ClusterInfo{FeatureLevel: level})
		require.Equal(t, expected, [2]bool{isAwaited, service.Job}, "level %d", level)
	}
}
