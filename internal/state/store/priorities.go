package store

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Rank orders the priorities, the highest first.
type Rank uint8

// The ranks. rankNone stands for a service that is not in priorities.Pending.
const (
	rankNone Rank = iota
	RankHigh
	RankNormal
	RankLow
)

// PreemptionDelayMs is how long a service has pending replicas before they preempt tasks.
const PreemptionDelayMs = 5000

// GetRank returns the rank of the current priority of s, which applies to the tasks of all its revisions.
func (s *Service) GetRank() Rank { return getRank(s.Config.Spec) }

func getRank(service *api.ServiceSpec) Rank {
	switch service.GetPriority() {
	case api.Priority_PRIORITY_HIGH:
		return RankHigh
	case api.Priority_PRIORITY_LOW:
		return RankLow
	}
	return RankNormal
}

// priorities holds the state of preemption, and the indexes of the services by priority.
type priorities struct {
	// Record is immutable. It is nil until the first search for victims.
	Record *statepb.PreemptionRecord

	// Derived.

	// Pending holds the rank, followed by the index, of each service above the priority low that had pending replicas at the
	// end of the last block that changed it.
	Pending table.Set
	// serviceCounts counts the services of each rank, and pendingCounts those in Pending.
	serviceCounts, pendingCounts [RankLow + 1]int32
}

func (p *priorities) fork() priorities {
	fork := *p
	fork.Pending = p.Pending.Fork()
	return fork
}

// AreUsed reports whether a service has a priority other than normal.
func (p *priorities) AreUsed() bool { return p.serviceCounts[RankHigh]+p.serviceCounts[RankLow] > 0 }

// HasLowServices reports whether a service has the priority low.
func (p *priorities) HasLowServices() bool { return p.serviceCounts[RankLow] > 0 }

// CanPreempt reports whether a service of rank may find victims.
func (p *priorities) CanPreempt(rank Rank) bool {
	return rank == RankHigh || rank == RankNormal && p.HasLowServices()
}

// HasPreemptors reports whether a service with pending replicas may find victims.
func (p *priorities) HasPreemptors() bool {
	return p.pendingCounts[RankHigh] > 0 || p.HasLowServices() && p.pendingCounts[RankNormal] > 0
}

// MakePendingKey returns the key in priorities.Pending of the service with rank and index.
func MakePendingKey(rank Rank, index uint32) uint64 {
	return uint64(rank)<<ServiceIndexBits | uint64(index)
}

// GetPendingRank returns the rank in a key of priorities.Pending.
func GetPendingRank(key uint64) Rank { return Rank(key >> ServiceIndexBits) }

// indexPendingService updates priorities.Pending at the end of a block.
func (st *Store) indexPendingService(s *Service, isPending bool) {
	rank := rankNone
	if isPending && s.GetRank() != RankLow {
		rank = s.GetRank()
	}
	if rank == s.pendingRank {
		return
	}
	st.countPendingService(s, -1)
	s.pendingRank = rank
	st.countPendingService(s, 1)
	if !st.isLoading() && !st.IsBelowLevel5() {
		s.PreemptionClockMs, s.LacksVictims = int64(CountIf(rank != rankNone))*(st.ClockMs+PreemptionDelayMs), false
	}
}

func (st *Store) countPendingService(s *Service, delta int) {
	if s.pendingRank == rankNone {
		return
	}
	indexKey(&st.Priorities.Pending, MakePendingKey(s.pendingRank, s.GetIndex()), delta)
	st.Priorities.pendingCounts[s.pendingRank] += int32(delta)
	st.Queues.rankCounts[s.pendingRank] += int32(delta * CountIf(s.QueuePosition != 0))
}

// HasPendingAbove reports whether the backlog holds a service with pending replicas and a higher priority than that of s.
func (q *queues) HasPendingAbove(s *Service) bool {
	return q.rankCounts[RankHigh] > 0 && s.GetRank() > RankHigh || q.rankCounts[RankNormal] > 0 && s.GetRank() > RankNormal
}

// Amount is an amount of each resource that preemption frees. A negative one is a surplus.
type Amount struct{ CPUMillis, MemoryMiB, GPUs int64 }

// ParseAmount converts record, which may be nil.
func ParseAmount(record *statepb.ResourceAmount) Amount {
	return Amount{int64(record.GetCpuMillis()), int64(record.GetMemoryMib()), int64(record.GetGpus())}
}

// MakeRecord returns the positive parts of a.
func (a Amount) MakeRecord() *statepb.ResourceAmount {
	return &statepb.ResourceAmount{CpuMillis: uint32(max(a.CPUMillis, 0)), MemoryMib: uint32(max(a.MemoryMiB, 0)), Gpus: uint32(max(a.GPUs, 0))}
}

