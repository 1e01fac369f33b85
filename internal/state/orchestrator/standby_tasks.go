package orchestrator

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A move with data keeps one standby task on its target for each replica that will start there. store/standby_tasks.go describes them.

// movedReplica is a replica that follows the instances of a move, with the revision that it will run on the target.
type movedReplica struct {
	serviceID uint64
	slot      uint32
	revision  *store.ParsedRevision
}

// standbyKey matches a standby task with its replica.
type standbyKey struct {
	serviceID, revision uint64
	slot                uint32
}

func (r movedReplica) getStandbyKey() standbyKey {
	return standbyKey{r.serviceID, r.revision.Number, r.slot}
}

// listMovedReplicas returns the replicas of groups that will run on target. Those of a job count if they have not finished, or if it has a schedule.
func (o objectRules) listMovedReplicas(groups []*store.VolumeGroup, target *store.Worker) (replicas []movedReplica) {
	isListed := map[standbyKey]bool{}
	for _, g := range groups {
		for _, member := range g.Members {
			s, first, last := o.store.FindService(member.Service.ID), member.Slot, member.Slot
			if member.Slot == 0 {
				first, last = 1, min(s.Replicas, store.MaxWorkerTasks+1)
			}
			for number := first; number <= last && len(replicas) <= store.MaxWorkerTasks; number++ {
				o.store.Block.Cost += slotReadCost
				sl, replica := s.GetSlot(number), movedReplica{s.ID, number, s.Config.ParsedRevision}
				isFinished := sl != nil && sl.Phase == store.PhaseFinished
				if sl != nil && !isFinished {
					replica.revision = s.GetSlotRevision(sl)
				}
				if replica.revision != member.Revision || isFinished && !s.IsScheduled() {
					continue
				}
				if !replica.revision.Placement.Admits(target.Terms) {
					// See Affinity.NeedsCurrentRevision.
					replica.revision = s.Config.ParsedRevision
				}
				if key := replica.getStandbyKey(); !isListed[key] {
					isListed[key], replicas = true, append(replicas, replica)
				}
			}
		}
	}
	return replicas
}

// omitJobs returns replicas without those of jobs. A move waits for those instead of stopping them, and only the scheduler starts them.
func (o objectRules) omitJobs(replicas []movedReplica) []movedReplica {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica movedReplica) bool { return o.store.FindService(replica.serviceID).Config.Spec.GetJob() })
}

