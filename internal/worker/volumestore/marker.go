package volumestore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const (
	markerFileName    = "marker"
	dataDirectoryName = "data"
	// deletedSuffix is appended to the directory of a copy while its files are being deleted.
	deletedSuffix = ".deleted"
)

// markerFile is the content of a copy's marker.
type markerFile struct {
	FormatVersion int `json:"format_version"`
	// Origin has the type, the expanded source, the driver and the options that the copy was created or adopted with.
	Origin *api.Mount `json:"origin"`
	// IsInPlace is set if Origin locates the data, and otherwise the store has it.
	IsInPlace bool `json:"is_in_place"`
	// IsLocalExternal is set for an external volume that had the local driver, so that the engine's denial of it is certain.
	IsLocalExternal bool `json:"is_local_external,omitempty"`
	// Marker is that of the last order. It is nil while the engine's volume is being created: the file then records only that
	// intent, so that the volume does not count as foreign after a crash.
	Marker *statepb.CopyMarker `json:"marker"`
}

func (s *Store) getCopyDirectory(copyID uint64) string {
	return filepath.Join(s.config.Directory, api.FormatCopyID(copyID))
}

func (s *Store) getDataDirectory(copyID uint64) string {
	return filepath.Join(s.getCopyDirectory(copyID), dataDirectoryName)
}

// readMarker returns nil if the copy has no marker.
func (s *Store) readMarker(copyID uint64) (*markerFile, error) {
	path, file := filepath.Join(s.getCopyDirectory(copyID), markerFileName), &markerFile{}
	s.spareMutex.RLock()
	defer s.spareMutex.RUnlock()
	switch err := readJSON(path, file); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case file.Origin.GetSource() == "" || file.Marker != nil && file.Marker.CopyId != copyID:
		return nil, fmt.Errorf("%s has no source, or belongs to another copy", path)
	}
	return file, nil
}

func (s *Store) writeMarker(copyID uint64, file *markerFile) error {
	file.FormatVersion = formatVersion
	s.held.recordCopy(copyID, file)
	if err := storage.CreateDirectory(vfs.Default, s.getCopyDirectory(copyID)); err != nil {
		return err
	}
	return s.replaceMarker(s.getCopyDirectory(copyID), file)
}

// visitMarkers calls visit for each marker, in ascending order of copy ID. A damaged marker is an error, because its copy may be
// the one that the caller must not overlook.
func (s *Store) visitMarkers(visit func(copyID uint64, file *markerFile) error) error {
	entries, err := os.ReadDir(s.config.Directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		copyID, err := api.ParseCopyID(entry.Name())
		if err != nil {
			continue
		}
		file, err := s.readMarker(copyID)
		if file != nil {
			err = visit(copyID, file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findOtherCopyInPlace returns the ID of another copy than copyID whose data is the engine's volume with name, or 0.
func (s *Store) findOtherCopyInPlace(copyID uint64, name string) (otherID uint64, _ error) {
	err := s.visitMarkers(func(visitedID uint64, file *markerFile) error {
		if visitedID != copyID && file.IsInPlace && file.Origin.Source == name {
			otherID = visitedID
		}
		return nil
	})
	return otherID, err
}
