package progress

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// workerWatch is one watch of all the workers of a drain, which their observers share.
type workerWatch struct {
	start   func()
	changed wait.Broadcast

	mutex  sync.Mutex
	latest workerSnapshot
}

// workerSnapshot is one result of a workerWatch.
type workerSnapshot struct {
	// version counts the results, from 1.
	version uint64
	byName  map[string]*api.WorkerInfo
	err     error
}

// newWorkerWatch returns a watch of names that lasts from the first call of waitForSnapshot until ctx ends.
func newWorkerWatch(ctx context.Context, conn *app.Connection, names []string) *workerWatch {
	w := &workerWatch{}
	w.start = sync.OnceFunc(func() {
		go func() {
			for update := range conn.Client.Watch(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Workers: names}, getWatchHeight(conn)) {
				next := workerSnapshot{byName: map[string]*api.WorkerInfo{}, err: update.Err}
				for _, node := range update.Result.GetWorkers() {
					next.byName[output.GetNodeName(node)] = node
				}
				w.mutex.Lock()
				next.version = w.latest.version + 1
				w.latest = next
				w.mutex.Unlock()
				w.changed.Notify()
			}
		}()
	})
	return w
}

// waitForSnapshot returns the first result after version, or that of version again after maxObservationInterval.
func (w *workerWatch) waitForSnapshot(ctx context.Context, version uint64) (latest workerSnapshot) {
	w.start()
	waitCtx, cancel := ctx, func() {}
	if version > 0 {
		waitCtx, cancel = context.WithTimeout(ctx, maxObservationInterval)
	}
	defer cancel()
	isNewer := func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		latest = w.latest
		return latest.version > version
	}
	if w.changed.WaitUntil(waitCtx, isNewer); !isNewer() && ctx.Err() != nil {
		latest.err = ctx.Err()
	}
	return latest
}

// ObserveDrains returns the constructor of the observers of names. Their shared watch ends with ctx.
func ObserveDrains(ctx context.Context, conn *app.Connection, names []string) ObserverConstructor {
	return newWorkerWatch(ctx, conn, names).observeDrain
}

// observeDrain follows the drain of the worker with name, which is one of those of w.
func (w *workerWatch) observeDrain(conn *app.Connection, name string) Observer {
	var snapshot workerSnapshot
	var highestCount uint32
	var advancedAt time.Time
	previousRemaining := uint64(math.MaxUint64)
	return func(ctx context.Context) (observation, error) {
		snapshot = w.waitForSnapshot(ctx, snapshot.version)
		node, found := snapshot.byName[name]
		switch {
		case snapshot.err != nil:
			return observation{}, snapshot.err
		case !found:
			_, err := app.GetOnlyItem([]*api.WorkerInfo{}, "worker", name)
			return observation{}, err
		case node.StoppingTaskCount == nil:
			return observation{}, errors.New("waiting for a drain needs feature level 2")
		}
		if node.Down && node.PinnedTaskCount > 0 {
			return observation{}, fmt.Errorf("%s is down, and %d tasks wait for it because of their volumes; "+
				"`quorate node ps %s` says how to release them", name, node.PinnedTaskCount, name)
		}
		liveCount, lostCount := node.TaskCount+node.GetStoppingTaskCount(), uint32(0)
		if node.Down {
			liveCount, lostCount = 0, liveCount
		}
		current := describeRemainingTasks(name, liveCount, lostCount, &highestCount)
		if current.remaining < previousRemaining {
			advancedAt = time.Now()
		}
		if previousRemaining = current.remaining; current.done {
			return current, checkDraining(node)
		}
		if time.Since(advancedAt) >= maxObservationInterval {
			current.cause = node.Message
		}
		if err := checkDraining(node); err != nil || time.Since(advancedAt) < drainStallDelay {
			return current, err
		}
		result, err := conn.Read(ctx, app.NewWorkerTasksQuery(name))
		if err != nil {
			return observation{}, err
		}
		return explainStalledDrain(ctx, conn, current, node, result.Tasks)
	}
}

func checkDraining(node *api.WorkerInfo) error {
	if node.Availability != api.Availability_AVAILABILITY_DRAIN {
		return errors.New("another command has ended the drain of " + output.GetNodeName(node))
	}
	return nil
}

// explainStalledDrain adds to current why tasks are still on node.
func explainStalledDrain(
	ctx context.Context, conn *app.Connection, current observation, node *api.WorkerInfo, tasks []*api.TaskInfo,
) (_ observation, err error) {
	current.cause = node.Message
	if node.PinnedTaskCount > 0 {
		// A task that stays because of its volumes has a message, and the global tasks stay for its sake.
		tasks = slices.DeleteFunc(tasks, func(task *api.TaskInfo) bool {
			return task.Assigned && (task.Message != "" || task.Slot == 0)
		})
	}
	if current.hasDeadline, err = hasFinishingJob(ctx, conn, tasks); current.hasDeadline || err != nil {
		return current, err
	}
	current.isBlocked, err = areReplacementsPending(ctx, conn, tasks)
	return current, err
}

// hasFinishingJob reports whether one of tasks, on a draining worker, is a job that may run until its drain timeout.
func hasFinishingJob(ctx context.Context, conn *app.Connection, tasks []*api.TaskInfo) (bool, error) {
	isChecked := map[string]bool{}
	for _, task := range tasks {
		if !task.Assigned || isChecked[task.Service] {
			continue
		}
		isChecked[task.Service] = true
		service, err := conn.GetService(ctx, task.Service)
		if err != nil && client.GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
			return false, err
		}
		if service.GetSpec().GetJob() {
			cluster, err := conn.GetCluster(ctx)
			return cluster.GetFeatureLevel() >= 5, err
		}
	}
	return false, nil
}

// areReplacementsPending reports whether each of tasks belongs to a service with replicas that fit on no worker, and preempt nothing.
func areReplacementsPending(ctx context.Context, conn *app.Connection, tasks []*api.TaskInfo) (bool, error) {
	isPending := map[string]bool{}
	for _, task := range tasks {
		if !task.Assigned {
			return false, nil
		}
		if isPending[task.Service] {
			continue
		}
		service, err := conn.GetService(ctx, task.Service)
		if client.GetResultCode(err) == api.ResultCode_RESULT_CODE_NOT_FOUND {
			return false, nil
		}
		if service.GetPendingTasks() == 0 || service.GetAwaitsPreemption() || service.GetAwaitsStatus() {
			return false, err
		}
		isPending[task.Service] = true
	}
	return true, nil
}
