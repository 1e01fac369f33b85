package store

import (
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
)

// ParsedRevision is an immutable revision of a service, in the form that the scheduler uses.
type ParsedRevision struct {
	Spec      *api.ServiceSpec
	Number    uint64
	Template  *Template
	Placement spec.Placement
	// Bindings holds the mounts that have a volume from feature level 5.
	Bindings []Binding
	// statedConstraintCount is the number of leading constraints of Placement that the operator has stated.
	statedConstraintCount int
	// addedConstraintCount is the number of trailing constraints that deriveRunRevision has taken from the current revision.
	addedConstraintCount int
	// ChecksImageVolumes is that of api.Revision.
	ChecksImageVolumes bool
}

// ParseRevision parses a revision whose spec has been validated.
func ParseRevision(serviceID uint64, stored *api.Revision) *ParsedRevision {
	r := &ParsedRevision{Spec: stored.GetSpec(), Number: stored.GetRevision(), Bindings: ListBindings(stored.GetSpec()), ChecksImageVolumes: stored.GetChecksImageVolumes()}
	r.Template = NewTemplate(serviceID, r.Spec.GetName(), r.Spec.GetGlobal(), r.Spec.GetTask())
	r.Placement, _ = spec.ParsePlacement(r.Spec.GetPlacement())
	r.statedConstraintCount = len(r.Placement.Constraints)
	r.Placement.Constraints = append(r.Placement.Constraints, spec.ListImageConstraints(r.Spec)...)
	r.Placement.Constraints = append(r.Placement.Constraints, spec.ListGPUConstraints(r.Spec.GetTask())...)
	r.Placement.Constraints = append(r.Placement.Constraints, spec.GetRuntimeConstraint(r.Spec.GetTask()))
	return r
}

// ServiceConfig is the immutable set of specs of a service. They hold no replica count.
type ServiceConfig struct {
	// ParsedRevision is the current revision.
	*ParsedRevision
	// Revisions is sorted, and ends with the current one.
	Revisions []*api.Revision
	// Fallback is the newest revision that succeeded. It is set until a rollout completes with at most half its tasks failed.
	Fallback *api.Revision
	// Retained holds the earlier revisions that slots may have, oldest first. It is empty unless a rollout is unfinished
	// or suspended.
	// Each entry also stands for the revisions between it and the previous entry, which replaced no task.
	Retained []*ParsedRevision
	// runRevision is nil or Retained[0]. SetConfig derives it.
	runRevision *ParsedRevision
	// footprint and publishedPorts are derived by SetConfig, from ListActiveSpecs.
	footprint      specFootprint
	publishedPorts []publishedPort
	// FallbackConstraints holds the stated constraints of Fallback. SetConfig derives it.
	FallbackConstraints []spec.Constraint
	// maxStopMs is the result of GetMaxRevisionStopMs at the current feature level. SetConfig derives it at every level.
	maxStopMs int64
	// Deployer is that of the current revision. SetConfig derives it.
	Deployer string
}

// ListStatedConstraints returns the constraints of r without those of its image and its runtime.
func (r *ParsedRevision) ListStatedConstraints() []spec.Constraint {
	return r.Placement.Constraints[:r.statedConstraintCount]
}

// parseConstraints returns the stated constraints of stored, without parsing those that c holds. Both may be nil.
func (c *ServiceConfig) parseConstraints(stored *api.ServiceSpec) []spec.Constraint {
	switch {
	case len(stored.GetPlacement().GetConstraints()) == 0:
		return nil
	case c != nil && stored == c.Fallback.GetSpec():
		return c.FallbackConstraints
	case c != nil && stored == c.Spec:
		return c.ListStatedConstraints()
	}
	parsed, _ := spec.ParsePlacement(stored.Placement)
	return parsed.Constraints
}

func (c *ServiceConfig) measureSize() (size int) {
	for _, stored := range c.Revisions {
		size += stored.GetSpec().SizeVT()
	}
	for _, r := range c.Retained {
		size += r.Spec.SizeVT()
	}
	return size
}

