package docker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/overlay"
)

var _ driver.UsageReader = (*Driver)(nil)

// ReadUsage implements driver.UsageReader.
func (d *Driver) ReadUsage(ctx context.Context, service string) ([]driver.TaskUsage, error) {
	var tasks []driver.TaskUsage
	var containerIDs []string
	d.mutex.Lock()
	for _, t := range d.tasks {
		if t.status.Started && !t.status.Exited && (service == "" || t.Service == service) {
			tasks, containerIDs = append(tasks, driver.TaskUsage{Identity: t.getIdentity()}), append(containerIDs, t.containerID)
		}
	}
	d.mutex.Unlock()
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentSamples)
	for index := range tasks {
		requests.Go(func() (err error) {
			tasks[index].Sample, err = d.sampleContainer(ctx, containerIDs[index])
			return err
		})
	}
	err := requests.Wait()
	tasks = slices.DeleteFunc(tasks, func(task driver.TaskUsage) bool { return task.Sample == nil })
	// The engine's statistics cover only the interfaces that it has created.
	var counters map[uint64]overlay.Traffic
	var trafficErr error
	if d.router != nil {
		counters, trafficErr = d.router.ReadTraffic()
	}
	for _, task := range tasks {
		task.Sample.TaskId = task.ID
		if traffic, found := counters[task.ID]; found {
			task.Sample.ReceivedBytes, task.Sample.TransmittedBytes = &traffic.ReceivedBytes, &traffic.TransmittedBytes
		}
	}
	return tasks, cmp.Or(err, trafficErr)
}

// sampleContainer returns nil for a container that no longer runs.
func (d *Driver) sampleContainer(ctx context.Context, containerID string) (*api.TaskUsage, error) {
	response, err := d.getEngine().ContainerStats(ctx, containerID, client.ContainerStatsOptions{})
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	defer response.Body.Close()
	var stats container.StatsResponse
	if err := json.NewDecoder(response.Body).Decode(&stats); err != nil {
		return nil, fmt.Errorf("decode the statistics of container %s: %w", containerID, err)
	}
	return convertStats(&stats), nil
}

func convertStats(stats *container.StatsResponse) *api.TaskUsage {
	if stats.Read.IsZero() {
		return nil
	}
	memory := stats.MemoryStats
	// Version 1 of control groups has both keys, and only the first includes the nested groups.
	inactiveBytes := cmp.Or(memory.Stats["total_inactive_file"], memory.Stats["inactive_file"])
	usage := &api.TaskUsage{
		SampledAtNs: stats.Read.UnixNano(), CpuTimeNs: stats.CPUStats.CPUUsage.TotalUsage, ProcessCount: stats.PidsStats.Current,
		MemoryBytes: memory.Usage - min(inactiveBytes, memory.Usage), MemoryLimitBytes: memory.Limit,
	}
	for _, traffic := range stats.Networks {
		usage.ReceivedBytes, usage.TransmittedBytes = new(usage.GetReceivedBytes()+traffic.RxBytes), new(usage.GetTransmittedBytes()+traffic.TxBytes)
	}
	return usage
}
