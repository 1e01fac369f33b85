package volumecopy

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// An ext4 without a journal takes the same path as Btrfs.
func TestPassWithALinkLeavesOtherDirtyPagesAloneWithoutAJournal(t *testing.T) {
	source, imagePath, directory := t.TempDir(), filepath.Join(t.TempDir(), "image"), t.TempDir()
	for _, command := range [][]string{{"mkfs.ext4", "-q", "-O", "^has_journal", imagePath, "32M"}, {"mount", "-o", "loop", imagePath, directory}} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			prerequisite.SkipMissing(t, "%s has failed: %s", command[0], output)
		}
	}
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
	target := filepath.Join(directory, "data")
	require.NoError(t, os.Mkdir(target, 0o700))
	require.NoError(t, os.Symlink("absent", filepath.Join(source, "link")))
	unrelated := lo.Must(os.Create(filepath.Join(directory, "unrelated")))
	defer unrelated.Close()
	lo.Must(unrelated.Write(makeContent(1, pageBytes)))

	startTransfer(t, source, target).sendChanges(t)
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(unrelated.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
		prerequisite.SkipMissing(t, "cachestat needs Linux 6.5")
	}
	knownissue.ExpectFailure(t, "HALT-97", lo.Validate(pages.Dirty > 0, "the pass has written back a file outside its directory"))
}
