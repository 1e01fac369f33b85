package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

// adoption is a task of an earlier driver.
type adoption struct {
	*task
	// summary is zero if the container has been removed.
	summary container.Summary
	seen    observation
	// isFinal is set if seen is certain, and shows that the container has no process.
	isFinal bool
	// hasNeverRun is set if the command is known not to have run, and cannot run without another start.
	hasNeverRun bool
}

func (d *Driver) adoptContainers(ctx context.Context) error {
	adoptions, err := d.listAdoptions(ctx)
	if err == nil {
		err = d.checkUnlistedContainers(adoptions)
	}
	if err != nil {
		return err
	}
	var identities []driver.Identity
	var group sync.WaitGroup
	servicesByImage := map[string][]string{}
	for _, adopted := range adoptions {
		if imageID := adopted.summary.ImageID; imageID != "" {
			servicesByImage[imageID] = append(servicesByImage[imageID], adopted.Service)
		}
		identities = append(identities, adopted.getIdentity())
		group.Go(func() { d.inspectAdoption(ctx, adopted) })
	}
	group.Wait()
	if err := d.imageAccess.admitAdoptedServices(servicesByImage); err != nil {
		d.config.Logger.Warn("cannot store which services run each image", "error", err)
	}
	if d.logs, err = logstore.OpenTimestamped(getLogDirectory(d.config.Directory), identities); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, adopted := range adoptions {
		t, state := adopted.task, adopted.seen.state
		d.tasks[t.ID] = t
		t.hasBeenStarted = !adopted.hasNeverRun || t.failure != ""
		switch {
		case !t.hasBeenStarted:
		case adopted.isFinal:
			t.status.Started = state == nil
			d.finishTask(t, adopted.seen)
		default:
			d.lockFiles(t)
			d.adoptNetwork(t)
			t.status.Healthy = d.hasStateFile(t, healthyFile)
			d.superviseTask(t, isRunning(state))
		}
	}
	d.removeOrphanedStateFiles()
	d.removeOrphanedGates()
	return errors.Join(d.removeOrphanedFiles(), d.removeOrphanedNetworkFiles())
}

// checkUnlistedContainers fails if a container that the engine does not list has a process. The driver would kill it as
// one that the engine has lost, although another engine and another agent may run it.
func (d *Driver) checkUnlistedContainers(adoptions []*adoption) error {
	for _, adopted := range adoptions {
		if adopted.summary.ID != "" {
			continue
		}
		if pids, _ := d.listProcesses(adopted.task); len(pids) > 0 {
			return fmt.Errorf("task %d runs as process %d, but the engine at %s lacks its container %.12s, so %s belongs to another engine; "+
				"set $DOCKER_HOST to that engine, use an empty data directory for a second worker, or end that process",
				adopted.ID, slices.Min(pids), d.config.Host, adopted.containerID, d.config.Directory)
		}
	}
	return nil
}

// listAdoptions returns the worker's containers, and the recorded tasks whose container someone else has removed.
func (d *Driver) listAdoptions(ctx context.Context) (adoptions []*adoption, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	listed, err := d.getEngine().ContainerList(ctx, client.ContainerListOptions{All: true, Filters: client.Filters{}.Add("label", ownerLabel+"="+d.owner)})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrEngineUnavailable, err)
	}
	stored, hasAllRecords, err := d.loadRecords()
	if err != nil {
		return nil, err
	}
	isAdopted := map[uint64]bool{}
	addAdoption := func(r record, containerID string, summary container.Summary) {
		t := d.newTask(r)
		t.containerID, isAdopted[r.ID] = containerID, true
		t.imageID = summary.ImageID
		t.failure, t.enginePorts = d.loadFailure(t), listEnginePorts(summary)
		for _, point := range summary.Mounts {
			if point.RW {
				t.writableSources = append(t.writableSources, cmp.Or(point.Name, point.Source))
			}
		}
		adoptions = append(adoptions, &adoption{task: t, summary: summary})
		delete(stored, containerID)
	}
	var uncertain []adoption
	for _, summary := range listed.Items {
		labelled, err := decodeRecord(summary.Labels[recordLabel])
		if err != nil {
			return nil, fmt.Errorf("label %s of container %.12s: %w", recordLabel, summary.ID, err)
		}
		// Containers that are not ours have the labels too if they are copies, as after `docker commit`.
		if saved, isStored := stored[summary.ID]; isStored {
			addAdoption(saved, summary.ID, summary)
		} else if slices.Contains(summary.Names, "/"+d.getContainerName(&labelled)) {
			addAdoption(labelled, summary.ID, summary)
		} else if !hasAllRecords && summary.State != container.StateCreated {
			uncertain = append(uncertain, adoption{task: &task{record: labelled}, summary: summary})
		}
	}
	for _, renamed := range uncertain {
		image, err := d.getEngine().ImageInspect(ctx, renamed.summary.ImageID)
		if ignoreNotFound(err) != nil {
			return nil, err
		}
		isCommitted := image.Config != nil && image.Config.Labels[recordLabel] == renamed.summary.Labels[recordLabel]
		if !isCommitted && !isAdopted[renamed.ID] {
			addAdoption(renamed.record, renamed.summary.ID, renamed.summary)
		}
	}
	for containerID, saved := range stored {
		if !isAdopted[saved.ID] {
			addAdoption(saved, containerID, container.Summary{})
		}
	}
	return adoptions, nil
}

// inspectAdoption leaves the container to waitForExit if the engine is slow: it locks one whose mount blocks.
func (d *Driver) inspectAdoption(ctx context.Context, adopted *adoption) {
	ctx, cancel := context.WithTimeout(ctx, slowRequestTimeout)
	defer cancel()
	if adopted.hasNeverRun = d.hasNeverRun(ctx, adopted.task); adopted.hasNeverRun && adopted.failure == "" {
		return
	}
	seen, err := d.observeContainer(ctx, adopted.task)
	if err == nil {
		run, hasRun := d.readRun(adopted.task)
		if adopted.seen, adopted.isFinal = seen, !isRunning(seen.state) && !run.IsLocked && !d.mayHaveProcesses(adopted.task); adopted.isFinal {
			adopted.seen = d.applyRun(adopted.task, seen)
			adopted.hasNeverRun = adopted.hasNeverRun || !hasRun && isUnstarted(adopted.summary, seen.state)
		}
		return
	}
	if adopted.summary.State == container.StateRunning {
		adopted.seen.state = &container.State{Running: true}
		// Any process of the container leads to its network namespace.
		if pids, _ := d.listProcesses(adopted.task); len(pids) > 0 {
			adopted.pid = slices.Min(pids)
		}
	}
}

// isUnstarted reports whether the engine has never tried to start a container. state is nil if it has been removed since summary.
func isUnstarted(summary container.Summary, state *container.State) bool {
	if state == nil {
		return summary.State == container.StateCreated
	}
	return state.Status == container.StateCreated && state.Error == ""
}
