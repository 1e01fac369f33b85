package orchestrator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A sweep visits the services with pending replicas, the highest priority first, and stops victims for them. A stopping task keeps
// its resources until its exit is confirmed, so the replica cannot be assigned yet. A claim instead reserves what each exit
// frees. The block that confirms the last exit ends the claim, and gives the service a turn before any other.

const (
	// sweepIntervalMs is the time between the end of a sweep and the next one.
	sweepIntervalMs = 1000
	// searchIntervalMs is the least time between two blocks with a search. At the rate limit, limitedSearchIntervalMs lets one
	// comparison of workers serve many replicas.
	searchIntervalMs, limitedSearchIntervalMs = 10, 200
	// maxSearchedWorkers is the most workers that one block compares for a service.
	maxSearchedWorkers = 256
	// victimIntervalMs limits preemption to 100 tasks a second. At most victimBurstMs of unused time count.
	victimIntervalMs, victimBurstMs = 10, 250
	// maxClaimedTasks bounds the claims and their victims together, which every block reads and hashes.
	maxClaimedTasks = 512
	// maxPreemptorExits is the number of consecutive exits, or of workers with failures, from which a slot preempts nothing.
	maxPreemptorExits = 2
	// futileDelayMs suspends a service whose replica has not fitted after all, so that no rule that the search lacks can
	// cause a preemption in every sweep.
	futileDelayMs = 300_000
)

// The passes of the search for one service. Snapshots store these values.
const (
	// passUnplaced visits the slots that depend on one worker.
	passUnplaced = iota
	// passLow and passNormal visit the workers, and take victims up to that priority.
	passLow
	passNormal
)

// workerCursorBits is the width of the worker's index in the cursor of passLow and passNormal. The bits above it hold an index
// in the result of listRevisions.
const workerCursorBits = 32

// preemption is the work of one block.
type preemption struct {
	*Orchestrator
	// record is the next value of Priorities.Record.
	record *statepb.PreemptionRecord
	// limit is the cost of the block at which the search pauses.
	limit int
	// claimedTasks holds the victims of all claims, during the sweep.
	claimedTasks map[uint64]bool
}

// advanceClaims precedes every placement of a block, which could otherwise take what a victim's exit has freed.
func (o *Orchestrator) advanceClaims() {
	if len(o.store.Priorities.Record.GetClaims()) == 0 {
		return
	}
	record := o.store.CopyPreemptionRecord()
	o.store.Priorities.Record = record
	var complete []*statepb.PreemptionClaim
	claims := record.Claims[:0]
	for _, claim := range record.Claims {
		o.store.Block.Cost += slotReadCost * (1 + len(claim.GetVictimIds()))
		s, w := o.store.FindService(claim.GetServiceId()), o.store.Workers.Get(claim.GetWorkerIndex())
		if s == nil || s.Removed || countUnassignedReplicas(s) == 0 || w == nil || !w.CanAct() || w.IsDraining() || o.store.ClockMs >= claim.GetExpiryClockMs() {
			o.store.IndexClaim(claim, -1)
			continue
		}
		if slices.ContainsFunc(claim.GetVictimIds(), func(id uint64) bool { return o.store.FindTask(id) == nil }) {
			o.store.IndexClaim(claim, -1)
			claim = claim.CloneVT()
			o.reserveFreedResources(claim)
		}
		if o.isClaimComplete(claim) {
			complete = append(complete, claim)
		} else {
			claims = append(claims, claim)
		}
	}
	for limit := o.store.Block.Cost + o.work.budget.claims; len(complete) > 0 && o.store.Block.Cost < limit; complete = complete[1:] {
		o.completeClaim(complete[0])
	}
	record.Claims = slices.Concat(complete, claims)
}

// hasCompleteClaim reports whether a claim waits only for the next block.
func (o *Orchestrator) hasCompleteClaim() bool {
	return slices.ContainsFunc(o.store.Priorities.Record.GetClaims(), o.isClaimComplete)
}

// isClaimComplete reports whether the victims of claim have exited, and its service can have a turn to take their resources.
func (o *Orchestrator) isClaimComplete(claim *statepb.PreemptionClaim) bool {
	return len(claim.GetVictimIds()) == 0 && !o.store.IsAwaitingStatus()
}

