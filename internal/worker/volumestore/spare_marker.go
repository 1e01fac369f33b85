package volumestore

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

// A move stops its tasks until the source has replaced its markers, and so does a cancellation. Both must work on a full disk, which
// is a common reason for a move. Room that the agent freed could go to another writer, so it overwrites a file that it keeps.

const spareFileName = "spare"

// replaceMarker durably makes file the marker in directory.
func (s *Store) replaceMarker(directory string, file *markerFile) error {
	encoded, err := encodeJSON(file)
	if err != nil {
		return err
	}
	markerPath, sparePath := filepath.Join(directory, markerFileName), filepath.Join(directory, spareFileName)
	reserveSpare(sparePath, len(encoded))
	err = storage.WriteFile(vfs.Default, markerPath, encoded)
	if (errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)) && s.exchangeSpare(markerPath, sparePath, encoded) == nil {
		return storage.SyncDirectory(vfs.Default, directory)
	}
	return err
}

// reserveSpare allocates byteCount bytes for the file at path if it can. Only a full disk needs them.
func reserveSpare(path string, byteCount int) {
	if spare, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = unix.Fallocate(int(spare.Fd()), 0, 0, int64(byteCount))
		_ = spare.Close()
	}
}

// exchangeSpare writes encoded into the spare, and atomically exchanges that with the existing marker.
func (s *Store) exchangeSpare(markerPath, sparePath string, encoded []byte) error {
	s.spareMutex.Lock()
	defer s.spareMutex.Unlock()
	// Until an earlier exchange is durable, a power loss can make the spare the marker again.
	if err := storage.SyncDirectory(vfs.Default, filepath.Dir(sparePath)); err != nil {
		return err
	}
	spare, err := os.OpenFile(sparePath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = spare.Write(encoded)
	if err := errors.Join(err, spare.Truncate(int64(len(encoded))), spare.Sync(), spare.Close()); err != nil {
		return err
	}
	return unix.Renameat2(unix.AT_FDCWD, sparePath, unix.AT_FDCWD, markerPath, unix.RENAME_EXCHANGE)
}
