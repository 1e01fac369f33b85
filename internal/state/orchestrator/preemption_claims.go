package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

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
	reserved := store.ParseAmount(claim.GetDemand())
	for index, id := range slices.Backward(claim.VictimIds) {
		if o.store.FindTask(id) != nil {
			reserved = reserved.Add(o.getVictimShare(claim, index), -1)
		} else if claim.VictimIds = slices.Delete(claim.VictimIds, index, index+1); index < len(claim.VictimShares) {
			claim.VictimShares = slices.Delete(claim.VictimShares, index, index+1)
		}
	}
	claim.Reserved = reserved.MakeRecord()
	o.store.IndexClaim(claim, 1)
}

// getVictimShare returns what claim gets at the exit of its victim with index.
func (o *Orchestrator) getVictimShare(claim *statepb.PreemptionClaim, index int) (share store.Amount) {
	if index < len(claim.VictimShares) {
		return store.ParseAmount(claim.VictimShares[index])
	}
	if t := o.store.FindTask(claim.VictimIds[index]); t != nil {
		share = t.Template.GetAmount()
	}
	return share
}

// completeClaim passes the resources of claim to its service.
func (o *Orchestrator) completeClaim(claim *statepb.PreemptionClaim) {
	o.store.IndexClaim(claim, -1)
	s := o.store.EditService(store.GetServiceIndex(claim.GetServiceId()))
	if number := claim.GetSlot(); number != 0 && s.GetSlot(number) != nil && s.GetSlot(number).Phase == store.PhaseUnplaced {
		o.store.WriteSlot(s, number, s.GetSlot(number).Vacate(s.GetSlot(number).Cause))
	}
	unassignedCount := countUnassignedReplicas(s)
	o.work.claim = claim
	if !o.reconcileService(s, o.store.Block.Cost+o.work.budget.backlogQuantum) {
		o.store.Queues.Enqueue(s)
	} else if unassignedCount > 0 && countUnassignedReplicas(s) == unassignedCount && o.isFutile(s, claim) {
		s.PreemptionClockMs = o.store.ClockMs + futileDelayMs
	}
	o.work.claim = nil
}

// isFutile reports whether the worker of claim, which has got no task of s, still has all that the claim has freed.
func (o *Orchestrator) isFutile(s *store.Service, claim *statepb.PreemptionClaim) bool {
	if id, sl := claim.GetPredecessorId(), s.GetSlot(claim.GetSlot()); id != 0 && (sl == nil || sl.PredecessorID != id || sl.TaskID != 0) {
		// The demand was that of a replacement which is no longer pending.
		return false
	}
	w, demand := o.store.Workers.Get(claim.GetWorkerIndex()), claim.GetDemand()
	return s.PreemptionClockMs != 0 && w.Free.CPUMillis >= demand.GetCpuMillis() && w.Free.MemoryMiB >= demand.GetMemoryMib() &&
		(demand.GetGpus() == 0 || w.CountFreeGPUs(s.ID, 0) >= int(demand.GetGpus()))
}

// getClaimedRevision returns the revision of the replica whose claim has given s this turn. It is nil in any other turn, and below
// feature level 6, where a claim has no revision.
func (c *replicaController) getClaimedRevision(s *store.Service) *store.ParsedRevision {
	if number := c.work.claim.GetRevision(); number != 0 {
		return s.Config.ResolveRevision(number)
	}
	return nil
}

// yieldsToClaim reports whether the claim of this turn is for another replica of r than the vacant slot. A claim without a slot
// is for a replica whose task is not held.
func (c *replicaController) yieldsToClaim(s *store.Service, r *store.ParsedRevision, vacant *store.Slot) bool {
	return c.getClaimedRevision(s) == r && c.work.claim.GetSlot() == 0 && c.tasks.holdsSuccessor(s, vacant.PredecessorID, r)
}

// findSlotWithoutHold returns a vacant slot with revision r whose next task is not held, or a nil slot. It reads at least the
// slots that listPendingReplicas has sampled.
func (c *replicaController) findSlotWithoutHold(s *store.Service, r *store.ParsedRevision) (number uint32, vacant *store.Slot) {
	remaining := maxSampledSlots + len(c.store.Priorities.Record.GetClaims())
	for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseVacant)) {
		number = store.GetSlotNumber(key)
		vacant = s.GetSlot(number)
		if remaining--; remaining < 0 || vacant.Phase != store.PhaseVacant {
			break
		}
		if c.store.Block.Cost += slotReadCost; s.GetSlotRevision(vacant) == r && !c.tasks.holdsSuccessor(s, vacant.PredecessorID, r) {
			return number, vacant
		}
	}
	return 0, nil
}
