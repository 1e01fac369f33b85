package fleet

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/spec"
)

// The checks and the naive scheduler in this file read specs and task lists only, and none of the indexes.

func getAttribute(worker *api.WorkerSpec, attribute string) (value string, found bool) {
	switch attribute {
	case "node.hostname":
		return worker.GetName(), true
	case "node.region":
		return worker.GetRegion(), worker.GetRegion() != ""
	}
	for _, label := range worker.GetLabels() {
		if "node.labels."+label.GetKey() == attribute {
			return label.GetValue(), true
		}
	}
	return "", false
}

func satisfiesConstraints(worker *api.WorkerSpec, service *api.ServiceSpec) bool {
	for _, expression := range service.GetPlacement().GetConstraints() {
		expression = strings.ReplaceAll(expression, " ", "")
		attribute, expected, isEquality := strings.Cut(expression, "==")
		if !isEquality {
			attribute, expected, _ = strings.Cut(expression, "!=")
		}
		if value, found := getAttribute(worker, attribute); attribute != "node.role" && (found && strings.EqualFold(value, expected)) != isEquality {
			return false
		}
	}
	return true
}

// fitsNaively reports whether one more task of a service fits on a worker.
func fitsNaively(w *worker, s *service, r *parsedRevision) bool {
	requested := r.spec.GetTask()
	cpu, memory, replicas := requested.GetCpuMillis(), requested.GetMemoryMib(), uint32(0)
	isSlotStopping := map[uint32]bool{}
	for _, t := range w.tasks {
		for _, port := range spec.ListPortTerms(t.template.spec) {
			if slices.Contains(spec.ListPortTerms(requested), port) {
				return false
			}
		}
		if !t.isStopping() {
			cpu, memory = cpu+t.template.spec.GetCpuMillis(), memory+t.template.spec.GetMemoryMib()
		}
		// A stopping task and the task that waits for its exit count once.
		if t.template.serviceID == s.id {
			replicas += uint32(countIf(!isSlotStopping[t.slot] || t.started || t.isStopping()))
			isSlotStopping[t.slot] = t.isStopping()
		}
	}
	limit := r.spec.GetPlacement().GetMaxReplicasPerWorker()
	return !w.down && !w.lacksLease && !w.lacksEngine && w.availability == active && satisfiesConstraints(w.spec, r.spec) && len(w.tasks) < MaxWorkerTasks &&
		(cpu <= w.spec.GetCpuMillis() || requested.GetCpuMillis() == 0) && (memory <= w.spec.GetMemoryMib() || requested.GetMemoryMib() == 0) &&
		(limit == 0 || replicas < limit)
}

// selectNaively returns the worker on which a service starts or stops its next task, or nil.
func selectNaively(f *Fleet, s *service, r *parsedRevision, removing bool) *worker {
	counts, sign := map[uint32]int{}, 1-2*countIf(removing)
	for _, sl := range s.slots.Ascend(0) {
		counts[getWorkerIndex(sl.taskID)] += countIf(sl.taskID != 0)
	}
	getRank := func(w *worker) []int {
		assigned := 0
		for _, t := range w.tasks {
			assigned += countIf(!t.isStopping())
		}
		return []int{sign * counts[w.index], sign * assigned, int(w.index)}
	}
	var selectIn func(workers []*worker, attributes []string) *worker
	selectIn = func(workers []*worker, attributes []string) (best *worker) {
		var bestRank []int
		offer := func(w *worker, groupCount int) {
			if candidate := append([]int{sign * groupCount}, getRank(w)...); best == nil || slices.Compare(candidate, bestRank) < 0 {
				best, bestRank = w, candidate
			}
		}
		groups, groupCounts := map[string][]*worker{}, map[string]int{}
		for _, w := range workers {
			if len(attributes) > 0 {
				value, _ := getAttribute(w.spec, attributes[0])
				groups[value], groupCounts[value] = append(groups[value], w), groupCounts[value]+counts[w.index]
			} else if removing && counts[w.index] > 0 || !removing && fitsNaively(w, s, r) {
				offer(w, 0)
			}
		}
		for value, members := range groups {
			if w := selectIn(members, attributes[1:]); w != nil {
				offer(w, groupCounts[value])
			}
		}
		return best
	}
	attributes := r.spec.GetPlacement().GetSpread()
	if len(attributes) == 0 {
		attributes = []string{"node.region"}
	}
	var workers []*worker
	for _, w := range f.workers.Ascend(0) {
		workers = append(workers, w)
	}
	return selectIn(workers, attributes)
}

