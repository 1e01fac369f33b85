package client

import (
	"cmp"
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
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
// order. The managers that relay them can neither read nor forge them. ReadLogs ends when handle returns an error,
// when ctx ends or, without options.Follow, at the end of the output.
func (c *Client) ReadLogs(ctx context.Context, service string, options LogOptions, handle func(LogLine) error) error {
	readerKey, err := secret.GenerateSealingKey()
	if err != nil {
		return err
	}
	reader := &logReader{client: c, service: service, options: options, handle: handle, key: readerKey}
	poller := rate.NewLimiter(rate.Every(logPollInterval), 1)
	for isFirst := true; ; isFirst = false {
		if err := waitForLimiter(ctx, poller); err != nil {
			return err
		}
		err := reader.renewGrant(ctx)
		if err == nil && time.Since(reader.listedAt) >= logTaskListInterval {
			err = reader.listTasks(ctx, isFirst)
		}
		if !isFirst && !errors.Is(err, ErrClosed) && (errors.Is(err, ErrRefused) || errors.Is(err, ErrUnknown)) {
			// Following outlasts an outage of the managers.
			continue
		}
		if err == nil {
			err = reader.readWorkers(ctx)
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
	// workerKeys maps a worker's name to its certified certificate.PublicKey.
	workerKeys sync.Map
	// relayIndex is the manager that last relayed a valid reply.
	relayIndex atomic.Int32

	handleMutex sync.Mutex
	handle      func(LogLine) error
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

// listTasks updates r.tasks from the certified state. A task that has left the list is kept for one last read.
func (r *logReader) listTasks(ctx context.Context, isFirst bool) error {
	result, _, err := r.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: r.service, IncludeStoppedTasks: true})
	if err != nil {
		return err
	}
	previous := r.tasks
	r.tasks, r.listedAt = map[uint64]*loggedTask{}, time.Now()
	for id, task := range previous {
		if !task.isDone && !task.hasFailed {
			task.hasEnded, r.tasks[id] = true, task
		}
	}
	for _, info := range result.Tasks {
		if info.Id == 0 || info.Worker == "" || r.options.TaskID != 0 && info.Id != r.options.TaskID {
			continue
		}
		task := cmp.Or(previous[info.Id], &loggedTask{info: info, lines: tasklog.NewLineReader()})
		if isFirst && r.options.TailLines != 0 {
			task.lines = tasklog.NewTailReader(max(0, r.options.TailLines))
		}
		task.hasEnded = !r.options.Follow || slices.Contains(endedTaskStates, info.State)
		r.tasks[info.Id] = task
	}
	if isFirst && r.options.TaskID != 0 && len(r.tasks) == 0 {
		message := fmt.Sprintf("service %q has no task %d", r.service, r.options.TaskID)
		return &RejectedError{Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: message}
	}
	return nil
}

var endedTaskStates = []api.TaskState{
	api.TaskState_TASK_STATE_COMPLETE, api.TaskState_TASK_STATE_FAILED, api.TaskState_TASK_STATE_SHUTDOWN,
}

func (r *logReader) readWorkers(ctx context.Context) error {
	tasksByWorker := map[string][]*loggedTask{}
	for _, id := range slices.Sorted(maps.Keys(r.tasks)) {
		if task := r.tasks[id]; !task.isDone {
			tasksByWorker[task.info.Worker] = append(tasksByWorker[task.info.Worker], task)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLogWorkers)
	for worker, tasks := range tasksByWorker {
		group.Go(func() error {
			limiter := rate.NewLimiter(logRequestsPerSecond, 1)
			for batch := range slices.Chunk(tasks, tasklog.MaxCursors) {
				if err := r.readTasks(ctx, worker, batch, limiter); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// readTasks reads to the current end of each task's output. The number of requests is bounded, because a task may
// write faster than it is read.
func (r *logReader) readTasks(ctx context.Context, worker string, tasks []*loggedTask, limiter *rate.Limiter) error {
	pendingDeadline := time.Now().Add(logPendingTimeout)
	for remaining := len(tasks) * 2 * tasklog.MaxBacklogBytes / tasklog.MaxReplyDataBytes; remaining > 0 && len(tasks) > 0; remaining-- {
		if err := waitForLimiter(ctx, limiter); err != nil {
			return err
		}
		chunks, requestError := r.requestChunks(ctx, worker, tasks)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		retriesPending := slices.ContainsFunc(chunks, (*api.LogChunk).GetIsPending) && time.Now().Before(pendingDeadline)
		if retriesPending {
			remaining++
		}
		var unfinished []*loggedTask
		for index, task := range tasks {
			var err error
			var atEnd bool
			switch {
			case requestError != nil:
				atEnd, err = true, r.reportFailure(task, requestError)
			case chunks[index].IsPending && retriesPending:
			case chunks[index].Error != "":
				atEnd, err = true, r.reportFailure(task, errors.New("the worker says "+link.QuoteRemoteText(chunks[index].Error)))
			default:
				atEnd, err = r.addChunk(task, chunks[index])
			}
			if err != nil {
				return err
			}
			if !atEnd {
				unfinished = append(unfinished, task)
			}
		}
		tasks = unfinished
	}
	return nil
}

func (r *logReader) addChunk(task *loggedTask, chunk *api.LogChunk) (atEnd bool, err error) {
	task.hasFailed = false
	lines, hasGap, atEnd := task.lines.AddChunk(chunk)
	if task.isDone = atEnd && task.hasEnded; task.isDone {
		lines = append(lines, task.lines.Flush()...)
	}
	if hasGap {
		err = r.emitLine(task, "", errLogGap)
	}
	for _, line := range lines {
		if err == nil {
			err = r.emitLine(task, line, nil)
		}
	}
	return atEnd, err
}

func (r *logReader) reportFailure(task *loggedTask, cause error) error {
	if task.hasFailed {
		return nil
	}
	task.hasFailed = true
	return r.emitLine(task, "", cause)
}

func (r *logReader) emitLine(task *loggedTask, text string, cause error) error {
	r.handleMutex.Lock()
	defer r.handleMutex.Unlock()
	info := task.info
	if prefix, rest, _ := strings.Cut(text, " "); info.Runtime == api.Runtime_RUNTIME_CONTAINER {
		if timestamp, err := time.Parse(time.RFC3339Nano, prefix); err == nil {
			task.lineTime, text = timestamp, rest
		}
	}
	return r.handle(LogLine{TaskID: info.Id, Service: info.Service, Slot: info.Slot, Worker: info.Worker, Time: task.lineTime, Text: text, Err: cause})
}

// requestChunks tries each manager as the relay until one returns the worker's reply.
func (r *logReader) requestChunks(ctx context.Context, worker string, tasks []*loggedTask) ([]*api.LogChunk, error) {
	workerKey, err := r.getWorkerKey(ctx, worker)
	if err != nil {
		return nil, err
	}
	var cursors []*api.LogCursor
	for _, task := range tasks {
		cursors = append(cursors, &api.LogCursor{TaskId: task.info.Id, Offset: task.lines.GetOffset()})
	}
	request, firstIndex := tasklog.EncodeRequest(r.grant, cursors), int(r.relayIndex.Load())
	failure := fmt.Errorf("no manager relayed a reply of worker %q", worker)
	for attempt := range certificate.ManagerCount {
		index := (firstIndex + attempt) % certificate.ManagerCount
		relayCtx, cancel := context.WithTimeout(ctx, logRelayTimeout)
		reply, err := r.client.Relay(relayCtx, index, worker, request)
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
	r.workerKeys.Delete(worker)
	return nil, failure
}

func (r *logReader) getWorkerKey(ctx context.Context, worker string) (certificate.PublicKey, error) {
	if key, found := r.workerKeys.Load(worker); found {
		return key.(certificate.PublicKey), nil
	}
	result, _, err := r.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Worker: worker})
	if err != nil {
		return certificate.PublicKey{}, fmt.Errorf("read the key of worker %q: %w", worker, err)
	}
	if len(result.Workers) != 1 {
		return certificate.PublicKey{}, fmt.Errorf("worker %q has been removed", worker)
	}
	key, err := certificate.ParsePublicKey(result.Workers[0].GetSpec().GetKey())
	if err == nil {
		r.workerKeys.Store(worker, key)
	}
	return key, err
}
