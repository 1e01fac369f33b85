package driver

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
)

// GetStopDelay returns the time between a task's removal from the endpoints and its stop signal.
func GetStopDelay(spec *api.TaskSpec) time.Duration {
	switch check := spec.GetHealthCheck(); {
	case spec != nil && spec.StopDelayMs != nil:
		return time.Duration(spec.GetStopDelayMs()) * time.Millisecond
	case len(spec.GetPorts()) > 0 || check.GetHttpPort() != 0 || check.GetTcpPort() != 0 || spec.IsContainer() && len(spec.GetNetworks()) > 0:
		return DefaultStopDelay
	}
	return 0
}

// GetStopGracePeriod returns the time between a task's stop signal and SIGKILL.
func GetStopGracePeriod(spec *api.TaskSpec) time.Duration {
	if spec == nil || spec.StopGracePeriodMs == nil {
		return defaultStopGracePeriod
	}
	return time.Duration(spec.GetStopGracePeriodMs()) * time.Millisecond
}

// ListWritableSources returns the volume names and host paths in which a task with spec writes data that is not disposable.
func ListWritableSources(spec *api.TaskSpec) (sources []string) {
	for _, mount := range spec.GetContainer().GetMounts() {
		if mount.Source != "" && !mount.ReadOnly && mount.ResolveScope() != api.MountScope_MOUNT_SCOPE_DISPOSABLE {
			sources = append(sources, path.Clean(mount.Source))
		}
	}
	return sources
}

// WritesSharedVolume reports whether spec has a writable mount with the scope shared.
func WritesSharedVolume(spec *api.TaskSpec) bool {
	return slices.ContainsFunc(spec.GetContainer().GetMounts(), func(mount *api.Mount) bool {
		return !mount.ReadOnly && mount.ResolveScope() == api.MountScope_MOUNT_SCOPE_SHARED
	})
}

// ListVariables returns the KEY=VALUE entries that tell a task its identity.
func (i Identity) ListVariables() []string {
	return []string{
		"QUORATE_SERVICE=" + i.Service,
		"QUORATE_TASK_ID=" + strconv.FormatUint(i.ID, 10),
		"QUORATE_TASK_SLOT=" + strconv.FormatUint(uint64(i.Slot), 10),
	}
}

// CheckSecretsDirectory refuses any file system that could write the files in directory to disk.
func CheckSecretsDirectory(directory string) error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return fmt.Errorf("secrets directory %q: %w", directory, err)
	}
	if kind := uint32(fileSystem.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("secrets directory %q is not on tmpfs or ramfs", directory)
	}
	return nil
}
