package process

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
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
	if err := driver.CheckSecretsDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	for index, reference := range references {
		if reference.RegistryCredentials {
			continue
		}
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
