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

// NeedsImageVolume reports whether m, a mount at a VOLUME path of the image, is an anonymous volume whose data the next task must
// find. Clients give such a mount the name of FormatImageVolumeName.
func (m *Mount) NeedsImageVolume() bool {
	isAnonymous := m.GetType() == MountType_MOUNT_TYPE_VOLUME && m.GetSource() == ""
	needsData := m.GetScope() != MountScope_MOUNT_SCOPE_DISPOSABLE && (m.GetScope() != MountScope_MOUNT_SCOPE_SHARED || m.UsesPlugin())
	return isAnonymous && needsData && !m.MountsDevice() && !m.GetReadOnly()
}

// MountsDevice reports whether the volume of m only tells the engine's own driver what to mount. Such a volume holds no data
// itself, so its name does not matter, and creating it again loses nothing.
func (m *Mount) MountsDevice() bool {
	return !m.UsesPlugin() && slices.ContainsFunc(m.GetVolumeOptions(), func(option *Label) bool { return option.GetKey() == "device" })
}
