package docker

import (
	"testing"

	"github.com/moby/moby/api/types/volume"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestOnlyALabeledVolumeCountsAsCreatedByAWorker(t *testing.T) {
	e := newFakeEngine(t)
	engine := e.GetTraits().Volumes
	e.configure(func() { e.volumes["swarm"] = volume.Volume{Driver: "local"} })
	for name, expected := range map[string]bool{"swarm": false, "new": true} {
		require.NoError(t, engine.CreateVolume(t.Context(), &api.Mount{Source: name}))
		require.Equal(t, expected, lo.Must(engine.IsCreatedByWorker(t.Context(), name)), name)
	}
}
