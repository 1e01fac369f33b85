package orchestrator

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// An update is in its canary stage while Rollout.Canaries is not 0. The canaries are the slots of the current revision. The
// rollout takes no slot beyond getCanaryLimit, monitors the canaries like a last batch, and then awaits the promotion instead of
// completing. Only PromoteService, a rollback and an update without canaries end the stage.

// rolloutGate is what a rollout passes on to the one that supersedes it.
type rolloutGate struct {
	canaries           uint32
	isPausedByOperator bool
}

func getRolloutGate(s *store.Service) rolloutGate {
	return rolloutGate{s.Rollout.Canaries, s.Rollout.IsPausedByOperator}
}

func (g rolloutGate) applyTo(s *store.Service) {
	s.Rollout.Canaries, s.Rollout.IsPausedByOperator = g.canaries, g.isPausedByOperator
}

// checkCanaryUpdate rejects a change whose effects would not wait for the promotion. existing is nil for a new service.
func (o *Orchestrator) checkCanaryUpdate(existing *store.Service, next *api.ServiceSpec) error {
	// A canary stage outlasts a scale to 0, and new slots then get the earlier revision.
	if existing == nil || existing.Slots.Len() == 0 && (existing.Rollout.Canaries == 0 || o.store.IsBelowLevel6()) {
		return nil
	}
	current, replacesTasks := existing.Config.Spec, next.GetUpdate().GetCanaries() != 0 && store.ReplacesTasks(existing.Config.Spec, next)
	var change string
	switch {
	case next.GetJob() && existing.Rollout.Canaries != 0 && !store.ReplacesTasks(current, next):
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q cannot become a job while its update has canaries; promote or abort it first", next.GetName())
	case !replacesTasks:
		return nil
	case !spec.HaveEqualVolumeMounts(current.GetTask(), next.GetTask()):
		change = "volume mounts"
	case existing.IsGlobal() && (!store.RestrictsEqually(current, next) || current.GetTask().IsContainer() != next.GetTask().IsContainer()):
		change = "workers of a global service"
	case o.store.IsBelowLevel6():
		return nil
	case isLeavingFallback(existing) && existing.HasOutdatedTasks():
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q is being rolled back, and an update with canaries would keep tasks of revision %d until its promotion; "+
				"let the rollback finish, or deploy with --update-canaries 0", next.GetName(), existing.Config.Fallback.GetRevision())
	default:
		return checkServiceWideChange(current, next)
	}
	return rejection.New(api.ResultCode_RESULT_CODE_INVALID,
		"service %q: an update with canaries cannot change the %s, which would not wait for the promotion; deploy that change with --update-canaries 0",
		next.GetName(), change)
}

// checkServiceWideChange rejects an update with canaries that changes a setting of all replicas.
func checkServiceWideChange(current, next *api.ServiceSpec) error {
	setting := spec.FindServiceWideChange(current, next)
	if setting == "" {
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_INVALID,
		"service %q: an update with canaries cannot change the %s, which would apply to all replicas before the promotion; "+
			"deploy that change on its own, or with --update-canaries 0", next.GetName(), setting)
}

// applyCanaryPolicy follows updateSpec in a deploy that has replaced the spec previous.
func applyCanaryPolicy(s *store.Service, previous *api.ServiceSpec) {
	r, canaries := &s.Rollout, s.Config.Spec.GetUpdate().GetCanaries()
	switch {
	case canaries == 0 && getRolloutGate(s) == rolloutGate{}:
	case !store.ReplacesTasks(previous, s.Config.Spec):
		if r.Canaries != 0 && canaries > r.Canaries {
			r.Canaries = canaries
			restartScan(r)
		}
	case canaries == 0 || s.Slots.Len() == 0 && r.Canaries == 0:
		rolloutGate{}.applyTo(s)
	default:
		// No canary of the superseded update may be left behind.
		rolloutGate{canaries: max(canaries, r.Canaries)}.applyTo(s)
	}
}

// restartScan makes an active rollout visit all slots again.
func restartScan(r *store.Rollout) {
	if r.IsActive() && r.Stage != store.StageRepairing {
		r.Stage, r.Cursor = store.StageScanning, 0
	}
}

// getCanaryLimit returns the most canaries of s: all slots but one, or one until a canary has been ready.
func getCanaryLimit(s *store.Service) int {
	slotCount := min(s.Slots.Len(), int(s.GetDesiredCount()))
	return min(int(s.Rollout.Canaries), max(slotCount-1, store.CountIf(!s.Rollout.HasReadyTask)))
}

// countCanarySlots returns the number of slots with the current revision, up to one more than Rollout.Canaries.
func countCanarySlots(st *store.Store, s *store.Service) int {
	return countRevisedSlots(st, s, s.Config.ParsedRevision)
}

