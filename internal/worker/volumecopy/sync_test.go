package volumecopy

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// testedFileSystem has the options of mkfs and mount. A long commit interval leaves nothing durable by chance.
type testedFileSystem struct {
	formatCommand []string
	mountOptions  string
}

var testedFileSystems = map[string]testedFileSystem{
	"ext4":                   {[]string{"mkfs.ext4", "-q", "-E", "lazy_itable_init=0"}, "loop,commit=600"},
	"ext4 without a journal": {[]string{"mkfs.ext4", "-q", "-E", "lazy_itable_init=0", "-O", "^has_journal"}, "loop"},
	"btrfs":                  {[]string{"mkfs.btrfs", "-q", "--mixed"}, "loop,commit=300"},
}

func (f testedFileSystem) createImage(t *testing.T) (imagePath string) {
	imagePath = filepath.Join(t.TempDir(), "image")
	require.NoError(t, errors.Join(os.WriteFile(imagePath, nil, 0o600), os.Truncate(imagePath, 32<<20)))
	if output, err := exec.Command(f.formatCommand[0], append(f.formatCommand[1:], imagePath)...).CombinedOutput(); err != nil {
		prerequisite.SkipMissing(t, "%s has failed: %s", f.formatCommand[0], output)
	}
	return imagePath
}

func (f testedFileSystem) mountImage(t *testing.T, imagePath string) (directory string) {
	directory = t.TempDir()
	if output, err := exec.Command("mount", "-o", f.mountOptions, imagePath, directory).CombinedOutput(); err != nil {
		prerequisite.SkipMissing(t, "a loop mount needs root: "+string(output))
	}
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
	return directory
}

func TestPassWithALinkLeavesOtherDirtyPagesAlone(t *testing.T) {
	for name, fileSystem := range testedFileSystems {
		t.Run(name, func(t *testing.T) {
			source, directory := t.TempDir(), fileSystem.mountImage(t, fileSystem.createImage(t))
			target := filepath.Join(directory, "data")
			require.NoError(t, errors.Join(os.Mkdir(target, 0o700), os.Symlink("absent", filepath.Join(source, "link"))))
			unrelated := lo.Must(os.Create(filepath.Join(directory, "unrelated")))
			defer unrelated.Close()
			lo.Must(unrelated.Write(makeContent(1, pageBytes)))

			startTransfer(t, source, target).sendChanges(t)
			var pages unix.Cachestat_t
			if err := unix.Cachestat(uint(unrelated.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
				prerequisite.SkipMissing(t, "cachestat needs Linux 6.5")
			}
			require.NotZero(t, pages.Dirty, "the pass has written back a file outside its directory")
		})
	}
}

func TestTargetHasEachConfirmedPassAfterAPowerLoss(t *testing.T) {
	for name, fileSystem := range testedFileSystems {
		t.Run(name, fileSystem.checkPassesAfterPowerLoss)
	}
}

// checkPassesAfterPowerLoss copies the image of a mounted file system, which lacks all that is only in its cache.
func (f testedFileSystem) checkPassesAfterPowerLoss(t *testing.T) {
	source, imagePath := t.TempDir(), f.createImage(t)
	target := filepath.Join(f.mountImage(t, imagePath), "data")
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
			require.Equal(t, describeTree(t, target), describeTree(t, filepath.Join(f.mountImage(t, crashedPath), "data")))
		})
	}
}
