package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quorate/quorate/internal/wire/tasklog"
)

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
func (r *logReader) readOutput(ctx context.Context) error {
	var tasks []*loggedTask
	for _, id := range slices.Sorted(maps.Keys(r.tasks)) {
		if task := r.tasks[id]; !task.isDone {
			// The budget ends the poll of a task that writes faster than it is read.
			task.budgetBytes, task.pendingDeadline = 2*tasklog.MaxBacklogBytes, time.Time{}
			tasks = append(tasks, task)
		}
	}
	for slices.ContainsFunc(tasks, func(task *loggedTask) bool { return task.budgetBytes > 0 }) {
		if err := r.readWorkers(ctx, tasks); err != nil {
			return err
		}
		for _, line := range dequeueOldestLines(tasks) {
			if err := r.handle(line.LogLine); err != nil {
				return err
			}
		}
	}
	return nil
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
	slices.SortStableFunc(lines, func(left, right queuedLine) int { return left.mergeTime.Compare(right.mergeTime) })
	return lines
}
