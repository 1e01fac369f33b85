package fleet

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Conversions between the state in memory and the records of api/fleet.proto. The fill functions overwrite all
// fields of a record that the caller reuses.

func (f *Fleet) makeFleetRecord() *statepb.FleetRecord {
	return &statepb.FleetRecord{
		TimeMs: f.timeMs, ClockMs: f.clockMs, TaskSequence: f.taskSequence, ServiceSequence: f.serviceSequence,
		QueueSequence: f.queueSequence, EvictionCredit: f.evictionCredit, BusyBlocks: f.level1BusyBlocks,
		BusyUntilClockMs: f.busyUntilClockMs, RemovedServiceVersion: f.removedServiceVersion, RemovalCount: f.removals.count,
		RecoveryStartClockMs: f.recovery.startClockMs, RecoveryEndClockMs: f.recovery.endClockMs, RecoveryGraceMs: f.recovery.graceMs,
		SubnetOffset: f.subnetOffset,
	}
}

func (f *Fleet) loadFleetRecord(record *statepb.FleetRecord) {
	f.timeMs, f.clockMs, f.evictionCredit = record.GetTimeMs(), record.GetClockMs(), record.GetEvictionCredit()
	f.taskSequence, f.serviceSequence, f.queueSequence = record.GetTaskSequence(), record.GetServiceSequence(), record.GetQueueSequence()
	f.level1BusyBlocks, f.busyUntilClockMs, f.removedServiceVersion = record.GetBusyBlocks(), record.GetBusyUntilClockMs(), record.GetRemovedServiceVersion()
	f.removals.count, f.subnetOffset = record.GetRemovalCount(), record.GetSubnetOffset()
	f.recovery = recovery{record.GetRecoveryStartClockMs(), record.GetRecoveryEndClockMs(), record.GetRecoveryGraceMs()}
}

func makeWorkerRecord(w *worker) *statepb.WorkerRecord {
	return &statepb.WorkerRecord{
		Index: w.index, Spec: w.spec, Availability: w.availability, Down: w.down, Evicted: w.evicted, DrainCause: w.drainCause,
		ChangeCounter: w.changeCounter, ReviewCause: w.reviewCause, Relabeled: w.relabeled, EvictionClockMs: w.evictionClockMs,
		LacksLease: w.lacksLease, LacksEngine: w.lacksEngine, HasDuplicateAgent: w.hasDuplicateAgent, AddressCursor: w.addressCursor,
	}
}

func parseWorkerRecord(record *statepb.WorkerRecord) workerStatus {
	return workerStatus{
		spec: record.GetSpec(), availability: record.GetAvailability(), down: record.GetDown(), evicted: record.GetEvicted(), drainCause: record.GetDrainCause(),
		reviewCause: record.GetReviewCause(), relabeled: record.GetRelabeled(), evictionClockMs: record.GetEvictionClockMs(),
		lacksLease: record.GetLacksLease(), lacksEngine: record.GetLacksEngine(), hasDuplicateAgent: record.GetHasDuplicateAgent(),
	}
}

func fillTaskRecord(record *statepb.TaskRecord, t *task) {
	*record = statepb.TaskRecord{
		Id: t.id, ServiceId: t.template.serviceID, SpecHash: t.template.hash[:], Slot: t.slot, Revision: t.revision,
		Rollout: t.rollout, Started: t.started, Healthy: t.healthy, Lost: t.lost, RemovedAtChangeCounter: t.removedAt,
		UpdatedAtMs: t.updatedAtMs, RunningClockMs: t.runningClockMs, Cause: t.cause, Address: t.address, Held: t.held,
	}
}

// parseTaskRecord returns the task without its template.
func parseTaskRecord(record *statepb.TaskRecord) *task {
	return &task{
		id: record.GetId(), slot: record.GetSlot(), revision: record.GetRevision(), rollout: record.GetRollout(),
		started: record.GetStarted(), healthy: record.GetHealthy(), lost: record.GetLost(), removedAt: record.GetRemovedAtChangeCounter(),
		updatedAtMs: record.GetUpdatedAtMs(), runningClockMs: record.GetRunningClockMs(), cause: record.GetCause(), address: record.GetAddress(),
		held: record.GetHeld(),
	}
}

func fillSlotRecord(record *statepb.SlotRecord, serviceID uint64, number uint32, sl *slot) {
	*record = statepb.SlotRecord{
		ServiceId: serviceID, Number: number, Phase: uint32(sl.phase), TaskId: sl.taskID, PredecessorId: sl.predecessorID,
		Moving: sl.moving, Rollout: sl.rollout, Cause: sl.cause, Revision: sl.revision, Exempt: sl.exempt,
	}
	if last := sl.lastTask; last != nil {
		record.LastTaskId, record.LastWorker = last.id, last.worker
	}
	if restart := sl.restart; restart != nil {
		record.Restart = &statepb.RestartRecord{
			DueClockMs: restart.dueClockMs, WindowClockMs: restart.windowClockMs, WindowAttempts: restart.windowAttempts,
			ConsecutiveExits: restart.consecutiveExits, ExitRollout: restart.exitRollout, Failed: restart.failed, FailedWorkers: restart.failedWorkers,
		}
	}
}

