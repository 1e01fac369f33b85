package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/tasklog"
)

// listTasks updates r.tasks from the certified state. A task that has left the list is kept for one last read.
func (r *logReader) listTasks(ctx context.Context, isFirst bool) error {
	// The events come first, so that a task that ends between the two reads is in the next events.
	ended, lastEventNumber, err := r.listEndedTasks(ctx, isFirst)
	if err != nil {
		return err
	}
	result, _, err := r.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: r.service, IncludeStoppedTasks: true})
	if err != nil {
		return err
	}
	r.listedAt, r.lastEventNumber = time.Now(), lastEventNumber
	r.updateTasks(slices.Concat(ended, result.Tasks), isFirst)
	if isFirst && r.options.TaskID != 0 && len(r.tasks) == 0 {
		message := fmt.Sprintf("service %q has no task %d", r.service, r.options.TaskID)
		return &RejectedError{Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: message}
	}
	return nil
}

// updateTasks takes the listed tasks. Of two entries for one task, the later counts.
func (r *logReader) updateTasks(listed []*api.TaskInfo, isFirst bool) {
	for id, task := range r.tasks {
		switch {
		case task.isDone:
			r.unlisted[id] = nil
			delete(r.tasks, id)
		case task.hasFailed:
			r.unlisted[id] = task
			delete(r.tasks, id)
		default:
			task.hasEnded = true
		}
	}
	for _, info := range listed {
		known, isUnlisted := r.unlisted[info.Id]
		if info.Id == 0 || info.Worker == "" || r.options.TaskID != 0 && info.Id != r.options.TaskID || isUnlisted && known == nil {
			continue
		}
		delete(r.unlisted, info.Id)
		task := cmp.Or(r.tasks[info.Id], known, &loggedTask{info: info, lines: tasklog.NewLineReader()})
		if isFirst && r.options.TailLines != 0 {
			task.lines = tasklog.NewTailReader(max(0, r.options.TailLines))
		}
		task.hasEnded = !r.options.Follow || slices.Contains(endedTaskStates, info.State)
		r.tasks[info.Id] = task
	}
}

// listEndedTasks returns the tasks that have run and ended since the last call, of which the task list has only the newest
// few, and the number of the newest event that it has covered.
func (r *logReader) listEndedTasks(ctx context.Context, isFirst bool) (tasks []*api.TaskInfo, lastEventNumber uint64, _ error) {
	if !r.options.Follow || r.options.TaskID != 0 {
		return nil, 0, nil
	}
	result, _, err := r.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENT_HISTORY})
	if GetResultCode(err) == api.ResultCode_RESULT_CODE_INVALID {
		// Feature level 1 has no events of tasks.
		return nil, 0, nil
	}
	for _, info := range result.GetEventHistory().GetStreams() {
		headNumber := info.GetHead().GetNumber()
		lastEventNumber = max(lastEventNumber, headNumber)
		holdsTasks := slices.Contains(api.AddOverflowStreams(api.EventStream_EVENT_STREAM_TASKS, api.EventStream_EVENT_STREAM_SCALE_DOWNS), info.Stream)
		if isFirst || !holdsTasks || headNumber <= r.lastEventNumber {
			continue
		}
		query := &api.Query{Stream: info.Stream, Service: r.service, AfterEvent: r.lastEventNumber, BeforeEvent: headNumber + 1}
		for event, err := range r.client.ListEvents(ctx, query) {
			if err != nil {
				return nil, 0, err
			}
			if task := describeEndedTask(event); task != nil && event.Stream == info.Stream {
				tasks = append(tasks, task)
			}
		}
	}
	return tasks, lastEventNumber, err
}

// describeEndedTask returns nil unless event is the end of a task that has started or exited.
func describeEndedTask(event *api.Event) *api.TaskInfo {
	end := event.GetTask()
	hasExited := end.GetReason() == api.EndReason_END_REASON_EXITED
	if len(event.Workers) == 0 || end.GetReason() == api.EndReason_END_REASON_UNSPECIFIED || !hasExited && end.StartedAtMs == 0 {
		return nil
	}
	// A task that was told to stop is in the task list until it has.
	return &api.TaskInfo{Id: end.Id, Service: event.Target, Slot: end.Slot, Worker: event.Workers[0], State: api.TaskState_TASK_STATE_SHUTDOWN}
}