// GetMaxRevisionStopMs returns the highest GetMaxStopMs of the stored and the retained revisions of c.
func (st *Store) GetMaxRevisionStopMs(c *ServiceConfig) int64 {
	if st.IsBelowLevel6() {
		return c.computeMaxStopMs(st.GetMaxStopMs)
	}
	return c.maxStopMs
}

func (c *ServiceConfig) computeMaxStopMs(getStopMs func(*api.TaskSpec) int64) (stopMs int64) {
	for _, stored := range c.Revisions {
		// A damaged snapshot can lack the task spec.
		if task := stored.GetSpec().GetTask(); task != nil {
			stopMs = max(stopMs, getStopMs(task))
		}
	}
	for _, retained := range c.Retained {
		if task := retained.Template.Spec; task != nil {
			stopMs = max(stopMs, getStopMs(task))
		}
	}
	return stopMs
}

// ResolveRevision returns the revision whose tasks a slot with the given revision number starts.
func (c *ServiceConfig) ResolveRevision(number uint64) *ParsedRevision {
	for _, r := range c.Retained {
		if number <= r.Number {
			return r
		}
	}
	return c.ParsedRevision
}

// IsCurrent reports whether a slot with the given revision number starts tasks of the current revision.
func (c *ServiceConfig) IsCurrent(number uint64) bool {
	return c.ResolveRevision(number) == c.ParsedRevision
}

// GetStableRevision returns the fallback if slots may still have it, or else nil.
func (c *ServiceConfig) GetStableRevision() *ParsedRevision {
	if len(c.Retained) > 0 && c.Retained[0].Number == c.Fallback.GetRevision() {
		return c.Retained[0]
	}
	return nil
}

// ListSlotRevisions iterates over the revisions that slots may have, the current one first.
func (c *ServiceConfig) ListSlotRevisions() iter.Seq[*ParsedRevision] {
	return func(yield func(*ParsedRevision) bool) {
		if yield(c.ParsedRevision) {
			slices.Values(c.Retained)(yield)
		}
	}
}

// ListActiveSpecs iterates over the specs that the service may run without a further command, the current one first.
func (c *ServiceConfig) ListActiveSpecs() iter.Seq[*api.ServiceSpec] {
	return func(yield func(*api.ServiceSpec) bool) {
		for r := range c.ListSlotRevisions() {
			if !yield(r.Spec) {
				return
			}
		}
		if c.Fallback != nil {
			yield(c.Fallback.GetSpec())
		}
	}
}

// GetLowestNumber returns the lowest revision number that resolves to r.
func (c *ServiceConfig) GetLowestNumber(r *ParsedRevision) (number uint64) {
	for _, earlier := range c.Retained {
		if earlier.Number < r.Number {
			number = earlier.Number + 1
		}
	}
	return number
}

// GetSlotRevision returns the revision whose tasks sl starts.
func (s *Service) GetSlotRevision(sl *Slot) *ParsedRevision {
	return s.Config.ResolveRevision(sl.Revision)
}

// GetNewSlotRevision returns the revision of the next slot that the service adds. While an update is paused or has
// slots left to visit, that is the stable revision, except for the replicas that the update itself asked for.
// From feature level 4, a job gets its current revision, because a run of a superseded one cannot be undone.
// A scheduled job gets the revision with which its run has started.
func (s *Service) GetNewSlotRevision(st *Store) *ParsedRevision {
	if s.IsScheduled() && len(s.Config.Retained) > 0 {
		return s.Config.Retained[0]
	}
	if s.Config.Spec.GetJob() && !st.IsBelowLevel4() {
		return s.Config.ParsedRevision
	}
	r, stable := &s.Rollout, s.FindRetainedFallback(st)
	if r.Canaries != 0 && len(s.Config.Retained) > 0 {
		return s.GetCanaryBaseline(st)
	}
	if r.IsPaused() && stable == nil {
		// No revision has succeeded, but one that still runs is a better choice than one that has failed.
		for _, earlier := range s.Config.Retained {
			if _, running := st.CountTasksOf(s, earlier); running > 0 {
				return earlier
			}
		}
	}
	hasReachedAllSlots := r.Stage == StageMonitoring && (r.HasReadyTask || spec.UpdatesAllAtOnce(s.GetRolloutPolicy()))
	if stable == nil || s.IsNextSlotInRollout() || r.IsRollingBack() || r.IsActive() && hasReachedAllSlots {
		return s.Config.ParsedRevision
	}
	return stable
}

