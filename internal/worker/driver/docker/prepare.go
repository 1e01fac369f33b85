package docker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/containerd/errdefs"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/worker/driver"
)

// Prepare implements driver.Driver. It pulls the image, writes the task's files, and creates its volumes and container.
// A restart of the engine or of containerd is no failure of the task.
func (d *Driver) Prepare(ctx context.Context, request driver.Task) error {
	for {
		if isPrepared, err := d.waitForEarlierContainer(ctx, request.ID); isPrepared || err != nil {
			return err
		}
		instance, err := d.waitForEngine(ctx)
		if err == nil {
			err = d.startHold.Wait(ctx)
		}
		if err != nil {
			return err
		}
		switch err = d.prepareContainer(ctx, request, instance); {
		case err == nil:
			return d.waitForNetwork(ctx, request.ID)
		case ctx.Err() != nil:
			return err
		case errors.Is(err, errGateInvisible):
			d.disableGates("the engine does not see the worker's data directory at the same path")
		case d.trackRuntimeOutage(err):
			_ = wait.Sleep(ctx, retryInterval)
		case d.checkEngineInstance(ctx, instance) == nil:
			return err
		}
	}
}

// waitForEarlierContainer waits until a removal for taskID has ended, and reports whether the task has a container.
func (d *Driver) waitForEarlierContainer(ctx context.Context, taskID uint64) (isPrepared bool, _ error) {
	d.mutex.Lock()
	known, previous := d.tasks[taskID], d.removedTasks[taskID]
	if previous != nil {
		previous.endRetention()
	}
	d.mutex.Unlock()
	if known != nil || previous == nil {
		return known != nil, nil
	}
	select {
	case <-previous.removed:
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (d *Driver) prepareContainer(ctx context.Context, request driver.Task, engineInstance string) error {
	if count := len(request.Spec.ListSecretVersions()); len(request.Secrets) != count {
		return fmt.Errorf("the task has %d secret values, expected %d", len(request.Secrets), count)
	}
	image, err := d.ensureImageWithEitherCredentials(ctx, request)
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
	release, err := acquireRequestSlot(ctx, d.creations)
	if err != nil {
		return err
	}
	defer release()
	created.BootID, created.EngineInstance = d.bootID, engineInstance
	if request.IsRestart {
		created.LogOffset = d.claimLog(created.getIdentity())
	}
	t := d.newTask(created)
	t.imageID = image.id
	t.writableSources, t.deviceVolumes = driver.ListWritableSources(request.Spec), listDeviceVolumes(request.Spec)
	err = d.createContainer(t, request, image)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case err == nil:
		d.tasks[t.ID] = t
		d.releaseVolumes(t)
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
		WritesSharedVolume:     new(driver.WritesSharedVolume(spec)),
		HasExtensibleStopDelay: new(spec.HasExtensibleStopDelay()),
		GPUMask:                request.GPUMask,
		WasHealthy:             request.WasHealthy,
		HasTerminal:            spec.GetContainer().GetTty(),
		HealthCheck:            mergeHealthCheck(spec.HealthCheck, image.config), FilesDirectory: d.chooseFilesDirectory(spec),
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
	if err := addDevices(request, d.config.GPUDevices, &options); err != nil {
		return err
	}
	if t.Volumes, err = d.prepareVolumes(ctx, request, image, options.HostConfig); err != nil {
		return err
	}
	if err := d.addFileMounts(ctx, t, request, options.HostConfig); err != nil {
		return err
	}
	if t.Attachment != nil || !d.lacksGates.Load() {
		if err := d.addGate(t, image, request.RunsToCompletion, &options); err != nil {
			return err
		}
	}
	if t.Attachment != nil {
		err = d.attachTask(ctx, t, &options)
	} else {
		err = d.attachToIsolatedBridge(ctx, t, options.HostConfig)
	}
	if err != nil {
		return err
	}
	labelImageVolumes(&t.record, image, request.Spec.GetContainer().GetMounts(), options.HostConfig)
	if err := d.createAnonymousVolumes(ctx, t, options.HostConfig); err != nil {
		return err
	}
	encodedRecord, err := json.Marshal(&t.record)
	if err != nil {
		return err
	}
	options.Config.Labels[recordLabel] = string(encodedRecord)
	created, err := d.requestCreation(ctx, options)
	if err != nil {
		// After a conflict, the name is that of a container that this driver has not created.
		if !errdefs.IsConflict(err) {
			t.containerID = options.Name
		}
		if t.Attachment == nil && t.command != nil && errdefs.IsInvalidArgument(err) && strings.HasSuffix(err.Error(), d.getGateDirectory(t)) {
			return errGateInvisible
		}
		return errors.New(describeEngineError(err))
	}
	if t.containerID = created.ID; t.command != nil {
		if err := d.createRun(t); err != nil {
			return err
		}
	}
	for _, warning := range created.Warnings {
		// The engine only warns if the kernel cannot enforce a limit.
		if strings.Contains(warning, "discarded") {
			return fmt.Errorf("the engine cannot enforce a limit: %s", warning)
		}
	}
	if request.RequiredVolumeMask != 0 {
		// Someone else may have removed and created a volume since the first check.
		_, err = d.ensureVolumes(ctx, request)
	}
	return err
}

func describeEngineError(err error) string { return trimEngineMessage(err.Error()) }

// trimEngineMessage removes the prefixes that would crowd the cause out of a task's status message.
func trimEngineMessage(message string) string {
	for _, prefix := range []string{"Error response from daemon: ", "OCI runtime create failed: ", "unable to start container process: "} {
		if _, cause, found := strings.Cut(message, prefix); found {
			message = cause
		}
	}
	return strings.TrimSuffix(message, ": unknown")
}
