package process

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
)

// writeSecrets creates the directory path, with one file for each of references. It refuses any file system that
// could write them to disk.
func writeSecrets(path string, references []*api.SecretReference, values [][]byte) error {
	if len(values) != len(references) {
		return fmt.Errorf("the task has %d secret values, expected %d", len(values), len(references))
	}
	if len(references) == 0 {
		return nil
	}
	parent := filepath.Dir(path)
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(parent, &fileSystem); err != nil {
		return fmt.Errorf("secrets directory %q: %w", parent, err)
	}
	if kind := uint32(fileSystem.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("secrets directory %q is not on tmpfs or ramfs", parent)
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	for index, reference := range references {
		name := cmp.Or(reference.Target, reference.Name)
		if !filepath.IsLocal(name) || filepath.Base(name) != name {
			return fmt.Errorf("secret target %q is not a file name", name)
		}
		if err := os.WriteFile(filepath.Join(path, name), values[index], 0o400); err != nil {
			return err
		}
	}
	return nil
}

// removeSecrets reverses writeSecrets. It does nothing if path is empty or missing.
func removeSecrets(path string) error { return os.RemoveAll(path) }
