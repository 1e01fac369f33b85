package docker

import (
	"testing"

	"github.com/moby/moby/api/types/container"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestUnlabeledImageVolumesAreRecognized(t *testing.T) {
	inspected := &container.InspectResponse{
		Config:     &container.Config{Volumes: map[string]struct{}{"data": {}, "/unmounted": {}, "relative": {}, "/tmp": {}}},
		HostConfig: convertHostConfig(&api.ContainerSpec{Mounts: []*api.Mount{{Target: "/data"}, {Target: "/undeclared"}}}),
	}
	for destination, expected := range map[string]bool{
		"/data": true, "/unmounted": true, "relative": true, "data": false, "/tmp": false, "/undeclared": false,
	} {
		require.Equal(t, expected, isUnlabeledImageVolume(inspected, destination), destination)
	}
}
