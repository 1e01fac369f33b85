package process

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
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

// getSecretsPrefix returns how the names of this driver's secret directories start. Agents in other PID namespaces may
// have the same path and share the secrets directory.
func (d *Driver) getSecretsPrefix() string {
	pidNamespace, _ := os.Readlink("/proc/self/ns/pid")
	hash := certificate.HashTagged("quorate/task-secrets/v1", []byte(pidNamespace+d.config.Directory))
	return fmt.Sprintf("quorate-%x-", hash[:8])
}

// removeOrphanedSecrets removes the secrets of tasks that never got a process, and that the ledger has lost since.
func (d *Driver) removeOrphanedSecrets() {
	isInUse, prefix := map[string]bool{}, d.getSecretsPrefix()
	for _, t := range d.tasks {
		isInUse[filepath.Base(t.SecretsPath)] = true
	}
	// A directory that cannot be read fails each task with secrets.
	entries, _ := os.ReadDir(d.config.SecretsDirectory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) || isInUse[entry.Name()] {
			continue
		}
		// Another user may have created the entry, which must not keep the worker from starting.
		if err := removeSecrets(filepath.Join(d.config.SecretsDirectory, entry.Name())); err != nil {
			d.config.Logger.Error("cannot remove the secrets of an earlier task", "error", err)
		}
	}
}
