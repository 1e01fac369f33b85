package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// revisionController changes the desired state of a service, and begins rollouts. It starts and stops no task.
type revisionController struct {
	store   *store.Store
	work    *workQueue
	volumes volumeRules
	rules   revisionRules
}

// hasSlotsOf reports whether a slot, or a predecessor that a slot may reinstate, has a revision other than the oldest.
func hasSlotsOf(st *store.Store, s *store.Service, r *store.ParsedRevision) bool {
	key, found := s.RevisedSlots.Seek(store.MakeIndexKey(0, s.Config.GetLowestNumber(r), 0))
	assigned, _ := st.CountTasksOf(s, r)
	return found && store.GetKeyRevision(key) <= r.Number || assigned > 0
}

// listRetainedRevisions returns config.retained for a new revision that replaces tasks, and has fallback, which may be nil.
func listRetainedRevisions(st *store.Store, s *store.Service, fallback *api.Revision) []*store.ParsedRevision {
	retained := append(slices.Clone(s.Config.Retained), s.Config.ParsedRevision)
	oldest := retained[0]
	isRequired := func(r *store.ParsedRevision) bool {
		return r == oldest || r.Number == fallback.GetRevision() && !st.IsBelowLevel6()
	}
	retained = slices.DeleteFunc(retained, func(r *store.ParsedRevision) bool { return !isRequired(r) && !hasSlotsOf(st, s, r) })
	if len(retained) > maxRetainedRevisions {
		index := 1 + store.CountIf(isRequired(retained[1]))
		return slices.Delete(retained, index, index+1)
	}
	return retained
}

// addRevision makes nextSpec the current spec. If that replaces tasks, the caller starts a rollout.
func (c *revisionController) addRevision(s *store.Service, nextSpec *api.ServiceSpec, isRollback bool, cause *api.Cause) {
	previous := s.Config
	s.CountChange = nil
	scheduleOfflineRestartUpdate(s, nextSpec)
	if s.IsGlobal() && (c.rules.changesEligibleWorkers(previous, nextSpec) || s.PhaseCounts[store.PhaseUnplaced] > 0) {
		s.Scan = store.Scan{Cause: cause}
	}
	added := c.rules.makeRevision(previous.Number+1, s, nextSpec, cause)
	added.IsRollback = isRollback && !c.store.IsBelowLevel6()
	kept := previous.Revisions
	if index := c.findEvictedRevision(kept); index >= 0 {
		kept = deleteRevision(kept, index)
	}
	next := *previous
	next.ParsedRevision, next.Revisions = store.ParseRevision(s.ID, added), append(slices.Clip(kept), added)
	c.rules.replaceConfig(s, &next, isRollback, cause)
}

// deleteRevision returns a copy of revisions without the one at index, which is not the last. If that is a rollback, the next one
// of the same release takes over the flag, so that the earlier releases remain undone.
func deleteRevision(revisions []*api.Revision, index int) []*api.Revision {
	deleted, kept := revisions[index], slices.Concat(revisions[:index], revisions[index+1:])
	if deleted.GetIsRollback() && store.IsSameRelease(deleted.GetSpec(), kept[index].GetSpec()) {
		kept[index] = kept[index].CloneVT()
		kept[index].IsRollback = true
	}
	return kept
}

// makeRevision returns the revision with number that gives nextSpec to s, which is nil for a new service.
func (c currentRevisionRules) makeRevision(number uint64, s *store.Service, nextSpec *api.ServiceSpec, cause *api.Cause) *api.Revision {
	return &api.Revision{
		Revision: number, Spec: nextSpec, CreatedAtMs: c.store.TimeMs,
		ChecksImageVolumes: checksImageVolumes(s, nextSpec), Deployer: cmp.Or(cause.GetSigner(), getDeployer(s)),
	}
}

// changesEligibleWorkers reports whether other workers can run the tasks of nextSpec than those of previous.
func (currentRevisionRules) changesEligibleWorkers(previous *store.ServiceConfig, nextSpec *api.ServiceSpec) bool {
	return !store.RestrictsEqually(nextSpec, previous.Spec) || nextSpec.GetTask().IsContainer() != previous.Template.IsContainer
}