func listAssignedIDs(f *Fleet) map[uint64]bool {
	ids := map[uint64]bool{}
	for index := range f.ListWorkers() {
		assignment, _, _ := f.GetAssignment(index)
		for _, assigned := range assignment.GetTasks() {
			ids[assigned.GetId()] = true
		}
	}
	return ids
}

// checkInvariants checks the block that led from parent to s.fleet.
func (s *simulation) checkInvariants(parent *Fleet, effects Effects) {
	s.t.Helper()
	expected := listAssignedIDs(parent)
	for _, change := range effects.TaskChanges {
		s.require(expected[change.TaskID] != change.Start && change.Cause != nil, "change %+v is repeated or has no cause", change)
		if delete(expected, change.TaskID); change.Start {
			expected[change.TaskID] = true
			s.checkStart(change.TaskID)
		}
	}
	s.require(maps.Equal(expected, listAssignedIDs(s.fleet)), "the task changes do not explain the assignments")
	for _, w := range s.fleet.workers.Ascend(0) {
		s.checkWorker(parent, w, slices.Contains(effects.ChangedWorkers, w.index))
	}
	for _, current := range s.fleet.services.Ascend(0) {
		s.checkService(parent.findService(current.id), current)
	}
}

func (s *simulation) checkStart(id uint64) {
	t, w := s.fleet.findTask(id), s.fleet.workers.Get(getWorkerIndex(id))
	owner := s.fleet.findService(t.template.serviceID)
	if owner == nil {
		return
	}
	hasReplicatedTask := slices.ContainsFunc(w.tasks, func(other *task) bool { return !other.template.global })
	s.require(!w.down && (w.availability == active || owner.isGlobal() && (w.availability == pause || hasReplicatedTask)), "task %d started on unavailable %s", id, w.spec.GetName())
	s.require(!w.lacksLease && !w.lacksEngine, "task %d started on %s, which cannot act", id, w.spec.GetName())
	ownSpec := owner.config.resolveRevision(t.revision).spec
	if t.isStopping() {
		// A rollback in the same block may have replaced the task, and then no slot retains its revision.
		for _, stored := range owner.config.revisions {
			if stored.GetRevision() == t.revision {
				ownSpec = stored.GetSpec()
			}
		}
	}
	s.require(satisfiesConstraints(w.spec, ownSpec), "task %d started on %s against its constraints", id, w.spec.GetName())
	limit := ownSpec.GetPlacement().GetMaxReplicasPerWorker()
	// A later task of the block may have an earlier revision, with another limit.
	count := w.countTasks(func(other *task) bool {
		return other.template.serviceID == owner.id && !other.isStopping() && !other.held && other.id <= id
	})
	s.require(limit == 0 || count <= limit, "task %d exceeds %d replicas on %s", id, limit, w.spec.GetName())
}

