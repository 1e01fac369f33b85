package api

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// VolumeObjectsFeatureLevel is the first feature level at which volumes are objects of the cluster.
const VolumeObjectsFeatureLevel = 5

// The host paths that describe the worker itself, and so hold no data of a service.
var (
	systemFiles       = []string{"/etc/localtime", "/etc/timezone", "/etc/hostname"}
	systemDirectories = []string{"/dev/", "/proc/", "/sys/", "/run/", "/var/run/", "/var/lib/docker/"}
)

// ResolveVolumeScope is ResolveScope from VolumeObjectsFeatureLevel, at which the host paths of the system are disposable
// by default. A mount has a volume unless the result is MOUNT_SCOPE_DISPOSABLE. The state machine uses this function, so
// its results must not change.
func (m *Mount) ResolveVolumeScope() MountScope {
	if m.GetScope() == MountScope_MOUNT_SCOPE_AUTO && m.GetType() == MountType_MOUNT_TYPE_BIND {
		source := path.Clean(m.GetSource())
		isInside := func(directory string) bool { return strings.HasPrefix(source+"/", directory) }
		if slices.Contains(systemFiles, source) || slices.ContainsFunc(systemDirectories, isInside) {
			return MountScope_MOUNT_SCOPE_DISPOSABLE
		}
	}
	return m.ResolveScope()
}

// StatesVolumeKeys reports whether m states its volume, its instance or its sharing.
func (m *Mount) StatesVolumeKeys() bool {
	return m.GetVolume() != "" || m.StatesInstance() || m.GetSharingAll()
}

// StatesInstance reports whether m states a number or a mode for its instance.
func (m *Mount) StatesInstance() bool {
	return m.GetInstance() != 0 || m.GetInstanceMode() != InstanceMode_INSTANCE_MODE_UNSPECIFIED
}

// CreationMessageSuffix ends the message of an instance whose creation is in progress.
const CreationMessageSuffix = " is creating it"

// IsBlocked reports whether the message of i names a fault, and not a creation in progress.
func (i *VolumeInstanceInfo) IsBlocked() bool {
	return i.GetMessage() != "" && !strings.HasSuffix(i.GetMessage(), CreationMessageSuffix)
}

// FormatCopyID returns the text form of the ID of a copy, which is 16 hexadecimal digits.
func FormatCopyID(id uint64) string { return fmt.Sprintf("%016x", id) }

// ParseCopyID reverses FormatCopyID.
func ParseCopyID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 || id == 0 {
		return 0, fmt.Errorf("copy ID %q is not 16 hexadecimal digits; 'quorate volume ps' lists the copies", text)
	}
	return id, nil
}

// FormatInstanceName returns the name of an instance, such as data/2, or data/unnumbered for the number 0.
func FormatInstanceName(volume string, number uint32) string {
	if number == 0 {
		return volume + "/unnumbered"
	}
	return volume + "/" + strconv.FormatUint(uint64(number), 10)
}
