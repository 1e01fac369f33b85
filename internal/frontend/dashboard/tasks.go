package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

type taskEntry = entry[*api.TaskInfo]

type taskRow struct {
	// ID is text, since a number of JavaScript cannot hold every uint64. It is empty for a pending replica.
	ID      string `json:"id"`
	Service string `json:"service"`
	Slot    uint32 `json:"slot"`
	Worker  string `json:"worker"`
	Image   image  `json:"image"`
	State   state  `json:"state"`
	Cause   string `json:"cause"`
	// VolumeInstances holds names such as data/2.
	VolumeInstances []string `json:"volume_instances,omitempty"`
	// UpdatedAtMs is the end of a past task.
	UpdatedAtMs       int64  `json:"updated_at_ms"`
	StartedAtMs       int64  `json:"started_at_ms"`
	ReplacementID     string `json:"replacement_id"`
	ReplacementWorker string `json:"replacement_worker"`
}

var taskTones = map[api.TaskState]string{
	api.TaskState_TASK_STATE_FAILED: "bad", api.TaskState_TASK_STATE_LOST: "bad", api.TaskState_TASK_STATE_PENDING: "warning",
	api.TaskState_TASK_STATE_ASSIGNED: "accent", api.TaskState_TASK_STATE_STARTING: "accent", api.TaskState_TASK_STATE_RUNNING: "good",
}

func newTaskEntry(task *api.TaskInfo) taskEntry {
	current := state{apijson.FormatEnum(task.State), cmp.Or(taskTones[task.State], "muted")}
	// The service no longer counts on a lost task that has been evicted.
	if task.State == api.TaskState_TASK_STATE_LOST && !task.Assigned {
		current.Tone = "muted"
	}
	return taskEntry{task, fmt.Sprintf("%s.%d", task.Service, task.Slot), current}
}

func hasExited(task *api.TaskInfo) bool {
	return task.State == api.TaskState_TASK_STATE_FAILED || task.State == api.TaskState_TASK_STATE_COMPLETE
}

// replica identifies what a task runs for: a slot, or for a global service a worker.
type replica struct {
	slot   uint32
	worker string
}

func getReplica(task *api.TaskInfo) replica {
	if task.Slot == 0 {
		return replica{worker: task.Worker}
	}
	return replica{slot: task.Slot}
}

// listPastTasks returns the newest task first. The exits in listed may have left the history, as after a restore.
func listPastTasks(listed, history []*api.TaskInfo) []taskEntry {
	var entries []taskEntry
	isInHistory := map[uint64]bool{}
	for _, task := range history {
		entries, isInHistory[task.Id] = append(entries, newTaskEntry(task)), true
	}
	for _, task := range slices.Backward(listed) {
		if hasExited(task) && !isInHistory[task.Id] {
			entries = append(entries, newTaskEntry(task))
		}
	}
	slices.SortStableFunc(entries, func(left, right taskEntry) int { return cmp.Compare(right.item.UpdatedAtMs, left.item.UpdatedAtMs) })
	return entries
}

// listCurrentTasks returns the tasks of listed that have not exited. For a service that lacks replicas, it adds the
// failures that are unresolved: those of past that are the newest task to end of a replica which does not run.
// service is nil for the tasks of a worker.
func listCurrentTasks(listed []*api.TaskInfo, past []taskEntry, service *api.ServiceInfo) []taskEntry {
	var entries []taskEntry
	isResolved := map[replica]bool{}
	for _, task := range listed {
		if !hasExited(task) {
			entries = append(entries, newTaskEntry(task))
		}
		if task.State == api.TaskState_TASK_STATE_RUNNING {
			isResolved[getReplica(task)] = true
		}
	}
	if service == nil || !lacksReplicas(service) {
		return entries
	}
	var failures []taskEntry
	for _, ended := range past {
		if ended.item.State == api.TaskState_TASK_STATE_FAILED && !isResolved[getReplica(ended.item)] {
			failures = append(failures, ended)
		}
		isResolved[getReplica(ended.item)] = true
	}
	return append(failures, entries...)
}

func listTaskKeywords(task *api.TaskInfo) []string {
	return append([]string{task.Worker, formatTaskID(task.Id), task.Message}, task.VolumeInstances...)
}

func formatTaskID(id uint64) string {
	if id == 0 {
		return ""
	}
	return strconv.FormatUint(id, 10)
}

func describeTask(listed taskEntry) taskRow {
	task := listed.item
	cause := task.FormatEndCause()
	if cause == "" && hasExited(task) {
		cause = fmt.Sprintf("exited with code %d", task.ExitCode)
	}
	if !strings.Contains(cause, task.Message) {
		cause = strings.TrimPrefix(cause+": "+task.Message, ": ")
	}
	return taskRow{
		ID: formatTaskID(task.Id), Service: task.Service, Slot: task.Slot, Worker: task.Worker, Image: splitImage(task.Image, task.Runtime),
		State: listed.state, Cause: cause, VolumeInstances: task.VolumeInstances, UpdatedAtMs: task.UpdatedAtMs, StartedAtMs: task.GetEnd().GetStartedAtMs(),
		ReplacementID: formatTaskID(task.GetEnd().GetReplacementId()), ReplacementWorker: task.GetEnd().GetReplacementWorker(),
	}
}
