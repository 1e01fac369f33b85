package volumecopy

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

func mountImage(t *testing.T, imagePath string) (directory string) {
	directory = t.TempDir()
	// The long commit interval leaves nothing durable by chance.
	if output, err := exec.Command("mount", "-o", "loop,commit=600", imagePath, directory).CombinedOutput(); err != nil {
		prerequisite.SkipMissing(t, "a loop mount needs root: "+string(output))
	}
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
	return directory
}

// TestTargetHasEachConfirmedPassAfterAPowerLoss copies the image of a mounted file system, which lacks all that is only in its cache.
func TestTargetHasEachConfirmedPassAfterAPowerLoss(t *testing.T) {
	source, imagePath := t.TempDir(), filepath.Join(t.TempDir(), "image")
	if output, err := exec.Command("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", imagePath, "32M").CombinedOutput(); err != nil {
		prerequisite.SkipMissing(t, "mkfs.ext4 has failed: "+string(output))
	}
	target := filepath.Join(mountImage(t, imagePath), "data")
	require.NoError(t, os.Mkdir(target, 0o700))
	// An earlier connection has left a file with the right content, and has not synced it.
	require.NoError(t, errors.Join(writeAt(source+"/earlier", 0, makeContent(1, pageBytes)), writeAt(target+"/earlier", 0, makeContent(1, pageBytes))))
	tr := startTransfer(t, source, target)
	// Each pass then sends only its own change, so that no other sync covers that.
	tr.timestampMargin = 0
	for index, change := range []func() error{
		func() (err error) {
			err = errors.Join(os.MkdirAll(source+"/a/b", 0o700), writeAt(source+"/large", 0, makeContent(2, 4*maxDataBytes)))
			for number := range maxQueuedSyncs + 10 {
				err = errors.Join(err, writeAt(fmt.Sprint(source, "/a/b/", number), 0, makeContent(3, 100)))
			}
			return err
		},
		func() error { return writeAt(source+"/large", 3*maxDataBytes, makeContent(4, 100)) },
		func() error { return os.RemoveAll(source + "/a/b") },
		func() error { return os.Chmod(source+"/earlier", 0o751) },
		func() error { return os.Symlink("large", source+"/link") },
		func() error { return os.Lchown(source+"/link", 12, 34) },
		func() error { return os.Link(source+"/earlier", source+"/a/second") },
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			require.NoError(t, change())
			tr.sendChanges(t)
			image, err := os.ReadFile(imagePath)
			require.NoError(t, err)
			crashedPath := filepath.Join(t.TempDir(), "image")
			require.NoError(t, os.WriteFile(crashedPath, image, 0o600))
			require.Equal(t, describeTree(t, target), describeTree(t, filepath.Join(mountImage(t, crashedPath), "data")))
		})
	}
}
