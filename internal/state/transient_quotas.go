package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// makeQuotaRecord returns the part of quota that limits the reservations of the names with prefix, or nil if it limits none.
func makeQuotaRecord(prefix string, quota *usage) *statepb.QuotaRecord {
	cpuMillis, memoryMiB, gpus := quota[store.ResourceCPUMillis], quota[store.ResourceMemoryMiB], quota[store.ResourceGPUs]
	if cpuMillis == 0 && memoryMiB == 0 && gpus == 0 {
		return nil
	}
	return &statepb.QuotaRecord{Prefix: prefix, CpuMillis: cpuMillis, MemoryMib: memoryMiB, Gpus: gpus}
}

// measureRequestedReservations updates the footprint of each service in which operations start tasks, so that no operation has
// to, and binds those starts by quota. The result is positive for each resource of which they may reserve more. They have led from before to after.
func measureRequestedReservations(before, after *State, operations []*api.Operation, quota *statepb.QuotaRecord) (requested store.Usage) {
	if after.IsBelowLevel6() {
		return requested
	}
	st := after.getStore()
	for _, operation := range operations {
		if !startsTasks(operation) {
			continue
		}
		names := []string{getTarget(operation)}
		if operation.GetPutSecret() != nil {
			names = st.ListSecretConsumers(names[0])
		}
		for _, name := range names {
			if next := st.LookUpService(name); next != nil {
				next = st.RefreshFootprint(next)
				store.AddRequestedReservation(&requested, before.getStore().LookUpService(name), next, operation.GetScaleService() == nil)
				if quota != nil && next.ReservesResources() {
					after.orchestrator.BindByQuota(next, quota)
				}
			}
		}
	}
	return requested
}

// measurePostponedStops returns the usage of the tasks in the scope of prefix that earlier commands have left to be stopped, as
// during a status wait. They count as stopping tasks. Those of the command that leads from before to after do not count yet, so
// that it can move replicas between services.
func measurePostponedStops(before, after *State, prefix string) store.Usage {
	postponed := after.getStore().GetExcessUsage(prefix)
	for resource, amount := range before.getStore().GetExcessUsage(prefix) {
		postponed[resource] = min(postponed[resource], amount)
	}
	return postponed
}

// checkStoppingReservations rejects the request of operator for more of a resource while the usage of that, together with the
// reservations of stopping tasks, exceeds quota. The request has led from before to s.
func (s *State) checkStoppingReservations(before *State, operator *api.Operator, quota *usage, requested store.Usage) error {
	used, postponed := s.getStore().GetUsage(operator.ServicePrefix), measurePostponedStops(before, s, operator.ServicePrefix)
	for resource, stopping := range s.getStore().GetStoppingUsage(operator.ServicePrefix) {
		stopping += postponed[resource]
		if limit := quota[resource]; requested[resource] > 0 && stopping > 0 && limit != 0 && used[resource]+stopping > limit {
			return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
				"the names that start with %q would have %d %s, and the quota of operator %q is %d; stopping tasks hold %d, so repeat the command after their exit",
				operator.ServicePrefix, used[resource]+stopping, resourceNames[resource], operator.Name, max(limit, 0), stopping)
		}
	}
	return nil
}

// checkRestarts rejects the restarts among operations that have assigned a second task while other new tasks of the service wait for
// the quota of operator. A restart assigns its task at once, and so cannot wait. s follows the operations.
func (s *State) checkRestarts(operator *api.Operator, operations []*api.Operation) error {
	for _, operation := range operations {
		restart := operation.GetRestartTask()
		if restart == nil || s.IsBelowLevel6() {
			continue
		}
		service, t := s.getStore().LookUpService(restart.Service), s.getStore().FindTask(restart.TaskId)
		if service != nil && t != nil && !t.IsStopping() && s.getStore().AwaitsQuota(service) {
			return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
				"stopping tasks leave no room for a second task of service %q in the quota of operator %q, so repeat the command after their exit",
				restart.Service, operator.Name)
		}
	}
	return nil
}
