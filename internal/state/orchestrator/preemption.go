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
	// highClaimReserve is the further number for the priority high, which must not wait for the victims of normal replicas.
	highClaimReserve = 128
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
	// sweep is the one that is running, and claimLimit is its bound on claimedCount.
	sweep      *statepb.SweepRecord
	claimLimit int
	// claimedAmounts sums the shares of all claims by the ID of the victim. claimedCount counts the claims and their shares.
	claimedAmounts map[uint64]store.Amount
	claimedCount   int
}

// advanceSweep continues the search for victims, after the block's services have been reconciled.
func (o *Orchestrator) advanceSweep() {
	priorities := &o.store.Priorities
	if !priorities.HasPreemptors() || o.store.ClockMs < priorities.Record.GetResumeClockMs() || o.store.IsPreemptionSuspended() || o.store.IsAwaitingStatus() {
		return
	}
	p := preemption{Orchestrator: o, record: o.store.CopyPreemptionRecord(), limit: o.store.Block.Cost + o.work.budget.idlePreemption, claimedAmounts: map[uint64]store.Amount{}}
	if o.store.ClockMs < o.store.BusyUntilClockMs {
		p.limit = o.store.Block.Cost + o.work.budget.busyPreemption
	}
	priorities.Record = p.record
	for _, claim := range p.record.Claims {
		p.countClaim(claim)
	}
	// A busy cluster has many blocks, and a search in each would delay them all.
	p.record.ResumeClockMs = o.store.ClockMs + searchIntervalMs
	if p.runSweeps(); !p.mayPreempt() {
		p.record.ResumeClockMs = max(p.record.ResumeClockMs, o.store.ClockMs+limitedSearchIntervalMs)
	}
	// A victim may free more than its claim takes.
	o.workers.wakeWaiters()
}

func (p *preemption) countClaim(claim *statepb.PreemptionClaim) {
	for index, id := range claim.GetVictimIds() {
		p.claimedAmounts[id] = p.claimedAmounts[id].Add(p.getVictimShare(claim, index), 1)
	}
	p.claimedCount += 1 + len(claim.GetVictimIds())
}

// runSweeps continues the sweep of the priority high whenever that is due, and otherwise the one of the priority normal. Below
// feature level 6, the latter visits both.
func (p *preemption) runSweeps() {
	record, firstRank := p.record, store.RankHigh
	if !p.store.IsBelowLevel6() {
		if firstRank = store.RankNormal; record.HighSweep.GetStartClockMs() <= p.store.ClockMs {
			record.HighSweep = cmp.Or(record.HighSweep.CloneVT(), &statepb.SweepRecord{})
			if p.sweep, p.claimLimit = record.HighSweep, maxClaimedTasks+highClaimReserve; !p.visitServices(store.RankHigh, store.RankHigh) {
				return
			}
		}
	}
	p.sweep, p.claimLimit = &statepb.SweepRecord{ServiceCursor: record.ServiceCursor, Pass: record.Pass, Cursor: record.Cursor}, maxClaimedTasks
	if p.visitServices(firstRank, store.RankNormal) {
		record.ResumeClockMs = p.sweep.StartClockMs
	}
	record.ServiceCursor, record.Pass, record.Cursor = p.sweep.ServiceCursor, p.sweep.Pass, p.sweep.Cursor
}

// visitServices continues p.sweep over the services from firstRank to lastRank, and reports whether it has finished.
func (p *preemption) visitServices(firstRank, lastRank store.Rank) (isFinished bool) {
	priorities, sweep := &p.store.Priorities, p.sweep
	for p.store.Block.Cost < p.limit && p.mayPreempt() {
		key, found := priorities.Pending.Seek(max(sweep.ServiceCursor, store.MakePendingKey(firstRank, 0)))
		if rank := store.GetPendingRank(key); !found || rank > lastRank || !priorities.CanPreempt(rank) {
			sweep.ServiceCursor, sweep.Pass, sweep.Cursor, sweep.StartClockMs = 0, passUnplaced, 0, p.store.ClockMs+sweepIntervalMs
			return true
		}
		if key != sweep.ServiceCursor {
			sweep.ServiceCursor, sweep.Pass, sweep.Cursor = key, passUnplaced, 0
		}
		p.store.Block.Cost += slotReadCost
		if !p.searchForService(p.store.Services.Get(store.GetServiceIndex(key))) {
			return false
		}
		sweep.ServiceCursor, sweep.Pass, sweep.Cursor = key+1, passUnplaced, 0
	}
	return false
}

// mayPreempt reports whether the rate limit and the bound on claims allow one more replica its victims.
func (p *preemption) mayPreempt() bool {
	return p.record.RateClockMs <= p.store.ClockMs && p.claimedCount < p.claimLimit
}