func countUnassignedReplicas(s *store.Service) uint32 {
	return s.GetMissingCount() + s.PhaseCounts[store.PhaseVacant] + s.PhaseCounts[store.PhaseUnplaced]
}

// reserveFreedResources drops the victims that have exited from claim, and makes it reserve the part of its demand that the others
// do not have.
func (o *Orchestrator) reserveFreedResources(claim *statepb.PreemptionClaim) {
	claim.VictimIds = slices.DeleteFunc(claim.VictimIds, func(id uint64) bool { return o.store.FindTask(id) == nil })
	reserved := store.ParseAmount(claim.GetDemand())
	for _, id := range claim.VictimIds {
		reserved = reserved.Add(o.store.FindTask(id).Template.GetAmount(), -1)
	}
	claim.Reserved = reserved.MakeRecord()
	o.store.IndexClaim(claim, 1)
}

// completeClaim passes the resources of claim to its service.
func (o *Orchestrator) completeClaim(claim *statepb.PreemptionClaim) {
	o.store.IndexClaim(claim, -1)
	s := o.store.EditService(store.GetServiceIndex(claim.GetServiceId()))
	if number := claim.GetSlot(); number != 0 && s.GetSlot(number) != nil && s.GetSlot(number).Phase == store.PhaseUnplaced {
		o.store.WriteSlot(s, number, s.GetSlot(number).Vacate(s.GetSlot(number).Cause))
	}
	unassignedCount := countUnassignedReplicas(s)
	o.work.hasClaim = true
	if !o.reconcileService(s, o.store.Block.Cost+o.work.budget.backlogQuantum) {
		o.store.Queues.Enqueue(s)
	} else if unassignedCount > 0 && countUnassignedReplicas(s) == unassignedCount && o.isFutile(s, claim) {
		s.PreemptionClockMs = o.store.ClockMs + futileDelayMs
	}
	o.work.hasClaim = false
}

// isFutile reports whether the worker of claim, which has got no task of s, still has all that the claim has freed.
func (o *Orchestrator) isFutile(s *store.Service, claim *statepb.PreemptionClaim) bool {
	w, demand := o.store.Workers.Get(claim.GetWorkerIndex()), claim.GetDemand()
	return s.PreemptionClockMs != 0 && w.Free.CPUMillis >= demand.GetCpuMillis() && w.Free.MemoryMiB >= demand.GetMemoryMib() &&
		(demand.GetGpus() == 0 || w.CountFreeGPUs(s.ID, 0) >= int(demand.GetGpus()))
}

// advanceSweep continues the search for victims, after the block's services have been reconciled.
func (o *Orchestrator) advanceSweep() {
	priorities := &o.store.Priorities
	if !priorities.HasPreemptors() || o.store.ClockMs < priorities.Record.GetResumeClockMs() || o.store.IsPreemptionSuspended() || o.store.IsAwaitingStatus() {
		return
	}
	p := preemption{Orchestrator: o, record: o.store.CopyPreemptionRecord(), limit: o.store.Block.Cost + o.work.budget.idlePreemption, claimedTasks: map[uint64]bool{}}
	if o.store.ClockMs < o.store.BusyUntilClockMs {
		p.limit = o.store.Block.Cost + o.work.budget.busyPreemption
	}
	priorities.Record = p.record
	for _, claim := range p.record.Claims {
		for _, id := range claim.GetVictimIds() {
			p.claimedTasks[id] = true
		}
	}
	// A busy cluster has many blocks, and a search in each would delay them all.
	p.record.ResumeClockMs = o.store.ClockMs + searchIntervalMs
	if p.visitServices(); !p.mayPreempt() {
		p.record.ResumeClockMs = max(p.record.ResumeClockMs, o.store.ClockMs+limitedSearchIntervalMs)
	}
	// A victim may free more than its claim takes.
	o.workers.wakeWaiters()
}

