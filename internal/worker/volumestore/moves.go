package volumestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// incomingSuffix is appended to the directory of a copy while a move fills it. Such a directory is never the only one with its data.
const incomingSuffix = ".incoming"

// LocateData returns the directory with the files of an existing copy.
func (s *Store) LocateData(ctx context.Context, copyID uint64) (directory string, _ error) {
	err := s.runChecked(func() error {
		file, err := s.readMarker(copyID)
		if err != nil {
			return err
		}
		if file == nil || file.Marker == nil {
			return fmt.Errorf("%w: the store has no marker for it", ErrMissing)
		}
		if err := s.checkData(ctx, copyID, file); err != nil || !file.IsInPlace {
			directory = s.getDataDirectory(copyID)
			return err
		}
		locator, canLocate := s.config.Engine.(driver.VolumeLocator)
		if !canLocate || !isDeletable(file.Origin) {
			return fmt.Errorf("the files of %s are not the worker's to copy", file.Origin.Source)
		}
		if directory, err = locator.LocateVolume(ctx, file.Origin.Source); err != nil && !errors.Is(err, driver.ErrNoDirectory) {
			return fmt.Errorf("%w: %w", ErrUndetermined, err)
		}
		return err
	})
	return directory, err
}

// CheckMarkerWritable fails if the marker of the copy with copyID is on a read-only file system. It writes nothing, so it succeeds on
// a full one.
func (s *Store) CheckMarkerWritable(copyID uint64) error {
	return s.runChecked(func() error {
		file, err := os.OpenFile(filepath.Join(s.getCopyDirectory(copyID), markerFileName), os.O_WRONLY, 0)
		if err != nil {
			return fmt.Errorf("a move must replace the marker of the old copy: %w", err)
		}
		return file.Close()
	})
}

// HasMarker reports whether the copy with copyID has a durable marker, as a new copy does once it is complete.
func (s *Store) HasMarker(copyID uint64) (hasMarker bool, _ error) {
	err := s.runChecked(func() error {
		file, err := s.readMarker(copyID)
		if hasMarker = file != nil; !hasMarker {
			return err
		}
		// An earlier process may have ended between the rename and its sync.
		return storage.SyncDirectory(vfs.Default, s.config.Directory)
	})
	return hasMarker, err
}

// PrepareIncoming returns the directory that receives the data of the new copy with marker. It keeps what that has already.
func (s *Store) PrepareIncoming(ctx context.Context, marker *statepb.CopyMarker) (directory string, _ error) {
	directory = filepath.Join(s.getCopyDirectory(marker.CopyId)+incomingSuffix, dataDirectoryName)
	return directory, s.runChecked(func() error {
		if err := s.checkNoForeignVolume(ctx, marker); err != nil {
			return err
		}
		return storage.CreateDirectory(vfs.Default, directory)
	})
}

// checkNoForeignVolume returns ErrForeign where the creation of the copy with marker would.
func (s *Store) checkNoForeignVolume(ctx context.Context, marker *statepb.CopyMarker) error {
	origin, err := s.describeOrigin(marker)
	if err != nil {
		return err
	}
	if exists, err := s.config.Engine.HasVolume(ctx, origin); err != nil {
		return fmt.Errorf("%w: %w", ErrUndetermined, err)
	} else if !exists {
		return nil
	}
	if otherID, err := s.findOtherCopyInPlace(marker.CopyId, origin.Source); err != nil || otherID != 0 {
		return err
	}
	return fmt.Errorf("%w: %s; remove it there with 'docker volume rm', or choose another worker", ErrForeign, origin.Source)
}

// CompleteIncoming turns the directory of PrepareIncoming, whose content is durable, into the copy with marker.
func (s *Store) CompleteIncoming(marker *statepb.CopyMarker) error {
	return s.runChecked(func() error {
		origin, err := s.describeOrigin(marker)
		if err != nil {
			return err
		}
		directory := s.getCopyDirectory(marker.CopyId)
		if err := s.replaceMarker(directory+incomingSuffix, &markerFile{FormatVersion: formatVersion, Origin: origin, Marker: marker}); err != nil {
			return err
		}
		return storage.MoveEntry(vfs.Default, directory+incomingSuffix, directory)
	})
}

// RemoveIncoming deletes the incomplete copies for which isNeeded does not hold.
func (s *Store) RemoveIncoming(isNeeded func(copyID uint64) bool) error {
	entries, err := os.ReadDir(s.config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		name, isIncoming := strings.CutSuffix(entry.Name(), incomingSuffix)
		if copyID, parseErr := api.ParseCopyID(name); isIncoming && parseErr == nil && !isNeeded(copyID) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.config.Directory, entry.Name())))
		}
	}
	return err
}
