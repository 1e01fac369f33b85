package query

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// omitsSettled counts a settled item, and reports whether the result omits it. Only the first page has such items.
func (p *pageBuilder) omitsSettled() bool {
	p.settledCount++
	return len(p.query.PageToken) > 0 || p.settledCount > p.query.GetMaxSettledCount()
}

func (p *pageBuilder) omitsService(s *store.Service) bool {
	if p.query.MaxSettledCount == nil {
		return false
	}
	rollout := s.Rollout.State
	hasEnded := rollout == api.RolloutState_ROLLOUT_STATE_NONE || rollout == api.RolloutState_ROLLOUT_STATE_COMPLETED || rollout == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
	return hasEnded && !s.IsDegraded() && s.Config.Spec.GetSchedule() == nil && p.omitsSettled()
}

func (p *pageBuilder) omitsWorker(w *store.Worker) bool {
	return p.query.MaxSettledCount != nil && !w.Down && !w.LacksLease && !w.LacksEngine && !w.HasDuplicateAgent && w.Problem == nil && p.omitsSettled()
}

// addRegions lists at most maxPageItems regions.
func (p *pageBuilder) addRegions() {
	if p.query.MaxSettledCount == nil || len(p.query.PageToken) > 0 {
		return
	}
	sums, info := api.RegionSums{}, &api.WorkerInfo{}
	for _, w := range p.store.Workers.Ascend(0) {
		info.Spec, info.Down, info.TaskCount, info.ReservedCpuMillis, info.ReservedMemoryMib = w.Spec, w.Down, w.AssignedCount, w.Reserved.CPUMillis, w.Reserved.MemoryMiB
		sums.AddWorker(info)
	}
	p.result.Regions = sums.ListRegions()[:min(len(sums), maxPageItems)]
}