func (p *preemption) visitServices() {
	priorities := &p.store.Priorities
	for p.store.Block.Cost < p.limit && p.mayPreempt() {
		key, found := priorities.Pending.Seek(p.record.ServiceCursor)
		if !found || !priorities.CanPreempt(store.GetPendingRank(key)) {
			p.record.ServiceCursor, p.record.Pass, p.record.Cursor, p.record.ResumeClockMs = 0, passUnplaced, 0, p.store.ClockMs+sweepIntervalMs
			return
		}
		if key != p.record.ServiceCursor {
			p.record.ServiceCursor, p.record.Pass, p.record.Cursor = key, passUnplaced, 0
		}
		p.store.Block.Cost += slotReadCost
		if !p.searchForService(p.store.Services.Get(store.GetServiceIndex(key))) {
			return
		}
		p.record.ServiceCursor, p.record.Pass, p.record.Cursor = key+1, passUnplaced, 0
	}
}

// mayPreempt reports whether the rate limit and the bound on claims allow one more replica its victims.
func (p *preemption) mayPreempt() bool {
	return p.record.RateClockMs <= p.store.ClockMs && len(p.claimedTasks)+len(p.record.Claims) < maxClaimedTasks
}

// searchForService continues the search for s, and reports whether it has finished.
func (p *preemption) searchForService(s *store.Service) (isFinished bool) {
	if s.Removed || s.GetPendingCount() == 0 || p.store.ClockMs < s.PreemptionClockMs || !p.store.Priorities.CanPreempt(s.GetRank()) {
		return true
	}
	if p.record.Pass == passUnplaced {
		if !p.searchForUnplacedSlots(s) {
			return false
		}
		p.record.Pass, p.record.Cursor = passLow, 0
	}
	for ; p.record.Pass <= passNormal && !s.IsGlobal(); p.record.Pass, p.record.Cursor = p.record.Pass+1, 0 {
		highestRank := store.RankLow
		if p.record.Pass == passNormal {
			highestRank = store.RankNormal
		}
		isUseful := highestRank > s.GetRank() && (highestRank != store.RankLow || p.store.Priorities.HasLowServices())
		if isUseful && !p.searchWorkers(s, highestRank) {
			return false
		}
	}
	p.setLacksVictims(s, len(p.listClaims(s)) == 0)
	return true
}

func (p *preemption) setLacksVictims(s *store.Service, lacksVictims bool) {
	if p.store.FindService(s.ID).LacksVictims != lacksVictims {
		p.store.EditService(s.GetIndex()).LacksVictims = lacksVictims
	}
}

func (p *preemption) listClaims(s *store.Service) (claims []*statepb.PreemptionClaim) {
	const claimsPerCostUnit = 16
	p.store.Block.Cost += len(p.record.Claims) / claimsPerCostUnit
	for _, claim := range p.record.Claims {
		if claim.GetServiceId() == s.ID {
			claims = append(claims, claim)
		}
	}
	return claims
}

// mayBePreemptor keeps a worker that fails each task of a slot from causing a preemption for each. The history of a slot outlasts
// its failures, so it counts only if one of those has made the slot pending.
func mayBePreemptor(sl *store.Slot) bool {
	hasFailed := sl.Cause.GetKind() == api.CauseKind_CAUSE_KIND_TASK_EXIT || sl.Cause.GetKind() == api.CauseKind_CAUSE_KIND_TIMEOUT
	return !hasFailed || sl.Restart == nil || sl.Restart.ConsecutiveExits < maxPreemptorExits && len(sl.Restart.FailedWorkers) < maxPreemptorExits
}

// searchForUnplacedSlots makes room for the slots of s that depend on one worker, or whose volumes need one.
func (p *preemption) searchForUnplacedSlots(s *store.Service) (isFinished bool) {
	for {
		key, found := s.UnsteadySlots.Seek(max(p.record.Cursor, store.MakePhaseKey(store.PhaseUnplaced)))
		if !found || key >= store.MakePhaseKey(store.PhaseUnplaced+1) {
			return true
		}
		if !p.mayPreempt() {
			return false
		}
		p.searchForUnplacedSlot(s, store.GetSlotNumber(key))
		if p.record.Cursor = key + 1; p.store.Block.Cost >= p.limit {
			return false
		}
	}
}