func (s *simulation) checkWorker(parent *Fleet, w *worker, changed bool) {
	name := w.spec.GetName()
	assignment, encoded, path := s.fleet.GetAssignment(w.index)
	s.requireNoError(certificate.VerifyMerkleProof(s.fleet.AssignmentsRoot(), encoded, path))
	_, previous, _ := parent.GetAssignment(w.index)
	s.require(changed != bytes.Equal(encoded, previous), "%s is listed as changed: %t, which its assignment contradicts", name, changed)
	s.require(!changed || assignment.GetChangeCounter() > parent.GetChangeCounter(w.index), "the change counter of %s did not rise", name)

	var cpu, memory uint32
	var ports []string
	for _, assigned := range assignment.GetTasks() {
		var taskSpec api.TaskSpec
		stored := s.fleet.GetTaskSpec(assigned.GetSpecHash())
		s.requireNoError(taskSpec.UnmarshalVT(stored))
		s.require(certificate.HashTaskSpec(stored) == certificate.Hash(assigned.GetSpecHash()), "task %d has no spec", assigned.GetId())
		if assigned.GetHeld() {
			// It never runs beside its predecessor. These checks apply to it from its release.
			taskSpec.CpuMillis, taskSpec.MemoryMib, taskSpec.Ports = 0, 0, nil
		}
		cpu, memory = cpu+taskSpec.GetCpuMillis(), memory+taskSpec.GetMemoryMib()
		for _, port := range spec.ListPortTerms(&taskSpec) {
			s.require(!slices.Contains(ports, port), "port %s is assigned twice on %s", port, name)
			ports = append(ports, port)
		}
		for _, secret := range taskSpec.GetSecrets() {
			s.require(s.fleet.IsSecretVersionUsed(secret.GetName(), secret.GetVersion()), "secret %v of an assigned task is not retained", secret)
		}
		t := s.fleet.findTask(assigned.GetId())
		holder := s.fleet.findService(t.template.serviceID).getSlot(t.slot)
		s.require(holder != nil && (holder.taskID == t.id || holder.predecessorID == t.id), "no slot holds task %d", t.id)
	}
	// A worker's capacity can fall below what its tasks have already reserved.
	var earlier resources
	if before := parent.workers.Get(w.index); before != nil {
		earlier = before.reserved
	}
	s.require(cpu <= max(w.spec.GetCpuMillis(), earlier.cpuMillis) && memory <= max(w.spec.GetMemoryMib(), earlier.memoryMiB),
		"%s is overcommitted: %d CPU, %d memory", name, cpu, memory)
}

func (s *simulation) checkService(previous, current *service) {
	var moving, updating, movedBefore uint32
	for _, sl := range current.slots.Ascend(0) {
		moving += uint32(countIf(sl.moving))
		updating += uint32(countIf(current.rollout.waitsFor(sl)))
	}
	if previous != nil {
		movedBefore = previous.movingCount
	}
	name, limit := current.getName(), spec.GetDisruptionBudget(current.config.spec, current.replicas)
	s.require(moving == current.movingCount && updating == current.rollout.batch.total, "service %s miscounts its moving or updating slots", name)
	s.require(moving <= max(limit, movedBefore), "service %s moves %d slots, its budget is %d", name, moving, limit)
	for index := range current.slots.Ascend(0) {
		if current.isGlobal() && (previous == nil || previous.getSlot(index+1) == nil) {
			s.require(s.fleet.workers.Get(index).availability == active, "global service %s got a slot on the unavailable worker %d", name, index)
		}
	}
	if s.fleet.HasWork() {
		return
	}
	s.require(current.isGlobal() && !current.removed || current.slots.Len() <= int(current.replicas)+countCanaries(current), "service %s has surplus slots", name)
	requirePending := func(r *parsedRevision) {
		s.require(selectNaively(s.fleet, current, r, false) == nil && current.getPendingCount() > 0, "service %s waits although a task fits", name)
	}
	if current.getMissingCount() > 0 {
		requirePending(current.getNewSlotRevision())
	}
	for _, sl := range current.slots.Ascend(0) {
		if sl.phase == phaseVacant {
			requirePending(current.getSlotRevision(sl))
		}
	}
	for index, w := range s.fleet.workers.Ascend(0) {
		if sl := current.getSlot(index + 1); current.isGlobal() && !current.removed && (sl == nil || sl.phase == phaseUnplaced) {
			r := current.config.parsedRevision
			if sl != nil {
				r = current.getGlobalSlotRevision(sl, w)
			}
			s.require(!fitsNaively(w, current, r), "global service %s has no task on %s", name, w.spec.GetName())
		}
	}
}

// countCanaries returns 1 if a service may have a slot beyond its replica count, and otherwise 0.
func countCanaries(s *service) int {
	return countIf(s.rollout.isActive() && !s.rollout.hasReadyTask && s.rollout.batch.total == 1 && s.replicas > 0 && s.slots.Len() > int(s.replicas))
}
