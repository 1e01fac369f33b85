package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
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