// IsRolloutSuspended reports whether the newest rollout has ended before any task of its revision could start. The service
// then keeps its fallback and its retained revisions, and the rollout resumes once such a task can start.
func (s *Service) IsRolloutSuspended() bool {
	return len(s.Config.Retained) > 0 && !s.Rollout.IsActive() && !s.Rollout.IsPaused() && !s.Removed && !s.IsScheduled()
}

// HasOutdatedTasks reports whether an assigned task has another task spec than the current one.
func (s *Service) HasOutdatedTasks() bool {
	return slices.ContainsFunc(s.Uses, func(use templateUse) bool { return !use.Template.RunsLike(s.Config.Template) })
}

// IsNextSlotInRollout reports whether the next new slot was desired when the active rollout began.
func (s *Service) IsNextSlotInRollout() bool {
	return s.Rollout.IsActive() && s.Slots.Len() < int(s.Rollout.Replicas) && s.Rollout.Canaries == 0 && !s.Rollout.IsPausedByOperator
}

// ReplacesTasks reports whether a change from one spec to another needs a rollout.
func ReplacesTasks(previous, next *api.ServiceSpec) bool {
	getRunSpec := func(service *api.ServiceSpec) *api.TaskSpec {
		return spec.ClearCredentialsVersion(spec.ClearVolumeKeys(service.GetTask()))
	}
	return !getRunSpec(next).EqualVT(getRunSpec(previous)) || !RestrictsEqually(next, previous)
}

// RestrictsEqually reports whether two specs have the same rules on where a task may run, and on which instances it mounts.
func RestrictsEqually(a, b *api.ServiceSpec) bool {
	return slices.Equal(a.GetPlacement().GetConstraints(), b.GetPlacement().GetConstraints()) &&
		slices.Equal(spec.ListImageArchitectures(a), spec.ListImageArchitectures(b)) && (a.GetTask().GetGpus() == 0) == (b.GetTask().GetGpus() == 0) &&
		a.GetPlacement().GetMaxReplicasPerWorker() == b.GetPlacement().GetMaxReplicasPerWorker() && BindsEqually(a, b)
}

// SetConfig replaces the config of a service. Either may be nil.
func (st *Store) SetConfig(s *Service, next *ServiceConfig) {
	st.SetBlocked(s, false)
	if next != nil {
		next.prefetchRevisions()
		st.deriveRunRevision(next)
		next.maxStopMs = next.computeMaxStopMs(getExtendedStopMs)
		next.footprint, next.FallbackConstraints = measureSpecFootprint(next), s.Config.parseConstraints(next.Fallback.GetSpec())
		next.Deployer = next.Revisions[len(next.Revisions)-1].GetDeployer()
		next.publishedPorts = listPublishedPorts(slices.Collect(next.ListActiveSpecs())...)
	}
	st.retainConfig(s, next, 1)
	st.retainConfig(s, s.Config, -1)
	previous := s.Config
	s.Config = next
	if next != nil {
		s.name, s.isGlobal, s.isJob = next.Template.ServiceName, next.Template.Global, next.Spec.GetJob()
		st.Log.logConfig(s)
	}
	st.getVolumeModel().noteConfigWrite(s, previous)
}

func (st *Store) retainConfig(s *Service, c *ServiceConfig, delta int) {
	if c == nil {
		return
	}
	st.Totals.SpecBytes += delta * int(c.footprint.specBytes)
	st.Totals.jobCount += delta * CountIf(c.Spec.GetJob())
	st.Priorities.serviceCounts[getRank(c.Spec)] += int32(delta)
	st.retainSecrets(s.ID, c.Fallback.GetSpec().GetTask(), delta)
	for r := range c.ListSlotRevisions() {
		st.retainSecrets(s.ID, r.Spec.GetTask(), delta)
	}
}

