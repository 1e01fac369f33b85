package docker

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
)

// globalVolumeScope is the scope of a plugin for which one name is the same volume on every engine.
const globalVolumeScope = "global"

// volumeEngine implements driver.VolumeEngine.
type volumeEngine struct{ *Driver }

func (e volumeEngine) HasVolume(ctx context.Context, specMount *api.Mount) (bool, error) {
	if specMount.Type == api.MountType_MOUNT_TYPE_BIND {
		// The engine may have access to a path that the agent cannot search.
		_, err := os.Stat(specMount.Source)
		return !errors.Is(err, fs.ErrNotExist), nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	existing, err := e.findVolume(ctx, specMount.Source)
	return existing != nil, shortenEngineError(err)
}

func (e volumeEngine) IsLocalVolume(ctx context.Context, name string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	existing, err := e.findVolume(ctx, name)
	return existing != nil && existing.Driver == "local", shortenEngineError(err)
}

func (e volumeEngine) IsCreatedByWorker(ctx context.Context, name string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	existing, err := e.findVolume(ctx, name)
	return existing != nil && existing.Labels[ownerLabel] != "", shortenEngineError(err)
}

func (e volumeEngine) CreateVolume(ctx context.Context, specMount *api.Mount) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return shortenEngineError(e.ensureVolume(ctx, volumeRequest{Mount: specMount, isAdopted: true, resistsPrune: true, isDeletable: true}))
}

func (e volumeEngine) RemoveVolume(ctx context.Context, name string) error {
	e.mutex.Lock()
	for _, t := range e.removedTasks {
		if slices.Contains(t.Volumes, name) {
			t.endRetention()
		}
	}
	e.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	inspected, err := e.getEngine().VolumeInspect(ctx, name, client.VolumeInspectOptions{})
	if err != nil {
		return shortenEngineError(ignoreNotFound(err))
	}
	if inspected.Volume.Scope == globalVolumeScope {
		e.config.Logger.Warn("keeping a plugin's volume, which another worker may use; remove it with `docker volume rm` if none does", "volume", name)
		return nil
	}
	_, err = e.getEngine().VolumeRemove(ctx, name, client.VolumeRemoveOptions{})
	if err != nil && strings.Contains(err.Error(), activeMountsMessage) {
		// The engine has found no container with the volume, which only defines a device.
		e.config.Logger.Warn("the engine keeps the definition of a deleted volume; remove it after the engine's next restart", "volume", name)
		return nil
	}
	return shortenEngineError(ignoreNotFound(err))
}

func (e volumeEngine) GetContainerRoot(ctx context.Context) (uid, gid int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	root, err := e.getContainerRoot(ctx)
	return root.uid, root.gid, shortenEngineError(err)
}

func (e volumeEngine) GetOwner() string { return e.owner }

func (e volumeEngine) CountContainers(ctx context.Context, owner string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	listed, err := e.getEngine().ContainerList(ctx, client.ContainerListOptions{Filters: client.Filters{}.Add("label", ownerLabel+"="+owner)})
	return len(listed.Items), shortenEngineError(err)
}

// shortenEngineError returns nil for nil.
func shortenEngineError(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(describeEngineError(err))
}
