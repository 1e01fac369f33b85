package replay

import (
	"context"
	"fmt"
	"slices"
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

// readFinalState reads the tasks between two reads of all that commands set, and starts again if those differ. The count of
// commands cannot show that the state is constant, because a faulty manager's colluding client keeps sending rejected ones.
func (r *replay) readFinalState(ctx context.Context) (final *history.Final, err error) {
	err = retryUntil(ctx, 2*stallTimeout, func(ctx context.Context) error {
		start := clock.Now()
		before, err := r.readSettings(ctx)
		if err != nil {
			return err
		}
		result, height, err := r.readWithRetries(ctx, api.QueryKind_QUERY_KIND_TASKS)
		if err != nil {
			return err
		}
		if final, err = r.readSettings(ctx); err != nil {
			return err
		}
		if !slices.Equal(before.Services, final.Services) || !slices.Equal(before.Secrets, final.Secrets) || !slices.Equal(before.DrainedWorkers, final.DrainedWorkers) {
			return fmt.Errorf("the services, secrets or drained workers changed during the read of the tasks at height %d", height)
		}
		r.addTasks(final, result.Tasks)
		final.Height, final.Latency = height, clock.Now()-start
		return nil
	})
	return final, err
}

// readSettings returns the state without its tasks.
func (r *replay) readSettings(ctx context.Context) (*history.Final, error) {
	var results []*api.QueryResult
	for _, kind := range []api.QueryKind{api.QueryKind_QUERY_KIND_SERVICES, api.QueryKind_QUERY_KIND_WORKERS, api.QueryKind_QUERY_KIND_SECRETS} {
		result, _, err := r.readWithRetries(ctx, kind)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	final, indexes := &history.Final{PendingTasks: map[string]uint32{}, OutdatedTasks: map[string]int{}}, r.Plan.Fleet.IndexWorkers()
	for _, service := range results[0].Services {
		final.Services = append(final.Services, summarizeService(service))
		if service.PendingTasks > 0 {
			final.PendingTasks[service.Spec.GetName()] = service.PendingTasks
		}
	}
	for _, worker := range results[1].Workers {
		index := indexes.Find(worker.Spec.GetName())
		if worker.Availability == api.Availability_AVAILABILITY_DRAIN {
			final.DrainedWorkers = append(final.DrainedWorkers, index)
		}
		if worker.Down {
			final.DownWorkers = append(final.DownWorkers, index)
		}
	}
	for _, secret := range results[2].Secrets {
		final.Secrets = append(final.Secrets, secret.Name)
	}
	return final, nil
}

func (r *replay) addTasks(final *history.Final, tasks []*api.TaskInfo) {
	indexes, images := r.Plan.Fleet.IndexWorkers(), map[string]string{}
	for _, service := range final.Services {
		images[service.Name] = service.Image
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
}
