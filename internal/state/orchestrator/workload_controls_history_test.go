package orchestrator

import (
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"pgregory.net/rapid"
)

// The random histories of property_test.go with canaries, pauses, priorities and GPUs, and the checks of their rules, which run
// after every block of every test.

func TestRandomHistoriesOfWorkloadControlsConverge(t *testing.T) {
	TestRandomHistoriesKeepInvariantsAndConverge(t)
}

func TestRandomHistoriesOfWorkloadControlsConvergeWithContainers(t *testing.T) {
	TestRandomHistoriesKeepInvariantsAndConverge(t)
}

func TestRandomHistoriesOfWorkloadControlsConvergeWithVolumes(t *testing.T) {
	TestRandomHistoriesKeepInvariantsAndConverge(t)
}

func TestRestoredFleetsOfWorkloadControlsContinueIdenticallyWithContainers(t *testing.T) {
	TestRestoredAndForkedFleetsContinueIdentically(t)
}

func hasWorkloadControls(t *rapid.T) bool { return strings.Contains(t.Name(), "WorkloadControls") }

func drawWorkloadControls(t *rapid.T, service *api.ServiceSpec) {
	service.Priority = drawOne(t, "priority", priorityLow, priorityHigh, priorityNormal)
	service.Update.Canaries, service.Task.Gpus = drawOne[uint32](t, "canaries", 1, 0, 3), drawOne[uint32](t, "GPUs", 0, 0, 1, 2)
	service.Task.CpuMillis = drawOne[uint32](t, "larger cpu", 700, 300, 100)
}

func (s *simulation) drawWorkloadControl(t *rapid.T, name, workerName string) func(*Orchestrator) {
	id := s.nextCommandID()
	switch drawOne(t, "control", "promote", "resume", "pause", "promote", "GPUs") {
	case "promote":
		return func(o *Orchestrator) {
			_ = o.PromoteService(id, &api.PromoteService{Name: name, Update: referToUpdate(o, name)})
		}
	case "pause":
		return func(o *Orchestrator) { _ = o.PauseService(&api.PauseService{Name: name}) }
	case "resume":
		return func(o *Orchestrator) { _ = o.ResumeService(id, &api.ResumeService{Name: name}) }
	}
	operation := &api.UpdateWorker{Name: workerName, Gpus: new(rapid.Uint32Range(0, 4).Draw(t, "GPU count"))}
	return func(o *Orchestrator) { _ = o.UpdateWorker(id, operation) }
}

// finishWorkloadControls lets all preemptions happen, requires that they end, and then resumes and promotes all rollouts.
func (s *simulation) finishWorkloadControls() {
	for roundCount := 0; len(s.listVictims(store.PreemptionDelayMs+2*sweepIntervalMs)) > 0 || !s.isSettled(); roundCount++ {
		s.require(roundCount < 50, "the preemptions do not end")
		s.runUntilSettled()
	}
	for range 2 {
		s.runBlock(func(o *Orchestrator) {
			for name := range s.fleet.store.ServicesByName.All() {
				if o.store.LookUpService(name).Rollout.IsPausedByOperator {
					s.requireNoError(o.ResumeService(s.nextCommandID(), &api.ResumeService{Name: name}))
				}
				_ = s.submitPromotion(o, name)
			}
		})
		s.runUntilSettled()
	}
}

func listClaimsOn(st *store.Store, w *store.Worker) []*statepb.PreemptionClaim {
	return slices.DeleteFunc(slices.Clone(st.Priorities.Record.GetClaims()), func(claim *statepb.PreemptionClaim) bool { return claim.WorkerIndex != w.Index })
}

// hasGPUsNaively reports whether count GPUs of w belong to no task, slot or claim.
func hasGPUsNaively(st *store.Store, w *store.Worker, count uint32) bool {
	var used uint64
	required := count
	for t := range w.Tasks.All() {
		used |= t.GPUMask
	}
	for _, reservation := range w.Reservations {
		required += reservation.GetGpus()
	}
	for _, claim := range listClaimsOn(st, w) {
		required += claim.GetReserved().GetGpus()
	}
	return count == 0 || required+uint32(bits.OnesCount64(used)) <= w.Spec.GetGpus()
}

