package docker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/worker/driver"
)

// Prepare implements driver.Driver. It pulls the image, writes the task's files, and creates its volumes and container.
func (d *Driver) Prepare(ctx context.Context, request driver.Task) error {
	d.mutex.Lock()
	known, previous := d.tasks[request.ID], d.removedTasks[request.ID]
	d.mutex.Unlock()
	if known != nil {
		return nil
	}
	if previous != nil {
		select {
		case <-previous.removed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if len(request.Secrets) != len(request.Spec.Secrets) {
		return fmt.Errorf("the task has %d secret values, expected %d", len(request.Secrets), len(request.Spec.Secrets))
	}
	image, err := d.ensureImage(ctx, request)
	if err != nil {
		return err
	}
	created, err := d.createRecord(request, image)
	if err == nil {
		created.Attachment, err = d.planAttachment(request)
	}
	if err != nil {
		return err
	}
	if err := d.creations.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.creations.Release(1)
	t := d.newTask(created)
	err = d.createContainer(t, request, image)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case err == nil:
		d.tasks[t.ID] = t
	case t.containerID == "":
		d.releaseTask(t)
	default:
		d.removeTask(t)
	}
	return err
}

func (d *Driver) createRecord(request driver.Task, image *localImage) (record, error) {
	spec := request.Spec
	signal, err := taskspec.ParseSignal(cmp.Or(spec.StopSignal, image.config.StopSignal))
	return record{
		FormatVersion: recordVersion, ID: request.ID, Service: request.Service, Slot: request.Slot, SpecHash: request.SpecHash,
		StopSignal: strconv.Itoa(signal), StopDelay: driver.GetStopDelay(spec), StopGracePeriod: driver.GetStopGracePeriod(spec),
		HasTerminal: spec.GetContainer().GetTty(),
		HealthCheck: mergeHealthCheck(spec.HealthCheck, image.config), FilesDirectory: d.chooseFilesDirectory(spec),
	}, err
}

// createContainer cannot be cancelled, because the engine would create the container all the same. With an error, it sets
// t.containerID if the container may exist.
func (d *Driver) createContainer(t *task, request driver.Task, image *localImage) error {
	ctx, cancel := context.WithTimeout(d.ctx, requestTimeout)
	defer cancel()
	options, err := d.convertSpec(&t.record, request.Spec, image)
	if err != nil {
		return err
	}
	for _, mount := range request.Spec.GetContainer().GetMounts() {
		if mount.Type == api.MountType_MOUNT_TYPE_VOLUME && mount.Source != "" {
			if err := d.ensureVolume(ctx, mount); err != nil {
				return fmt.Errorf("volume %q: %s", mount.Source, describeEngineError(err))
			}
		}
	}
	err = d.hideSockets(ctx, request.Spec.GetContainer().GetMounts(), &options)
	if err != nil {
		return err
	}
	if err := d.addFileMounts(ctx, t, request, options.HostConfig); err != nil {
		return err
	}
	if t.Attachment != nil {
		if err := d.attachTask(ctx, t, image, &options); err != nil {
			return err
		}
	}
	encodedRecord, err := json.Marshal(&t.record)
	if err != nil {
		return err
	}
	options.Config.Labels[recordLabel] = string(encodedRecord)
	created, err := d.getEngine().ContainerCreate(ctx, options)
	if err != nil {
		// After a conflict, the name is that of a container that this driver has not created.
		if !errdefs.IsConflict(err) {
			t.containerID = options.Name
		}
		return errors.New(describeEngineError(err))
	}
	t.containerID = created.ID
	for _, warning := range created.Warnings {
		// The engine only warns if the kernel cannot enforce a limit.
		if strings.Contains(warning, "discarded") {
			return fmt.Errorf("the engine cannot enforce a limit: %s", warning)
		}
	}
	return nil
}

var volumeNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.-]*$`)

// ensureVolume creates a named volume if it does not exist. It refuses an existing one that would give the task more than
// its spec says: the data of another application, or a host path that is mounted through the volume's options.
func (d *Driver) ensureVolume(ctx context.Context, mount *api.Mount) error {
	// The managers cannot check what placeholders expand to, and the name becomes part of a request's path.
	if !volumeNamePattern.MatchString(mount.Source) {
		return errors.New("the name must start with a letter or digit, and hold only those and _.-")
	}
	if mount.External {
		_, err := d.getEngine().VolumeInspect(ctx, mount.Source, client.VolumeInspectOptions{})
		return err
	}
	volumeDriver, options := cmp.Or(mount.VolumeDriver, "local"), convertLabels(mount.VolumeOptions)
	inspected, err := d.getEngine().VolumeInspect(ctx, mount.Source, client.VolumeInspectOptions{})
	volume := inspected.Volume
	if errdefs.IsNotFound(err) {
		var created client.VolumeCreateResult
		created, err = d.getEngine().VolumeCreate(ctx, client.VolumeCreateOptions{
			Name: mount.Source, Driver: volumeDriver, DriverOpts: options, Labels: map[string]string{ownerLabel: d.owner},
		})
		volume = created.Volume
	}
	switch {
	case err != nil:
		return err
	case volume.Labels[ownerLabel] == "":
		return errors.New("it exists and was not created by a worker; mark it as external to use it")
	case strings.TrimSuffix(volume.Driver, ":latest") != strings.TrimSuffix(volumeDriver, ":latest") || !maps.Equal(volume.Options, options):
		return errors.New("it exists with another driver or other options; remove it from the worker, or use another name")
	}
	return nil
}

// describeEngineError removes the prefixes that would crowd the cause out of a task's status message.
func describeEngineError(err error) string {
	message := err.Error()
	for _, prefix := range []string{"Error response from daemon: ", "OCI runtime create failed: ", "unable to start container process: "} {
		if _, cause, found := strings.Cut(message, prefix); found {
			message = cause
		}
	}
	return strings.TrimSuffix(message, ": unknown")
}
