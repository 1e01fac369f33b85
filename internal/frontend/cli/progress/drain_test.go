package progress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestDrainOfAnEmptyWorkerFailsIfThatIsActiveAgain(t *testing.T) {
	for _, availability := range []api.Availability{api.Availability_AVAILABILITY_DRAIN, api.Availability_AVAILABILITY_ACTIVE} {
		node := &api.WorkerInfo{Spec: &api.WorkerSpec{Name: "east"}, Availability: availability, StoppingTaskCount: new(uint32(0))}
		watch := &workerWatch{start: func() {}, latest: workerSnapshot{version: 1, byName: map[string]*api.WorkerInfo{"east": node}}}
		current, err := watch.observeDrain(nil, "east")(t.Context())
		if availability == api.Availability_AVAILABILITY_DRAIN {
			require.NoError(t, err)
			require.True(t, current.done)
		} else {
			require.ErrorContains(t, err, "another command has ended the drain of east")
		}
	}
}