// replaceConfig stores next, whose last revision is new. It records the outcome of the previous revision, and selects the
// fallback and the retained revisions. Whether the revision is a rollback makes no difference.
func (c currentRevisionRules) replaceConfig(s *store.Service, next *store.ServiceConfig, _ bool, cause *api.Cause) {
	previous, nextSpec, previousIndex := s.Config, next.Spec, len(next.Revisions)-2
	replaced := &api.Revision{
		Revision: previous.Number, Spec: previous.Spec, CreatedAtMs: next.Revisions[previousIndex].GetCreatedAtMs(), Outcome: c.rules.evaluateRevision(s),
		ChecksImageVolumes: previous.ChecksImageVolumes, Deployer: getDeployer(s), IsRollback: next.Revisions[previousIndex].GetIsRollback(),
	}
	next.Revisions[previousIndex] = replaced
	if store.ReplacesTasks(previous.Spec, nextSpec) {
		if replaced.Outcome == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED {
			next.Fallback = replaced
		}
		if nextSpec.GetTask().IsContainer() && !next.Fallback.GetSpec().GetTask().IsContainer() {
			// A simulated task never replaces a container.
			next.Fallback = nil
		}
		next.Retained, s.Proven, s.LastFailure, s.FailureEvent = listRetainedRevisions(c.store, s, next.Fallback), false, "", store.FailureEvent{}
	}
	if nextSpec.GetSchedule() != nil {
		c.applySchedule(s, next, cause)
	} else if !nextSpec.GetJob() {
		s.Job = nil
	}
	if (s.RemovedReplicas != nil || s.HasRestoredWork) && (!nextSpec.GetJob() || !hasSameWork(previous.ParsedRevision, next.ParsedRevision)) {
		// The run of a schedule keeps its revision, so only the next run ends its restored work.
		s.RemovedReplicas, s.HasRestoredWork = nil, s.HasRestoredWork && nextSpec.GetSchedule() != nil
	}
	c.store.SetConfig(s, next)
	c.rules.retryUnplacedSlots(s)
}

// findEvictedRevision returns the index of the revision that makes room for the next one, or -1 if there is room.
func (c *revisionController) findEvictedRevision(revisions []*api.Revision) int {
	if len(revisions) < maxRevisions {
		return -1
	}
	return c.rules.selectEvictedRevision(revisions)
}

// selectEvictedRevision is findEvictedRevision for a full list.
// Of two neighbors that differ only in secret versions, a rollback needs only one, so rotations evict no other spec.
func (currentRevisionRules) selectEvictedRevision(revisions []*api.Revision) int {
	hasSucceeded := func(index int) bool {
		return revisions[index].GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	}
	for index := range len(revisions) - 1 {
		switch {
		case !spec.ServiceEqualsExceptSecretVersions(revisions[index].GetSpec(), revisions[index+1].GetSpec()):
		case !hasSucceeded(index) || hasSucceeded(index+1):
			return index
		case index+1 < len(revisions)-1:
			return index + 1
		}
	}
	return 0
}

// evaluateRevision returns the outcome of the current revision so far.
func (c currentRevisionRules) evaluateRevision(s *store.Service) api.RevisionOutcome {
	if s.Config.Spec.GetJob() {
		return evaluateJobRevision(s)
	}
	outcome := c.evaluateServerRevision(s)
	if outcome == api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN && isLeavingFallback(s) && repeatsSucceededRevision(s.Config) {
		// The next update must return to the rollback's target, and not to the release that the operator is undoing.
		return api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	}
	return outcome
}

// isLeavingFallback reports whether s is being rolled back to other tasks than those of its fallback. A suspended rollback
// has yet to do that.
func isLeavingFallback(s *store.Service) bool {
	isSuspendedRollback := s.Rollout.State == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK && s.IsRolloutSuspended()
	return (s.Rollout.IsRollingBack() || isSuspendedRollback) && s.Config.Fallback != nil && store.ReplacesTasks(s.Config.Fallback.GetSpec(), s.Config.Spec)
}

// repeatsSucceededRevision reports whether an earlier revision succeeded with the current spec, apart from secret versions.
func repeatsSucceededRevision(c *store.ServiceConfig) bool {
	return slices.ContainsFunc(c.Revisions, func(earlier *api.Revision) bool {
		return earlier.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED &&
			(!store.ReplacesTasks(earlier.GetSpec(), c.Spec) || spec.ServiceEqualsExceptSecretVersions(earlier.GetSpec(), c.Spec))
	})
}

// evaluateServerRevision is evaluateRevision for a service that is no job.
func (c *revisionController) evaluateServerRevision(s *store.Service) api.RevisionOutcome {
	if s.Proven && s.Rollout.IsActive() {
		// The rollout only replaces tasks that have returned since the revision succeeded.
		return api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	}
	return c.deriveOutcome(s)
}

