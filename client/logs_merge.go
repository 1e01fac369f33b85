package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/internal/wire/tasklog"
)

// logPollBudgetBytes ends the poll of a task that writes faster than it is read.
const logPollBudgetBytes = 2 * tasklog.MaxBacklogBytes

// queuedLine is a line that has been read and not yet handled.
type queuedLine struct {
	LogLine
	// mergeTime never decreases within a task, so the merge keeps the task's own order.
	mergeTime time.Time
}

func (t *loggedTask) enqueueLine(text string, cause error) {
	if t.lineTime.After(t.newestTime) {
		t.newestTime = t.lineTime
	}
	info := t.info
	line := LogLine{
		TaskID: info.Id, Service: info.Service, Slot: info.Slot, Worker: info.Worker, Time: t.lineTime, Text: text, Err: cause,
	}
	t.queue = append(t.queue, queuedLine{LogLine: line, mergeTime: t.newestTime})
	t.queuedBytes += len(text) + queuedLineOverheadBytes
}

// readOutput is one poll. It reads to the current end of each task's output, and holds about one chunk of each.
// With Follow, the poll of a late worker continues in the next call.
func (r *logReader) readOutput(ctx context.Context) error {
	workers, nextPollAt := r.startPoll(), time.Now().Add(logPollInterval)
	ticker := time.NewTicker(logTimeoutCheckInterval)
	defer ticker.Stop()
	refundLimit := maxLogMergeRefund
	for {
		for len(r.replies) > 0 {
			applyReply(<-r.replies)
		}
		// A request that ctx has ended is no failure of its worker.
		if ctx.Err() != nil {
			return ctx.Err()
		}
		refundLimit -= refundCommonRequestTime(workers, refundLimit)
		for _, line := range mergeWorkerLines(workers) {
			if err := r.handle(line.LogLine); err != nil {
				return err
			}
		}
		skipsLateWorkers := r.options.Follow && !time.Now().Before(nextPollAt)
		if !slices.ContainsFunc(workers, func(worker *loggedWorker) bool {
			return worker.hasUnreadOutput() && (!worker.isLate || !skipsLateWorkers)
		}) {
			return nil
		}
		r.startRequests(ctx, workers)
		select {
		case reply := <-r.replies:
			applyReply(reply)
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// startPoll begins a poll of each worker that has finished its last one. It returns the workers with tasks, ordered by name.
func (r *logReader) startPoll() (workers []*loggedWorker) {
	mergeTimeout := logMergeTimeout
	if r.options.Follow {
		mergeTimeout = logFollowMergeTimeout
	}
	tasksByWorker := map[string][]*loggedTask{}
	for _, id := range slices.Sorted(maps.Keys(r.tasks)) {
		if task := r.tasks[id]; !task.isDone {
			name := task.info.Worker
			tasksByWorker[name] = append(tasksByWorker[name], task)
			if r.workers[name] == nil {
				r.workers[name] = &loggedWorker{name: name, limiter: rate.NewLimiter(logRequestsPerSecond, 1), mergeTimeout: mergeTimeout}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.workers)) {
		worker := r.workers[name]
		worker.refundableTime = 0
		if !worker.hasUnreadOutput() {
			worker.tasks, worker.isLate, worker.mergeTimeout = tasksByWorker[name], false, max(worker.mergeTimeout, minLogMergeTimeout)
			for _, task := range worker.tasks {
				task.budgetBytes, task.pendingTime, task.needsNextPoll = logPollBudgetBytes, 0, !task.hasEnded
			}
		}
		if len(worker.tasks) > 0 {
			workers = append(workers, worker)
		}
	}
	return workers
}

func (w *loggedWorker) hasUnreadOutput() bool {
	return slices.ContainsFunc(w.tasks, func(task *loggedTask) bool { return task.budgetBytes > 0 })
}

// startRequests limits the requests to late workers and to the others separately.
func (r *logReader) startRequests(ctx context.Context, workers []*loggedWorker) {
	requestCounts := map[bool]int{}
	for _, worker := range workers {
		if !worker.requestedAt.IsZero() {
			requestCounts[worker.isLate]++
		}
	}
	for _, worker := range workers {
		if worker.requestedAt.IsZero() && requestCounts[worker.isLate] < maxConcurrentLogWorkers && r.startRequest(ctx, worker) {
			requestCounts[worker.isLate]++
		}
	}
}

// refundCommonRequestTime adds to each mergeTimeout the request time that all workers have used, because it has delayed none
// of them. It returns that time, which is at most limit. A single worker gets no refund, because it has nothing to be merged with.
func refundCommonRequestTime(workers []*loggedWorker, limit time.Duration) time.Duration {
	if len(workers) < 2 {
		return 0
	}
	refund := limit
	for _, worker := range workers {
		refund = min(refund, worker.refundableTime)
	}
	for _, worker := range workers {
		worker.refundableTime -= refund
		worker.mergeTimeout += refund
	}
	return refund
}

// mergeWorkerLines updates isLate, and dequeues the lines that are ready. It merges the tasks of a late worker only with each other.
func mergeWorkerLines(workers []*loggedWorker) (lines []queuedLine) {
	var mergedTasks []*loggedTask
	for _, worker := range workers {
		worker.isLate = worker.mergeTimeout <= 0 || !worker.requestedAt.IsZero() && time.Since(worker.requestedAt) >= worker.mergeTimeout
		if worker.isLate {
			lines = append(lines, dequeueOldestLines(worker.tasks)...)
		} else {
			mergedTasks = append(mergedTasks, worker.tasks...)
		}
	}
	// Lines without timestamps wait for the first reply about each task, so that short outputs are in the order of their tasks.
	if slices.ContainsFunc(mergedTasks, func(task *loggedTask) bool { return task.budgetBytes == logPollBudgetBytes && task.pendingTime == 0 }) {
		return lines
	}
	return append(lines, dequeueOldestLines(mergedTasks)...)
}

// dequeueOldestLines returns, in time order, the queued lines that no unread line can precede. That empties the queue
// of at least one task with unread output, so the next round of requests makes progress.
func dequeueOldestLines(tasks []*loggedTask) (lines []queuedLine) {
	var watermark *time.Time
	for _, task := range tasks {
		if task.budgetBytes > 0 && (watermark == nil || task.newestTime.Before(*watermark)) {
			watermark = &task.newestTime
		}
	}
	for _, task := range tasks {
		for len(task.queue) > 0 && (watermark == nil || !task.queue[0].mergeTime.After(*watermark)) {
			lines = append(lines, task.queue[0])
			task.queuedBytes -= len(task.queue[0].Text) + queuedLineOverheadBytes
			task.queue = task.queue[1:]
		}
		if len(task.queue) == 0 {
			task.queue = nil
		}
	}
	slices.SortStableFunc(lines, func(left, right queuedLine) int {
		return cmp.Or(left.mergeTime.Compare(right.mergeTime), cmp.Compare(left.TaskID, right.TaskID))
	})
	return lines
}
