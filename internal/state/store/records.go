package store

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Conversions between the state in memory and the records of internal/wire/statepb/fleet.proto. The fill functions
// overwrite all fields of a record that the caller reuses.

// MakeFleetRecord returns the scalars of the store, which every block hashes.
func (st *Store) MakeFleetRecord() *statepb.FleetRecord {
	return &statepb.FleetRecord{
		TimeMs: st.TimeMs, ClockMs: st.ClockMs, TaskSequence: st.TaskSequence, ServiceSequence: st.ServiceSequence,
		QueueSequence: st.Queues.Sequence, EvictionCredit: st.EvictionCredit, BusyBlocks: st.Level1BusyBlocks,
		BusyUntilClockMs: st.BusyUntilClockMs, RemovedServiceVersion: st.RemovedServiceVersion, RemovalCount: st.Trees.Removals.count,
		RecoveryStartClockMs: st.Recovery.StartClockMs, RecoveryEndClockMs: st.Recovery.EndClockMs, RecoveryGraceMs: st.Recovery.GraceMs,
		StatusWaitHeight: st.Recovery.StatusWait.Height, StatusDeadlineClockMs: st.Recovery.StatusWait.DeadlineClockMs,
		StatusReporterMask: st.Recovery.StatusWait.ReporterMask, IsStatusWaitForSchedules: st.Recovery.StatusWait.IsForSchedules,
		HasWideIndexes: st.Trees.isWide, SubnetOffset: st.subnetOffset, Network: st.Network, PeerScan: st.PeerScan, RouteScanCursor: st.routeScanCursor,
		VolumeLocationCount: uint64(st.Volumes.locations.Len()), VolumeClaimCount: uint64(st.CountClaims()),
		WaiterScanCursor: st.Volumes.Scan.Cursor, IsWaiterScanRequested: st.Volumes.Scan.IsRequested,
		Volumes: st.Catalog.makeFleetRecord(), Preemption: st.Priorities.Record, Pause: st.Pause, RestoredAtMs: st.Jobs.RestoredAtMs,
	}
}

// LoadFleetRecord reverses MakeFleetRecord.
func (st *Store) LoadFleetRecord(record *statepb.FleetRecord) {
	st.TimeMs, st.ClockMs, st.EvictionCredit = record.GetTimeMs(), record.GetClockMs(), record.GetEvictionCredit()
	st.TaskSequence, st.ServiceSequence, st.Queues.Sequence = record.GetTaskSequence(), record.GetServiceSequence(), record.GetQueueSequence()
	st.Level1BusyBlocks, st.BusyUntilClockMs, st.RemovedServiceVersion = record.GetBusyBlocks(), record.GetBusyUntilClockMs(), record.GetRemovedServiceVersion()
	st.Trees.Removals.count, st.subnetOffset = record.GetRemovalCount(), record.GetSubnetOffset()
	st.PeerScan, st.Pause = record.GetPeerScan(), record.GetPause()
	if st.routeScanCursor = nil; record != nil && record.RouteScanCursor != nil {
		st.routeScanCursor = new(record.GetRouteScanCursor())
	}
	st.Jobs.RestoredAtMs = record.GetRestoredAtMs()
	st.Trees.isWide = record.GetHasWideIndexes()
	st.Priorities.Record = record.GetPreemption()
	st.Network = cmp.Or(record.GetNetwork(), st.Network)
	st.Recovery = Recovery{
		record.GetRecoveryStartClockMs(), record.GetRecoveryEndClockMs(), record.GetRecoveryGraceMs(),
		StatusWait{record.GetStatusWaitHeight(), record.GetStatusDeadlineClockMs(), record.GetStatusReporterMask(), record.GetIsStatusWaitForSchedules()},
	}
}

// MakeWorkerRecord returns the record of w, without its tasks.
func MakeWorkerRecord(w *Worker) *statepb.WorkerRecord {
	record := new(statepb.WorkerRecord)
	FillWorkerRecord(record, w)
	return record
}

