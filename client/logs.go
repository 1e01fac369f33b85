package client

import (
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/tasklog"
)

// LogOptions selects the output that ReadLogs returns.
type LogOptions struct {
	// Follow keeps polling for new output and new tasks.
	Follow bool
	// TailLines limits the earlier output of each task to its last lines. 0 selects all, and a negative value none.
	TailLines int
	// TaskID, if not 0, selects one task.
	TaskID uint64
}

// LogLine is a line of a task's stdout or stderr, or a notice that output is missing.
type LogLine struct {
	TaskID  uint64
	Service string
	Slot    uint32
	Worker  string
	// Time is when the engine received the line. It is zero for a stand-in.
	Time time.Time
	// Text has no terminator. It is whatever the task wrote, control characters included.
	Text string
	// Err, if set, replaces Text and says why some of the task's output is missing.
	Err error
}

var errLogGap = errors.New("the worker discarded some output before it was read")

// ReadLogs calls handle, one call at a time, with the output of the tasks of service. The lines of one task are in
// order, and those of several containers are merged by time. The managers that relay them can neither
// read nor forge them. ReadLogs ends when handle returns an error, when ctx ends or, without options.Follow, at
// the end of the output.
func (c *Client) ReadLogs(ctx context.Context, service string, options LogOptions, handle func(LogLine) error) error {
	readerKey, err := secret.GenerateSealingKey()
	if err != nil {
		return err
	}
	reader := &logReader{
		client: c, service: service, options: options, handle: handle, key: readerKey,
		workers: map[string]*loggedWorker{}, tasks: map[uint64]*loggedTask{}, unlisted: map[uint64]*loggedTask{},
	}
	poller := rate.NewLimiter(rate.Every(logPollInterval), 1)
	for isFirst := true; ; isFirst = false {
		if err := waitForLimiter(ctx, poller); err != nil {
			return err
		}
		err := reader.renewGrant(ctx)
		if err == nil && time.Since(reader.listedAt) >= logTaskListInterval {
			err = reader.listTasks(ctx, isFirst)
		}
		if !isFirst && (IsTransient(err) || (errors.Is(err, ErrUnknown) && !errors.Is(err, ErrClosed))) {
			// Following outlasts an outage of the managers.
			continue
		}
		if err == nil {
			err = reader.readOutput(ctx)
		}
		if err != nil || !options.Follow {
			return err
		}
	}
}

// waitForLimiter differs from rate.Limiter.Wait in that it fails only once ctx has ended.
func waitForLimiter(ctx context.Context, limiter *rate.Limiter) error {
	select {
	case <-ctx.Done():
	case <-time.After(limiter.Reserve().Delay()):
	}
	return ctx.Err()
}

// logReader is the state of one call of ReadLogs.
type logReader struct {
	client  *Client
	service string
	options LogOptions
	key     hpke.PrivateKey

	grant      *api.Receipt
	grantEpoch uint64
	grantedAt  time.Time
	listedAt   time.Time
	tasks      map[uint64]*loggedTask
	workers    map[string]*loggedWorker
	// unlisted holds the tasks that have left tasks, or nil for one that is done. The list omits stopped tasks while their
	// worker is down, so they can return.
	unlisted map[uint64]*loggedTask
	// lastEventNumber is the newest event that listEndedTasks has covered.
	lastEventNumber uint64
	// relayIndex is the manager that last relayed a valid reply.
	relayIndex atomic.Int32
	handle     func(LogLine) error
}

// loggedWorker is used by one goroutine at a time.
type loggedWorker struct {
	name    string
	limiter *rate.Limiter
	// spec is certified. It is nil until the first request, and after a failed one.
	spec *api.WorkerSpec
}

type loggedTask struct {
	info  *api.TaskInfo
	lines *tasklog.LineReader
	// lineTime is the timestamp of a container's last line, which the further parts of a split line share.
	lineTime time.Time
	// hasEnded is set once the task can write no more, and isDone once all that it wrote has been read.
	hasEnded, isDone bool
	// hasFailed is set after a reported failure, so that a lasting one is reported once.
	hasFailed bool

	// queue holds the lines that wait for older ones of other tasks, and queuedBytes their total length.
	queue       []queuedLine
	queuedBytes int
	// newestTime is the highest lineTime so far. The engine may store stdout and stderr slightly out of order.
	newestTime time.Time
	// budgetBytes is how much more the current poll may request. It is 0 once the poll has reached the end.
	budgetBytes int
	// pendingDeadline ends the current poll's wait for a worker that is still collecting the output.
	pendingDeadline time.Time
}

// renewGrant gets a grant if there is none of the current epoch that is far from its expiry.
func (r *logReader) renewGrant(ctx context.Context) error {
	epoch := r.client.Trust().Current().Epoch()
	if r.grant != nil && r.grantEpoch == epoch && time.Since(r.grantedAt) < logGrantRenewalInterval {
		return nil
	}
	request := &api.GrantLogAccess{Service: r.service, ReaderKey: r.key.PublicKey().Bytes()}
	for range maxAttempts {
		outcome := r.client.Execute(ctx, &api.Operation{Kind: &api.Operation_GrantLogAccess{GrantLogAccess: request}})
		// An outcome that was resolved by a read has no receipt to show to a worker.
		if outcome.Err != nil || outcome.Receipt != nil {
			r.grant, r.grantEpoch, r.grantedAt = outcome.Receipt, epoch, time.Now()
			return outcome.Err
		}
	}
	return fmt.Errorf("no receipt for the log grant in %d attempts", maxAttempts)
}

