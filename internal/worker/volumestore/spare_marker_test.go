package volumestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

func TestMarkersAreReplacedOnAFullDisk(t *testing.T) {
	f := newFixture(t)
	f.config.Directory, f.config.ReplacesStore = t.TempDir(), true
	if err := unix.Mount("tmpfs", f.config.Directory, "tmpfs", 0, "size=256k"); err != nil {
		prerequisite.SkipMissing(t, "the mount of a tmpfs needs root")
	}
	t.Cleanup(func() { _ = unix.Unmount(f.config.Directory, unix.MNT_DETACH) })
	require.NoError(t, f.reopenStore())
	require.NoError(t, f.createCopy(1, plainVolume))
	movedMarker := createOrder(2, plainVolume, false, false).Marker
	lo.Must(f.PrepareIncoming(t.Context(), movedMarker))
	require.NoError(t, f.CompleteIncoming(movedMarker))

	for version := range uint32(4) {
		for index, copyID := range []uint64{1, 2} {
			// Another writer takes any room that the previous order has freed.
			require.ErrorIs(t, os.WriteFile(filepath.Join(f.getDataDirectory(1), "file"), make([]byte, 1<<20), 0o600), unix.ENOSPC)
			order := createOrder(copyID, plainVolume, false, false)
			order.Marker.Version, order.Marker.IsActive = version+2, version%2 == 1
			require.NoError(t, f.ExecuteOrder(t.Context(), order))
			require.True(t, order.Marker.EqualVT(lo.Must(f.ListCopies(t.Context()))[index].Marker))
		}
	}
}
