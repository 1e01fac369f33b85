package memory

import (
	"context"
	"os"
	"sync"

	"github.com/quorate/quorate/api"
)

// volumeEngine implements driver.VolumeEngine. A volume is only a name, and every host path and external volume exists.
type volumeEngine struct{ names sync.Map }

// addVolumes creates the named volumes of spec, as an engine does for a new container.
func (e *volumeEngine) addVolumes(spec *api.TaskSpec) {
	for _, mount := range spec.GetContainer().GetMounts() {
		if mount.Type == api.MountType_MOUNT_TYPE_VOLUME && mount.Source != "" {
			e.names.Store(mount.Source, true)
		}
	}
}

func (e *volumeEngine) HasVolume(_ context.Context, mount *api.Mount) (bool, error) {
	_, exists := e.names.Load(mount.Source)
	return exists || mount.External || mount.Type == api.MountType_MOUNT_TYPE_BIND, nil
}

func (e *volumeEngine) IsLocalVolume(_ context.Context, name string) (bool, error) {
	_, exists := e.names.Load(name)
	return exists, nil
}

// IsCreatedByWorker holds for every volume, because nothing else creates one.
func (e *volumeEngine) IsCreatedByWorker(ctx context.Context, name string) (bool, error) {
	return e.IsLocalVolume(ctx, name)
}

func (e *volumeEngine) CreateVolume(_ context.Context, mount *api.Mount) error {
	e.names.Store(mount.Source, true)
	return nil
}

func (e *volumeEngine) RemoveVolume(_ context.Context, name string) error {
	e.names.Delete(name)
	return nil
}

func (e *volumeEngine) GetContainerRoot(context.Context) (uid, gid int, _ error) {
	return os.Geteuid(), os.Getegid(), nil
}

// HoldVolumes does nothing, because nothing prunes these volumes.
func (e *volumeEngine) HoldVolumes(context.Context, string, []string) error { return nil }

func (e *volumeEngine) GetOwner() string { return "memory" }

// CountContainers returns 0, because no other driver shares these tasks.
func (e *volumeEngine) CountContainers(context.Context, string) (int, error) { return 0, nil }
