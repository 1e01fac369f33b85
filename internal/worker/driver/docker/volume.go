package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strings"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

var volumeNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.-]*$`)

// The engine prunes only those volumes of its local driver that have no options. This option sets no quota, and so has
// no other effect on the volume.
const sizeOption, unlimitedSize = "size", "0"

// sizeOptionFeatureLevel is the first level with that option. An agent of 0.3.0 or earlier refuses a volume that has it.
const sizeOptionFeatureLevel = 4

// ensureVolumes calls ensureVolume for each named volume of request, and returns their names.
func (d *Driver) ensureVolumes(ctx context.Context, request driver.Task) (names []string, _ error) {
	for index, mount := range request.Spec.GetContainer().GetMounts() {
		if mount.Type == api.MountType_MOUNT_TYPE_VOLUME && mount.Source != "" {
			if err := d.ensureVolume(ctx, request, index); err != nil {
				return nil, fmt.Errorf("volume %q: %s", mount.Source, describeEngineError(err))
			}
			names = append(names, mount.Source)
		}
	}
	return names, nil
}

// ensureVolume creates the volume of the mount with index if it does not exist, unless it has held the task's data. It
// refuses an existing one that would give the task more than its spec says: the data of another application, or a host
// path that is mounted through the volume's options.
func (d *Driver) ensureVolume(ctx context.Context, request driver.Task, index int) error {
	mount := request.Spec.Container.Mounts[index]
	isRequired, isAdopted := request.RequiredVolumeMask>>index&1 != 0, request.AdoptedVolumeMask>>index&1 != 0
	// The managers cannot check what placeholders expand to, and the name becomes part of a request's path.
	if !volumeNamePattern.MatchString(mount.Source) {
		return errors.New("the name must start with a letter or digit, and hold only those and _.-")
	}
	inspected, err := d.getEngine().VolumeInspect(ctx, mount.Source, client.VolumeInspectOptions{})
	if mount.External {
		return err
	}
	volume, volumeDriver, options := inspected.Volume, cmp.Or(mount.VolumeDriver, "local"), convertLabels(mount.VolumeOptions)
	if errdefs.IsNotFound(err) && isRequired {
		return fmt.Errorf("its data is missing; restore it, or start empty with `service move %s.%d --without-data --to` this worker",
			request.Service, request.Slot)
	}
	if errdefs.IsNotFound(err) {
		// A later spec can give a disposable volume another scope.
		needsOption := volumeDriver == "local" && len(options) == 0 && request.PerTaskVolumeMask>>index&1 == 0
		if needsOption && request.FeatureLevel >= sizeOptionFeatureLevel {
			options[sizeOption] = unlimitedSize
		}
		var created client.VolumeCreateResult
		created, err = d.getEngine().VolumeCreate(ctx, client.VolumeCreateOptions{
			Name: mount.Source, Driver: volumeDriver, DriverOpts: options, Labels: map[string]string{ownerLabel: d.owner},
		})
		volume = created.Volume
		d.syncVolumeOptions(volume)
	}
	if volumeDriver == "local" {
		isUnlimitedSize := func(key, value string) bool { return key == sizeOption && value == unlimitedSize }
		maps.DeleteFunc(options, isUnlimitedSize)
		maps.DeleteFunc(volume.Options, isUnlimitedSize)
	}
	// Only the engine that has created a plugin's volume knows its labels and options.
	hasLabel := volume.Labels[ownerLabel] != ""
	hasOtherOptions := (hasLabel || volumeDriver == "local") && !maps.Equal(volume.Options, options)
	switch {
	case err != nil:
		return err
	case !hasLabel && !isAdopted:
		return errors.New("it exists and was not created by a worker; mark it as external to use it")
	case strings.TrimSuffix(volume.Driver, ":latest") != strings.TrimSuffix(volumeDriver, ":latest") || hasOtherOptions:
		return errors.New("it exists with another driver or other options; mark it as external to use its data, or use another name")
	}
	return nil
}