// deriveOutcome returns the outcome of the current revision that its rollout and its tasks show.
func (c *revisionController) deriveOutcome(s *store.Service) api.RevisionOutcome {
	switch {
	case s.Rollout.IsPaused() || s.Rollout.IsActive() && (s.LastFailure != "" || repeatsFailedRevision(s.Config)):
		return api.RevisionOutcome_REVISION_OUTCOME_FAILED
	case s.Rollout.IsActive():
		return api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN
	case s.Proven || s.GetCompletedCount() > 0 || s.LastFailure == "" && s.GetUpdatedCount() > 0 || c.hasWorkingTask(s):
		return api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	case s.LastFailure != "":
		return api.RevisionOutcome_REVISION_OUTCOME_FAILED
	}
	return api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN
}

// repeatsFailedRevision reports whether the previous revision failed, and has the same tasks as the current one.
func repeatsFailedRevision(c *store.ServiceConfig) bool {
	previous := c.Revisions[max(0, len(c.Revisions)-2)]
	return previous.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_FAILED && !store.ReplacesTasks(previous.GetSpec(), c.Spec)
}

// hasWorkingTask samples the first slots for a ready task of the current spec that is not in a crash loop.
func (c *revisionController) hasWorkingTask(s *store.Service) bool {
	remaining := maxSampledSlots
	for _, sl := range s.Slots.Ascend(0) {
		// After a rollout in which most tasks failed, being ready is not enough.
		isSuspect := s.Config.Fallback != nil || sl.Restart != nil && sl.Restart.ConsecutiveExits > 1
		for _, t := range [...]*store.Task{c.store.FindTask(sl.TaskID), c.store.FindTask(sl.PredecessorID)} {
			if t != nil && t.IsReady() && t.Template.RunsLike(s.Config.Template) && (!isSuspect || c.provesRevision(s, t)) {
				return true
			}
			if t != nil && c.rules.awaitsProvingExit(s, t) {
				return true
			}
		}
		if remaining--; remaining == 0 {
			break
		}
	}
	return false
}

// awaitsProvingExit reports whether t has failed its health check, and the exit that follows would prove the revision.
func (c currentRevisionRules) awaitsProvingExit(s *store.Service, t *store.Task) bool {
	return t.Failing && c.provesRevision(s, t)
}

// provesRevision reports whether t has the current task spec, and has been ready for longer than in a crash loop.
func (c *revisionController) provesRevision(s *store.Service, t *store.Task) bool {
	return t.Template.RunsLike(s.Config.Template) && t.HasBeenReady() && !c.isProvedByCompletion(s) &&
		c.store.ClockMs-t.RunningClockMs >= max(backoffResetMs, spec.GetMonitorMs(s.Config.Spec.GetUpdate()))
}

// recordProof marks the current revision as succeeded if t, which is about to stop, shows that it works.
func (c currentRevisionRules) recordProof(t *store.Task) {
	if s := c.store.EditServiceOf(t); !s.Proven && !s.Rollout.IsActive() && !s.Rollout.IsPaused() {
		s.Proven = c.provesRevision(s, t)
	}
}

// incrementVersion follows every change of the spec or the replica count.
func (c *revisionController) incrementVersion(s *store.Service) {
	s.Version, s.UpdatedAtMs = s.Version+1, c.store.TimeMs
	c.store.UpdateFootprint(s, false)
}

// startRollout supersedes any unfinished rollout by one from previous to the current spec.
func (c *revisionController) startRollout(s *store.Service, previous *api.ServiceSpec, state api.RolloutState, cause *api.Cause) {
	if s.IsScheduled() {
		// The next run has the current spec.
		return
	}
	c.store.MarkPolicyChanged(s)
	r, followsFailure := &s.Rollout, s.Rollout.IsPaused()
	*r = store.Rollout{
		Number: r.Number + 1, State: state, Stage: store.StageRepairing, Cause: cause, ProgressClockMs: c.store.ClockMs,
		PlacementChanged: r.PlacementChanged || !store.RestrictsEqually(s.Config.Spec, previous),
	}
	r.BatchRemaining = spec.GetBatchSize(s.GetRolloutPolicy())
	c.rules.planFirstBatch(s, previous, followsFailure)
}