// listStandbyTasks returns the standby tasks of move that still exist.
func (o objectRules) listStandbyTasks(move *statepb.MoveRecord) (tasks []*store.Task) {
	o.store.Block.Cost += len(move.StandbyTaskIds)
	for _, id := range move.StandbyTaskIds {
		if t := o.store.FindTask(id); t != nil && !t.IsStopping() {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// reconcileStandbyTasks stops the standby tasks of the writable record move that are not for one of replicas and, if mayAdd is set, adds
// the missing ones. It returns the first limit of the target that a replica would exceed, or "".
func (o objectRules) reconcileStandbyTasks(move *statepb.MoveRecord, replicas []movedReplica, mayAdd bool) (shortage string) {
	_, target := o.store.GetMoveWorkers(move)
	taskIDs := map[standbyKey]uint64{}
	for _, replica := range replicas {
		taskIDs[replica.getStandbyKey()] = 0
	}
	tasks := o.listStandbyTasks(move)
	move.StandbyTaskIds = nil
	for _, t := range tasks {
		key := standbyKey{t.Template.ServiceID, t.Revision, t.Slot}
		if _, isNeeded := taskIDs[key]; isNeeded {
			taskIDs[key], move.StandbyTaskIds = t.ID, append(move.StandbyTaskIds, t.ID)
		} else {
			o.tasks.stopStandbyTask(t)
		}
	}
	for index := 0; index < len(replicas) && mayAdd && shortage == ""; index++ {
		replica, w := replicas[index], o.assumeStore(o.store.Workers.Get(target.Index))
		o.store.Block.Cost += 1 + w.Tasks.Len()/store.RowsPerScanCost
		id := taskIDs[replica.getStandbyKey()]
		if id != 0 {
			w = w.CopyWithoutTask(id)
		}
		if shortage = o.scheduler.ExplainShortage(w, replica.revision, replica.slot); shortage == "" && id == 0 {
			move.StandbyTaskIds = append(move.StandbyTaskIds, o.tasks.assignStandbyTask(replica, w.Index, move.Cause))
		}
	}
	return shortage
}

// assignStandbyTask adds a standby task for replica to the worker with workerIndex, and returns its ID.
func (c *taskController) assignStandbyTask(replica movedReplica, workerIndex uint32, cause *api.Cause) uint64 {
	c.store.TaskSequence++
	template := store.NewStandbyTemplate(replica.revision.Template)
	t := &store.Task{
		ID: c.store.MakeTaskID(c.store.TaskSequence, workerIndex), Template: template, Cause: cause, Revision: replica.revision.Number,
		UpdatedAtMs: c.store.TimeMs, Slot: replica.slot, Address: c.store.AllocateAddress(workerIndex, template.Spec),
		Held: true, Standby: store.StandbyPreparing,
	}
	if template.GPUCount > 0 {
		t.GPUMask = c.store.AllocateGPUs(t)
	}
	// t gets no Volumes, because it never mounts them, and so no writer waits for it.
	for index := range replica.revision.Bindings {
		if b := &replica.revision.Bindings[index]; b.IsShared {
			markSharedVolume(t, b, c.store.ResolveMount(replica.revision, b, replica.slot).Instance)
			c.store.Block.Cost++
		}
	}
	c.store.Block.Cost += taskChangeCost + int(template.Demand.SpecKiB)
	return c.store.WriteTask(nil, t).ID
}

// stopStandbyTask takes t out of its assignment. It records no task change, because no replica ends.
func (c *taskController) stopStandbyTask(t *store.Task) {
	w, next := c.store.EditWorker(store.GetWorkerIndex(t.ID)), *t
	c.store.MarkAssignmentChanged(w)
	next.RemovedAt, next.UpdatedAtMs = w.ChangeCounter, c.store.TimeMs
	c.store.WriteTask(t, &next)
	c.store.Block.Cost += taskChangeCost
}

// stopStandbyTasksOf stops the standby tasks of the removed service s. A move that has stopped its tasks would keep them until it ends.
func (o objectRules) stopStandbyTasksOf(s *store.Service) {
	if !s.HasStandbyTasks() {
		return
	}
	for _, move := range o.store.Catalog.ListMoves() {
		for _, t := range o.listStandbyTasks(move) {
			if t.BelongsTo(s.ID) {
				o.tasks.stopStandbyTask(t)
			}
		}
	}
}

// applyStandbyUpdate applies statusUpdate to the standby task t. A failed preparation cancels the move.
func (o objectRules) applyStandbyUpdate(t *store.Task, statusUpdate *statepb.TaskStatusUpdate) {
	w := o.store.GetWorkerOf(t.ID)
	var move *statepb.MoveRecord
	for candidate := range o.store.Catalog.ListMovesOf(w.StoreID) {
		if !t.IsStopping() && slices.Contains(candidate.StandbyTaskIds, t.ID) {
			move = candidate
		}
	}
	switch {
	case statusUpdate.GetExited():
		if move != nil {
			// The message of a task may have several lines.
			message := spec.NormalizeVolumeMessage(strings.ReplaceAll(statusUpdate.GetMessage(), "\n", " "))
			o.cancelMove(move, "worker "+w.Spec.GetName()+" cannot run service "+t.Template.ServiceName+": "+message)
		}
		o.tasks.deleteStoppedTask(t.ID, jobNotStarted)
	case statusUpdate.GetPrepared() && move != nil && t.Standby != store.StandbyPrepared:
		prepared, next := *t, store.CloneMove(move)
		prepared.Standby, next.CheckClockMs = store.StandbyPrepared, 0
		o.store.WriteTask(t, &prepared)
		o.store.WriteMove(next)
	}
}
