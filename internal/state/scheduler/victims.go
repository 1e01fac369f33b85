package scheduler

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

const (
	// MaxVictims is the most tasks that one replica preempts.
	MaxVictims = 64
	// stopMarginMs is how long, beyond the stop time of its spec, a stopping task is expected to free its resources.
	stopMarginMs = 30_000
	// victimReadCost is the cost of reading the service and the slot of a task, and of sorting it.
	victimReadCost = 2
)

// Victim is a task whose resources a replica of a higher priority may take, or the reservation of a slot between two tasks.
type Victim struct {
	// Task is nil for a reservation. It may be stopping already.
	Task    *store.Task
	Service *store.Service
	Slot    uint32
	// Amount omits what other replicas have claimed.
	Amount store.Amount
	// rank is that of Service, or rankStopping.
	rank store.Rank
	// share is the part of the deficit that the victim covers, in thousandths of each resource.
	share int64
}

// rankStopping is below every priority, because waiting for a stopping task preempts nothing.
const rankStopping = store.RankLow + 1

// PreemptionRequest describes the replica for which PlanPreemption makes room.
type PreemptionRequest struct {
	Service  *store.Service
	Revision *store.ParsedRevision
	// Slot is 0 unless the replica depends on one worker, or has a Predecessor.
	Slot uint32
	// Predecessor is set if the replica is held until that task stops. On its worker, the replica takes over its resources.
	Predecessor *store.Task
	// HighestRank is that of the most important victims.
	HighestRank store.Rank
	// ClaimedAmounts holds, by the ID of a stopping task, the part of its resources that other replicas wait for.
	ClaimedAmounts map[uint64]store.Amount
	// Group is the result of FindPlaceableGroup if the replica's volumes need a worker, which must take all its members.
	Group *store.VolumeGroup
}

// GetDemand returns what the replica, or its group, reserves.
func (request *PreemptionRequest) GetDemand() (demand store.Amount) {
	g := request.Group
	if g == nil {
		return request.Revision.Template.GetAmount()
	}
	for _, member := range g.Members {
		switch {
		case !restrictsGroup(g, member):
		case member.Slot == 0:
			demand = demand.Add(member.Revision.Template.GetAmount(), int64(member.Service.Replicas))
		case !g.HasMember(store.GroupMember{Service: member.Service, Revision: member.Revision}):
			demand = demand.Add(member.Revision.Template.GetAmount(), 1)
		}
	}
	return demand
}

// ReplacesPredecessorOn reports whether the Predecessor of request is on the worker with index.
func (request *PreemptionRequest) ReplacesPredecessorOn(index uint32) bool {
	return request.Predecessor != nil && store.GetWorkerIndex(request.Predecessor.ID) == index
}

// FindPlaceableGroup returns the group of a slot whose volumes need a worker, or nil if room on a worker is not all that it lacks.
func (sc *Scheduler) FindPlaceableGroup(s *store.Service, r *store.ParsedRevision, number uint32) *store.VolumeGroup {
	if !sc.FindAffinity(r, number).NeedsPlacement {
		return nil
	}
	g := sc.store.FindGroup(s, r, number)
	sc.store.Block.Cost += g.ReadCount
	if anchor, _ := g.FindAnchors(); anchor != nil || sc.ExplainGroupConflict(g) != "" || len(sc.listAvoidedStores(g)) > 0 {
		return nil
	}
	return g
}

// acceptsRequest reports whether the scheduler would place the replica on w.
func (sc *Scheduler) acceptsRequest(request *PreemptionRequest, w *store.Worker) bool {
	if g := request.Group; g != nil {
		sc.store.Block.Cost += len(g.Instances) + len(g.Members)
		return sc.ExplainGroupRefusal(g, w, func(*store.GroupInstance) bool { return true }) == ""
	}
	return sc.HasRoom(w, request.Revision, request.Slot)
}