var endedTaskStates = []api.TaskState{
	api.TaskState_TASK_STATE_COMPLETE, api.TaskState_TASK_STATE_FAILED, api.TaskState_TASK_STATE_SHUTDOWN,
}

// readWorkers requests one chunk for each task whose queue is short.
func (r *logReader) readWorkers(ctx context.Context, tasks []*loggedTask) error {
	tasksByWorker := map[string][]*loggedTask{}
	for _, task := range tasks {
		if task.budgetBytes > 0 && task.queuedBytes < maxQueuedLogBytes {
			tasksByWorker[task.info.Worker] = append(tasksByWorker[task.info.Worker], task)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLogWorkers)
	for name, tasks := range tasksByWorker {
		if r.workers[name] == nil {
			r.workers[name] = &loggedWorker{name: name, limiter: rate.NewLimiter(logRequestsPerSecond, 1)}
		}
		worker := r.workers[name]
		group.Go(func() error {
			for batch := range slices.Chunk(tasks, tasklog.MaxCursors) {
				if err := r.readTasks(ctx, worker, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// readTasks sends one request, and queues the lines of its reply.
func (r *logReader) readTasks(ctx context.Context, worker *loggedWorker, tasks []*loggedTask) error {
	if err := waitForLimiter(ctx, worker.limiter); err != nil {
		return err
	}
	chunks, requestError := r.requestChunks(ctx, worker, tasks)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for index, task := range tasks {
		if task.pendingDeadline.IsZero() {
			task.pendingDeadline = time.Now().Add(logPendingTimeout)
		}
		switch {
		case requestError != nil:
			task.reportFailure(requestError)
		case chunks[index].IsPending && time.Now().Before(task.pendingDeadline):
		case chunks[index].Error != "":
			task.reportFailure(errors.New("the worker says " + link.QuoteRemoteText(chunks[index].Error)))
		default:
			task.budgetBytes = max(0, task.budgetBytes-tasklog.MaxReplyDataBytes/len(tasks))
			// The worker's driver determines the format. The record of a stopped task has no runtime.
			task.addChunk(chunks[index], worker.spec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER)
		}
	}
	return nil
}

func (t *loggedTask) addChunk(chunk *api.LogChunk, hasTimestamps bool) {
	lines, hasGap, atEnd := t.lines.AddChunk(chunk)
	t.hasFailed, t.isDone, t.pendingDeadline = false, atEnd && t.hasEnded, time.Time{}
	if t.isDone {
		lines = append(lines, t.lines.Flush()...)
	}
	if atEnd {
		t.budgetBytes = 0
	}
	if hasGap {
		t.enqueueLine("", errLogGap)
	}
	for _, text := range lines {
		if hasTimestamps {
			prefix, rest, _ := strings.Cut(text, " ")
			if timestamp, err := time.Parse(time.RFC3339Nano, prefix); err == nil {
				t.lineTime, text = timestamp, rest
			}
		}
		t.enqueueLine(text, nil)
	}
}

func (t *loggedTask) reportFailure(cause error) {
	if !t.hasFailed {
		t.enqueueLine("", cause)
	}
	t.hasFailed, t.budgetBytes = true, 0
}

// requestChunks tries each manager as the relay until one returns the worker's reply.
func (r *logReader) requestChunks(ctx context.Context, worker *loggedWorker, tasks []*loggedTask) ([]*api.LogChunk, error) {
	workerKey, err := r.getWorkerKey(ctx, worker)
	if err != nil {
		return nil, err
	}
	var cursors []*api.LogCursor
	for _, task := range tasks {
		cursors = append(cursors, &api.LogCursor{TaskId: task.info.Id, Offset: task.lines.GetOffset()})
	}
	request, firstIndex := tasklog.EncodeRequest(r.grant, cursors), int(r.relayIndex.Load())
	failure := fmt.Errorf("no manager relayed a reply of worker %q", worker.name)
	for attempt := range certificate.ManagerCount {
		index := (firstIndex + attempt) % certificate.ManagerCount
		relayCtx, cancel := context.WithTimeout(ctx, logRelayTimeout)
		reply, err := r.client.Relay(relayCtx, index, worker.name, request)
		cancel()
		var chunks []*api.LogChunk
		if err == nil {
			chunks, err = tasklog.OpenReply(reply, request, r.client.Trust().ClusterID(), workerKey, r.key)
		}
		if err == nil {
			r.relayIndex.Store(int32(index))
			return chunks, nil
		}
		failure = fmt.Errorf("%w; %w", failure, err)
	}
	// The name may have passed to a worker with another key.
	worker.spec = nil
	return nil, failure
}

func (r *logReader) getWorkerKey(ctx context.Context, worker *loggedWorker) (certificate.PublicKey, error) {
	if worker.spec == nil {
		result, _, err := r.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Worker: worker.name})
		if err != nil {
			return certificate.PublicKey{}, fmt.Errorf("read the key of worker %q: %w", worker.name, err)
		}
		if len(result.Workers) != 1 {
			return certificate.PublicKey{}, fmt.Errorf("worker %q has been removed", worker.name)
		}
		worker.spec = result.Workers[0].GetSpec()
	}
	return certificate.ParsePublicKey(worker.spec.GetKey())
}
