package client

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// checkBackupPath fails unless path is absent, an empty file or a backup, so that a mistyped path destroys no key.
func checkBackupPath(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s exists and is not a regular file: give the path of a new file or of an earlier backup", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, int64(len(backupMagic))))
	if err == nil && len(start) > 0 && string(start) != backupMagic {
		return fmt.Errorf("%s exists and is not a backup: give the path of a new file or of an earlier backup", path)
	}
	return err
}