func (s *simulation) checkGPUs(w *store.Worker) {
	for index, t := range w.Tasks.Collect() {
		s.require(bits.OnesCount64(t.GPUMask) == int(t.Template.Spec.GetGpus()) && bits.Len64(t.GPUMask) <= int(w.Spec.GetGpus()),
			"task %d has the GPUs %b of %d, expected %d", t.ID, t.GPUMask, w.Spec.GetGpus(), t.Template.Spec.GetGpus())
		for _, earlier := range w.Tasks.Collect()[:index] {
			isOrdered := earlier.Slot == t.Slot && earlier.Template.ServiceID == t.Template.ServiceID && (earlier.IsStopping() || t.Held)
			s.require(earlier.GPUMask&t.GPUMask == 0 || isOrdered, "tasks %d and %d share a GPU", earlier.ID, t.ID)
		}
	}
}

func (s *simulation) checkVictim(change TaskChange) {
	st, t := s.fleet.store, change.task
	victim := st.FindService(t.Template.ServiceID)
	claims := listClaimsOn(st, st.GetWorkerOf(t.ID))
	index := slices.IndexFunc(claims, func(claim *statepb.PreemptionClaim) bool { return slices.Contains(claim.VictimIds, t.ID) })
	s.require(index >= 0, "no replica has claimed the resources of task %d", t.ID)
	preemptor := st.FindService(claims[index].ServiceId)
	s.require(preemptor.GetRank() < victim.GetRank() && preemptor.GetPendingCount() > 0, "service %s has preempted %s", preemptor.GetName(), victim.GetName())
	s.require(!t.Template.Global && !st.UsesData(t) && !st.AreEvictionsPaused(), "task %d may not be preempted", t.ID)
	s.require(victim.GetRank() == store.RankLow || !t.IsServing() || victim.Tasks.Running > 0, "service %s has lost its last ready task", victim.GetName())
}

// checkRolloutGate checks that no slot has got the current revision beyond the canaries, or during a pause.
func (s *simulation) checkRolloutGate(previous, current *store.Service) {
	if previous == nil || previous.Rollout.Number != current.Rollout.Number || len(current.Config.Retained) == 0 {
		return
	}
	var count, previousCount, addedCount int
	for index, sl := range current.Slots.Ascend(0) {
		before, isCurrent := previous.GetSlot(index+1), current.Config.IsCurrent(sl.Revision)
		wasCurrent := before != nil && previous.Config.IsCurrent(before.Revision)
		count, previousCount = count+store.CountIf(isCurrent), previousCount+store.CountIf(wasCurrent)
		// A slot without a task may have no alternative: its earlier revision can have lost its worker or its volumes.
		addedCount += store.CountIf(isCurrent && !wasCurrent && before != nil && before.TaskID != 0)
	}
	if slices.ContainsFunc(current.Config.Retained, func(r *store.ParsedRevision) bool {
		return !spec.HaveEqualVolumeMounts(r.Spec.GetTask(), current.Config.Spec.GetTask())
	}) {
		// An update without canaries has changed the mounts, and such slots cannot be told from canaries.
		return
	}
	r := &current.Rollout
	s.require(r.Canaries == 0 || addedCount == 0 || count <= max(previousCount, int(r.Canaries)), "service %s has %d canaries, expected %d", current.GetName(), count, r.Canaries)
	s.require(!r.IsPausedByOperator || !r.IsActive() || addedCount == 0, "the paused rollout of service %s has taken a slot", current.GetName())
	s.require(r.Canaries == 0 || r.IsActive() || r.IsPaused(), "the update of service %s has completed without a promotion", current.GetName())
}

func (s *simulation) checkWorkloadControls(parent *Orchestrator, effects Effects) {
	for _, change := range effects.TaskChanges {
		if change.reason == api.EndReason_END_REASON_PREEMPTED {
			s.checkVictim(change)
		}
	}
	for _, w := range s.fleet.store.Workers.Ascend(0) {
		s.checkGPUs(w)
	}
	for _, current := range s.fleet.store.Services.Ascend(0) {
		if getRolloutGate(current) != (rolloutGate{}) {
			s.checkRolloutGate(parent.store.FindService(current.ID), current)
		}
	}
}