// PreemptionPlan is the victims on one worker.
type PreemptionPlan struct {
	WorkerIndex uint32
	Victims     []Victim
	// NormalCount and StopCount count the victims with the priority normal, and all that are not stopping yet.
	NormalCount, StopCount int
}

// GetStopTimeoutMs returns the time from the stop of t after which its exit is no longer expected.
func GetStopTimeoutMs(st *store.Store, t *store.Task) int64 {
	return st.GetMaxStopMs(t.Template.Spec) + stopMarginMs
}

// PlanPreemption returns victims on w whose resources let the replica fit, and none of which is unnecessary. It takes those of the
// lowest priority first, and among them the largest. found is false if no victims help, or if none are needed.
func (sc *Scheduler) PlanPreemption(request *PreemptionRequest, w *store.Worker) (plan PreemptionPlan, found bool) {
	sc.store.Block.Cost += victimReadCost * (1 + w.Tasks.Len() + len(w.Reservations))
	target := w
	if request.ReplacesPredecessorOn(w.Index) {
		target = w.CopyWithoutTask(request.Predecessor.ID)
	}
	deficit := measureDeficit(request, target)
	if !deficit.HasPositivePart() || !w.HasCapacity(request.GetDemand()) || !sc.acceptsRequest(request, target.CopyWithFreed(store.ParseAmount(deficit.MakeRecord()))) {
		return plan, false
	}
	candidates := sc.listCandidates(request, w)
	for index := range candidates {
		candidates[index].share = measureShare(candidates[index].Amount, deficit)
	}
	// This is a total order: a task has its own ID, and a slot has at most one reservation.
	slices.SortFunc(candidates, func(left, right Victim) int {
		return cmp.Or(cmp.Compare(right.rank, left.rank), cmp.Compare(right.share, left.share),
			cmp.Compare(store.CountIf(left.Task.IsServing()), store.CountIf(right.Task.IsServing())), cmp.Compare(right.getTaskID(), left.getTaskID()),
			cmp.Compare(right.Service.ID, left.Service.ID), cmp.Compare(right.Slot, left.Slot))
	})
	plan.WorkerIndex = w.Index
	for _, candidate := range candidates {
		if len(plan.Victims) < MaxVictims && measureShare(candidate.Amount, deficit) > 0 && plan.mayAddVictim(sc.store, candidate) {
			plan.Victims, deficit = append(plan.Victims, candidate), deficit.Add(candidate.Amount, -1)
		}
	}
	if deficit.HasPositivePart() {
		return PreemptionPlan{}, false
	}
	for index, victim := range slices.Backward(plan.Victims) {
		if restored := deficit.Add(victim.Amount, 1); !restored.HasPositivePart() {
			plan.Victims, deficit = slices.Delete(plan.Victims, index, index+1), restored
			continue
		}
		plan.NormalCount += store.CountIf(victim.rank == store.RankNormal)
		plan.StopCount += store.CountIf(victim.rank != rankStopping)
	}
	return plan, true
}

func (v *Victim) getTaskID() uint64 {
	if v.Task == nil {
		return 0
	}
	return v.Task.ID
}

// measureDeficit returns what w lacks for the replica, of the resources that it reserves.
func measureDeficit(request *PreemptionRequest, w *store.Worker) (deficit store.Amount) {
	w = w.CopyWithoutReservation(request.Service.ID, request.Slot)
	demand, capacity := request.GetDemand(), w.GetCapacity()
	if demand.CPUMillis > 0 {
		deficit.CPUMillis = int64(w.Reserved.CPUMillis) + demand.CPUMillis - int64(capacity.CPUMillis)
	}
	if demand.MemoryMiB > 0 {
		deficit.MemoryMiB = int64(w.Reserved.MemoryMiB) + demand.MemoryMiB - int64(capacity.MemoryMiB)
	}
	if demand.GPUs > 0 {
		deficit.GPUs = demand.GPUs - int64(w.CountFreeGPUs(request.Service.ID, request.Slot))
	}
	return deficit
}

