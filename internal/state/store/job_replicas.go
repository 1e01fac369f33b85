package store

import (
	"cmp"
	"slices"
)

// CanRunAgain reports whether another task may repeat the work of t, unless t completes it. mayHaveRun is false only if the worker
// of t has confirmed that t never had a process. It holds for every task of a service that is no job.
func (st *Store) CanRunAgain(t *Task, mayHaveRun bool) bool {
	return st.canRunAgain(st.FindService(t.Template.ServiceID), st.IsRestoredJobTask(t), mayHaveRun)
}

// CanSlotRunAgain is CanRunAgain for the last task of the failed slot sl.
func (st *Store) CanSlotRunAgain(s *Service, sl *Slot, mayHaveRun bool) bool {
	// A slot that a restore has failed has a task of the old cluster, or none.
	isRestored := !st.IsBelowLevel6() && st.IsJob(s) && st.isFromBackup(st.LocateNewestTask(sl).ID)
	return st.canRunAgain(s, isRestored, mayHaveRun)
}

// canRunAgain is the rule for both. The old cluster may have run a restored replica, whatever this cluster knows of its task.
func (st *Store) canRunAgain(s *Service, isRestored, mayHaveRun bool) bool {
	return !isRestored && (!mayHaveRun || !st.RunsJobAtMostOnce(s))
}

// ReplicaOutcome is what a job remembers of a replica that a scale-down has removed. Snapshots store these values.
type ReplicaOutcome uint32

const (
	// ReplicaRunnable gets a task at a scale-up.
	ReplicaRunnable ReplicaOutcome = iota
	// ReplicaStopping is runnable, unless the exit of its stopping task shows that it has completed.
	ReplicaStopping
	// ReplicaCompleted returns as a completed slot.
	ReplicaCompleted
	// ReplicaFailed returns as a failed slot, because it cannot run again.
	ReplicaFailed

	replicaOutcomeBits = 2
	// maxRemovedReplicaEntries bounds the size of a service's record.
	maxRemovedReplicaEntries = 1024
)

// RemovedReplicas is an immutable map from slot numbers to outcomes, with run-length encoding. Each entry holds a slot number above an
// outcome, which applies up to the number of the next entry. For example, the entries (3, completed) and (6, runnable) state that
// slots 3 to 5 have completed.
type RemovedReplicas []uint32

// find returns the number of entries whose slot number is less than limit.
func (r RemovedReplicas) find(limit uint32) int {
	count, _ := slices.BinarySearchFunc(r, limit, func(entry, limit uint32) int { return cmp.Compare(entry>>replicaOutcomeBits, limit) })
	return count
}

// GetOutcome returns the outcome of the slot with number. It has no meaning while that slot exists.
func (r RemovedReplicas) GetOutcome(number uint32) ReplicaOutcome {
	if count := r.find(number + 1); count > 0 {
		return ReplicaOutcome(r[count-1] % (1 << replicaOutcomeBits))
	}
	return ReplicaRunnable
}

// WithOutcome returns r with outcome for the slot with number. If that needs too many entries, the highest slots merge into one
// failed range, so that none of them runs twice or counts as completed without having run.
func (r RemovedReplicas) WithOutcome(number uint32, outcome ReplicaOutcome) RemovedReplicas {
	if r.GetOutcome(number) == outcome {
		return r
	}
	next := append(make(RemovedReplicas, 0, len(r)+2), r[:r.find(number)]...)
	if r.GetOutcome(number-1) != outcome {
		next = append(next, number<<replicaOutcomeBits|uint32(outcome))
	}
	if following := r.GetOutcome(number + 1); following != outcome {
		next = append(next, (number+1)<<replicaOutcomeBits|uint32(following))
	}
	if next = append(next, r[r.find(number+2):]...); len(next) > maxRemovedReplicaEntries {
		next[maxRemovedReplicaEntries-2] |= uint32(ReplicaFailed)
		next = slices.Delete(next, maxRemovedReplicaEntries-1, len(next)-1)
	}
	return next
}

// NeedsProofOfCompletion reports whether the exit code 0 of the assigned task t is a success only with TaskStatusUpdate.completed. The
// cluster of the backup may have stopped t, and a process that handles the stop signal exits with 0.
func (st *Store) NeedsProofOfCompletion(t *Task) bool {
	return st.isFromBackup(t.ID) && !st.IsBelowLevel6() && !t.IsStopping() && (t.RunsToCompletion || st.IsJobTask(t))
}
