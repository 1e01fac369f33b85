package docker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

// An image volume is the anonymous volume at a VOLUME path of the image, unless the spec declares that path
// disposable. It stays on the worker after its container.

// Besides serviceLabel and taskLabel, an image volume has the slot of its task and its path as labels.
const slotLabel, targetLabel = "quorate.slot", "quorate.target"

// checkImageVolumes fails if the engine would give the task an empty volume at a path where a deploy that had read image would have
// mounted a named one.
func checkImageVolumes(request driver.Task, image *localImage) error {
	if !request.ChecksImageVolumes {
		return nil
	}
	specMounts := request.Spec.GetContainer().GetMounts()
	for _, declared := range slices.Sorted(maps.Keys(image.config.Volumes)) {
		target := path.Join("/", declared)
		index := slices.IndexFunc(specMounts, func(specMount *api.Mount) bool { return path.Clean(specMount.Target) == target })
		if !api.IsTemporaryPath(target) && (index < 0 || specMounts[index].NeedsImageVolume()) {
			return fmt.Errorf("the image declares VOLUME %.60q, whose data the next task would lack; mount a named volume there, or one with "+
				"the scope disposable, or deploy again with access to the registry", target)
		}
	}
	return nil
}

// labelImageVolumes labels the image volumes in host, and first adds the mounts that the engine would add. An anonymous
// volume that specMounts declares disposable gets only taskLabel, which distinguishes it from one of 0.3.0.
func labelImageVolumes(r *record, image *localImage, specMounts []*api.Mount, host *container.HostConfig) {
	for _, declared := range slices.Sorted(maps.Keys(image.config.Volumes)) {
		target := path.Join("/", declared)
		if api.IsTemporaryPath(target) {
			continue
		}
		if findMount(host, target) == nil {
			host.Mounts = append(host.Mounts, convertMount(&api.Mount{Target: target}))
		}
		requested := findMount(host, target)
		if !isPlainAnonymousVolume(requested) {
			continue
		}
		labels := map[string]string{taskLabel: strconv.FormatUint(r.ID, 10)}
		if !slices.ContainsFunc(specMounts, func(specMount *api.Mount) bool {
			return path.Clean(specMount.Target) == target && specMount.Scope == api.MountScope_MOUNT_SCOPE_DISPOSABLE
		}) {
			labels[serviceLabel], labels[slotLabel], labels[targetLabel] = r.Service, strconv.FormatUint(uint64(r.Slot), 10), target
		}
		requested.VolumeOptions.Labels = labels
	}
}

// isPlainAnonymousVolume reports whether requested is a writable volume without a name or labels.
func isPlainAnonymousVolume(requested *mount.Mount) bool {
	options := requested.VolumeOptions
	return options != nil && requested.Source == "" && !requested.ReadOnly && len(options.Labels) == 0
}

// isUnlabeledImageVolume reports whether the anonymous volume at destination is an image volume of 0.3.0 or earlier.
func isUnlabeledImageVolume(inspected *container.InspectResponse, destination string) bool {
	target := path.Join("/", destination)
	if api.IsTemporaryPath(target) {
		return false
	}
	requested := findMount(inspected.HostConfig, target)
	if requested == nil {
		return true
	}
	isTarget := func(declared string) bool { return path.Join("/", declared) == target }
	// The engine creates a volume for a relative VOLUME path even if a mount at the absolute path hides it.
	return path.IsAbs(destination) && isPlainAnonymousVolume(requested) &&
		slices.ContainsFunc(slices.Collect(maps.Keys(inspected.Config.Volumes)), isTarget)
}

func findMount(host *container.HostConfig, target string) *mount.Mount {
	for index := range host.Mounts {
		if path.Clean(host.Mounts[index].Target) == path.Clean(target) {
			return &host.Mounts[index]
		}
	}
	return nil
}