// measureShare is positive if amount lowers a positive part of deficit.
func measureShare(amount, deficit store.Amount) (share int64) {
	for _, part := range [...][2]int64{{amount.CPUMillis, deficit.CPUMillis}, {amount.MemoryMiB, deficit.MemoryMiB}, {amount.GPUs, deficit.GPUs}} {
		if freed, lacking := part[0], part[1]; freed > 0 && lacking > 0 {
			share += 1 + 1000*min(freed, lacking)/lacking
		}
	}
	return share
}

// mayAddVictim reports whether candidate may be preempted together with the victims of p.
func (p *PreemptionPlan) mayAddVictim(st *store.Store, candidate Victim) bool {
	request := store.StopRequest{Purpose: store.StopForPreemption}
	for _, victim := range p.Victims {
		if victim.Service == candidate.Service {
			request.OtherVictims = append(request.OtherVictims, victim.Task)
		}
	}
	return candidate.rank == rankStopping || st.FindStopObstacle(candidate.Service, candidate.Task, request) == store.NoStopObstacle
}

// listCandidates returns all on w that the replica may preempt unless mayAddVictim objects, in no particular order.
func (sc *Scheduler) listCandidates(request *PreemptionRequest, w *store.Worker) (candidates []Victim) {
	taskCounts := countTasksBySlot(w)
	for t := range w.Tasks.All() {
		// The tasks of one slot on one worker share their resources, so the stop of one may free none.
		if t.Held || !t.Template.GetAmount().HasPositivePart() || taskCounts[slotKey{t.Template.ServiceID, t.Slot}] > 1 {
			continue
		}
		s := sc.store.FindService(t.Template.ServiceID)
		candidate, sl := Victim{Task: t, Service: s, Slot: t.Slot, Amount: t.Template.GetAmount(), rank: s.GetRank()}, s.GetSlot(t.Slot)
		if t.IsStopping() {
			candidate.Amount = candidate.Amount.Add(request.ClaimedAmounts[t.ID], -1)
			isExpected := candidate.Amount.HasPositivePart() && sc.store.ClockMs-t.UpdatedClockMs < GetStopTimeoutMs(sc.store, t)
			if candidate.rank = rankStopping; isExpected && (sl == nil || s.GetRank() >= request.HighestRank) {
				candidates = append(candidates, candidate)
			}
		} else if sc.isPreemptible(request, s, t.Template) && sl.TaskID == t.ID && sl.PredecessorID == 0 && sl.AwaitedTaskID == 0 {
			candidates = append(candidates, candidate)
		}
	}
	// A task in a crash loop would otherwise keep its resources for good.
	for _, reservation := range w.Reservations {
		s := sc.store.FindService(reservation.ServiceID)
		if sl := s.GetSlot(reservation.Slot); sl.Phase == store.PhaseDelayed && sc.isPreemptible(request, s, s.GetSlotRevision(sl).Template) {
			candidates = append(candidates, Victim{Service: s, Slot: reservation.Slot, Amount: reservation.GetAmount(), rank: s.GetRank()})
		}
	}
	return candidates
}

// slotKey identifies a slot of any service.
type slotKey struct {
	serviceID uint64
	number    uint32
}

// countTasksBySlot counts the tasks on w of each slot. It returns nil if no task is stopping.
func countTasksBySlot(w *store.Worker) map[slotKey]int {
	if int(w.AssignedCount) == w.Tasks.Len() {
		return nil
	}
	counts := make(map[slotKey]int, w.Tasks.Len())
	for t := range w.Tasks.All() {
		counts[slotKey{t.Template.ServiceID, t.Slot}]++
	}
	return counts
}

// isPreemptible reports whether a task of template can run on another worker, and its service s has a low enough priority.
func (sc *Scheduler) isPreemptible(request *PreemptionRequest, s *store.Service, template *store.Template) bool {
	if s.GetRank() < request.HighestRank || template.Global || s.Removed {
		return false
	}
	class := sc.store.ClassifyData(template)
	return !class.HasVolumes && !class.IsStateful()
}
