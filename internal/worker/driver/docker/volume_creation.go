package docker

import (
	"context"
	"crypto/rand"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/moby/moby/api/types/volume"
	"github.com/moby/moby/client"
	"github.com/moby/moby/client/pkg/versions"

	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The engine creates a local volume in three steps: its directory, its file of options, and its labels. A crash can leave a volume that looks like
// someone else's, or an empty file, with which the engine does not start. The driver therefore creates the directory first, with two entries:
//
//   - incompleteFileName says that a worker has begun this volume and that no task has used it, so ensureVolume may create it again.
//   - optionsFileName is a link into memory. A reboot or a failed request removes its target, and the engine starts with a dangling link.
//
// After the creation, the driver replaces the link with a durable file, and removes the first entry.

const (
	incompleteFileName = "quorate-incomplete"
	optionsFileName    = "opts.json"
	// atomicOptionsVersion is the first engine that is known to write optionsFileName atomically, and therefore gets no link.
	atomicOptionsVersion = "28"
)

// volumeCreation is a creation for which the driver has prepared the volume's directory.
type volumeCreation struct {
	directory string
	// memoryDirectory has the target of the link, if there is one.
	memoryDirectory string
}

// lockVolume serializes the checks and creations of the local volume with name.
func (d *Driver) lockVolume(name string) (unlock func()) {
	mutex := &d.volumeMutexes[crc32.ChecksumIEEE([]byte(name))%uint32(len(d.volumeMutexes))]
	mutex.Lock()
	return mutex.Unlock
}

// createLocalVolume creates the volume of options so that no crash leaves a part of it.
func (d *Driver) createLocalVolume(ctx context.Context, options client.VolumeCreateOptions) (*volume.Volume, error) {
	creation, err := d.beginCreation(ctx, options)
	defer os.RemoveAll(creation.memoryDirectory)
	if err == nil {
		created, err := d.getEngine().VolumeCreate(ctx, options)
		if err == nil {
			return &created.Volume, creation.commit()
		}
		// An engine that cannot write through the link has removed the directory.
		if creation.abort(); !strings.Contains(err.Error(), optionsFileName) {
			return nil, err
		}
	}
	// The agent and the engine do not share those directories.
	d.config.Logger.Debug("creating a volume without the protection from a crash", "volume", options.Name, "error", err)
	created, err := d.getEngine().VolumeCreate(ctx, options)
	d.syncVolumeOptions(created.Volume)
	return &created.Volume, err
}

func (d *Driver) getOptionsPrefix() string { return d.getFilesPrefix() + "options-" }

func (d *Driver) beginCreation(ctx context.Context, options client.VolumeCreateOptions) (creation volumeCreation, err error) {
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil || !filepath.IsAbs(engine.Info.DockerRootDir) {
		return creation, errors.Join(err, errors.New("the engine's data directory is unknown"))
	}
	creation.directory = filepath.Join(engine.Info.DockerRootDir, "volumes", options.Name)
	// The agent may have crashed before an earlier request.
	creation.abort()
	if err := os.Mkdir(creation.directory, 0o700); err != nil {
		return creation, err
	}
	err = os.WriteFile(filepath.Join(creation.directory, incompleteFileName), nil, 0o600)
	hasLink := len(options.DriverOpts) > 0 && versions.LessThan(engine.Info.ServerVersion, atomicOptionsVersion)
	if err == nil && hasLink && driver.CheckSecretsDirectory(d.config.SecretsDirectory) == nil {
		creation.memoryDirectory = filepath.Join(d.config.SecretsDirectory, d.getOptionsPrefix()+rand.Text())
		if err = os.Mkdir(creation.memoryDirectory, 0o700); err == nil {
			err = os.Symlink(filepath.Join(creation.memoryDirectory, optionsFileName), filepath.Join(creation.directory, optionsFileName))
		}
	}
	if err = errors.Join(err, syncPath(creation.directory, false)); err != nil {
		creation.abort()
	}
	return creation, err
}

// commit replaces the link with the options that the engine has written, and marks the volume as complete.
func (c volumeCreation) commit() error {
	path := filepath.Join(c.directory, optionsFileName)
	content, err := os.ReadFile(path)
	switch {
	case err == nil:
		err = storage.WriteFile(vfs.Default, path, content)
	case errors.Is(err, fs.ErrNotExist) && c.memoryDirectory == "":
		// The volume has no options.
		err = nil
	}
	if err != nil {
		return err
	}
	return storage.RemoveFile(vfs.Default, filepath.Join(c.directory, incompleteFileName))
}

// abort removes the target of the link, so that the engine can neither write nor read it. It removes the directory unless the engine has begun to use it.
func (c volumeCreation) abort() {
	// A failure leaves an incomplete volume, which the next attempt replaces.
	_ = os.RemoveAll(c.memoryDirectory)
	if _, err := os.Lstat(filepath.Join(c.directory, "_data")); errors.Is(err, fs.ErrNotExist) && hasIncompleteFile(c.directory) {
		for _, name := range []string{optionsFileName, incompleteFileName, ""} {
			_ = os.Remove(filepath.Join(c.directory, name))
		}
	}
}

func hasIncompleteFile(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, incompleteFileName))
	return err == nil
}

// isIncomplete reports whether existing remains from a worker's interrupted creation, and nobody has given it labels or data since.
func isIncomplete(existing *volume.Volume) bool {
	if existing.Driver != "local" || len(existing.Labels) > 0 && existing.Labels[ownerLabel] == "" || !hasIncompleteFile(filepath.Dir(existing.Mountpoint)) {
		return false
	}
	_, err := os.Lstat(existing.Mountpoint)
	return errors.Is(err, fs.ErrNotExist) || isEmptyDirectory(existing.Mountpoint)
}

// removeOrphanedOptions removes the links' targets that an earlier agent has left. It needs no engine, because an empty one keeps that from starting.
func (d *Driver) removeOrphanedOptions() {
	entries, _ := os.ReadDir(d.config.SecretsDirectory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), d.getOptionsPrefix()) {
			// removeOrphanedFiles repeats this, and logs a failure.
			_ = os.RemoveAll(filepath.Join(d.config.SecretsDirectory, entry.Name()))
		}
	}
}
