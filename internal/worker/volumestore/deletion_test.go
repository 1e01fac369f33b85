package volumestore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestDeletionKeepsAVolumeThatNoWorkerHasCreated(t *testing.T) {
	for _, definition := range []*api.VolumeDefinition{plainVolume, pluginVolume} {
		f := newFixture(t)
		f.engine.names["data"], f.engine.foreignNames = true, map[string]bool{"data": true}
		require.NoError(t, f.ExecuteOrder(t.Context(), createOrder(1, definition, true, true)))
		require.NoError(t, f.deleteCopy(1))
		require.True(t, f.engine.names["data"])
		require.Empty(t, f.listCopyIDs())
	}
}

func TestDeletionKeepsAPluginVolumeWhoseSourceIsInUse(t *testing.T) {
	for _, test := range []struct {
		definition            *api.VolumeDefinition
		isSourceInUse, isKept bool
	}{{pluginVolume, true, true}, {pluginVolume, false, false}, {plainVolume, true, false}} {
		f := newFixture(t)
		f.engine.names["data"] = true
		require.NoError(t, f.adoptCopy(1, test.definition))
		order := &statepb.CopyOrder{Deletes: true, IsSourceInUse: test.isSourceInUse, Marker: &statepb.CopyMarker{CopyId: 1, Version: 2}}
		require.NoError(t, f.ExecuteOrder(t.Context(), order))
		require.Equal(t, test.isKept, f.engine.names["data"], test)
		require.Empty(t, f.listCopyIDs())
	}
}

func TestDeletionAfterAFailedCreationKeepsAForeignVolume(t *testing.T) {
	f := newFixture(t)
	f.engine.createError = errors.New("the plugin does not respond")
	require.Error(t, f.createCopy(1, pluginVolume))
	// The plugin returns, and has had a volume of that name all along.
	f.engine.names["data"], f.engine.foreignNames = true, map[string]bool{"data": true}
	require.NoError(t, f.deleteCopy(1))
	require.True(t, f.engine.names["data"])
}

func TestRetriedCreationRefusesAForeignVolume(t *testing.T) {
	f := newFixture(t)
	f.engine.createError = errors.New("the plugin does not respond")
	require.Error(t, f.createCopy(1, pluginVolume))
	f.engine.createError, f.engine.names["data"], f.engine.foreignNames = nil, true, map[string]bool{"data": true}
	require.ErrorIs(t, f.createCopy(1, pluginVolume), ErrForeign)
	require.NoError(t, f.ExecuteOrder(t.Context(), createOrder(2, pluginVolume, true, true)), "an administrator adopts the volume")
}
