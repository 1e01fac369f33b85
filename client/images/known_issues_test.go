package images

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestChangeOfAGeneratedVolumesDriverIsRefused(t *testing.T) {
	current := &api.ServiceSpec{Name: "db", Task: &api.TaskSpec{Image: "db"}}
	next := current.CloneVT()
	next.Task.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Target: "/data", VolumeDriver: "nfs"}}}
	require.True(t, addVolume(current, "/data"))
	var violation error
	if addVolume(next, "/data") && checkGeneratedMounts(next, current, []string{"/data"}) == nil {
		if name := findMount(next, "/data").Source; name == findMount(current, "/data").Source {
			violation = fmt.Errorf("the volume %s has two drivers", name)
		}
	}
	knownissue.ExpectFailure(t, "TASK-59", violation)
}
