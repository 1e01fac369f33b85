package driver

import (
	"os"
	"path/filepath"
	"strings"
)

// ReadBootID returns a value that changes when the machine restarts. procDirectory is the mount point of procfs.
func ReadBootID(procDirectory string) (string, error) {
	content, err := os.ReadFile(filepath.Join(procDirectory, "sys/kernel/random/boot_id"))
	return strings.TrimSpace(string(content)), err
}
