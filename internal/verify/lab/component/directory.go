package component

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// ReplaceDirectory makes destination a durable copy of source. After a crash it is complete or absent.
func ReplaceDirectory(destination, source string) error {
	temporary := destination + ".partial"
	if err := errors.Join(os.RemoveAll(temporary), os.RemoveAll(destination)); err != nil {
		return err
	}
	if err := os.CopyFS(temporary, os.DirFS(source)); err != nil {
		return err
	}
	err := filepath.WalkDir(temporary, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		mode := fs.FileMode(0o600)
		if entry.IsDir() {
			mode = 0o700
		}
		return errors.Join(os.Chmod(path, mode), syncPath(path))
	})
	if err != nil {
		return err
	}
	if err := os.Rename(temporary, destination); err != nil {
		return err
	}
	parent := filepath.Dir(destination)
	return errors.Join(syncPath(parent), syncPath(filepath.Dir(parent)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// measureDirectory returns the size of the files under directory. It skips those that vanish meanwhile.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}
