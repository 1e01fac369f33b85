package query

import (
	"bytes"
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// TaskProgress is what the state has confirmed about a task.
type TaskProgress struct {
	WorkerIndex uint32
	// Held is set while the state waits for the task to be prepared.
	Held, Started, Healthy, Failing, Stopping bool
	// IgnoresStart is set while the task is held, prepared or not.
	IgnoresStart bool
}

// GetTaskProgress finds a task. found is false once its exit is confirmed or its worker is removed.
func (q *Reader) GetTaskProgress(taskID uint64) (progress TaskProgress, found bool) {
	t := q.store.FindTask(taskID)
	if t == nil {
		return TaskProgress{}, false
	}
	isHeld := t.Held && !t.IsStopping()
	if t.IsStandby() {
		isHeld = isHeld && t.Standby == store.StandbyPreparing
	} else {
		isHeld = isHeld && q.store.FindService(t.Template.ServiceID).GetSlot(t.Slot).AwaitedTaskID == 0
	}
	return TaskProgress{
		WorkerIndex: store.GetWorkerIndex(taskID), IgnoresStart: t.Held && !q.store.IsBelowLevel3(),
		Held: isHeld, Started: t.Started, Healthy: t.Healthy, Failing: t.Failing, Stopping: t.IsStopping(),
	}, true
}

// IsJobTask reports whether the outcome of a task counts even after it was told to stop. Unlike GetTaskProgress, it reads the
// task's service.
func (q *Reader) IsJobTask(taskID uint64) bool {
	t := q.store.FindTask(taskID)
	return t != nil && q.store.IsJobTask(t)
}

// NeedsProofOfCompletion is Store.NeedsProofOfCompletion for the task with taskID, which need not exist.
func (q *Reader) NeedsProofOfCompletion(taskID uint64) bool {
	t := q.store.FindTask(taskID)
	return t != nil && q.store.NeedsProofOfCompletion(t)
}

// WorkerUsesSecret reports whether a task in the worker's assignment refers to this version of the secret. digest tells it from
// the same version of a removed secret with that name.
func (q *Reader) WorkerUsesSecret(index uint32, name string, version uint64, digest []byte) bool {
	w := q.store.Workers.Get(index)
	return w != nil && w.Tasks.ContainsFunc(func(t *store.Task) bool {
		return !t.IsStopping() && slices.ContainsFunc(t.Template.Spec.ListSecretVersions(), func(secret *api.SecretReference) bool {
			return secret.GetName() == name && secret.GetVersion() == version && bytes.Equal(secret.GetDigest(), digest)
		})
	})
}

// ListSecretsOfNewTasks returns the secret references of the worker's assigned tasks with an ID above lastTaskID.
// They may repeat, and must not be modified.
func (q *Reader) ListSecretsOfNewTasks(index uint32, lastTaskID uint64) (references []*api.SecretReference) {
	if w := q.store.Workers.Get(index); w != nil {
		for t := range w.Tasks.All() {
			if t.ID > lastTaskID && !t.IsStopping() {
				references = append(references, t.Template.Spec.ListSecretVersions()...)
			}
		}
	}
	return references
}

// ListStoppingTasks iterates over the IDs of the tasks that have left a worker's assignment and whose exit is not
// confirmed, each with the change counter of the first assignment that omits it.
func (q *Reader) ListStoppingTasks(index uint32) iter.Seq2[uint64, uint64] {
	return func(yield func(taskID, removedAtChangeCounter uint64) bool) {
		w := q.store.Workers.Get(index)
		if w == nil || int(w.AssignedCount) == w.Tasks.Len() {
			return
		}
		for t := range w.Tasks.All() {
			if t.IsStopping() && !yield(t.ID, t.RemovedAt) {
				return
			}
		}
	}
}

// ListStartedTasks returns, in order, the IDs above afterID of the assigned tasks of a worker whose start is confirmed.
// It includes those of a job that the old cluster of a restore may have started.
func (q *Reader) ListStartedTasks(index uint32, afterID uint64) (ids []uint64) {
	for t := range q.store.Workers.Get(index).Tasks.All() {
		if t.ID > afterID && (t.Started || q.store.IsRestoredJobTask(t)) && !t.IsStopping() {
			ids = append(ids, t.ID)
		}
	}
	return ids
}
