package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (o *Orchestrator) checkReplicaQuota(name string, existing *store.Service, replicas uint32) error {
	if replicas > store.MaxServiceReplicas {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"service %q: %d replicas exceed the quota of %d per service", name, replicas, store.MaxServiceReplicas)
	}
	if existing != nil {
		return o.checkTotalReplicas(int(replicas) - int(existing.Replicas))
	}
	return o.checkTotalReplicas(int(replicas))
}

func (o *Orchestrator) checkTotalReplicas(added int) error {
	if total, quota := o.store.CountReplicas()+added, o.store.GetFleetQuota().Replicas; total > quota {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
			"all services together would have %d replicas, the quota is %d", total, quota)
	}
	return nil
}

func (o *Orchestrator) checkSpecQuota(existing *store.Service, next *api.ServiceSpec) error {
	const code = api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED
	addedBytes := next.SizeVT()
	switch {
	case existing != nil:
		if index := o.revisions.findEvictedRevision(existing.Config.Revisions); index >= 0 {
			addedBytes -= existing.Config.Revisions[index].GetSpec().SizeVT()
		}
	case o.store.Services.Len() >= store.MaxServices:
		return rejection.New(code, "the cluster has reached its quota of %d services", store.MaxServices)
	case next.GetGlobal() && o.store.GlobalServices.Count() >= store.MaxGlobalServices:
		return rejection.New(code, "the cluster has reached its quota of %d global services", store.MaxGlobalServices)
	case next.GetGlobal():
		if err := o.checkTotalReplicas(o.store.Workers.Len()); err != nil {
			return err
		}
	}
	if addedBytes > 0 && o.store.Totals.SpecBytes+addedBytes > store.MaxTotalSpecBytes {
		return rejection.New(code, "the specs and revisions of all services would exceed the quota of %d MiB", store.MaxTotalSpecBytes>>20)
	}
	return nil
}

// BindByQuota makes the tasks that a command has requested for s wait while stopping tasks exceed quota.
func (o *Orchestrator) BindByQuota(s *store.Service, quota *statepb.QuotaRecord) {
	o.store.EditService(s.GetIndex()).Quota = quota
}

// awaitsQuota is Store.AwaitsQuota during a block.
func (c *taskController) awaitsQuota(s *store.Service) bool {
	if s.Quota == nil {
		return false
	}
	c.updateFootprint(s)
	return c.store.AwaitsQuota(s)
}

func (c *taskController) updateFootprint(s *store.Service) {
	c.store.Block.Cost += slotReadCost
	c.store.UpdateFootprint(s, false)
}

// awaitsSecondTasks reports whether the rollout of s may not take sl yet, because that would add a second task beyond the quota. A
// slot that has one already can always be taken, so a second task that never becomes ready does not block its own replacement.
func (c *rolloutController) awaitsSecondTasks(s *store.Service, sl *store.Slot) bool {
	if s.Quota == nil || sl.TaskID == 0 || sl.PredecessorID != 0 || !c.startsFirst(s) || !c.store.FindTask(sl.TaskID).IsReady() {
		return false
	}
	c.tasks.updateFootprint(s)
	return c.store.LacksQuotaForSecondTask(s)
}

// finishQuotaTurn ends a turn of s, which has a quota. No exit of another service's task queues s, so it polls while it waits.
func (o *Orchestrator) finishQuotaTurn(s *store.Service) {
	switch {
	case o.tasks.awaitsQuota(s):
		o.postponeTurn(s)
	case s.GetMissingCount() == 0 && len(s.Config.Retained) == 0 && !s.Rollout.IsActive() && s.Scan.Cause == nil && !s.Job.GetStatus().GetLastRun().IsActive():
		s.Quota = nil
	}
}
