package state

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
)

// From feature level 6, a key's quota of copies also counts those that the scheduler has yet to create for its replicas.

// mayExceedCopyQuota is false if the copies of operator stay within its quota whatever its replicas mount, with addedReplicas further ones.
func (s *State) mayExceedCopyQuota(operator *api.Operator, addedReplicas uint32) bool {
	if s.IsBelowLevel6() {
		return false
	}
	limit, used := s.getQuota(operator)[store.ResourceCopies], s.getStore().GetUsage(operator.ServicePrefix)
	return limit != 0 && used[store.ResourceCopies]+store.MaxCopiesPerReplica*(used[store.ResourceReplicas]+int64(addedReplicas)) > limit
}

// isScaleWithinCopyQuota is true only if checkCopyQuota would pass after scale.
func (s *State) isScaleWithinCopyQuota(operator *api.Operator, scale *api.ScaleService) bool {
	service := s.getStore().LookUpService(scale.GetName())
	return !service.HasLocalVolumes() || scale.Replicas <= service.Replicas || !s.mayExceedCopyQuota(operator, scale.Replicas-service.Replicas)
}

// checkCopyQuota rejects a request that leads from before to after, and raises the existing and the missing copies above the quota of its signer.
func checkCopyQuota(before, after *State, request *request) error {
	operator := request.signer.operator
	mayAddCopies := slices.ContainsFunc(request.operations, func(operation *api.Operation) bool {
		if scale := operation.GetScaleService(); scale != nil && scale.Replicas <= before.Fleet().GetReplicaCount(scale.Name) {
			return false
		}
		return operation.GetMoveVolume() != nil || startsTasks(operation) && after.getStore().LookUpService(getTarget(operation)).HasLocalVolumes()
	})
	if !mayAddCopies || !after.mayExceedCopyQuota(operator, 0) {
		return nil
	}
	prefix, limit := operator.ServicePrefix, after.getQuota(operator)[store.ResourceCopies]
	countCopies := func(s *State) int64 {
		missingCount, readCount := s.getStore().CountMissingInstances(prefix)
		request.scanCost += readCount / store.RowsPerScanCost
		return s.getStore().GetUsage(prefix)[store.ResourceCopies] + missingCount
	}
	total := countCopies(after)
	if total <= limit || total <= countCopies(before) {
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED,
		"the names that start with %q would have %d copies of volumes once all replicas run, and the quota of operator %q is %d%s",
		prefix, total, operator.Name, limit, after.explainQuota(int(store.ResourceCopies), limit))
}
