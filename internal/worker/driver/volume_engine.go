package driver

import (
	"context"
	"errors"
	"regexp"

	"github.com/quorate/quorate/api"
)

// VolumeEngine is the part of a driver that the worker's store of volumes uses. Its methods may block and overlap. Of a
// mount, they read only the type, the source, which has no placeholders, the driver and the options.
type VolumeEngine interface {
	// HasVolume reports whether the host path or the engine's volume of mount exists. The engine also denies a plugin's volume
	// if the plugin fails, so only false for a volume of the local driver is certain.
	HasVolume(ctx context.Context, mount *api.Mount) (bool, error)
	// IsLocalVolume reports whether the engine has a volume with name and the local driver.
	IsLocalVolume(ctx context.Context, name string) (bool, error)
	// IsCreatedByWorker reports whether the engine has a volume with name that a worker has created. It is false for one that a
	// worker has only adopted.
	IsCreatedByWorker(ctx context.Context, name string) (bool, error)
	// CreateVolume creates the engine's volume of mount unless it exists. It fails if the volume has another driver or other options.
	CreateVolume(ctx context.Context, mount *api.Mount) error
	// RemoveVolume removes the engine's volume with name, if it exists. It fails while a container has the volume. It keeps
	// a volume that all engines have in common, because a copy on another worker may be the same data.
	RemoveVolume(ctx context.Context, name string) error
	// GetContainerRoot returns the host's IDs of a container's root user.
	GetContainerRoot(ctx context.Context) (uid, gid int, _ error)
	// HoldVolumes protects the engine's volumes with names from a prune, and outlasts the agent. It ends the earlier protection by this driver,
	// and that by any driver for the store with storeKey, which may be empty.
	HoldVolumes(ctx context.Context, storeKey string, names []string) error
	// GetOwner returns the label that distinguishes this driver's containers from others on the engine.
	GetOwner() string
	// CountContainers returns the number of running containers that have the label owner.
	CountContainers(ctx context.Context, owner string) (int, error)
}

var volumeNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.-]*$`)

// CheckVolumeName fails unless an engine accepts name. The managers cannot check what placeholders expand to, and the name becomes
// part of a request's path.
func CheckVolumeName(name string) error {
	if !volumeNamePattern.MatchString(name) {
		return errors.New("the name must start with a letter or digit, and hold only those and _.-")
	}
	return nil
}
