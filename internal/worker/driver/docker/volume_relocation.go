package docker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/moby/moby/api/types/volume"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/driver"
)

// The engine refuses to remove a local volume whose mount point resolves to a path outside ROOT/volumes, for a prune and for `docker volume rm`
// alike. The driver therefore relocates the data of a prunable volume from ROOT/volumes/NAME/_data to ROOT/quorate-volumes/NAME, and leaves a
// symbolic link. That needs no container and no agent. One rename exchanges the directory with the link, so the mount point has the data at
// every moment, and running containers keep their mounts. See journal/bugs/loss-81-prune-after-stopped-holder.md.

// relocatedDirectoryName must not start with "volumes", because the engine compares the prefixes of paths.
const relocatedDirectoryName = "quorate-volumes"

// isPrunable reports whether a prune deletes existing once it has no container.
func isPrunable(existing *volume.Volume) bool {
	return existing != nil && existing.Driver == "local" && len(existing.Options) == 0 && existing.Labels[substituteLabel] == ""
}

// getRelocatedPath returns the directory of the data of existing after relocateVolume, and the target of the link to it.
func getRelocatedPath(existing *volume.Volume) (path, linkTarget string) {
	// A relative link stays valid if the engine's data directory is moved.
	linkTarget = filepath.Join("..", "..", relocatedDirectoryName, existing.Name)
	return filepath.Join(filepath.Dir(existing.Mountpoint), linkTarget), linkTarget
}

// relocateVolume does nothing if the mount point of existing is a link already. The caller holds Driver.relocationMutex.
func relocateVolume(existing *volume.Volume) error {
	if info, err := os.Lstat(existing.Mountpoint); err != nil || !info.IsDir() {
		return err
	}
	path, linkTarget := getRelocatedPath(existing)
	parent := filepath.Dir(path)
	if err := os.Mkdir(parent, 0o700); err == nil {
		// A remapped root must be able to search it, like ROOT/volumes.
		if err := os.Chmod(parent, 0o701); err != nil { //nolint:gosec // See above.
			return err
		}
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// A crash before the exchange, or after that of restoreVolume, leaves the link.
	if target, _ := os.Readlink(path); target != linkTarget {
		if err := os.Symlink(linkTarget, path); err != nil {
			return err
		}
	}
	if err := errors.Join(syncPath(parent, false), syncPath(filepath.Dir(parent), false)); err != nil {
		return err
	}
	return exchangePaths(path, existing.Mountpoint)
}

// restoreVolume undoes relocateVolume, if that has relocated existing. The caller holds Driver.relocationMutex.
func restoreVolume(existing *volume.Volume) error {
	path, linkTarget := getRelocatedPath(existing)
	if target, _ := os.Readlink(existing.Mountpoint); target != linkTarget {
		return nil
	}
	switch err := exchangePaths(path, existing.Mountpoint); {
	case errors.Is(err, fs.ErrNotExist):
		// The data has been deleted by hand, and the engine removes a volume with a dangling link.
		return nil
	case err != nil:
		return err
	}
	return os.Remove(path)
}

func exchangePaths(first, second string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: first, New: second, Err: err}
	}
	return errors.Join(syncPath(filepath.Dir(first), false), syncPath(filepath.Dir(second), false))
}

func (d *Driver) relocateVolumes(volumes []*volume.Volume) (err error) {
	d.relocationMutex.Lock()
	defer d.relocationMutex.Unlock()
	for _, existing := range volumes {
		if cause := relocateVolume(existing); cause != nil {
			err = errors.Join(err, fmt.Errorf("only a running holder protects volume %q: %w", existing.Name, cause))
		}
	}
	return err
}

func (e volumeEngine) ReleaseVolume(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	existing, err := e.findVolume(ctx, name)
	if !isPrunable(existing) {
		return shortenEngineError(err)
	}
	e.relocationMutex.Lock()
	defer e.relocationMutex.Unlock()
	return restoreVolume(existing)
}

// createWithRelocatedVolumes calls createContainer, and relocates the prunable copies of request before its task can write them. It restores
// the empty ones during that call, because the engine would give the owner of the image's directory to the link.
func (d *Driver) createWithRelocatedVolumes(ctx context.Context, request driver.Task, createContainer func()) error {
	var volumes, emptyVolumes []*volume.Volume
	for index, specMount := range request.Spec.GetContainer().GetMounts() {
		if request.InPlaceCopyMask>>index&1 == 0 || !isNamedVolume(specMount) {
			continue
		}
		existing, err := d.findVolume(ctx, specMount.Source)
		if err != nil {
			return err
		}
		if isPrunable(existing) {
			if volumes = append(volumes, existing); isEmptyDirectory(existing.Mountpoint) {
				emptyVolumes = append(emptyVolumes, existing)
			}
		}
	}
	if len(volumes) > 0 {
		// HoldVolumes repeats a failed relocation, and reports it.
		defer d.relocateVolumes(volumes) //nolint:errcheck // See above.
	}
	if len(emptyVolumes) > 0 {
		d.relocationMutex.Lock()
		defer d.relocationMutex.Unlock()
	}
	for _, existing := range emptyVolumes {
		if err := restoreVolume(existing); err != nil {
			return err
		}
	}
	createContainer()
	return nil
}