// FillWorkerRecord overwrites record with w, without its tasks.
func FillWorkerRecord(record *statepb.WorkerRecord, w *Worker) {
	*record = statepb.WorkerRecord{
		Index: w.Index, Spec: w.Spec, Availability: w.Availability, Down: w.Down, Evicted: w.Evicted, DrainCause: w.DrainCause,
		ChangeCounter: w.ChangeCounter, ReviewCause: w.ReconcileCause, Relabeled: w.Relabeled, EvictionClockMs: w.EvictionClockMs,
		LacksLease: w.LacksLease, LacksEngine: w.LacksEngine, HasDuplicateAgent: w.HasDuplicateAgent, AddressCursor: w.AddressCursor,
		Tunnel: w.Tunnel, Problem: w.Problem, Exclusions: w.Exclusions, ReturnClockMs: w.ReturnClockMs,
		DownAtMs: w.DownAtMs, VolumeStore: w.StoreStatus, HasIndexMac: w.HasIndexMAC, InventoryUsage: w.InventoryUsage, UnreadyTasks: w.UnreadyTasks,
	}
}

// ParseWorkerRecord returns the status in record.
func ParseWorkerRecord(record *statepb.WorkerRecord) WorkerStatus {
	return WorkerStatus{
		Spec: record.GetSpec(), Availability: record.GetAvailability(), Down: record.GetDown(), Evicted: record.GetEvicted(), DrainCause: record.GetDrainCause(),
		ReconcileCause: record.GetReviewCause(), Relabeled: record.GetRelabeled(), EvictionClockMs: record.GetEvictionClockMs(),
		LacksLease: record.GetLacksLease(), LacksEngine: record.GetLacksEngine(), HasDuplicateAgent: record.GetHasDuplicateAgent(),
		Tunnel: record.GetTunnel(), Problem: record.GetProblem(), Exclusions: record.GetExclusions(), ReturnClockMs: record.GetReturnClockMs(),
		DownAtMs: record.GetDownAtMs(), StoreStatus: record.GetVolumeStore(), HasIndexMAC: record.GetHasIndexMac(),
		InventoryUsage: record.GetInventoryUsage(), UnreadyTasks: record.GetUnreadyTasks(),
	}
}

// FillTaskRecord overwrites record with t, without its template.
func FillTaskRecord(record *statepb.TaskRecord, t *Task) {
	*record = statepb.TaskRecord{
		Id: t.ID, ServiceId: t.Template.ServiceID, SpecHash: t.Template.Hash[:], Slot: t.Slot, Revision: t.Revision,
		Failing: t.Failing, HasUnreadyRun: t.HasUnreadyRun, RunsToCompletion: t.RunsToCompletion, GpuMask: t.GPUMask,
		OfflineRestart: t.OfflineRestart,
		Rollout:        t.Rollout, Started: t.Started, Healthy: t.Healthy, Lost: t.Lost, RemovedAtChangeCounter: t.RemovedAt,
		UpdatedAtMs: t.UpdatedAtMs, RunningClockMs: t.RunningClockMs, Cause: t.Cause, Address: t.Address, Held: t.Held,
		DataDiscarded: t.DataDiscarded, UpdatedClockMs: t.UpdatedClockMs, DrainDeadlineClockMs: t.DrainDeadlineClockMs,
		RequiredVolumeMask: t.RequiredVolumeMask, AdoptedVolumeMask: t.AdoptedVolumeMask,
		Mounts: t.Volumes.ListMounts(), ChecksImageVolumes: t.ChecksImageVolumes, Standby: uint32(t.Standby),
	}
}

