package overlay

import (
	"github.com/samber/lo"
)

// A task can exit under a lease, and restart after that lease has lapsed. The worker can then fetch nothing, so it keeps the task's
// copies of the directory, its requested names and its Swarm view for as long as the task can get another run.

// ReleaseExitedTasks implements discovery.DataPath.
func (r *Router) ReleaseExitedTasks(mayRunAgain func(taskID uint64) bool) {
	r.mutex.Lock()
	taskIDs := lo.Keys(r.exitedTasks)
	r.mutex.Unlock()
	for _, taskID := range taskIDs {
		if !mayRunAgain(taskID) {
			r.mutex.Lock()
			delete(r.exitedTasks, taskID)
			r.mutex.Unlock()
		}
	}
}

// listAttachments returns the attachments of the tasks that exist or may run again. The caller holds the mutex.
func (r *Router) listAttachments() []*Attachment {
	attachments := lo.Values(r.exitedTasks)
	for _, task := range r.tasks {
		attachments = append(attachments, task.Attachment)
	}
	return attachments
}

// isTaskRetained reports whether the task with taskID exists or may run again.
func (r *Router) isTaskRetained(taskID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tasks[taskID] != nil || r.exitedTasks[taskID] != nil
}