// countRevisedSlots is countCanarySlots for r, which is not the oldest retained revision.
func countRevisedSlots(st *store.Store, s *store.Service, r *store.ParsedRevision) (count int) {
	const keysPerCostUnit = 16
	for key := range s.RevisedSlots.Ascend(store.MakeIndexKey(store.ReadinessReady, s.Config.GetLowestNumber(r), 0)) {
		if store.GetKeyRevision(key) > r.Number {
			break
		}
		if count++; count > int(s.Rollout.Canaries) {
			break
		}
	}
	st.Block.Cost += count / keysPerCostUnit
	return count
}

// mayTakeSlot reports whether a pause and the canary stage let the rollout update sl. A slot becomes a canary only if the slots
// of newer superseded updates are too few.
func (c *rolloutController) mayTakeSlot(s *store.Service, sl *store.Slot) bool {
	switch r := &s.Rollout; {
	case r.IsPausedByOperator:
		return false
	case r.Canaries == 0 || s.Config.IsCurrent(sl.Revision):
		return true
	case s.IsRevised(sl) && !c.store.IsBelowLevel6():
		return c.countPreferredCanarySlots(s, s.GetSlotRevision(sl)) < getCanaryLimit(s)
	case s.IsRevised(sl):
		return countCanarySlots(c.store, s) < getCanaryLimit(s)
	}
	return s.RevisedSlots.Len() < getCanaryLimit(s)
}

// closeGate ends the batch if the rollout may take no further slot, and reports whether it did.
func (c *rolloutController) closeGate(s *store.Service) bool {
	switch r := &s.Rollout; {
	case r.IsPausedByOperator:
	case r.Canaries != 0 && countCanarySlots(c.store, s) >= getCanaryLimit(s):
		r.Stage = store.StageMonitoring
	default:
		return false
	}
	s.Rollout.BatchRemaining, s.Rollout.Cause = 0, store.DeferCause(s.Rollout.Cause)
	return true
}

// listSupersededRevisions iterates over the retained revisions whose slots become canaries first: those of updates with
// canaries, which may be unpromoted, and then the others, each the newest first. It omits those that have the tasks of the baseline,
// such as the rollback of an abort.
func (c *rolloutController) listSupersededRevisions(s *store.Service) iter.Seq[*store.ParsedRevision] {
	return func(yield func(*store.ParsedRevision) bool) {
		for _, hasCanaries := range [...]bool{true, false} {
			for index, r := range slices.Backward(s.Config.Retained) {
				if index == 0 || mayHaveCanaries(s.Config, r) != hasCanaries {
					continue
				}
				baseline := s.GetCanaryBaseline(c.store)
				if (!r.Template.RunsLike(baseline.Template) || !store.RestrictsEqually(r.Spec, baseline.Spec)) && !yield(r) {
					return
				}
			}
		}
	}
}

// mayHaveCanaries reports whether the spec of r has canaries, or that of an earlier revision whose slots count as those of r.
func mayHaveCanaries(config *store.ServiceConfig, r *store.ParsedRevision) bool {
	lowestNumber := config.GetLowestNumber(r)
	return r.Spec.GetUpdate().GetCanaries() != 0 || slices.ContainsFunc(config.Revisions, func(stored *api.Revision) bool {
		return stored.GetRevision() >= lowestNumber && stored.GetRevision() < r.Number && stored.GetSpec().GetUpdate().GetCanaries() != 0
	})
}

// countPreferredCanarySlots counts the canaries, and the slots that become canaries before those of taken. The count is exact up to
// Rollout.Canaries.
func (c *rolloutController) countPreferredCanarySlots(s *store.Service, taken *store.ParsedRevision) int {
	count := countCanarySlots(c.store, s)
	for r := range c.listSupersededRevisions(s) {
		if r == taken {
			break
		}
		count += countRevisedSlots(c.store, s, r)
	}
	return count
}

// findSupersededCanary returns the number of the slot of the newest superseded update during the canary stage, or 0.
func (c *rolloutController) findSupersededCanary(s *store.Service) uint32 {
	if s.Rollout.Canaries == 0 {
		return 0
	}
	if !c.store.IsBelowLevel6() {
		for r := range c.listSupersededRevisions(s) {
			if key, found := s.RevisedSlots.SeekLast(store.MakeIndexKey(store.ReadinessReady, r.Number+1, 0)); found && s.Config.ResolveRevision(store.GetKeyRevision(key)) == r {
				return store.GetSlotNumber(key)
			}
		}
	}
	key, _ := s.RevisedSlots.SeekLast(s.GetFirstCurrentKey())
	return store.GetSlotNumber(key)
}