// removeContainer removes the container of t with its anonymous volumes, except the image volumes that hold data.
func (d *Driver) removeContainer(ctx context.Context, t *task, hasRun bool) (err error) {
	var kept, unneeded []container.MountPoint
	if hasRun {
		if kept, unneeded, err = d.partitionAnonymousVolumes(ctx, t); err != nil {
			return err
		}
	}
	// Force covers a start that the engine completed after the driver that requested it had crashed.
	_, err = d.getEngine().ContainerRemove(ctx, t.containerID, client.ContainerRemoveOptions{RemoveVolumes: len(kept) == 0, Force: true})
	if !hasRun && ignoreNotFound(err) == nil {
		d.removeAnonymousVolumes(ctx, t.anonymousVolumes)
	}
	if err != nil {
		return ignoreNotFound(err)
	}
	for _, point := range kept {
		d.config.Logger.Warn("keeping the data at a VOLUME path without a mount, which no later task uses; recover it, or remove it with `docker volume rm`",
			"service", t.Service, "task", t.ID, "path", point.Destination, "volume", point.Name)
	}
	for _, point := range unneeded {
		d.removeAnonymousVolumes(ctx, []string{point.Name})
	}
	return nil
}

func (d *Driver) partitionAnonymousVolumes(ctx context.Context, t *task) (kept, unneeded []container.MountPoint, _ error) {
	inspected, err := d.getEngine().ContainerInspect(ctx, t.containerID, client.ContainerInspectOptions{})
	if err != nil {
		return nil, nil, ignoreNotFound(err)
	}
	for _, point := range inspected.Container.Mounts {
		requested := findMount(inspected.Container.HostConfig, point.Destination)
		var labels map[string]string
		if requested != nil && requested.VolumeOptions != nil {
			labels = requested.VolumeOptions.Labels
		}
		if point.Type != mount.TypeVolume || requested != nil && requested.Source != "" && labels[anonymousLabel] == "" {
			continue
		}
		isImageVolume := labels[targetLabel] != "" || isUnlabeledImageVolume(&inspected.Container, point.Destination)
		// The directory of a plugin's volume may be empty only because it is unmounted.
		isEmpty := point.Driver == "local" && isEmptyDirectory(point.Source)
		if isImageVolume && !isEmpty && !d.isOfRestartLoop(ctx, inspected.Container.State, labels) {
			kept = append(kept, point)
		} else {
			unneeded = append(unneeded, point)
		}
	}
	return kept, unneeded, nil
}

// isEmptyDirectory is false if the agent cannot read directory.
func isEmptyDirectory(directory string) bool {
	file, err := os.Open(directory)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.Readdirnames(1)
	return errors.Is(err, io.EOF)
}

// isOfRestartLoop reports whether the image volume with labels is that of a short run, in a slot that has already left
// maxRestartLoopVolumes at that path. Keeping those would fill the disk. It is false after any error.
func (d *Driver) isOfRestartLoop(ctx context.Context, state *container.State, labels map[string]string) bool {
	startedAt, startErr := time.Parse(time.RFC3339Nano, state.StartedAt)
	finishedAt, finishErr := time.Parse(time.RFC3339Nano, state.FinishedAt)
	if len(labels) == 0 || startErr != nil || finishErr != nil || finishedAt.Before(startedAt) || finishedAt.Sub(startedAt) >= shortRunDuration {
		return false
	}
	filters := client.Filters{}
	for _, key := range []string{serviceLabel, slotLabel, targetLabel} {
		filters.Add("label", key+"="+labels[key])
	}
	listed, err := d.getEngine().VolumeList(ctx, client.VolumeListOptions{Filters: filters})
	earlierCount := 0
	for _, other := range listed.Items {
		if getTaskID(other.Labels) < getTaskID(labels) {
			earlierCount++
		}
	}
	return err == nil && earlierCount >= maxRestartLoopVolumes
}

// getTaskID returns 0 if labels has no valid taskLabel.
func getTaskID(labels map[string]string) uint64 {
	taskID, _ := strconv.ParseUint(labels[taskLabel], 10, 64)
	return taskID
}
