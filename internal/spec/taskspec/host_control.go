package taskspec

import (
	"path"
	"slices"
	"strings"
)

// HostControlDirectories give more than read access through a read-only mount. /run has the sockets of the engine and the
// init system, /dev/shm the secrets of all tasks, and /proc a link to the root directory of each process.
var HostControlDirectories = []string{"/run", "/dev/shm", "/proc"}

// hostControlAliases are the symbolic links into HostControlDirectories that distributions install.
var hostControlAliases = []string{"/var/run", "/var/lock", "/dev/fd", "/dev/log"}

// IsInHostControlDirectory reports whether source is at or below one of HostControlDirectories or their usual aliases.
func IsInHostControlDirectory(source string) bool {
	cleaned := path.Clean(source) + "/"
	return slices.ContainsFunc(slices.Concat(HostControlDirectories, hostControlAliases), func(directory string) bool {
		return strings.HasPrefix(cleaned, directory+"/")
	})
}

// IsHostControlPath reports whether the text of source shows that a read-only mount of it can control the host: it is in
// one of HostControlDirectories, or has the name of a socket. The result is part of feature level 5.
func IsHostControlPath(source string) bool {
	return IsInHostControlDirectory(source) || strings.HasSuffix(path.Clean(source), ".sock")
}
