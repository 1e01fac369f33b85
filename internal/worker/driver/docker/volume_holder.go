package docker

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/containerd/errdefs"
	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/worker/network/gate"
)

// A prune deletes each volume of the local driver that has no options and no container, and `docker system prune` first removes the stopped
// containers. The holder is a running container that mounts such volumes, and does nothing. The engine restarts it without the agent.

const (
	// holderLabel has the value of ownerLabel, which would make the holder a task. heldVolumesLabel is a hash of its other labels and its volumes.
	holderLabel, heldVolumesLabel = "quorate.holder", "quorate.held-volumes"
	// storeLabel has the key of the store, by which a worker with another data directory finds the holder.
	storeLabel = "quorate.store"
	// holderImage is built on the worker. A change of its program needs another tag.
	holderImage       = "quorate.invalid/volume-holder:1"
	holderProgramName = "hold"
)

func (e volumeEngine) HoldVolumes(ctx context.Context, storeKey string, names []string) error {
	e.holderWatch.mutex.Lock()
	defer e.holderWatch.mutex.Unlock()
	return shortenEngineError(e.holdAndWatchVolumes(ctx, storeKey, names, ""))
}

// replaceHolder leaves one holder of the prunable volumes among names, or none if there are none. It starts the new holder before it removes others,
// among them that with signalledID. It returns the ID of the holder that runs, even with the error of a removal.
func (d *Driver) replaceHolder(ctx context.Context, storeKey string, names []string, signalledID string) (holderID string, _ error) {
	names, err := d.filterPrunableVolumes(ctx, names)
	if err != nil {
		return "", err
	}
	holders, err := d.getEngine().ContainerList(ctx, client.ContainerListOptions{All: true, Filters: client.Filters{}.Add("label", holderLabel)})
	if err != nil {
		return "", err
	}
	holders.Items = slices.DeleteFunc(holders.Items, func(holder container.Summary) bool {
		return holder.Labels[holderLabel] != d.owner && (storeKey == "" || holder.Labels[storeLabel] != storeKey)
	})
	hash := certificate.HashTagged("quorate/held-volumes/v1", []byte(strings.Join(append([]string{d.owner, storeKey}, names...), "/"))).String()
	currentIndex := slices.IndexFunc(holders.Items, func(holder container.Summary) bool {
		return holder.Labels[heldVolumesLabel] == hash && holder.State == container.StateRunning && holder.ID != signalledID
	})
	if currentIndex >= 0 {
		holderID = holders.Items[currentIndex].ID
	} else if len(names) > 0 {
		if holderID, err = d.startHolder(ctx, names, map[string]string{holderLabel: d.owner, storeLabel: storeKey, heldVolumesLabel: hash}); err != nil {
			return "", err
		}
	}
	for index, holder := range holders.Items {
		if index != currentIndex {
			err = errors.Join(err, d.removeHolder(ctx, holder.ID))
		}
	}
	return holderID, err
}

// filterPrunableVolumes returns, sorted, those of names that exist and that a prune would delete.
func (d *Driver) filterPrunableVolumes(ctx context.Context, names []string) (prunable []string, _ error) {
	if len(names) == 0 {
		return nil, nil
	}
	listed, err := d.getEngine().VolumeList(ctx, client.VolumeListOptions{Filters: client.Filters{}.Add("driver", "local")})
	names = slices.Sorted(slices.Values(names))
	for _, existing := range listed.Items {
		if _, isNamed := slices.BinarySearch(names, existing.Name); isNamed && len(existing.Options) == 0 {
			prunable = append(prunable, existing.Name)
		}
	}
	slices.Sort(prunable)
	return prunable, err
}

func (d *Driver) startHolder(ctx context.Context, names []string, labels map[string]string) (holderID string, _ error) {
	options := client.ContainerCreateOptions{
		Name: "quorate-volume-holder." + d.owner + "." + strings.ToLower(rand.Text()[:6]),
		Config: &container.Config{
			Image: holderImage, Entrypoint: []string{"/" + holderProgramName}, User: "65534", Labels: labels,
			// The first process of a PID namespace ignores a signal for which it has no handler.
			StopSignal: "SIGTERM", StopTimeout: new(holderStopTimeoutSeconds),
		},
		HostConfig: &container.HostConfig{
			NetworkMode: network.NetworkNone, ReadonlyRootfs: true, CapDrop: []string{"ALL"}, Init: new(false),
			RestartPolicy: container.RestartPolicy{Name: container.RestartPolicyAlways}, LogConfig: container.LogConfig{Type: "none"},
		},
	}
	for _, name := range names {
		options.HostConfig.Mounts = append(options.HostConfig.Mounts, mount.Mount{
			Type: mount.TypeVolume, Source: name, Target: "/volumes/" + name, ReadOnly: true,
			VolumeOptions: &mount.VolumeOptions{NoCopy: true, DriverConfig: forbidCreation()},
		})
	}
	created, err := d.getEngine().ContainerCreate(ctx, options)
	if errdefs.IsNotFound(err) {
		if err = d.importHolderImage(ctx); err == nil {
			created, err = d.getEngine().ContainerCreate(ctx, options)
		}
	}
	if err != nil {
		return "", err
	}
	if _, err = d.getEngine().ContainerStart(ctx, created.ID, client.ContainerStartOptions{}); err != nil {
		return "", errors.Join(err, d.removeHolder(ctx, created.ID))
	}
	return created.ID, nil
}

func (d *Driver) removeHolder(ctx context.Context, containerID string) error {
	_, err := d.getEngine().ContainerRemove(ctx, containerID, client.ContainerRemoveOptions{Force: true})
	return ignoreNotFound(err)
}

func (d *Driver) importHolderImage(ctx context.Context) error {
	program, err := gate.BuildIdleProgram()
	if err != nil {
		return err
	}
	var layer bytes.Buffer
	writer := tar.NewWriter(&layer)
	headerErr := writer.WriteHeader(&tar.Header{Name: holderProgramName, Mode: 0o555, Size: int64(len(program))})
	_, err = writer.Write(program)
	if err = errors.Join(headerErr, err, writer.Close()); err != nil {
		return err
	}
	progress, err := d.getEngine().ImageImport(ctx, client.ImageImportSource{Source: &layer, SourceName: "-"}, holderImage, client.ImageImportOptions{})
	if err != nil {
		return err
	}
	defer progress.Close()
	// If the import fails later, so does the creation that follows.
	_, err = io.Copy(io.Discard, progress)
	return err
}
