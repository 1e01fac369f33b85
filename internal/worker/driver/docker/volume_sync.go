package docker

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/moby/moby/api/types/volume"
	"golang.org/x/sys/unix"
)

// syncVolumeOptions writes the options of the new volume created to disk. The engine does not, and Docker 20.10 cannot start if a
// power loss has left their file empty.
func (d *Driver) syncVolumeOptions(created volume.Volume) {
	if created.Driver != "local" || len(created.Options) == 0 || !filepath.IsAbs(created.Mountpoint) {
		return
	}
	syncToDisk := syncPath
	if d.config.syncPath != nil {
		syncToDisk = d.config.syncPath
	}
	path := filepath.Join(filepath.Dir(created.Mountpoint), optionsFileName)
	err := syncToDisk(path, false)
	// The engine's data directory needs root or CAP_DAC_OVERRIDE.
	for errors.Is(err, fs.ErrPermission) && path != "/" {
		path = filepath.Dir(path)
		err = syncToDisk(path, true)
	}
	if err != nil {
		d.config.Logger.Warn("cannot sync the options of a new volume", "volume", created.Name, "error", err)
	}
}

// syncPath syncs the file at path, or its whole file system if includesFileSystem is set.
func syncPath(path string, includesFileSystem bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if includesFileSystem {
		return unix.Syncfs(int(file.Fd()))
	}
	return file.Sync()
}