// updateCanary is updateSlot during the canary stage. The slot gets the current revision even if it needs no other task, or if
// none fits, because the rollout would otherwise select it again.
func (c *rolloutController) updateCanary(s *store.Service, number uint32) {
	before := s.GetSlot(number)
	if s.Rollout.AwaitsPromotion = false; c.store.FindTask(before.TaskID).IsServing() && !c.needsNewTask(s, before) {
		next := *before
		next.Revision = s.Config.Number
		c.store.WriteSlot(s, number, &next)
		return
	}
	if c.updateSlot(s, number); s.GetSlot(number) == before && before.Phase.IsUnassigned() && !s.Rollout.WaitsFor(before) {
		c.addToBatch(s, number, false)
	}
}

// takeSlot updates a slot that mayTakeSlot permits.
func (c *rolloutController) takeSlot(s *store.Service, number uint32) {
	if s.Rollout.Canaries != 0 {
		c.updateCanary(s, number)
	} else {
		c.updateSlot(s, number)
	}
}

// lacksTriedCanary reports whether an update has taken its canaries, and none has run, because no worker can start them.
func lacksTriedCanary(st *store.Store, s *store.Service) bool {
	r := &s.Rollout
	return r.Canaries != 0 && r.Stage == store.StageMonitoring && !r.HasReadyTask && r.Failures == 0 && s.GetUpdatedCount() == 0 &&
		(s.GetDesiredCount() > 0 || followsEvictedWorkers(st, s))
}

// awaitPromotion takes the place of completeRollout during the canary stage.
func (c *rolloutController) awaitPromotion(s *store.Service) {
	s.Rollout.AwaitsPromotion = true
	c.effects.emitEvent("rollout.awaiting-promotion", s.GetName(), fmt.Sprintf("the update to revision %d awaits its promotion", s.Config.Number))
}

// selectCanaryStageRemoval returns the slot that a scale-down removes first: unavailable, or if that is 0, a canary other than
// excludedNumber if there are too many for the new replica count. A ready task matters more than the number of canaries.
func (c *replicaController) selectCanaryStageRemoval(s *store.Service, unavailable, excludedNumber uint32) uint32 {
	if s.Rollout.Canaries == 0 {
		return unavailable
	}
	// The removal of an unready canary may have to be made up for.
	restartScan(&s.Rollout)
	if countCanarySlots(c.store, s) < int(s.Replicas) ||
		unavailable != 0 && (!c.store.IsBelowLevel6() || s.Config.IsCurrent(s.GetSlot(unavailable).Revision)) {
		return unavailable
	}
	for key := range s.RevisedSlots.Descend(^uint64(0)) {
		if number := store.GetSlotNumber(key); key >= s.GetFirstCurrentKey() && number != excludedNumber {
			return number
		} else if key < s.GetFirstCurrentKey() {
			break
		}
	}
	return unavailable
}

// hideCanaries keeps the selector of a scale-down from counting the tasks of the canaries other than slot excludedNumber, until the returned
// function is called.
func (c *replicaController) hideCanaries(s *store.Service, excludedNumber uint32) (restore func()) {
	var workerIndexes []uint32
	for key := range s.RevisedSlots.Ascend(s.GetFirstCurrentKey()) {
		if len(workerIndexes) >= int(min(s.Rollout.Canaries, max(s.Replicas, 1)-1)) {
			break
		}
		c.store.Block.SearchCost += slotReadCost
		if sl := s.GetSlot(store.GetSlotNumber(key)); sl.TaskID != 0 && store.GetSlotNumber(key) != excludedNumber {
			workerIndexes = append(workerIndexes, store.GetWorkerIndex(sl.TaskID))
			s.TaskCounts.Add(store.GetWorkerIndex(sl.TaskID), -1)
		}
	}
	return func() {
		for _, index := range workerIndexes {
			s.TaskCounts.Add(index, 1)
		}
	}
}

// warnOfDeferredRotation follows the rollout of a new version of the secret with name to s.
func (o *Orchestrator) warnOfDeferredRotation(s *store.Service, name string) {
	switch {
	case s.Rollout.IsPausedByOperator:
		o.effects.emitEvent("rollout.secret-deferred", s.GetName(), "the new version of secret "+spec.Quote(name)+" waits for 'service resume'")
	case s.Rollout.Canaries != 0:
		o.effects.emitEvent("rollout.secret-deferred", s.GetName(), "the new version of secret "+spec.Quote(name)+" reaches only the canaries until 'service promote'")
	}
}

