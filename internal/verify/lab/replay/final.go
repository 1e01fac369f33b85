package replay

import (
	"context"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
)

// readWithRetries reads everything of kind.
func (r *replay) readWithRetries(ctx context.Context, kind api.QueryKind) (result *api.QueryResult, height uint64, err error) {
	err = retryUntil(ctx, stallTimeout, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		result, height, err = r.admin.Read(ctx, &api.Query{Kind: kind})
		return err
	})
	return result, height, err
}

func (r *replay) readSummary(ctx context.Context) (*api.FleetSummary, error) {
	result, _, err := r.readWithRetries(ctx, api.QueryKind_QUERY_KIND_CLUSTER)
	if err != nil {
		return nil, err
	}
	summary := result.Cluster.GetFleet()
	if summary == nil {
		summary = &api.FleetSummary{}
	}
	return summary, nil
}

// waitUntilSettled waits until every task that fits runs, and every stopped task has exited.
// Unless isSetup is set, it also gives workers that are down time to return.
func (r *replay) waitUntilSettled(ctx context.Context, isSetup bool) error {
	start := time.Now()
	checkedAt, busyAt := start, start
	var previous *api.QueryResult
	for {
		summary, err := r.readSummary(ctx)
		if err != nil {
			return err
		}
		if summary.UnfinishedWork > 0 || summary.StartingTasks > 0 || summary.StoppingTasks > 0 && summary.DownWorkers == 0 {
			busyAt = time.Now()
		} else if summary.DownWorkers == 0 || isSetup || time.Since(busyAt) > downWorkerTimeout {
			return nil
		}
		if time.Since(checkedAt) > stallTimeout/2 {
			// The summary of a rolling update can be constant, but the services show its progress.
			services, _, err := r.readWithRetries(ctx, api.QueryKind_QUERY_KIND_SERVICES)
			if err != nil {
				return err
			}
			isBusy := time.Since(busyAt) < time.Second
			if isBusy && services.EqualVT(previous) || time.Since(start) > settleTimeout {
				return fmt.Errorf("the cluster has not settled after %v: %v", time.Since(start).Round(time.Second), summary)
			}
			previous, checkedAt = services, time.Now()
		}
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// readFinalState reads the state in four queries. It starts again if a command commits between them.
func (r *replay) readFinalState(ctx context.Context) (final *history.Final, err error) {
	err = retryUntil(ctx, 2*stallTimeout, func(ctx context.Context) error {
		start := clock.Now()
		kinds := []api.QueryKind{
			api.QueryKind_QUERY_KIND_CLUSTER, api.QueryKind_QUERY_KIND_TASKS, api.QueryKind_QUERY_KIND_SERVICES,
			api.QueryKind_QUERY_KIND_WORKERS, api.QueryKind_QUERY_KIND_SECRETS, api.QueryKind_QUERY_KIND_CLUSTER,
		}
		results, heights := make([]*api.QueryResult, len(kinds)), make([]uint64, len(kinds))
		for i, kind := range kinds {
			var err error
			if results[i], heights[i], err = r.readWithRetries(ctx, kind); err != nil {
				return err
			}
		}
		if before, after := results[0].Cluster.GetCommandCount(), results[5].Cluster.GetCommandCount(); before != after {
			return fmt.Errorf("the command count rose from %d to %d during the reads", before, after)
		}
		final = r.summarizeState(results[1].Tasks, results[2].Services, results[3].Workers, results[4].Secrets)
		final.Height, final.Latency = heights[1], clock.Now()-start
		return nil
	})
	return final, err
}

func (r *replay) summarizeState(tasks []*api.TaskInfo, services []*api.ServiceInfo, workers []*api.WorkerInfo, secrets []*api.SecretInfo) *history.Final {
	final := &history.Final{PendingTasks: map[string]uint32{}, OutdatedTasks: map[string]int{}}
	indexes := r.Plan.Fleet.IndexWorkers()
	images := map[string]string{}
	for _, service := range services {
		images[service.Spec.GetName()] = service.Spec.GetTask().GetImage()
		final.Services = append(final.Services, summarizeService(service))
		if service.PendingTasks > 0 {
			final.PendingTasks[service.Spec.GetName()] = service.PendingTasks
		}
	}
	for _, task := range tasks {
		if !task.Assigned {
			continue
		}
		final.Tasks = append(final.Tasks, history.Task{ID: task.Id, Service: task.Service, Worker: indexes.Find(task.Worker)})
		if task.Image != images[task.Service] {
			final.OutdatedTasks[task.Service]++
		}
	}
	for _, worker := range workers {
		index := indexes.Find(worker.Spec.GetName())
		if worker.Availability == api.Availability_AVAILABILITY_DRAIN {
			final.DrainedWorkers = append(final.DrainedWorkers, index)
		}
		if worker.Down {
			final.DownWorkers = append(final.DownWorkers, index)
		}
	}
	for _, secret := range secrets {
		final.Secrets = append(final.Secrets, secret.Name)
	}
	return final
}
