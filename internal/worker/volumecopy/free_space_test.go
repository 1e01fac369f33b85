package volumecopy

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

func TestTransferThatDoesNotFitLeavesRoomForOtherWriters(t *testing.T) {
	for name, input := range map[string]struct{ fileCount, fileBytes int }{"bytes": {1, 32 << 20}, "inodes": {12_000, 0}} {
		t.Run(name, func(t *testing.T) {
			source, target := t.TempDir(), t.TempDir()
			// The reserves are 20 MiB and 10,000 inodes, which exceeds what the frames in progress can take.
			if err := unix.Mount("tmpfs", target, "tmpfs", 0, "size=400m,nr_inodes=200000"); err != nil {
				prerequisite.SkipMissing(t, "the mount of a tmpfs needs root")
			}
			t.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) })
			require.NoError(t, os.Mkdir(target+"/copy", 0o700))
			if input.fileBytes > 0 {
				other, err := os.Create(target + "/other")
				require.NoError(t, err)
				defer other.Close()
				require.NoError(t, unix.Fallocate(int(other.Fd()), 0, 0, 378<<20))
			} else {
				for index := range 189_000 {
					require.NoError(t, unix.Mknod(target+"/"+strconv.Itoa(index), unix.S_IFREG|0o600, 0))
				}
			}
			for index := range input.fileCount {
				require.NoError(t, os.WriteFile(filepath.Join(source, strconv.Itoa(index)), makeContent(1, input.fileBytes), 0o600))
			}
			tr := startTransfer(t, source, target+"/copy")
			_, err := tr.SendChanges(t.Context())
			require.ErrorIs(t, err, ErrConnection)
			require.ErrorIs(t, <-tr.result, unix.ENOSPC)
			require.NoError(t, os.WriteFile(target+"/new", make([]byte, 1<<20), 0o600))
		})
	}
}