func parseSlotRecord(record *statepb.SlotRecord) *slot {
	sl := &slot{
		phase: phase(record.GetPhase()), taskID: record.GetTaskId(), predecessorID: record.GetPredecessorId(),
		moving: record.GetMoving(), rollout: record.GetRollout(), cause: record.GetCause(), revision: record.GetRevision(), exempt: record.GetExempt(),
	}
	if id := record.GetLastTaskId(); id != 0 {
		sl.lastTask = &taskLocation{id, record.GetLastWorker()}
	}
	if restart := record.GetRestart(); restart != nil {
		sl.restart = &restartState{
			dueClockMs: restart.GetDueClockMs(), windowClockMs: restart.GetWindowClockMs(), windowAttempts: restart.GetWindowAttempts(),
			consecutiveExits: restart.GetConsecutiveExits(), exitRollout: restart.GetExitRollout(),
			failed: restart.GetFailed(), failedWorkers: restart.GetFailedWorkers(),
		}
	}
	return sl
}

func makeHistoryRecord(s *service) *statepb.ServiceHistoryRecord {
	record := &statepb.ServiceHistoryRecord{
		Revisions: s.config.revisions, Fallback: s.config.fallback, Exits: s.exits, StoppedTaskIds: s.stopped.ids, StoppedTaskSlots: s.stopped.slots,
	}
	for _, r := range s.config.retained {
		record.Retained = append(record.Retained, &api.Revision{Revision: r.revision, Spec: r.spec})
	}
	return record
}

// parseConfig returns the config in a record that has at least one revision.
func parseConfig(serviceID uint64, record *statepb.ServiceHistoryRecord) *config {
	revisions := record.GetRevisions()
	c := &config{parsedRevision: parseRevision(serviceID, revisions[len(revisions)-1]), revisions: revisions, fallback: record.GetFallback()}
	for _, stored := range record.GetRetained() {
		c.retained = append(c.retained, parseRevision(serviceID, stored))
	}
	return c
}

// serviceRecords holds a ServiceRecord with the records that it points to.
type serviceRecords struct {
	service statepb.ServiceRecord
	rollout statepb.RolloutRecord
	scan    statepb.ScanRecord
}

func (records *serviceRecords) fill(s *service) *statepb.ServiceRecord {
	r := &s.rollout
	records.rollout = statepb.RolloutRecord{
		Number: r.number, State: r.state, Stage: uint32(r.stage), Cursor: r.cursor, BatchRemaining: r.batchRemaining,
		Failures: r.failures, ProgressClockMs: r.progressClockMs, ReplacedTasks: r.replacedTasks, Cause: r.cause,
		Message: r.message, PlacementChanged: r.placementChanged, Replicas: r.replicas, HasReadyTask: r.hasReadyTask,
		FirstBatchMonitorMs: r.firstBatchMonitorMs,
	}
	records.scan = statepb.ScanRecord{
		Cause: s.scan.cause, Cursor: s.scan.cursor, RemainingPasses: s.scan.remainingPasses, Moved: s.scan.moved,
		ResumeClockMs: s.scan.resumeClockMs,
	}
	records.service = statepb.ServiceRecord{
		Id: s.id, Version: s.version, Replicas: s.replicas, Removed: s.removed, Blocked: s.blocked,
		QueuePosition: s.queuePosition, WakeClockMs: s.wakeClockMs, CreatedAtMs: s.createdAtMs, UpdatedAtMs: s.updatedAtMs,
		Rollout: &records.rollout, Scan: &records.scan, LastFailure: s.lastFailure, Proven: s.proven, FallbackReplicas: s.fallbackReplicas,
		FailureEventSeverity: uint32(s.failureEvent.severity), FailureEventExpiryClockMs: s.failureEvent.expiryClockMs,
	}
	for _, step := range s.resizes {
		records.service.Resizes = append(records.service.Resizes, &statepb.ResizeRecord{Target: step.target, Cause: step.cause})
	}
	return &records.service
}

// loadServiceRecord sets the fields of a service that has its config and no slots, and indexes it.
func (f *Fleet) loadServiceRecord(s *service, record *statepb.ServiceRecord) {
	s.version, s.replicas, s.removed = record.GetVersion(), record.GetReplicas(), record.GetRemoved()
	s.createdAtMs, s.updatedAtMs, s.lastFailure = record.GetCreatedAtMs(), record.GetUpdatedAtMs(), record.GetLastFailure()
	s.proven, s.fallbackReplicas = record.GetProven(), record.FallbackReplicas
	s.failureEvent = failureEvent{severity: failureSeverity(record.GetFailureEventSeverity()), expiryClockMs: record.GetFailureEventExpiryClockMs()}
	for _, step := range record.GetResizes() {
		s.resizes = append(s.resizes, resize{target: step.GetTarget(), cause: step.GetCause()})
	}
	r, position := record.GetRollout(), record.GetScan()
	s.rollout = rollout{
		number: r.GetNumber(), state: r.GetState(), stage: rolloutStage(r.GetStage()), cursor: r.GetCursor(),
		batchRemaining: r.GetBatchRemaining(), failures: r.GetFailures(), progressClockMs: r.GetProgressClockMs(),
		replacedTasks: r.GetReplacedTasks(), cause: r.GetCause(), message: r.GetMessage(), placementChanged: r.GetPlacementChanged(),
		replicas: r.GetReplicas(), hasReadyTask: r.GetHasReadyTask(), firstBatchMonitorMs: r.GetFirstBatchMonitorMs(),
	}
	s.scan = scan{
		cause: position.GetCause(), cursor: position.GetCursor(), remainingPasses: position.GetRemainingPasses(),
		moved: position.GetMoved(), resumeClockMs: position.GetResumeClockMs(),
	}

	f.totals.replicas += int(s.replicas)
	f.indexName(s, true)
	if s.queuePosition = record.GetQueuePosition(); s.queuePosition != 0 {
		f.backlog.Set(s.queuePosition, s.getIndex())
	}
	f.setTimer(s, record.GetWakeClockMs())
	f.setBlocked(s, record.GetBlocked())
}