// ParseTaskRecord returns the task without its template.
func ParseTaskRecord(record *statepb.TaskRecord) Task {
	return Task{
		ID: record.GetId(), Slot: record.GetSlot(), Revision: record.GetRevision(), Rollout: record.GetRollout(),
		Failing: record.GetFailing(), HasUnreadyRun: record.GetHasUnreadyRun(), RunsToCompletion: record.GetRunsToCompletion(), GPUMask: record.GetGpuMask(),
		OfflineRestart: record.GetOfflineRestart(),
		Started:        record.GetStarted(), Healthy: record.GetHealthy(), Lost: record.GetLost(), RemovedAt: record.GetRemovedAtChangeCounter(),
		UpdatedAtMs: record.GetUpdatedAtMs(), RunningClockMs: record.GetRunningClockMs(), Cause: record.GetCause(), Address: record.GetAddress(),
		Held:          record.GetHeld(),
		DataDiscarded: record.GetDataDiscarded(), UpdatedClockMs: record.GetUpdatedClockMs(), DrainDeadlineClockMs: record.GetDrainDeadlineClockMs(),
		RequiredVolumeMask: record.GetRequiredVolumeMask(), AdoptedVolumeMask: record.GetAdoptedVolumeMask(),
		Volumes: NewTaskVolumes(record.GetMounts()), ChecksImageVolumes: record.GetChecksImageVolumes(), Standby: StandbyState(record.GetStandby()),
	}
}

// FillSlotRecord overwrites record with sl, the slot with number.
func FillSlotRecord(record *statepb.SlotRecord, serviceID uint64, number uint32, sl *Slot) {
	*record = statepb.SlotRecord{
		ServiceId: serviceID, Number: number, Phase: uint32(sl.Phase), TaskId: sl.TaskID, PredecessorId: sl.PredecessorID,
		Moving: sl.Moving, Rollout: sl.Rollout, Cause: sl.Cause, Revision: sl.Revision, Exempt: sl.Exempt,
		AwaitedTaskId: sl.AwaitedTaskID, AwaitedWorker: sl.AwaitedWorker, Reservation: sl.Reservation,
		HasEvictedPredecessor: sl.HasEvictedPredecessor, HasSecondTask: sl.HasSecondTask,
	}
	if last := sl.lastTask; last != nil {
		record.LastTaskId, record.LastWorker = last.ID, last.Worker
	}
	if restart := sl.Restart; restart != nil {
		record.Restart = &statepb.RestartRecord{
			DueClockMs: restart.DueClockMs, WindowClockMs: restart.WindowClockMs, WindowAttempts: restart.WindowAttempts,
			ConsecutiveExits: restart.ConsecutiveExits, ExitRollout: restart.ExitRollout, Failed: restart.Failed, FailedWorkers: restart.FailedWorkers,
		}
	}
}

// ParseSlotRecord reverses FillSlotRecord.
func ParseSlotRecord(record *statepb.SlotRecord) Slot {
	sl := Slot{
		Phase: Phase(record.GetPhase()), TaskID: record.GetTaskId(), PredecessorID: record.GetPredecessorId(),
		Moving: record.GetMoving(), Rollout: record.GetRollout(), Cause: record.GetCause(), Revision: record.GetRevision(), Exempt: record.GetExempt(),
		AwaitedTaskID: record.GetAwaitedTaskId(), AwaitedWorker: record.GetAwaitedWorker(), Reservation: record.GetReservation(),
		HasEvictedPredecessor: record.GetHasEvictedPredecessor(), HasSecondTask: record.GetHasSecondTask(),
	}
	if id := record.GetLastTaskId(); id != 0 {
		sl.lastTask = &TaskLocation{id, record.GetLastWorker()}
	}
	if restart := record.GetRestart(); restart != nil {
		sl.Restart = &RestartState{
			DueClockMs: restart.GetDueClockMs(), WindowClockMs: restart.GetWindowClockMs(), WindowAttempts: restart.GetWindowAttempts(),
			ConsecutiveExits: restart.GetConsecutiveExits(), ExitRollout: restart.GetExitRollout(),
			Failed: restart.GetFailed(), FailedWorkers: restart.GetFailedWorkers(),
		}
	}
	return sl
}

