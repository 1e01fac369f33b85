package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// pendingReplica is a replica that any worker may get. group is set if it is unplaced, because its volumes need a worker.
// predecessor is the result of findHoldingPredecessor. slot is 0 without either.
type pendingReplica struct {
	revision    *store.ParsedRevision
	slot        uint32
	group       *store.VolumeGroup
	predecessor *store.Task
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
			if predecessor := p.findHoldingPredecessor(s, sl, r); s.Blocked && predecessor == nil {
				addReplica(r)
			} else if s.Blocked && !hasClaim(claims, number) {
				replicas = append(replicas, pendingReplica{revision: r, slot: number, predecessor: predecessor})
			}
		case len(r.Bindings) > 0 && !hasClaim(claims, number):
			// Each group has its own demand, and so its own search.
			if g := p.scheduler.FindPlaceableGroup(s, r, number); g != nil && !p.isClaimed(g) {
				return []pendingReplica{{revision: r, slot: number, group: g}}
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
	revisions, revisionIndex := listRevisions(replicas), p.sweep.Cursor>>workerCursorBits
	if revisionIndex >= uint64(len(revisions)) {
		return true
	}
	r := revisions[revisionIndex]
	replicas = slices.DeleteFunc(replicas, func(replica pendingReplica) bool { return replica.revision != r })
	search := workerSearch{
		preemption: p, replicas: replicas, claimCounts: map[uint32]uint32{}, claimedSlots: map[uint32]bool{},
		request: scheduler.PreemptionRequest{Service: s, Revision: r, HighestRank: highestRank, ClaimedAmounts: p.claimedAmounts, Group: replicas[0].group},
	}
	for _, claim := range claims {
		search.claimCounts[claim.GetWorkerIndex()]++
		search.claimedSlots[claim.GetSlot()] = true
	}
	nextIndex, isLast := search.planWorkers(uint32(p.sweep.Cursor))
	for len(search.replicas) > 0 {
		if len(search.plans) == 0 {
			// A revision without victims must not keep the others from preempting.
			hasNextRevision := isLast && revisionIndex+1 < uint64(len(revisions)) && !p.store.IsBelowLevel6()
			p.sweep.Cursor = (revisionIndex+uint64(store.CountIf(hasNextRevision)))<<workerCursorBits | uint64(nextIndex)
			return isLast && !hasNextRevision
		}
		if !p.mayPreempt() {
			return false
		}
		search.applyBestPlan()
	}
	// The same workers may have victims for further replicas.
	return false
}

// workerSearch compares the victims on several workers for the replicas of one revision.
type workerSearch struct {
	*preemption
	// request has no Slot and no Predecessor.
	request scheduler.PreemptionRequest
	// replicas holds those for which applyBestPlan has not run yet.
	replicas []pendingReplica
	// claimCounts counts the service's claims by worker index, and claimedSlots holds their slots.
	claimCounts  map[uint32]uint32
	claimedSlots map[uint32]bool
	plans        []scheduler.PreemptionPlan
}

// selectReplica returns the replica for which the search makes room on w, and its request. That is one whose predecessor is on w,
// because it needs the least there, or else the first of search.replicas.
func (search *workerSearch) selectReplica(w *store.Worker) (replica pendingReplica, _ *scheduler.PreemptionRequest) {
	s, request := search.request.Service, search.request
	if len(search.replicas) > 0 {
		replica = search.replicas[0]
	}
	if request.Group == nil && search.store.VacantPredecessors.Get(w.Index) > 0 && !search.store.IsBelowLevel6() {
		search.store.Block.Cost += w.Tasks.Len() * slotReadCost
		for t := range w.Tasks.All() {
			if !t.BelongsTo(s.ID) || search.claimedSlots[t.Slot] {
				continue
			}
			if sl := s.GetSlot(t.Slot); sl != nil && sl.Phase == store.PhaseVacant && sl.PredecessorID == t.ID && mayBePreemptor(sl) &&
				s.GetSlotRevision(sl) == request.Revision && search.findHoldingPredecessor(s, sl, request.Revision) != nil {
				replica, request.Slot = pendingReplica{revision: request.Revision, slot: t.Slot, predecessor: t}, t.Slot
				break
			}
		}
	}
	request.Predecessor = replica.predecessor
	return replica, &request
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
	_, request := search.selectReplica(w)
	if plan, found := search.planPreemption(request, w); found {
		search.plans = append(search.plans, plan)
	}
}

// applyBestPlan preempts on the worker with the fewest victims of the priority normal, then the fewest victims, then the fewest
// replicas of the service, then the lowest index.
func (search *workerSearch) applyBestPlan() {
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
	replica, request := search.selectReplica(search.store.Workers.Get(index))
	// search.replicas is a sample, and may lack the replica.
	replicaIndex := max(slices.IndexFunc(search.replicas, func(other pendingReplica) bool { return other.slot == replica.slot }), 0)
	search.replicas = slices.Delete(search.replicas, replicaIndex, replicaIndex+1)
	// Since the plan was made, a victim may have become the last ready task of its service.
	if plan, found := search.planPreemption(request, search.store.Workers.Get(index)); found {
		search.applyPlan(request, plan, replica.slot)
		search.claimCounts[index]++
		search.claimedSlots[replica.slot] = true
		search.planWorker(index)
	}
}
