package volumestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// ErrUndetermined matches the error of a lookup that has failed, so that the data may or may not exist.
var ErrUndetermined = errors.New("cannot look up the data of the copy")

// MountError is the error of ResolveMounts for one copy.
type MountError struct {
	CopyID uint64
	Cause  error
}

func (e *MountError) Error() string {
	return fmt.Sprintf("copy %s: %v", api.FormatCopyID(e.CopyID), e.Cause)
}

func (e *MountError) Unwrap() error { return e.Cause }

// ResolveMounts returns request with the location of copyIDs[n] in its mount n. It returns ErrMissing unless each copy has an active
// marker and its data.
func (s *Store) ResolveMounts(ctx context.Context, request driver.Task, copyIDs []uint64) (driver.Task, error) {
	request.Spec = request.Spec.CloneVT()
	if mountCount := len(request.Spec.GetContainer().GetMounts()); len(copyIDs) > mountCount {
		return request, fmt.Errorf("the task has %d copies and %d mounts", len(copyIDs), mountCount)
	}
	err := s.runChecked(func() error {
		for index, copyID := range copyIDs {
			if copyID == 0 {
				continue
			}
			if err := s.resolveMount(ctx, &request, index, copyID); err != nil {
				return &MountError{CopyID: copyID, Cause: err}
			}
		}
		return nil
	})
	return request, err
}

func (s *Store) resolveMount(ctx context.Context, request *driver.Task, index int, copyID uint64) error {
	mount, bit := request.Spec.Container.Mounts[index], uint64(1)<<index
	file, err := s.readMarker(copyID)
	switch {
	case err != nil:
		return err
	case file == nil || !s.isMountable(file.Marker):
		return fmt.Errorf("%w: the store has no active marker for it", ErrMissing)
	case file.Origin.Type != mount.Type:
		return fmt.Errorf("it is %s, which the mount at %s cannot use", file.Origin.Source, mount.Target)
	}
	if err := s.checkData(ctx, copyID, file); err != nil {
		return err
	}
	// The marker says that the volume belongs to the task, so its labels do not matter.
	request.AdoptedVolumeMask |= bit
	request.RequiredVolumeMask &^= bit
	mount.Scope = api.MountScope_MOUNT_SCOPE_LOCAL
	if file.IsInPlace {
		mount.Source = file.Origin.Source
		if !mount.MountsDevice() {
			request.RequiredVolumeMask |= bit
		}
		return nil
	}
	request.StoreCopyMask |= bit
	mount.Source, mount.External, mount.VolumeDriver = formatVolumeName(copyID, file), false, ""
	mount.VolumeOptions = []*api.Label{{Key: "device", Value: s.getDataDirectory(copyID)}, {Key: "o", Value: "bind"}, {Key: "type", Value: "none"}}
	return nil
}

// formatVolumeName returns the name of the engine's volume that binds the data directory of a copy.
func formatVolumeName(copyID uint64, file *markerFile) string {
	return file.Origin.Source + "." + api.FormatCopyID(copyID)
}

// checkData returns ErrMissing if the data of a copy is certainly absent. That is never certain of a host path, a device, or a
// plugin's volume: a task fails for lack of those, and its restart looks again.
func (s *Store) checkData(ctx context.Context, copyID uint64, file *markerFile) error {
	if !file.IsInPlace {
		_, err := os.Stat(s.getDataDirectory(copyID))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: its data directory does not exist", ErrMissing)
		}
		return err
	}
	origin := file.Origin
	if !isDeletable(origin) && !file.IsLocalExternal || origin.UsesPlugin() || origin.MountsDevice() {
		return nil
	}
	exists, err := s.config.Engine.HasVolume(ctx, origin)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrUndetermined, err)
	case !exists:
		return fmt.Errorf("%w: the engine has no volume %s", ErrMissing, origin.Source)
	}
	return nil
}

// Entry is one copy of an inventory.
type Entry struct {
	Marker *statepb.CopyMarker
	// IsMissing is set if the copy's data is certainly absent.
	IsMissing bool
}

// ListCopies returns all copies, in ascending order of ID.
func (s *Store) ListCopies(ctx context.Context) (entries []Entry, _ error) {
	err := s.runChecked(func() error {
		return s.visitMarkers(func(copyID uint64, file *markerFile) error {
			if file.Marker == nil {
				return nil
			}
			err := s.checkData(ctx, copyID, file)
			if err != nil && !errors.Is(err, ErrMissing) {
				return err
			}
			entries = append(entries, Entry{Marker: file.Marker, IsMissing: err != nil})
			return nil
		})
	})
	return entries, err
}
