package compose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestLogDriverIsANoticeBelowItsFeatureLevel(t *testing.T) {
	for level, isKept := range map[uint32]bool{4: false, 5: true} {
		service := &api.ServiceSpec{Task: &api.TaskSpec{Runtime: new(api.Runtime_RUNTIME_CONTAINER), Container: &api.ContainerSpec{Logging: &api.Logging{Driver: "gelf"}}}}
		notices := AdaptToCluster(service, nil, &api.ClusterInfo{FeatureLevel: level})
		require.Equal(t, isKept, service.Task.Container.Logging != nil)
		require.Equal(t, isKept, len(notices) == 0)
	}
}
