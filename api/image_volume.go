package api

import (
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"
)

var temporaryDirectories = []string{"/tmp/", "/var/tmp/", "/run/", "/var/run/", "/var/cache/"}

// IsTemporaryPath reports whether target, a clean path in a container, holds nothing that a program may expect to find
// again. Many images of stateless servers declare such a path as a VOLUME.
func IsTemporaryPath(target string) bool {
	return slices.ContainsFunc(temporaryDirectories, func(directory string) bool { return strings.HasPrefix(target+"/", directory) })
}

// FormatImageVolumeName returns the name of the volume that clients generate for the VOLUME path target. It starts with
// serviceName, so that a key's prefix covers it. The state machine uses this function, so its results must not change.
func FormatImageVolumeName(serviceName, target string) string {
	hash := sha256.Sum256([]byte(path.Clean(target)))
	return fmt.Sprintf("%s.{{.Task.Slot}}.%x", serviceName, hash[:6])
}