// planFirstBatch sets the replicas of a new rollout from previous, and the time for which it monitors its first batch.
func (currentRevisionRules) planFirstBatch(s *store.Service, previous *api.ServiceSpec, followsFailure bool) {
	r := &s.Rollout
	r.Replicas = s.Replicas
	// A task that crashes soon after its start is ready for a moment, which must not let the update take further batches.
	monitorMs, task, isNew := spec.GetMonitorMs(s.GetRolloutPolicy()), s.Config.Spec.GetTask(), store.ReplacesTasks(previous, s.Config.Spec)
	switch {
	case followsFailure && !r.IsRollingBack():
		if r.FirstBatchMonitorMs = monitorMs; !isNew {
			r.BatchRemaining, r.ReplacedTasks = 0, true
		}
	case isNew && task.RunsCode():
		r.FirstBatchMonitorMs = min(monitorMs, maxFirstBatchMonitorMs)
	}
}

// resumeRollout starts a suspended rollout again, with the monitoring of its first batch.
func (c *revisionController) resumeRollout(s *store.Service, cause *api.Cause) {
	state := api.RolloutState_ROLLOUT_STATE_UPDATING
	if s.Rollout.State == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK {
		state = api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
	}
	s.Rollout.PlacementChanged = true
	c.startRollout(s, s.Config.Retained[len(s.Config.Retained)-1].Spec, state, store.DeferCause(cmp.Or(s.Rollout.Cause, cause)))
}

// revisitSlot has a rollout visit a slot that has just got a task of an earlier revision.
func (c currentRevisionRules) revisitSlot(s *store.Service, number uint32, cause *api.Cause) {
	// In a removed service, the failure of a rollout would restore FallbackReplicas, and the remaining tasks would never stop.
	if !s.Removed && !s.IsScheduled() {
		c.rewindRollout(s, number, cause)
	}
}

// rewindRollout moves the cursor of the rollout back to the slot with number. It starts or resumes one if none is active or paused.
func (c *revisionController) rewindRollout(s *store.Service, number uint32, cause *api.Cause) {
	// The task may violate a placement that an earlier rollout introduced.
	s.Rollout.PlacementChanged = true
	switch r := &s.Rollout; {
	case r.IsPaused():
		return
	case s.IsRolloutSuspended():
		c.resumeRollout(s, cause)
	case !r.IsActive():
		c.startRollout(s, s.Config.Spec, api.RolloutState_ROLLOUT_STATE_UPDATING, store.DeferCause(cmp.Or(r.Cause, cause)))
	case r.Stage != store.StageRepairing:
		r.Stage, r.Cursor = store.StageScanning, min(r.Cursor, uint64(number-1))
	}
	c.store.Queues.Enqueue(s)
}

// wakeRollout queues a service in which the readiness of a slot has changed, if its rollout or a drain may be waiting for that, or
// the revision of its pending replicas may depend on it.
func (c *revisionController) wakeRollout(s *store.Service) {
	if s.Rollout.IsPaused() && s.Blocked || s.Rollout.IsActive() && s.Rollout.BatchRemaining > 0 ||
		s.PhaseCounts[store.PhaseDisplaced] > 0 && canMove(s) && !c.store.IsBelowLevel6() {
		c.store.Queues.Enqueue(s)
	}
}

// recordProgress notes that the task of sl has become ready or has exited, if sl is in the batch.
func (c currentRevisionRules) recordProgress(s *store.Service, sl store.Slot, succeeded bool) {
	if r := &s.Rollout; r.WaitsFor(&sl) {
		if succeeded && !r.HasReadyTask && s.EvictedSlotCount > 0 && followsEvictedWorkers(c.store, s) {
			// The scan has passed over the evicted slots.
			restartScan(r)
		}
		r.ProgressClockMs, r.HasReadyTask = c.store.ClockMs, r.HasReadyTask || succeeded
	}
}

// rollBack makes target the current spec, and rolls it out under its rollback policy. It also undoes the change of the
// replica count that came with an unfinished update, as far as the quota allows.
func (c *revisionController) rollBack(s *store.Service, target *api.ServiceSpec, cause *api.Cause) {
	previous := s.Config.Spec
	c.addRevision(s, target, true, cause)
	if replicas := s.FallbackReplicas; replicas != nil {
		s.FallbackReplicas = nil
		c.setReplicas(s, min(*replicas, s.Replicas+uint32(max(0, c.store.GetFleetQuota().Replicas-c.store.CountReplicas()))), cause)
	}
	c.startRollout(s, previous, api.RolloutState_ROLLOUT_STATE_ROLLING_BACK, cause)
	c.volumes.recordDesiredState(s, cause)
	c.work.scheduleService(s, cause)
}