// MakeHistoryRecord returns the revisions and the ended tasks of s.
func MakeHistoryRecord(s *Service) *statepb.ServiceHistoryRecord {
	record := &statepb.ServiceHistoryRecord{Revisions: s.Config.Revisions, Fallback: s.Config.Fallback, Exits: s.Exits}
	record.StoppedTaskIds, record.StoppedTaskSlots = make([]uint64, s.Stopped.Len()), make([]uint32, s.Stopped.Len())
	for index := range s.Stopped.Len() {
		task := s.Stopped.Get(index)
		record.StoppedTaskIds[index], record.StoppedTaskSlots[index] = task.ID, task.Slot
	}
	for _, r := range s.Config.Retained {
		record.Retained = append(record.Retained, &api.Revision{Revision: r.Number, Spec: r.Spec, ChecksImageVolumes: r.ChecksImageVolumes})
	}
	return record
}

// ParseConfig returns the config in a record that has at least one revision.
func ParseConfig(serviceID uint64, record *statepb.ServiceHistoryRecord) *ServiceConfig {
	revisions := record.GetRevisions()
	c := &ServiceConfig{ParsedRevision: ParseRevision(serviceID, revisions[len(revisions)-1]), Revisions: revisions, Fallback: record.GetFallback()}
	for _, stored := range record.GetRetained() {
		c.Retained = append(c.Retained, ParseRevision(serviceID, stored))
	}
	return c
}

// ServiceRecords holds a ServiceRecord with the records that it points to.
type ServiceRecords struct {
	service statepb.ServiceRecord
	rollout statepb.RolloutRecord
	scan    statepb.ScanRecord
}

// Fill returns the record of s, which is valid until the next call.
func (records *ServiceRecords) Fill(s *Service) *statepb.ServiceRecord {
	r := &s.Rollout
	records.rollout = statepb.RolloutRecord{
		Number: r.Number, State: r.State, Stage: uint32(r.Stage), Cursor: r.Cursor, BatchRemaining: r.BatchRemaining,
		Failures: r.Failures, ProgressClockMs: r.ProgressClockMs, ReplacedTasks: r.ReplacedTasks, Cause: r.Cause,
		Message: r.Message, PlacementChanged: r.PlacementChanged, Replicas: r.Replicas, HasReadyTask: r.HasReadyTask,
		FirstBatchMonitorMs: r.FirstBatchMonitorMs,
		Canaries:            r.Canaries, AwaitsPromotion: r.AwaitsPromotion, IsPausedByOperator: r.IsPausedByOperator,
	}
	records.scan = statepb.ScanRecord{
		Cause: s.Scan.Cause, Cursor: s.Scan.Cursor, RemainingPasses: s.Scan.RemainingPasses, Moved: s.Scan.Moved,
		ResumeClockMs: s.Scan.ResumeClockMs,
	}
	records.service = statepb.ServiceRecord{
		Id: s.ID, Version: s.Version, Replicas: s.Replicas, Removed: s.Removed, Blocked: s.Blocked,
		QueuePosition: s.QueuePosition, WakeClockMs: s.wakeClockMs, CreatedAtMs: s.CreatedAtMs, UpdatedAtMs: s.UpdatedAtMs,
		Rollout: &records.rollout, Scan: &records.scan, LastFailure: s.LastFailure, Proven: s.Proven, FallbackReplicas: s.FallbackReplicas,
		OfflineRestartCursor: s.OfflineRestartCursor, RegionLosses: s.RegionLosses, Job: s.Job, RemovedReplicas: s.RemovedReplicas,
		FailureEventSeverity: uint32(s.FailureEvent.Severity), FailureEventExpiryClockMs: s.FailureEvent.ExpiryClockMs,
		CreationCommandId: s.CreationCommandID, PredecessorServiceId: s.PredecessorServiceID, InterruptedReplicas: s.InterruptedReplicas,
		AddressIndex: s.addressIndex, CountChange: s.CountChange, PreemptionClockMs: s.PreemptionClockMs, LacksVictims: s.LacksVictims,
		HasRestoredWork: s.HasRestoredWork, Quota: s.Quota,
	}
	for _, step := range s.Resizes {
		records.service.Resizes = append(records.service.Resizes, &statepb.ResizeRecord{Target: step.Target, Cause: step.Cause})
	}
	return &records.service
}

