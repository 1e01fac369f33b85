package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func TestOldSnapshotsDoNotDisplaceTheHighestManifests(t *testing.T) {
	newManifest := func(height uint64) *peerpb.SnapshotManifest {
		checkpoint := certificate.Checkpoint{Height: height}
		return &peerpb.SnapshotManifest{Checkpoint: checkpoint.Encode()}
	}
	var journal signingJournal
	for _, baseHeight := range []uint64{800, 10} {
		for offset := range uint64(3 * journaledManifests) {
			require.True(t, journal.addManifest(newManifest(baseHeight+offset)))
		}
		require.Equal(t, baseHeight+2*journaledManifests, journal.getOldestManifestHeight())
	}
	require.Len(t, journal.manifests, 2*journaledManifests)
	for offset := range uint64(journaledManifests) {
		require.True(t, journal.hasManifest(newManifest(800+2*journaledManifests+offset)))
	}
}