// searchForService continues the search for s, and reports whether it has finished.
func (p *preemption) searchForService(s *store.Service) (isFinished bool) {
	if s.Removed || s.GetPendingCount() == 0 || p.store.ClockMs < s.PreemptionClockMs || !p.store.Priorities.CanPreempt(s.GetRank()) {
		return true
	}
	if p.sweep.Pass == passUnplaced {
		if !p.searchForUnplacedSlots(s) {
			return false
		}
		p.sweep.Pass, p.sweep.Cursor = passLow, 0
	}
	for ; p.sweep.Pass <= passNormal && !s.IsGlobal(); p.sweep.Pass, p.sweep.Cursor = p.sweep.Pass+1, 0 {
		highestRank := store.RankLow
		if p.sweep.Pass == passNormal {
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
		key, found := s.UnsteadySlots.Seek(max(p.sweep.Cursor, store.MakePhaseKey(store.PhaseUnplaced)))
		if !found || key >= store.MakePhaseKey(store.PhaseUnplaced+1) {
			return true
		}
		if !p.mayPreempt() {
			return false
		}
		p.searchForUnplacedSlot(s, store.GetSlotNumber(key))
		if p.sweep.Cursor = key + 1; p.store.Block.Cost >= p.limit {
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
		r = s.GetGlobalSlotRevision(p.store, sl, w)
	}
	affinity := p.scheduler.FindAffinity(r, number)
	w = cmp.Or(w, affinity.Worker)
	if hasClaim(p.listClaims(s), number) || !mayBePreemptor(sl) || w == nil || !w.IsSchedulable() || !affinity.Permits(w) || !r.Placement.Admits(w.Terms) {
		return
	}
	request := &scheduler.PreemptionRequest{Service: s, Revision: r, Slot: number, HighestRank: s.GetRank() + 1, ClaimedAmounts: p.claimedAmounts}
	request.Predecessor = p.findHoldingPredecessor(s, sl, r)
	if plan, found := p.planPreemption(request, w); found {
		p.applyPlan(request, plan, number)
	}
}

// hasClaim reports whether one of claims is for the slot with number.
func hasClaim(claims []*statepb.PreemptionClaim, number uint32) bool {
	return slices.ContainsFunc(claims, func(claim *statepb.PreemptionClaim) bool { return claim.GetSlot() == number })
}

// findHoldingPredecessor returns the predecessor of the unassigned slot sl if its next task, of r, is held. Otherwise it returns nil.
func (p *preemption) findHoldingPredecessor(s *store.Service, sl *store.Slot, r *store.ParsedRevision) *store.Task {
	if p.store.IsBelowLevel6() || !p.tasks.holdsSuccessor(s, sl.PredecessorID, r) {
		return nil
	}
	return p.store.FindTask(sl.PredecessorID)
}

// planPreemption is Scheduler.PlanPreemption with the further check of a hold.
func (p *preemption) planPreemption(request *scheduler.PreemptionRequest, w *store.Worker) (plan scheduler.PreemptionPlan, found bool) {
	if request.ReplacesPredecessorOn(w.Index) && !p.rollouts.hasRoomBeside(w, request.Revision.Template) {
		return plan, false
	}
	return p.scheduler.PlanPreemption(request, w)
}

// applyPlan stops the victims of plan, and claims their resources for the replica. slotNumber is that of pendingReplica.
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
	if request.Predecessor != nil {
		claim.PredecessorId = request.Predecessor.ID
		demand = demand.Add(request.Predecessor.Template.GetAmount(), -int64(store.CountIf(request.ReplacesPredecessorOn(plan.WorkerIndex))))
	}
	claim.Demand = demand.MakeRecord()
	unassigned := store.ParseAmount(claim.Demand)
	// The cause does not name s, which a key with the victim's prefix may not see.
	cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_PREEMPTION, Worker: workerName}
	for _, victim := range plan.Victims {
		if victim.Task == nil {
			p.store.DropReservation(p.store.EditService(victim.Service.GetIndex()), victim.Slot)
			continue
		}
		if !victim.Task.IsStopping() {
			if owner := p.store.EditServiceOf(victim.Task); owner.Tasks.Running == 1 && victim.Task.IsServing() && !p.store.IsBelowLevel6() {
				p.revisions.rules.preserveOutcome(owner)
			}
			p.tasks.stopTaskImmediately(victim.Task, cause, api.EndReason_END_REASON_PREEMPTED)
		}
		if claim.VictimIds = append(claim.VictimIds, victim.Task.ID); !p.store.IsBelowLevel6() {
			share := victim.Amount.Intersect(unassigned)
			claim.VictimShares, unassigned = append(claim.VictimShares, share.MakeRecord()), unassigned.Add(share, -1)
		}
		claim.ExpiryClockMs = max(claim.ExpiryClockMs, p.store.ClockMs+scheduler.GetStopTimeoutMs(p.store, victim.Task))
	}
	p.reserveFreedResources(claim)
	p.record.Claims = append(p.record.Claims, claim)
	p.countClaim(claim)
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
	return c.store.Queues.HasPendingAbove(s) && c.work.claim == nil && reservesResources(s.Config.Template) && s.GetMissingCount()+s.PhaseCounts[store.PhaseVacant] > 0
}
