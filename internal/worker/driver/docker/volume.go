package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/api/types/volume"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The engine prunes only those volumes of its local driver that have no options. This option sets no quota, and so has
// no other effect on the volume.
const sizeOption, unlimitedSize = "size", "0"

// sizeOptionFeatureLevel is the first level with that option. An agent of 0.3.0 or earlier refuses a volume that has it.
const sizeOptionFeatureLevel = 4

// forbidCreation returns the driver of a mount whose volume must exist. The engine uses an existing volume of any driver, but creates a missing one
// with the local driver, which rejects this option.
func forbidCreation() *mount.Driver {
	return &mount.Driver{Options: map[string]string{"quorate.requires-existing-volume": "true"}}
}

// volumeRequest says how ensureVolume treats the volume of one mount.
type volumeRequest struct {
	*api.Mount
	// missingError, unless nil, is returned instead of creating the volume.
	missingError error
	// isAdopted is set if the volume belongs to the task whatever its labels, and isStoreCopy if it binds a copy in the store.
	isAdopted, isStoreCopy bool
	// isSharedPlugin is set from feature level 5 for a shared volume of a plugin.
	isSharedPlugin bool
	// resistsPrune adds sizeOption to a new volume that has no other option.
	resistsPrune bool
	// isDeletable is set if the owner label lets `volume rm` delete the volume.
	isDeletable bool
}

func describeVolume(request driver.Task, index int) volumeRequest {
	hasBit := func(mask uint64) bool { return mask>>index&1 != 0 }
	described := volumeRequest{
		Mount: request.Spec.Container.Mounts[index], isAdopted: hasBit(request.AdoptedVolumeMask), isStoreCopy: hasBit(request.StoreCopyMask),
		// A later spec can give a disposable volume another scope.
		resistsPrune: !hasBit(request.PerTaskVolumeMask) && request.FeatureLevel >= sizeOptionFeatureLevel,
	}
	described.isSharedPlugin = request.FeatureLevel >= api.VolumeObjectsFeatureLevel && described.UsesPlugin() &&
		described.ResolveScope() == api.MountScope_MOUNT_SCOPE_SHARED
	switch {
	case !hasBit(request.RequiredVolumeMask):
	case described.isSharedPlugin:
		described.missingError = errors.New("its data is missing, or its plugin fails; restore it, or run `docker volume create` with its driver and options")
	case request.FeatureLevel >= api.VolumeObjectsFeatureLevel:
		described.missingError = errors.New("its data is missing, or its plugin fails; restore it, or start empty with `volume move --without-data`")
	default:
		described.missingError = fmt.Errorf("its data is missing; restore it, or start empty with `service move %s.%d --without-data --to` this worker",
			request.Service, request.Slot)
	}
	return described
}

// prepareVolumes makes the volumes of request ready for a container with image and host, whose first mounts are those of the spec. It
// returns the result of ensureVolumes.
func (d *Driver) prepareVolumes(ctx context.Context, request driver.Task, image *localImage, host *container.HostConfig) (names []string, _ error) {
	if err := checkImageVolumes(request, image); err != nil {
		return nil, err
	}
	// The engine would create a volume that has been removed since ensureVolumes: empty, and without options or labels.
	for index, specMount := range request.Spec.GetContainer().GetMounts() {
		if isNamedVolume(specMount) {
			host.Mounts[index].VolumeOptions.DriverConfig = forbidCreation()
		}
	}
	return d.ensureVolumes(ctx, request)
}

func isNamedVolume(specMount *api.Mount) bool {
	return specMount.Type == api.MountType_MOUNT_TYPE_VOLUME && specMount.Source != ""
}

// ensureVolumes calls ensureVolume for each named volume of request. It returns the names of those outside the store, whose data a
// prune could delete.
func (d *Driver) ensureVolumes(ctx context.Context, request driver.Task) (names []string, _ error) {
	for index, specMount := range request.Spec.GetContainer().GetMounts() {
		if !isNamedVolume(specMount) {
			continue
		}
		described := describeVolume(request, index)
		if err := d.ensureVolume(ctx, described); err != nil {
			return nil, fmt.Errorf("volume %q: %s", specMount.Source, describeEngineError(err))
		}
		if !described.isStoreCopy {
			names = append(names, specMount.Source)
		}
	}
	return names, nil
}

