package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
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
	// Time is when the engine received the line. It is zero for a simulated task.
	Time time.Time
	// Text has no terminator. It is whatever the task wrote, control characters included.
	Text string
	// Err, if set, replaces Text and says why some of the task's output is missing.
	Err error
	// GapEndTime, if not zero, is the time of the line after the missing output, all of which is older.
	GapEndTime time.Time
}

var errLogGap = errors.New("the worker discarded some output before it was read")

// ReadLogs calls handle, one call at a time, with the output of the tasks of service. The lines of one task are in
// order, and those of several containers are merged by time, except for those of a worker that would delay the others for too long.
// The managers that relay them can neither read nor forge them. ReadLogs ends when handle returns an error, when ctx ends or,
// without options.Follow, at the end of the output.
func (c *Client) ReadLogs(ctx context.Context, service string, options LogOptions, handle func(LogLine) error) error {
	access, err := newLogAccess(c, service)
	if err != nil {
		return err
	}
	reader := &logReader{
		logAccess: access, options: options, handle: handle,
		workers: map[string]*loggedWorker{}, tasks: map[uint64]*loggedTask{}, unlisted: map[uint64]*loggedTask{},
		replies: make(chan logReply, 2*maxConcurrentLogWorkers),
	}
	defer reader.requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poller := rate.NewLimiter(rate.Every(logPollInterval), 1)
	for isFirst := true; ; isFirst = false {
		if err := waitForLimiter(ctx, poller); err != nil {
			return err
		}
		err := reader.renewGrant(ctx)
		if err == nil && time.Since(reader.listedAt) >= logTaskListInterval {
			err = reader.listTasks(ctx, isFirst)
		}
		if !isFirst && isOutage(err) {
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
	*logAccess
	options LogOptions

	listedAt time.Time
	tasks    map[uint64]*loggedTask
	workers  map[string]*loggedWorker
	// unlisted holds the tasks that have left tasks, or nil for one that is done. The list omits stopped tasks while their
	// worker is down, so they can return.
	unlisted map[uint64]*loggedTask
	// lastEventNumber is the newest event that listEndedTasks has covered.
	lastEventNumber uint64
	// requests counts the goroutines of the requests in flight, each of which sends one value to replies.
	requests sync.WaitGroup
	replies  chan logReply
	handle   func(LogLine) error
}

// loggedWorker has at most one request in flight, whose goroutine alone uses limiter and spec.
type loggedWorker struct {
	name    string
	limiter *rate.Limiter
	// spec is certified. It is nil until the first request, and after a failed one.
	spec *api.WorkerSpec

	// tasks are those of the worker's current poll.
	tasks []*loggedTask
	// requestedAt is zero unless a request is in flight.
	requestedAt time.Time
	// mergeTimeout is how much longer the worker's requests may take before it is late. Other workers do not wait for a late one.
	mergeTimeout time.Duration
	isLate       bool
	// refundableTime is what the current call of readOutput has subtracted from mergeTimeout.
	refundableTime time.Duration
}

// logReply is the outcome of one request. It has an error, or a chunk for each task.
type logReply struct {
	worker   *loggedWorker
	tasks    []*loggedTask
	chunks   []*api.LogChunk
	err      error
	duration time.Duration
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
	// pendingTime is the total duration of the current poll's requests during which the worker was still collecting the output.
	pendingTime time.Duration
	// needsNextPoll is set if the task had not ended when the current poll began.
	needsNextPoll bool
}

var endedTaskStates = []api.TaskState{
	api.TaskState_TASK_STATE_COMPLETE, api.TaskState_TASK_STATE_FAILED, api.TaskState_TASK_STATE_SHUTDOWN,
}

// startRequest requests one chunk for each task of worker whose queue is short. It returns false if there is none.
func (r *logReader) startRequest(ctx context.Context, worker *loggedWorker) bool {
	reply := logReply{worker: worker}
	var cursors []*api.LogCursor
	for _, task := range worker.tasks {
		if task.budgetBytes > 0 && task.queuedBytes < maxQueuedLogBytes && len(cursors) < tasklog.MaxCursors {
			reply.tasks = append(reply.tasks, task)
			cursors = append(cursors, &api.LogCursor{TaskId: task.info.Id, Offset: task.lines.GetOffset()})
		}
	}
	if len(cursors) == 0 {
		return false
	}
	request := tasklog.EncodeRequest(r.grant, cursors)
	worker.requestedAt = time.Now()
	r.requests.Go(func() {
		var response *api.LogChunks
		response, reply.err = r.requestChunks(ctx, worker, request)
		reply.chunks = response.GetChunks()
		reply.duration = time.Since(worker.requestedAt)
		select {
		case r.replies <- reply:
		case <-ctx.Done():
		}
	})
	return true
}

// applyReply ends the request of reply, and queues its lines.
func applyReply(reply logReply) {
	worker := reply.worker
	worker.requestedAt, worker.mergeTimeout = time.Time{}, worker.mergeTimeout-reply.duration
	worker.refundableTime += reply.duration
	for index, task := range reply.tasks {
		switch {
		case reply.err != nil:
			task.reportFailure(reply.err)
		case reply.chunks[index].IsPending && task.pendingTime < logPendingTimeout:
			task.pendingTime += reply.duration
		case reply.chunks[index].Error != "":
			task.reportFailure(errors.New("the worker says " + link.QuoteRemoteText(reply.chunks[index].Error)))
		default:
			task.budgetBytes = max(0, task.budgetBytes-tasklog.MaxReplyDataBytes/len(reply.tasks))
			// The worker's driver determines the format. The record of a stopped task has no runtime.
			task.addChunk(reply.chunks[index], worker.spec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER)
		}
	}
}

func (t *loggedTask) addChunk(chunk *api.LogChunk, hasTimestamps bool) {
	lines, hasGap, atEnd := t.lines.AddChunk(chunk)
	t.hasFailed, t.isDone = false, atEnd && t.hasEnded && !t.needsNextPoll
	if t.isDone {
		lines = append(lines, t.lines.Flush()...)
	}
	if atEnd {
		t.budgetBytes = 0
	}
	// undatedIndex is that of the first entry of the queue that no timestamp of this chunk has followed.
	undatedIndex := len(t.queue)
	if hasGap {
		t.enqueueLine("", errLogGap)
	}
	for _, text := range lines {
		if text == tasklog.GapLine {
			t.enqueueLine("", errLogGap)
			continue
		}
		if hasTimestamps {
			prefix, rest, _ := strings.Cut(text, " ")
			if timestamp, err := time.Parse(time.RFC3339Nano, prefix); err == nil {
				t.lineTime, text = timestamp, rest
				for ; undatedIndex < len(t.queue); undatedIndex++ {
					if line := &t.queue[undatedIndex]; line.Err != nil {
						line.GapEndTime = timestamp
					}
				}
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