func (p *preemption) searchForUnplacedSlot(s *store.Service, number uint32) {
	sl := s.GetSlot(number)
	r := s.GetSlotRevision(sl)
	p.store.Block.Cost += store.SlotWriteCost + len(r.Bindings)
	var w *store.Worker
	if s.IsGlobal() {
		w = p.store.Workers.Get(number - 1)
		r = s.GetGlobalSlotRevision(sl, w)
	}
	affinity := p.scheduler.FindAffinity(r, number)
	w = cmp.Or(w, affinity.Worker)
	hasClaim := slices.ContainsFunc(p.listClaims(s), func(claim *statepb.PreemptionClaim) bool { return claim.GetSlot() == number })
	if hasClaim || !mayBePreemptor(sl) || w == nil || !w.IsSchedulable() || !affinity.Permits(w) || !r.Placement.Admits(w.Terms) {
		return
	}
	request := &scheduler.PreemptionRequest{Service: s, Revision: r, Slot: number, HighestRank: s.GetRank() + 1, ClaimedTasks: p.claimedTasks}
	if plan, found := p.scheduler.PlanPreemption(request, w); found {
		p.applyPlan(request, plan, number)
	}
}

// pendingReplica is a replica that any worker may get. slot and group are set if it is unplaced, because its volumes need a worker.
type pendingReplica struct {
	revision *store.ParsedRevision
	slot     uint32
	group    *store.VolumeGroup
}

// listPendingReplicas returns the first replicas of s that may preempt on any worker, without as many as have claims.
func (p *preemption) listPendingReplicas(s *store.Service, claims []*statepb.PreemptionClaim) (replicas []pendingReplica) {
	remaining := maxSampledSlots + len(claims)
	addReplica := func(r *store.ParsedRevision) { replicas = append(replicas, pendingReplica{revision: r}) }
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseUnplaced)) {
		number := store.GetSlotNumber(key)
		sl := s.GetSlot(number)
		if remaining--; remaining < 0 || !sl.Phase.IsUnassigned() {
			break
		}
		r := s.GetSlotRevision(sl)
		p.store.Block.Cost += slotReadCost + len(r.Bindings)
		switch {
		case !mayBePreemptor(sl):
		case sl.Phase == store.PhaseVacant:
			if s.Blocked {
				addReplica(r)
			}
		case len(r.Bindings) > 0 && !slices.ContainsFunc(claims, func(claim *statepb.PreemptionClaim) bool { return claim.GetSlot() == number }):
			// Each group has its own demand, and so its own search.
			if g := p.scheduler.FindPlaceableGroup(s, r, number); g != nil && !p.isClaimed(g) {
				return []pendingReplica{{r, number, g}}
			}
			if p.store.Block.Cost >= p.limit+p.work.budget.idlePreemption {
				return nil
			}
		}
	}
	for range min(int(s.GetMissingCount()), maxSampledSlots+len(claims)) * store.CountIf(s.Blocked) {
		addReplica(s.GetNewSlotRevision(p.store))
	}
	return dropClaimedReplicas(s, replicas, claims)
}

// dropClaimedReplicas removes one of replicas for each claim without a slot: one of the claim's revision, or else the first.
func dropClaimedReplicas(s *store.Service, replicas []pendingReplica, claims []*statepb.PreemptionClaim) []pendingReplica {
	claimCounts, unmatchedCount := map[*store.ParsedRevision]int{}, 0
	for _, claim := range claims {
		if claim.GetSlot() == 0 {
			unmatchedCount++
			claimCounts[s.Config.ResolveRevision(claim.GetRevision())] += store.CountIf(claim.GetRevision() != 0)
		}
	}
	replicas = slices.DeleteFunc(replicas, func(replica pendingReplica) bool {
		isClaimed := claimCounts[replica.revision] > 0
		claimCounts[replica.revision] -= store.CountIf(isClaimed)
		unmatchedCount -= store.CountIf(isClaimed)
		return isClaimed
	})
	return replicas[min(unmatchedCount, len(replicas)):]
}

// listRevisions returns the distinct revisions of replicas, in the order of their first replicas.
func listRevisions(replicas []pendingReplica) (revisions []*store.ParsedRevision) {
	for _, replica := range replicas {
		if !slices.Contains(revisions, replica.revision) {
			revisions = append(revisions, replica.revision)
		}
	}
	return revisions
}