// findUpdatedService returns the service with name if reference identifies its current revision.
func (o *Orchestrator) findUpdatedService(name string, reference *api.UpdateReference) (*store.Service, error) {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	s, err := o.store.FindServiceByName(name)
	switch {
	case err != nil:
		return nil, err
	case reference.GetServiceId() == 0 || reference.GetRevision() == 0:
		return nil, rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q: the operation needs the service's ID and the revision of the update", name)
	case reference.GetServiceId() != s.ID:
		return nil, rejection.New(conflict, "service %q has the ID %d, expected %d: it has been removed and created again", name, s.ID, reference.GetServiceId())
	case reference.GetRevision() != s.Config.Number:
		return nil, rejection.New(conflict, "service %q has revision %d, expected %d", name, s.Config.Number, reference.GetRevision())
	}
	return s, nil
}

// PromoteService ends the canary stage of an update whose canaries are ready.
func (o *Orchestrator) PromoteService(commandID certificate.Hash, operation *api.PromoteService) error {
	s, err := o.findUpdatedService(operation.GetName(), operation.GetUpdate())
	if err != nil {
		return err
	}
	var obstacle string
	switch r := &s.Rollout; {
	case r.Canaries == 0:
		obstacle = "has no update that awaits a promotion"
	case r.IsPaused():
		obstacle = "has canaries that failed; retry them with 'service resume', or run 'service abort'"
	case r.IsPausedByOperator:
		obstacle = "is paused; run 'service resume' first"
	case !r.AwaitsPromotion:
		obstacle = "has canaries that are not ready yet; repeat the command once its rollout state is awaiting_promotion"
	default:
		s = o.store.EditService(s.GetIndex())
		s.Rollout.Canaries, s.Rollout.AwaitsPromotion, s.Rollout.FirstBatchMonitorMs = 0, false, 0
		o.continueRollout(commandID, s)
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q %s", s.GetName(), obstacle)
}

// continueRollout lets a rollout that has waited for a command take slots again, with a new progress deadline.
func (o *Orchestrator) continueRollout(commandID certificate.Hash, s *store.Service) {
	r := &s.Rollout
	r.Stage, r.Cursor, r.Cause, r.ProgressClockMs = store.StageRepairing, 0, o.acceptCommand(commandID), o.store.ClockMs
	if r.FirstBatchMonitorMs == 0 && !s.IsBatchUnfinished() || !r.ReplacedTasks {
		r.BatchRemaining = spec.GetBatchSize(s.GetRolloutPolicy())
	}
	o.work.scheduleService(s, r.Cause)
}

// PauseService makes an active rollout take no further slot.
func (o *Orchestrator) PauseService(operation *api.PauseService) error {
	s, err := o.store.FindServiceByName(operation.GetName())
	if err != nil {
		return err
	}
	if !s.Rollout.IsActive() {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q has no update or rollback in progress", s.GetName())
	}
	s = o.store.EditService(s.GetIndex())
	s.Rollout.IsPausedByOperator = true
	o.store.Queues.Enqueue(s)
	return nil
}

// ResumeService reverses PauseService, and retries a rollout that has paused after a failure. It promotes nothing.
func (o *Orchestrator) ResumeService(commandID certificate.Hash, operation *api.ResumeService) error {
	s, err := o.store.FindServiceByName(operation.GetName())
	if err != nil {
		return err
	}
	if r := &s.Rollout; !r.IsPausedByOperator && !r.IsPaused() {
		_, remedy := s.DescribeRollout()
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q has no paused rollout: %s", s.GetName(), cmp.Or(remedy, "there is nothing to resume"))
	}
	s = o.store.EditService(s.GetIndex())
	if s.Rollout.IsPausedByOperator = false; s.Rollout.IsActive() {
		o.continueRollout(commandID, s)
		return nil
	}
	state, gate, cause := api.RolloutState_ROLLOUT_STATE_UPDATING, getRolloutGate(s), o.acceptCommand(commandID)
	if s.Rollout.State == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED {
		state = api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
	}
	o.revisions.startRollout(s, s.Config.Spec, state, cause)
	gate.applyTo(s)
	o.work.scheduleService(s, cause)
	return nil
}

// CheckAbort precedes the RollbackService that aborts an update.
func (o *Orchestrator) CheckAbort(operation *api.RollbackService) error {
	s, err := o.findUpdatedService(operation.GetName(), operation.GetAbort())
	if err != nil {
		return err
	}
	switch state := s.Rollout.State; {
	case operation.GetRevision() != 0:
		return rejection.New(api.ResultCode_RESULT_CODE_INVALID, "service %q: an abort cannot name the revision to return to", s.GetName())
	case len(s.Config.Retained) == 0 || state == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK:
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q has no unfinished update; 'service rollback' undoes a finished one", s.GetName())
	case state == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK || state == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED:
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "service %q is being rolled back already", s.GetName())
	}
	return nil
}