// LoadServiceRecord sets the fields of a service that has its config and no slots, and indexes it.
func (st *Store) LoadServiceRecord(s *Service, record *statepb.ServiceRecord) {
	s.Version, s.Replicas, s.Removed = record.GetVersion(), record.GetReplicas(), record.GetRemoved()
	s.CreatedAtMs, s.UpdatedAtMs, s.LastFailure = record.GetCreatedAtMs(), record.GetUpdatedAtMs(), record.GetLastFailure()
	s.Proven, s.FallbackReplicas, s.CreationCommandID = record.GetProven(), record.FallbackReplicas, record.GetCreationCommandId()
	s.PredecessorServiceID, s.InterruptedReplicas = record.GetPredecessorServiceId(), record.GetInterruptedReplicas()
	s.CountChange, s.Job, s.RemovedReplicas = record.GetCountChange(), record.GetJob(), record.GetRemovedReplicas()
	s.PreemptionClockMs, s.LacksVictims, s.addressIndex = record.GetPreemptionClockMs(), record.GetLacksVictims(), record.AddressIndex
	s.OfflineRestartCursor, s.RegionLosses, s.HasRestoredWork = record.GetOfflineRestartCursor(), record.GetRegionLosses(), record.GetHasRestoredWork()
	s.Quota = record.GetQuota()
	s.FailureEvent = FailureEvent{Severity: FailureSeverity(record.GetFailureEventSeverity()), ExpiryClockMs: record.GetFailureEventExpiryClockMs()}
	for _, step := range record.GetResizes() {
		s.Resizes = append(s.Resizes, Resize{Target: step.GetTarget(), Cause: step.GetCause()})
	}
	r, position := record.GetRollout(), record.GetScan()
	s.Rollout = Rollout{
		Number: r.GetNumber(), State: r.GetState(), Stage: rolloutStage(r.GetStage()), Cursor: r.GetCursor(),
		BatchRemaining: r.GetBatchRemaining(), Failures: r.GetFailures(), ProgressClockMs: r.GetProgressClockMs(),
		ReplacedTasks: r.GetReplacedTasks(), Cause: r.GetCause(), Message: r.GetMessage(), PlacementChanged: r.GetPlacementChanged(),
		Replicas: r.GetReplicas(), HasReadyTask: r.GetHasReadyTask(), FirstBatchMonitorMs: r.GetFirstBatchMonitorMs(),
		Canaries: r.GetCanaries(), AwaitsPromotion: r.GetAwaitsPromotion(), IsPausedByOperator: r.GetIsPausedByOperator(),
	}
	s.Scan = Scan{
		Cause: position.GetCause(), Cursor: position.GetCursor(), RemainingPasses: position.GetRemainingPasses(),
		Moved: position.GetMoved(), ResumeClockMs: position.GetResumeClockMs(),
	}

	st.Totals.Replicas += int(s.Replicas)
	st.IndexName(s, true)
	if s.QueuePosition = record.GetQueuePosition(); s.QueuePosition != 0 {
		st.Queues.Backlog.Set(s.QueuePosition, s.GetIndex())
	}
	st.Queues.SetTimer(s, record.GetWakeClockMs())
	st.SetBlocked(s, record.GetBlocked())
}