// ensureVolume creates the volume of request if it does not exist, unless it has held the task's data. It refuses an existing one
// that would give the task more than its spec says: the data of another application, or a host path that is mounted through the
// volume's options.
func (d *Driver) ensureVolume(ctx context.Context, request volumeRequest) error {
	if !request.External && !request.UsesPlugin() {
		defer d.lockVolume(request.Source)()
	}
	existing, err := d.findVolume(ctx, request.Source)
	switch {
	case err != nil:
		return err
	case existing == nil && request.External:
		return errors.New("no such volume")
	case request.External:
		return nil
	case existing == nil && request.missingError != nil && (!request.isSharedPlugin || !d.mayDefineSharedVolume(ctx, request.Mount)):
		return request.missingError
	case existing != nil && (isReplaceable(existing, request) || request.missingError == nil && isIncomplete(existing)):
		if _, err := d.getEngine().VolumeRemove(ctx, request.Source, client.VolumeRemoveOptions{}); ignoreNotFound(err) != nil {
			return explainActiveMounts(err)
		}
		existing = nil
	}
	if existing == nil {
		if existing, err = d.createVolume(ctx, request); err != nil {
			return err
		}
	}
	switch {
	case existing.Labels[ownerLabel] == "" && !request.isAdopted:
		return errors.New("it exists and was not created by a worker; mark it as external to use it")
	case !matchesMount(existing, request.Mount):
		return errors.New("it exists with another driver or other options; mark it as external to use its data, or use another name")
	case request.isSharedPlugin:
		return d.recordSharedVolume(request.Source)
	}
	return checkBoundDirectory(existing)
}

// findVolume returns nil if the engine has no volume with name.
func (d *Driver) findVolume(ctx context.Context, name string) (*volume.Volume, error) {
	if err := driver.CheckVolumeName(name); err != nil {
		return nil, err
	}
	inspected, err := d.getEngine().VolumeInspect(ctx, name, client.VolumeInspectOptions{})
	switch {
	case errdefs.IsNotFound(err):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &inspected.Volume, nil
}

func (d *Driver) createVolume(ctx context.Context, request volumeRequest) (*volume.Volume, error) {
	options := convertLabels(request.VolumeOptions)
	if request.resistsPrune && !request.UsesPlugin() && len(options) == 0 {
		options[sizeOption] = unlimitedSize
	}
	createOptions := client.VolumeCreateOptions{
		Name: request.Source, Driver: cmp.Or(request.VolumeDriver, "local"), DriverOpts: options, Labels: map[string]string{ownerLabel: d.owner},
	}
	if !request.UsesPlugin() {
		return d.createLocalVolume(ctx, createOptions)
	}
	if request.isDeletable {
		if err := d.checkAbsentFromPlugin(ctx, request.Mount); err != nil {
			return nil, err
		}
	}
	created, err := d.getEngine().VolumeCreate(ctx, createOptions)
	return &created.Volume, err
}

// matchesMount reports whether existing has the driver and the options of specMount, as far as the engine knows.
func matchesMount(existing *volume.Volume, specMount *api.Mount) bool {
	if strings.TrimSuffix(existing.Driver, ":latest") != strings.TrimSuffix(cmp.Or(specMount.VolumeDriver, "local"), ":latest") {
		return false
	}
	actual, expected := maps.Clone(existing.Options), convertLabels(specMount.VolumeOptions)
	if specMount.UsesPlugin() {
		// Only the engine that has created a plugin's volume knows its labels and options.
		return existing.Labels[ownerLabel] == "" || maps.Equal(actual, expected)
	}
	isUnlimitedSize := func(key, value string) bool { return key == sizeOption && value == unlimitedSize }
	maps.DeleteFunc(actual, isUnlimitedSize)
	maps.DeleteFunc(expected, isUnlimitedSize)
	return maps.Equal(actual, expected)
}

// isReplaceable reports whether existing is a wrong definition of the task's own volume that holds no data. A crash of the engine during a
// creation leaves an empty volume without options, and a move of the store leaves one that binds the previous path.
func isReplaceable(existing *volume.Volume, request volumeRequest) bool {
	if !request.isAdopted || request.missingError != nil || request.UsesPlugin() || existing.Driver != "local" || matchesMount(existing, request.Mount) {
		return false
	}
	if len(existing.Options) > 0 {
		return request.isStoreCopy && existing.Options["device"] != ""
	}
	return len(existing.Labels) == 0 && isEmptyDirectory(existing.Mountpoint)
}