// isClaimed reports whether a replica of g has a claim.
func (p *preemption) isClaimed(g *store.VolumeGroup) bool {
	const comparisonsPerCostUnit = 16
	p.store.Block.Cost += len(p.record.Claims) * len(g.Members) / comparisonsPerCostUnit
	return slices.ContainsFunc(p.record.Claims, func(claim *statepb.PreemptionClaim) bool {
		return claim.GetSlot() != 0 && slices.ContainsFunc(g.Members, func(member store.GroupMember) bool {
			return member.Service.ID == claim.GetServiceId() && (member.Slot == 0 || member.Slot == claim.GetSlot())
		})
	})
}

// searchWorkers makes room for the replicas of s on the best of the next workers, and reports whether the pass has finished.
func (p *preemption) searchWorkers(s *store.Service, highestRank store.Rank) (isFinished bool) {
	claims := p.listClaims(s)
	replicas := p.listPendingReplicas(s, claims)
	revisions, revisionIndex := listRevisions(replicas), p.record.Cursor>>workerCursorBits
	if revisionIndex >= uint64(len(revisions)) {
		return true
	}
	r := revisions[revisionIndex]
	replicas = slices.DeleteFunc(replicas, func(replica pendingReplica) bool { return replica.revision != r })
	search := workerSearch{
		preemption: p, claimCounts: map[uint32]uint32{},
		request: &scheduler.PreemptionRequest{Service: s, Revision: r, HighestRank: highestRank, ClaimedTasks: p.claimedTasks, Group: replicas[0].group},
	}
	for _, claim := range claims {
		search.claimCounts[claim.GetWorkerIndex()]++
	}
	nextIndex, isLast := search.planWorkers(uint32(p.record.Cursor))
	for _, replica := range replicas {
		if len(search.plans) == 0 {
			// A revision without victims must not keep the others from preempting.
			hasNextRevision := isLast && revisionIndex+1 < uint64(len(revisions)) && !p.store.IsBelowLevel6()
			p.record.Cursor = (revisionIndex+uint64(store.CountIf(hasNextRevision)))<<workerCursorBits | uint64(nextIndex)
			return isLast && !hasNextRevision
		}
		if !p.mayPreempt() {
			return false
		}
		search.applyBestPlan(replica.slot)
	}
	// The same workers may have victims for further replicas.
	return false
}

// workerSearch compares the victims on several workers for the replicas of one revision.
type workerSearch struct {
	*preemption
	request *scheduler.PreemptionRequest
	// claimCounts counts the service's claims by worker index.
	claimCounts map[uint32]uint32
	plans       []scheduler.PreemptionPlan
}

// planWorkers adds the plans of the workers from firstIndex on, as far as the budget allows.
func (search *workerSearch) planWorkers(firstIndex uint32) (nextIndex uint32, isLast bool) {
	count := 0
	for index, w := range search.store.Workers.Ascend(firstIndex) {
		if count == maxSearchedWorkers || count > 0 && search.store.Block.Cost >= search.limit {
			return index, false
		}
		search.store.Block.Cost += slotReadCost
		if count++; w.IsSchedulable() && search.request.Revision.Placement.Admits(w.Terms) {
			search.planWorker(index)
		}
	}
	return 0, true
}

func (search *workerSearch) planWorker(index uint32) {
	r, w := search.request.Revision, search.store.Workers.Get(index)
	limit, claimCount := r.Spec.GetPlacement().GetMaxReplicasPerWorker(), search.claimCounts[index]
	if claimCount > 0 && (len(r.Template.Ports) > 0 || limit != 0 && claimCount+w.CountAssignedTasks(r.Template.ServiceID) >= limit) {
		return
	}
	if plan, found := search.scheduler.PlanPreemption(search.request, w); found {
		search.plans = append(search.plans, plan)
	}
}

