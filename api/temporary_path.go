package api

import (
	"slices"
	"strings"
)

var temporaryDirectories = []string{"/tmp/", "/var/tmp/", "/run/", "/var/run/", "/var/cache/"}

// IsTemporaryPath reports whether target, a clean path in a container, holds nothing that a program may expect to find
// again. Many images of stateless servers declare such a path as a VOLUME.
func IsTemporaryPath(target string) bool {
	return slices.ContainsFunc(temporaryDirectories, func(directory string) bool { return strings.HasPrefix(target+"/", directory) })
}