// GetGlobalSlotRevision returns the revision that sl starts on w: that of GetRunRevision if its own does not admit w. During a canary
// stage, such a slot waits until the rollout takes it.
func (s *Service) GetGlobalSlotRevision(st *Store, sl *Slot, w *Worker) *ParsedRevision {
	if r := s.GetSlotRevision(sl); r.Placement.Admits(w.Terms) || s.Rollout.Canaries != 0 && !st.IsBelowLevel6() {
		return r
	}
	return s.Config.GetRunRevision()
}

// IsSameRelease reports whether two specs have the same tasks and placement rules, apart from the versions of their secrets.
func IsSameRelease(a, b *api.ServiceSpec) bool {
	return !ReplacesTasks(a, b) || spec.EqualsExceptSecretVersions(a.GetTask(), b.GetTask()) && RestrictsEqually(a, b)
}

// makeUndoneFilter returns a function that reports whether a later rollback has left the release of a revision. A rollback leaves
// all releases that have followed the one to which it returns.
func (c *ServiceConfig) makeUndoneFilter() func(*api.Revision) bool {
	// undoneBy holds the number of the newest rollback that has left each of c.Revisions, or 0.
	undoneBy := make([]uint64, len(c.Revisions))
	for rollbackIndex, rollback := range c.Revisions {
		for index := rollbackIndex - 1; rollback.GetIsRollback() && index >= 0 && !IsSameRelease(c.Revisions[index].GetSpec(), rollback.GetSpec()); index-- {
			undoneBy[index] = rollback.GetRevision()
		}
	}
	return func(r *api.Revision) bool {
		for index, undone := range c.Revisions {
			if undoneBy[index] > r.GetRevision() && IsSameRelease(undone.GetSpec(), r.GetSpec()) {
				return true
			}
		}
		return false
	}
}

// FindRollbackTarget returns the earlier revision with number or, for 0, the newest one that succeeded. If none did,
// it returns the newest one that has not failed. For 0, it passes over those that a rollback has undone.
func (s *Service) FindRollbackTarget(number uint64) (*api.Revision, error) {
	const notFound = api.ResultCode_RESULT_CODE_NOT_FOUND
	earlier, oldest := s.Config.Revisions[:len(s.Config.Revisions)-1], s.Config.Revisions[0].GetRevision()
	index := slices.IndexFunc(earlier, func(stored *api.Revision) bool { return stored.GetRevision() == number })
	switch {
	case len(earlier) == 0:
		return nil, rejection.New(notFound, "service %q has no earlier revision", s.GetName())
	case index >= 0:
		return earlier[index], nil
	case number > oldest && number < s.Config.Number:
		return nil, rejection.New(notFound, "service %q no longer keeps revision %d, which differed from a neighbor only in secret versions",
			s.GetName(), number)
	case number != 0:
		return nil, rejection.New(notFound, "service %q has no earlier revision %d; it keeps %d to %d", s.GetName(), number, oldest, s.Config.Number-1)
	}
	var unproven *api.Revision
	isUndone := s.Config.makeUndoneFilter()
	for _, candidate := range slices.Backward(earlier) {
		if isUndone(candidate) {
			continue
		}
		if candidate.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED {
			return candidate, nil
		}
		// A revision that differs from a failed one only in labels or policies has the same tasks.
		hasFailed := slices.ContainsFunc(earlier, func(other *api.Revision) bool {
			return other.GetOutcome() == api.RevisionOutcome_REVISION_OUTCOME_FAILED && !ReplacesTasks(candidate.GetSpec(), other.GetSpec())
		})
		isUnfinished := len(s.Config.Retained) > 0 && !ReplacesTasks(candidate.GetSpec(), s.Config.Spec)
		if unproven == nil && !hasFailed && !isUnfinished {
			unproven = candidate
		}
	}
	if fallback := s.Config.Fallback; fallback != nil && !isUndone(fallback) {
		return fallback, nil
	}
	if unproven != nil {
		return unproven, nil
	}
	if slices.ContainsFunc(earlier, isUndone) {
		return nil, rejection.New(notFound, "every earlier revision of service %q (%d to %d) has failed or was rolled back; name a revision to restore it anyway",
			s.GetName(), oldest, s.Config.Number-1)
	}
	return nil, rejection.New(notFound, "every earlier revision of service %q (%d to %d) has failed; name a revision to restore it anyway",
		s.GetName(), oldest, s.Config.Number-1)
}