// applyBestPlan preempts on the worker with the fewest victims of the priority normal, then the fewest victims, then the fewest
// replicas of the service, then the lowest index.
func (search *workerSearch) applyBestPlan(slotNumber uint32) {
	const plansPerCostUnit = 4
	countReplicas := func(index uint32) uint32 {
		return search.request.Service.TaskCounts.Get(index) + search.claimCounts[index]
	}
	search.store.Block.Cost += len(search.plans) / plansPerCostUnit
	index := slices.MinFunc(search.plans, func(left, right scheduler.PreemptionPlan) int {
		return cmp.Or(cmp.Compare(left.NormalCount, right.NormalCount), cmp.Compare(left.StopCount, right.StopCount),
			cmp.Compare(countReplicas(left.WorkerIndex), countReplicas(right.WorkerIndex)), cmp.Compare(left.WorkerIndex, right.WorkerIndex))
	}).WorkerIndex
	search.plans = slices.DeleteFunc(search.plans, func(plan scheduler.PreemptionPlan) bool { return plan.WorkerIndex == index })
	// Since the plan was made, a victim may have become the last ready task of its service.
	if plan, found := search.scheduler.PlanPreemption(search.request, search.store.Workers.Get(index)); found {
		search.applyPlan(search.request, plan, slotNumber)
		search.claimCounts[index]++
		search.planWorker(index)
	}
}

// applyPlan stops the victims of plan, and claims their resources for the replica. slotNumber is 0 unless its slot is unplaced.
func (p *preemption) applyPlan(request *scheduler.PreemptionRequest, plan scheduler.PreemptionPlan, slotNumber uint32) {
	s, workerName := request.Service, p.store.Workers.Get(plan.WorkerIndex).Spec.GetName()
	claim := &statepb.PreemptionClaim{ServiceId: s.ID, Slot: slotNumber, WorkerIndex: plan.WorkerIndex, ExpiryClockMs: p.store.ClockMs + store.PreemptionDelayMs}
	if !p.store.IsBelowLevel6() {
		claim.Revision = request.Revision.Number
	}
	demand := request.GetDemand()
	if sl := s.GetSlot(slotNumber); slotNumber != 0 && sl.Reservation != nil {
		demand = demand.Add(store.SlotReservation{ReservationRecord: sl.Reservation}.GetAmount(), -1)
	}
	claim.Demand = demand.MakeRecord()
	// The cause does not name s, which a key with the victim's prefix may not see.
	cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_PREEMPTION, Worker: workerName}
	for _, victim := range plan.Victims {
		if victim.Task == nil {
			p.store.DropReservation(p.store.EditService(victim.Service.GetIndex()), victim.Slot)
			continue
		}
		if !victim.Task.IsStopping() {
			p.tasks.stopTaskImmediately(victim.Task, cause, api.EndReason_END_REASON_PREEMPTED)
		}
		claim.VictimIds, p.claimedTasks[victim.Task.ID] = append(claim.VictimIds, victim.Task.ID), true
		claim.ExpiryClockMs = max(claim.ExpiryClockMs, p.store.ClockMs+scheduler.GetStopTimeoutMs(p.store, victim.Task))
	}
	p.reserveFreedResources(claim)
	p.record.Claims = append(p.record.Claims, claim)
	p.record.RateClockMs = max(p.record.RateClockMs, p.store.ClockMs-victimBurstMs) + int64(max(plan.StopCount, 1))*victimIntervalMs
	if len(p.listClaims(s)) > 1 || plan.StopCount == 0 {
		return
	}
	// One event stands for all preemptions of a service that overlap. Each victim has its own in the stream of tasks.
	p.effects.emitEvent("service.preempting", s.GetName(), fmt.Sprintf("a pending replica takes the resources of %d tasks on worker %s", plan.StopCount, workerName))
}

// orderByPriority makes the services of a higher priority get their turns first.
func (o *Orchestrator) orderByPriority(services []foregroundService) []foregroundService {
	if o.store.Priorities.AreUsed() {
		slices.SortStableFunc(services, func(left, right foregroundService) int {
			return cmp.Compare(o.store.Services.Get(left.index).GetRank(), o.store.Services.Get(right.index).GetRank())
		})
	}
	return services
}

// yieldsToHigherPriority reports whether s places its replicas only after the turn of a queued service with pending ones.
func (c *replicaController) yieldsToHigherPriority(s *store.Service) bool {
	return c.store.Queues.HasPendingAbove(s) && !c.work.hasClaim && reservesResources(s.Config.Template) && s.GetMissingCount()+s.PhaseCounts[store.PhaseVacant] > 0
}
