package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/docker/go-units"
	"github.com/samber/lo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/tasklog"
)

// TaskStats is the resource use of a running task, as its worker states it.
type TaskStats struct {
	Task *api.TaskInfo
	// Usage is the newest sample. It is nil if Err is set.
	Usage *api.TaskUsage
	// CPUs is the mean number of busy CPUs since the previous sample. It is nil for the first sample of a task.
	CPUs *float64
	// Err says why the task has no sample.
	Err error
}

// FormatUsage returns the texts of the CPU, of the memory with its limit, and of the received and the transmitted bytes.
// 100% is one CPU, and a value that is unknown is empty.
func (s TaskStats) FormatUsage() (cpu, memory, traffic string) {
	if s.CPUs != nil {
		cpu = fmt.Sprintf("%.2f%%", 100**s.CPUs)
	}
	if s.Usage != nil {
		memory = units.BytesSize(float64(s.Usage.MemoryBytes)) + " / " + units.BytesSize(float64(s.Usage.MemoryLimitBytes))
		if s.Usage.ReceivedBytes != nil {
			traffic = units.HumanSize(float64(s.Usage.GetReceivedBytes())) + " / " + units.HumanSize(float64(s.Usage.GetTransmittedBytes()))
		}
	}
	return cpu, memory, traffic
}

var errNoSample = errors.New("the worker has no sample: the task may have ended, the engine may be slow, or the agent may need an upgrade")

// WatchStats yields the resource use of the running tasks of service, by slot, with a pause of 2 s between samples.
// It needs the right to read logs, and the managers that relay the samples can neither read nor forge them. The first
// value follows the second sample, so that it has TaskStats.CPUs. After the first sample, it outlasts an outage of the
// managers. It ends after an error, including that of ctx.
func (c *Client) WatchStats(ctx context.Context, service string) iter.Seq2[[]TaskStats, error] {
	return func(yield func([]TaskStats, error) bool) {
		access, err := newLogAccess(c, service)
		reader := &statsReader{logAccess: access}
		for hasSample := false; err == nil; hasSample = true {
			var stats []TaskStats
			switch stats, err = reader.readStats(ctx); {
			case hasSample && ctx.Err() == nil && isOutage(err):
				err = nil
			case err == nil && (hasSample || len(reader.samples) == 0) && !yield(stats, nil):
				return
			}
			if err == nil {
				err = wait.Sleep(ctx, statsInterval)
			}
		}
		yield(nil, err)
	}
}

// statsReader holds the workers and the samples of the last call of readStats.
type statsReader struct {
	*logAccess
	workers map[string]*loggedWorker
	samples map[uint64]*api.TaskUsage
}

func (r *statsReader) readStats(ctx context.Context) ([]TaskStats, error) {
	if err := r.renewGrant(ctx); err != nil {
		return nil, err
	}
	result, _, err := r.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: r.service})
	if err != nil {
		return nil, err
	}
	var stats []TaskStats
	for _, task := range result.Tasks {
		if task.State == api.TaskState_TASK_STATE_STARTING || task.State == api.TaskState_TASK_STATE_RUNNING {
			stats = append(stats, TaskStats{Task: task})
		}
	}
	slices.SortFunc(stats, func(a, b TaskStats) int {
		return cmp.Or(cmp.Compare(a.Task.Slot, b.Task.Slot), cmp.Compare(a.Task.Worker, b.Task.Worker), cmp.Compare(a.Task.Id, b.Task.Id))
	})
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentStatsWorkers)
	workers := map[string]*loggedWorker{}
	for name, tasks := range lo.GroupBy(lo.ToSlicePtr(stats), func(task *TaskStats) string { return task.Task.Worker }) {
		worker := cmp.Or(r.workers[name], &loggedWorker{name: name, limiter: rate.NewLimiter(logRequestsPerSecond, 1)})
		workers[name] = worker
		requests.Go(func() error {
			r.sampleWorker(ctx, worker, tasks)
			return ctx.Err()
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	r.workers, r.samples = workers, map[uint64]*api.TaskUsage{}
	for _, task := range stats {
		if task.Usage != nil {
			r.samples[task.Task.Id] = task.Usage
		}
	}
	return stats, nil
}

// sampleWorker completes tasks, which the certified state has on worker. The worker's word on any other task is ignored.
func (r *statsReader) sampleWorker(ctx context.Context, worker *loggedWorker, tasks []*TaskStats) {
	reply, err := r.requestChunks(ctx, worker, tasklog.EncodeUsageRequest(r.grant))
	if text := reply.GetUsageError(); text != "" {
		err = errors.New("the worker says " + link.QuoteRemoteText(text))
	}
	samples := lo.KeyBy(reply.GetUsage(), (*api.TaskUsage).GetTaskId)
	for _, task := range tasks {
		current, previous := samples[task.Task.Id], r.samples[task.Task.Id]
		if task.Usage = current; current == nil {
			task.Err = cmp.Or(err, errNoSample)
		} else if elapsed := time.Duration(current.SampledAtNs - previous.GetSampledAtNs()); previous != nil && elapsed > 0 && current.CpuTimeNs >= previous.CpuTimeNs {
			task.CPUs = new(float64(current.CpuTimeNs-previous.CpuTimeNs) / float64(elapsed))
		}
	}
}