// Add returns a plus count times other.
func (a Amount) Add(other Amount, count int64) Amount {
	return Amount{a.CPUMillis + count*other.CPUMillis, a.MemoryMiB + count*other.MemoryMiB, a.GPUs + count*other.GPUs}
}

// Intersect returns the smaller amount of each resource in a and other.
func (a Amount) Intersect(other Amount) Amount {
	return Amount{min(a.CPUMillis, other.CPUMillis), min(a.MemoryMiB, other.MemoryMiB), min(a.GPUs, other.GPUs)}
}

// HasPositivePart reports whether a has more than 0 of any resource.
func (a Amount) HasPositivePart() bool { return a.CPUMillis > 0 || a.MemoryMiB > 0 || a.GPUs > 0 }

// GetAmount returns what a task of t reserves.
func (t *Template) GetAmount() Amount {
	return Amount{int64(t.Demand.CPUMillis), int64(t.Demand.MemoryMiB), int64(t.GPUCount)}
}

// GetAmount returns what r reserves.
func (r SlotReservation) GetAmount() Amount {
	return Amount{int64(r.GetCpuMillis()), int64(r.GetMemoryMib()), int64(r.GetGpus())}
}

// HasCapacity reports whether demand would fit on w if w were empty.
func (w *Worker) HasCapacity(demand Amount) bool {
	return !demand.Add(Amount{int64(w.Spec.GetCpuMillis()), int64(w.Spec.GetMemoryMib()), int64(w.Spec.GetGpus())}, -1).HasPositivePart()
}

// CopyWithFreed returns w, for checks of its capacity, with freed taken from its reservations.
func (w *Worker) CopyWithFreed(freed Amount) *Worker {
	remaining := *w
	remaining.ReserveResources(Resources{CPUMillis: uint32(freed.CPUMillis), MemoryMiB: uint32(freed.MemoryMiB)}, -1)
	remaining.claimedGPUs -= int32(freed.GPUs)
	return &remaining
}

// IndexClaim reserves the resources of claim on its worker, or with the delta -1 releases them. The caller updates
// Priorities.Record.
func (st *Store) IndexClaim(claim *statepb.PreemptionClaim, delta int) {
	if st.Workers.Get(claim.GetWorkerIndex()) == nil {
		return
	}
	w, reserved := st.EditWorker(claim.GetWorkerIndex()), claim.GetReserved()
	w.ReserveResources(Resources{CPUMillis: reserved.GetCpuMillis(), MemoryMiB: reserved.GetMemoryMib()}, delta)
	w.claimedGPUs += int32(delta) * int32(reserved.GetGpus())
	st.WorkerSets.PublishLoad(w)
	if delta < 0 {
		st.MarkFreed(w)
	}
}

// CopyPreemptionRecord returns a writable copy of Priorities.Record that shares its immutable claims.
func (st *Store) CopyPreemptionRecord() *statepb.PreemptionRecord {
	record := st.Priorities.Record
	return &statepb.PreemptionRecord{
		ServiceCursor: record.GetServiceCursor(), Pass: record.GetPass(), Cursor: record.GetCursor(),
		ResumeClockMs: record.GetResumeClockMs(), RateClockMs: record.GetRateClockMs(), Claims: slices.Clone(record.GetClaims()),
		HighSweep: record.GetHighSweep(),
	}
}

// dropClaimsOf ends the claims on w, which is being removed.
func (st *Store) dropClaimsOf(w *Worker) {
	if len(st.Priorities.Record.GetClaims()) == 0 {
		return
	}
	next := st.CopyPreemptionRecord()
	next.Claims = slices.DeleteFunc(next.Claims, func(claim *statepb.PreemptionClaim) bool { return claim.GetWorkerIndex() == w.Index })
	st.Priorities.Record = next
}

// AwaitsPreemption reports whether a pending replica of s waits for its victims, or for a search that may find some.
func (st *Store) AwaitsPreemption(s *Service) bool {
	if !st.Priorities.CanPreempt(s.pendingRank) {
		return false
	}
	// After a futile preemption, the next search is too far away to wait for.
	isSearchDue := !s.LacksVictims && s.PreemptionClockMs <= st.ClockMs+PreemptionDelayMs && !st.IsPreemptionSuspended()
	return isSearchDue || slices.ContainsFunc(st.Priorities.Record.GetClaims(), func(claim *statepb.PreemptionClaim) bool { return claim.GetServiceId() == s.ID })
}

// IsPreemptionSuspended reports whether the capacity that replicas lack may be about to return.
func (st *Store) IsPreemptionSuspended() bool { return st.AreEvictionsPaused() || st.IsRecovering() }
