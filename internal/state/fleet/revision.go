package fleet

import (
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// parsedRevision is an immutable revision of a service, in the form that the scheduler uses.
type parsedRevision struct {
	spec      *api.ServiceSpec
	revision  uint64
	template  *template
	placement spec.Placement
}

// parseRevision parses a revision whose spec has been validated.
func parseRevision(serviceID uint64, stored *api.Revision) *parsedRevision {
	r := &parsedRevision{spec: stored.GetSpec(), revision: stored.GetRevision()}
	r.template = newTemplate(serviceID, r.spec.GetName(), r.spec.GetGlobal(), r.spec.GetTask())
	r.placement, _ = spec.ParsePlacement(r.spec.GetPlacement())
	r.placement.Constraints = append(r.placement.Constraints, spec.GetRuntimeConstraint(r.spec.GetTask()))
	return r
}

// config is the immutable set of specs of a service. They hold no replica count.
type config struct {
	// parsedRevision is the current revision.
	*parsedRevision
	// revisions is sorted, and ends with the current one.
	revisions []*api.Revision
	// fallback is the newest revision that succeeded. It is set until a rollout completes with at most half its tasks failed.
	fallback *api.Revision
	// retained holds the earlier revisions that slots may have, oldest first. It is empty unless a rollout is unfinished.
	// Each entry also stands for the revisions between it and the previous entry, which replaced no task.
	retained []*parsedRevision
	// footprint is derived by setConfig.
	footprint specFootprint
}

func (c *config) measureSize() (size int) {
	for _, stored := range c.revisions {
		size += stored.GetSpec().SizeVT()
	}
	for _, r := range c.retained {
		size += r.spec.SizeVT()
	}
	return size
}

// resolveRevision returns the revision whose tasks a slot with the given revision number starts.
func (c *config) resolveRevision(number uint64) *parsedRevision {
	for _, r := range c.retained {
		if number <= r.revision {
			return r
		}
	}
	return c.parsedRevision
}

// isCurrent reports whether a slot with the given revision number starts tasks of the current revision.
func (c *config) isCurrent(number uint64) bool { return c.resolveRevision(number) == c.parsedRevision }

// getStableRevision returns the fallback if slots may still have it, or else nil.
func (c *config) getStableRevision() *parsedRevision {
	if len(c.retained) > 0 && c.retained[0].revision == c.fallback.GetRevision() {
		return c.retained[0]
	}
	return nil
}

// listSlotRevisions iterates over the revisions that slots may have, the current one first.
func (c *config) listSlotRevisions() iter.Seq[*parsedRevision] {
	return func(yield func(*parsedRevision) bool) {
		if yield(c.parsedRevision) {
			slices.Values(c.retained)(yield)
		}
	}
}

// listActiveSpecs iterates over the specs that the service may run without a further command, the current one first.
func (c *config) listActiveSpecs() iter.Seq[*api.ServiceSpec] {
	return func(yield func(*api.ServiceSpec) bool) {
		for r := range c.listSlotRevisions() {
			if !yield(r.spec) {
				return
			}
		}
		if c.fallback != nil {
			yield(c.fallback.GetSpec())
		}
	}
}

// getLowestNumber returns the lowest revision number that resolves to r.
func (c *config) getLowestNumber(r *parsedRevision) (number uint64) {
	for _, earlier := range c.retained {
		if earlier.revision < r.revision {
			number = earlier.revision + 1
		}
	}
	return number
}

func (s *service) getSlotRevision(sl *slot) *parsedRevision {
	return s.config.resolveRevision(sl.revision)
}

// getNewSlotRevision returns the revision of the next slot that the service adds. While an update is paused or has
// slots left to visit, that is the stable revision, except for the replicas that the update itself asked for.
func (s *service) getNewSlotRevision() *parsedRevision {
	r, stable := &s.rollout, s.config.getStableRevision()
	if r.isPaused() && stable == nil {
		// No revision has succeeded, but one that still runs is a better choice than one that has failed.
		for _, earlier := range s.config.retained {
			if position := s.findTemplateUse(earlier.template); position >= 0 && s.uses[position].running > 0 {
				return earlier
			}
		}
	}
	hasReachedAllSlots := r.stage == stageMonitoring && (r.hasReadyTask || spec.UpdatesAllAtOnce(s.getRolloutPolicy()))
	if stable == nil || s.isNextSlotInRollout() || r.isRollingBack() || r.isActive() && hasReachedAllSlots {
		return s.config.parsedRevision
	}
	return stable
}

// isNextSlotInRollout reports whether the next new slot was desired when the active rollout began.
func (s *service) isNextSlotInRollout() bool {
	return s.rollout.isActive() && s.slots.Len() < int(s.rollout.replicas)
}

// hasSlotsOf reports whether a slot, or a predecessor that a slot may reinstate, has a revision other than the oldest.
func (s *service) hasSlotsOf(r *parsedRevision) bool {
	key, _, found := s.revisedSlots.Seek(makeIndexKey(0, s.config.getLowestNumber(r), 0))
	return found && getKeyRevision(key) <= r.revision || s.findTemplateUse(r.template) >= 0
}

// listRetainedRevisions returns config.retained for a new revision that replaces tasks.
func (s *service) listRetainedRevisions() []*parsedRevision {
	retained := append(slices.Clone(s.config.retained), s.config.parsedRevision)
	oldest := retained[0]
	retained = slices.DeleteFunc(retained, func(r *parsedRevision) bool { return r != oldest && !s.hasSlotsOf(r) })
	if len(retained) > maxRetainedRevisions {
		return slices.Delete(retained, 1, 2)
	}
	return retained
}

// replacesTasks reports whether a change from one spec to another needs a rollout.
func replacesTasks(previous, next *api.ServiceSpec) bool {
	return !spec.ClearCredentialsVersion(next.GetTask()).EqualVT(spec.ClearCredentialsVersion(previous.GetTask())) || !restrictsEqually(next, previous)
}

// restrictsEqually reports whether two specs have the same rules on where a task may run.
func restrictsEqually(a, b *api.ServiceSpec) bool {
	return slices.Equal(a.GetPlacement().GetConstraints(), b.GetPlacement().GetConstraints()) &&
		a.GetPlacement().GetMaxReplicasPerWorker() == b.GetPlacement().GetMaxReplicasPerWorker()
}

// addRevision makes nextSpec the current spec. If that replaces tasks, the caller starts a rollout.
func (f *Fleet) addRevision(s *service, nextSpec *api.ServiceSpec, isRollback bool, cause *api.Cause) {
	previous := s.config
	if s.isGlobal() && (!restrictsEqually(nextSpec, previous.spec) || s.phaseCounts[phaseUnplaced] > 0) {
		s.scan = scan{cause: cause}
	}
	added := &api.Revision{Revision: previous.revision + 1, Spec: nextSpec, CreatedAtMs: f.timeMs}
	kept := previous.revisions[max(0, len(previous.revisions)+1-maxRevisions):]
	next := *previous
	next.parsedRevision, next.revisions = parseRevision(s.id, added), append(slices.Clip(kept), added)
	if f.isLevel1() {
		next.fallback, s.lastFailure = selectLevel1Fallback(s, nextSpec, isRollback), ""
		f.setConfig(s, &next)
		return
	}
	replaced := &api.Revision{
		Revision: previous.revision, Spec: previous.spec, CreatedAtMs: kept[len(kept)-1].GetCreatedAtMs(), Outcome: f.evaluateRevision(s),
	}
	next.revisions[len(kept)-1] = replaced
	if replacesTasks(previous.spec, nextSpec) {
		if replaced.Outcome == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED {
			next.fallback = replaced
		}
		if nextSpec.GetTask().IsContainer() && !next.fallback.GetSpec().GetTask().IsContainer() {
			// A stand-in never replaces a container.
			next.fallback = nil
		}
		next.retained, s.proven, s.lastFailure, s.failureEvent = s.listRetainedRevisions(), false, "", failureEvent{}
	}
	f.setConfig(s, &next)
}

// evaluateRevision returns the outcome of the current revision so far.
func (f *Fleet) evaluateRevision(s *service) api.RevisionOutcome {
	switch {
	case s.rollout.isPaused() || s.rollout.isActive() && (s.lastFailure != "" || s.config.repeatsFailedRevision()):
		return api.RevisionOutcome_REVISION_OUTCOME_FAILED
	case s.rollout.isActive():
		return api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN
	case s.proven || s.getCompletedCount() > 0 || s.lastFailure == "" && s.getUpdatedCount() > 0 || f.hasWorkingTask(s):
		return api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED
	case s.lastFailure != "":
		return api.RevisionOutcome_REVISION_OUTCOME_FAILED
	}
	return api.RevisionOutcome_REVISION_OUTCOME_UNPROVEN
}

// repeatsFailedRevision reports whether the previous revision failed, and has the same tasks as the current one.
func (c *config) repeatsFailedRevision() bool {
	previous := c.revisions[max(0, len(c.revisions)-2)]
	return previous.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_FAILED && !replacesTasks(previous.GetSpec(), c.spec)
}

// hasWorkingTask samples the first slots for a ready task of the current spec that is not in a crash loop.
func (f *Fleet) hasWorkingTask(s *service) bool {
	remaining := maxSampledSlots
	for _, sl := range s.slots.Ascend(0) {
		// After a rollout in which most tasks failed, being ready is not enough.
		isSuspect := s.config.fallback != nil || sl.restart != nil && sl.restart.consecutiveExits > 1
		for _, t := range [...]*task{f.findTask(sl.taskID), f.findTask(sl.predecessorID)} {
			if t != nil && t.isReady() && t.template.runsLike(s.config.template) && (!isSuspect || f.provesRevision(s, t)) {
				return true
			}
		}
		if remaining--; remaining == 0 {
			break
		}
	}
	return false
}

// provesRevision reports whether t has the current task spec, and has been ready for longer than in a crash loop.
func (f *Fleet) provesRevision(s *service, t *task) bool {
	return t.template.runsLike(s.config.template) && t.isReady() &&
		f.clockMs-t.runningClockMs >= max(backoffResetMs, spec.GetMonitorMs(s.config.spec.GetUpdate()))
}

// setConfig replaces the config of a service. Either may be nil.
func (f *Fleet) setConfig(s *service, next *config) {
	f.setBlocked(s, false)
	if next != nil {
		next.footprint = measureSpecFootprint(next)
	}
	f.retainConfig(s, next, 1)
	f.retainConfig(s, s.config, -1)
	s.config = next
	if next != nil {
		f.logConfig(s)
	}
}

func (f *Fleet) retainConfig(s *service, c *config, delta int) {
	if c == nil {
		return
	}
	f.totals.specBytes += delta * int(c.footprint.specBytes)
	f.retainSecrets(s.id, c.fallback.GetSpec().GetTask(), delta)
	for r := range c.listSlotRevisions() {
		f.retainSecrets(s.id, r.spec.GetTask(), delta)
	}
}
