package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

// UndoInit removes what a complete or interrupted Init has created. The keys in keyDirectory must have signed nothing.
// It fails if the log in dataDirectory has a record, because that log belongs to another manager.
func UndoInit(fs vfs.FS, keyDirectory, dataDirectory string) error {
	logDirectory := GetLogDirectory(dataDirectory)
	log, err := storage.OpenLog(fs, logDirectory, func(storage.Position, []byte) error { return os.ErrExist })
	if err == nil {
		err = errors.Join(os.ErrExist, log.Close())
	}
	if !errors.Is(err, storage.ErrEmpty) {
		return fmt.Errorf("data directory %s: expected an empty directory: %w", dataDirectory, err)
	}
	if err := fs.RemoveAll(logDirectory); err != nil {
		return err
	}
	if err := fs.Remove(filepath.Dir(logDirectory)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	journalPaths := storage.ListJournalFiles(GetJournalPath(keyDirectory))
	for _, path := range append(journalPaths[:], getMarkPath(keyDirectory)) {
		if err := storage.RemoveFile(fs, path); err != nil {
			return err
		}
	}
	return nil
}
