package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

func (c *clusterContext) validateBounds(operator *api.Operator) error {
	bounds := operator.Bounds
	switch isScaler := operator.Role == api.Role_ROLE_SCALER; {
	case bounds.SizeVT() == 0:
		return nil
	case !isScaler && operator.Role != api.Role_ROLE_DEPLOYER:
		return stable.Errorf("operator %q has the role %s, and only a scaler or a deployer can have quotas, constraints or a replica range",
			operator.Name, api.FormatRole(operator))
	case !isScaler && (bounds.MinReplicas != 0 || bounds.MaxReplicas != 0):
		return stable.Errorf("operator %q is a deployer, which can replace and remove services, so a replica range cannot bind it: use a quota", operator.Name)
	case bounds.MaxReplicas != 0 && bounds.MinReplicas > bounds.MaxReplicas:
		return fmt.Errorf("min_replicas is %d, expected at most max_replicas %d", bounds.MinReplicas, bounds.MaxReplicas)
	case max(bounds.ReplicaQuota, bounds.ServiceQuota, bounds.SecretQuota, bounds.CpuMillisQuota, bounds.MemoryMibQuota, bounds.GpuQuota) > maxQuota:
		return fmt.Errorf("a quota exceeds the limit of %d", uint64(maxQuota))
	}
	parsePlacement := spec.ParsePlacement
	if c.IsBelowLevel5() {
		parsePlacement = spec.ParsePlacementAtLevel4
	}
	_, err := parsePlacement(&api.Placement{Constraints: bounds.Constraints})
	return err
}

func (currentRules) isBounded(signer signer) bool {
	role := signer.operator.GetRole()
	return role == api.Role_ROLE_SCALER || role == api.Role_ROLE_DEPLOYER
}

// isScaleWithinBounds spares most scale commands the fork, which would nearly double their cost. It is true only if the
// checks on the fork would pass, and no new task would have to wait. scale may be nil.
func (s *State) isScaleWithinBounds(operator *api.Operator, scale *api.ScaleService) bool {
	if scale == nil || checkReplicaRange(operator, scale) != nil {
		return false
	}
	growth := s.getStore().MeasureGrowth(scale.Name, scale.Replicas)
	if growth[store.ResourceReplicas] == 0 {
		return true
	}
	fitsQuota := func(prefix string, quota usage) bool {
		stopping, excess := s.getStore().GetAllStoppingUsage(prefix), s.getStore().GetExcessUsage(prefix)
		for resource, amount := range s.getStore().GetUsage(prefix) {
			if quota[resource] != 0 && amount+stopping[resource]+excess[resource]+growth[resource] > max(quota[resource], 0) {
				return false
			}
		}
		return true
	}
	return len(operator.Bounds.GetConstraints()) == 0 && fitsQuota(operator.ServicePrefix, s.getQuota(operator)) && fitsQuota("", s.getUnreservedQuota())
}

func checkReplicaRange(operator *api.Operator, scale *api.ScaleService) error {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	switch minimum, maximum := operator.Bounds.GetMinReplicas(), operator.Bounds.GetMaxReplicas(); {
	case scale != nil && scale.Replicas < minimum:
		return rejection.New(denied, "operator %q may scale a service to no fewer than %d replicas, not to %d", operator.Name, minimum, scale.Replicas)
	case scale != nil && maximum != 0 && scale.Replicas > maximum:
		return rejection.New(denied, "operator %q may scale a service to no more than %d replicas, not to %d", operator.Name, maximum, scale.Replicas)
	}
	return nil
}

// applyBoundedOperation is applyOperation under the signer's replica range and constraints, if it has any.
// After an error, s must be discarded.
func (s *State) applyBoundedOperation(request *request, operation *api.Operation) error {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	operator := request.signer.operator
	bounds, scale := operator.GetBounds(), operation.GetScaleService()
	if bounds == nil {
		return s.applyOperation(request, operation)
	}
	placement, _ := spec.ParsePlacement(&api.Placement{Constraints: bounds.Constraints})
	target := getTarget(operation)
	previousReplicas := s.Fleet().GetReplicaCount(target)
	if len(bounds.Constraints) > 0 && operation.GetDeployService().GetSpec() != nil {
		operation = operation.CloneVT()
		spec.AddConstraints(operation.GetDeployService().Spec, bounds.Constraints)
	}
	if err := s.applyOperation(request, operation); err != nil {
		return err
	}
	if err := checkReplicaRange(operator, scale); err != nil || len(placement.Constraints) == 0 {
		return err
	}
	// A new replica may get the spec from before an unfinished update.
	addsReplicas := s.Fleet().GetReplicaCount(target) > previousReplicas
	var services []string
	if operation.GetPutSecret() != nil {
		services = s.getStore().ListSecretConsumers(target)
	} else if addsReplicas || scale == nil && startsTasks(operation) {
		services = []string{target}
	}
	// A move or a rebalance keeps the spec of each slot, which may be an earlier one too.
	movesTasks := (operation.GetMoveTask() != nil || operation.GetRebalanceService() != nil || operation.GetRestartTask() != nil) && !s.IsBelowLevel4()
	for _, name := range services {
		if expression, found := s.Fleet().FindMissingConstraint(name, placement.Constraints, addsReplicas || movesTasks); found {
			return rejection.New(denied, "operator %q may start tasks only where %q holds, and service %q would run a spec without that constraint: "+
				"first deploy the service with it, and let the update finish", operator.Name, expression, name)
		}
	}
	return nil
}

// The resources of secrets follow those of the fleet.
const (
	resourceSecrets = store.ResourceCount + iota
	resourceSecretBytes
	resourceCount
)

// usage holds an amount of each resource. In a quota, 0 means none.
type usage [resourceCount]int64

// zeroQuota is a quota that allows no usage.
const zeroQuota = -1

var resourceNames = [resourceCount]string{
	store.ResourceReplicas: "replicas", store.ResourceCPUMillis: "reserved CPU millis", store.ResourceMemoryMiB: "MiB of reserved memory",
	store.ResourceServices: "services", store.ResourceGlobalServices: "global services", store.ResourceSpecBytes: "bytes of specs and revisions",
	store.ResourceVolumes: "volumes", store.ResourceCopies: "copies of volumes",
	store.ResourceIngressPorts: "ingress ports", store.ResourceStoppingTasks: "stopping tasks", store.ResourceGPUs: "GPUs",
	resourceSecrets: "secrets", resourceSecretBytes: "bytes of secrets",
}

// measureUsage returns the usage of the names with prefix. That of secrets takes a scan, and is 0 without includeSecrets.
func (s *State) measureUsage(prefix string, includeSecrets bool) (result usage) {
	services := s.getStore().GetUsage(prefix)
	copy(result[:], services[:])
	if prefix == "" {
		result[resourceSecrets], result[resourceSecretBytes] = int64(s.secrets.Len()), int64(s.header.SecretBytes)
	} else if includeSecrets {
		for name, stored := range s.secrets.Ascend(prefix) {
			if !strings.HasPrefix(name, prefix) {
				break
			}
			if s.getStore().GetScope(prefix).Covers(name) {
				result[resourceSecrets]++
				result[resourceSecretBytes] += int64(sumCiphertextBytes(stored.Versions) + s.getContextRules().measureLabelBytes(stored.Labels))
			}
		}
	}
	return result
}

// scaleClusterQuota returns numerator/denominator of each quota of the cluster.
func (s *State) scaleClusterQuota(numerator, denominator int64) (quota usage) {
	fleetQuota := s.getStore().GetClusterQuota()
	copy(quota[:], fleetQuota[:])
	quota[resourceSecrets], quota[resourceSecretBytes] = MaxSecrets, MaxTotalSecretBytes
	for resource := range quota {
		quota[resource] = quota[resource] * numerator / denominator
	}
	return quota
}

// getUnreservedQuota returns the quota of the cluster without the administrators' reserve.
func (s *State) getUnreservedQuota() usage {
	return s.scaleClusterQuota(reserveDivisor-1, reserveDivisor)
}

// listQuotaFields returns the fields of bounds by the resource that each limits.
func listQuotaFields(bounds *api.OperatorBounds) [resourceCount]*uint64 {
	return [resourceCount]*uint64{
		store.ResourceReplicas: &bounds.ReplicaQuota, store.ResourceServices: &bounds.ServiceQuota, resourceSecrets: &bounds.SecretQuota,
		store.ResourceCPUMillis: &bounds.CpuMillisQuota, store.ResourceMemoryMiB: &bounds.MemoryMibQuota, store.ResourceGPUs: &bounds.GpuQuota,
	}
}

// getQuota returns the quota of operator for the names with its prefix.
func (s *State) getQuota(operator *api.Operator) (quota usage) {
	if operator.ServicePrefix != "" {
		cpuMillis, memoryMiB := s.getStore().WorkerSets.GetCapacity()
		quota = s.scaleClusterQuota(1, prefixShareDivisor)
		quota[store.ResourceReplicas], quota[store.ResourceServices], quota[resourceSecrets] = defaultReplicaQuota, defaultServiceQuota, defaultSecretQuota
		quota[store.ResourceCPUMillis], quota[store.ResourceMemoryMiB] = cpuMillis/defaultCapacityDivisor, memoryMiB/defaultCapacityDivisor
		quota[store.ResourceGPUs] = zeroQuota
		if s.getStore().Workers.Len() == 0 && !s.IsBelowLevel4() {
			quota[store.ResourceCPUMillis], quota[store.ResourceMemoryMiB] = zeroQuota, zeroQuota
		}
	}
	if operator.Bounds != nil {
		for resource, field := range listQuotaFields(operator.Bounds) {
			if field != nil && *field != 0 {
				quota[resource] = int64(*field)
			}
		}
	}
	quota[store.ResourceStoppingTasks] = quota[store.ResourceReplicas]
	if limit := volumesPerReplicaQuota * quota[store.ResourceReplicas]; limit != 0 {
		for _, resource := range [...]store.Resource{store.ResourceVolumes, store.ResourceCopies} {
			quota[resource] = min(limit, cmp.Or(quota[resource], limit))
		}
	}
	return quota
}

// checkQuotas rejects a request that leads from before to after, and raises a usage above the quota of its signer or into
// the administrators' reserve. A usage that is above its quota may stay or fall.
func checkQuotas(before, after *State, request *request) error {
	const code = api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED
	operator, operations := request.signer.operator, request.command.Body.Operations
	writesSecrets := slices.ContainsFunc(operations, func(operation *api.Operation) bool {
		return operation.GetPutSecret() != nil || operation.GetRestoreSecret() != nil
	})
	if writesSecrets {
		request.scanCost += after.measureUsageCost(operator.ServicePrefix)
	}
	replacesTasks := slices.ContainsFunc(operations, func(operation *api.Operation) bool {
		return startsTasks(operation) && operation.GetScaleService() == nil
	})
	quota := after.getQuota(operator)
	requested := measureRequestedReservations(before, after, operations, makeQuotaRecord(operator.ServicePrefix, &quota))
	findExcess := func(prefix string, quota *usage) (resource int, amount int64) {
		previous, next := before.measureUsage(prefix, writesSecrets), after.measureUsage(prefix, writesSecrets)
		postponedCount := measurePostponedStops(before, after, prefix)[store.ResourceStoppingTasks]
		previous[store.ResourceStoppingTasks] += postponedCount
		next[store.ResourceStoppingTasks] += postponedCount
		if replacesTasks || next[store.ResourceReplicas] > previous[store.ResourceReplicas] {
			// Tasks that are slow to stop must not accumulate, so above their quota no further ones start.
			previous[store.ResourceStoppingTasks] = 0
		}
		if slices.ContainsFunc(operations, before.getRules().needsVolumeAdmission) || next[store.ResourceReplicas] > previous[store.ResourceReplicas] {
			// The scheduler creates copies after the command, so above their quota none may ask for further ones.
			previous[store.ResourceCopies] = 0
		}
		unplanned := after.getStore().GetUnplannedUsage(prefix)
		for resource, previousAmount := range before.getStore().GetUnplannedUsage(prefix) {
			// Second tasks soon end, so a usage that they have raised is no allowance for anything that lasts.
			previous[resource] -= max(previousAmount-unplanned[resource], 0)
		}
		for resource, amount := range next {
			if quota[resource] != 0 && amount > max(quota[resource], previous[resource]) {
				return resource, amount
			}
		}
		return 0, 0
	}
	if resource, amount := findExcess(operator.ServicePrefix, &quota); amount > 0 {
		return rejection.New(code, "the names that start with %q would have %d %s, and the quota of operator %q is %d%s",
			operator.ServicePrefix, amount, resourceNames[resource], operator.Name, max(quota[resource], 0), after.explainQuota(resource, quota[resource]))
	}
	unreservedQuota := after.getUnreservedQuota()
	if resource, amount := findExcess("", &unreservedQuota); amount > 0 {
		return rejection.New(code, "the cluster would have %d %s, and only an administrator may exceed %d",
			amount, resourceNames[resource], unreservedQuota[resource])
	}
	return cmp.Or(after.checkStoppingReservations(before, operator, &quota, requested), after.checkRestarts(operator, operations))
}

// explainQuota returns the end of the rejection for an exceeded quota of resource.
func (s *State) explainQuota(resource int, quota int64) string {
	switch {
	case resource == int(store.ResourceGPUs):
		return "; an administrator raises it with 'operator update --gpu-quota'"
	case quota == zeroQuota:
		return " until a worker has joined"
	case resource == int(store.ResourceVolumes) || resource == int(store.ResourceCopies):
		return "; remove unused ones with 'quorate volume rm'"
	case s.IsBelowLevel4() || resource != int(store.ResourceCPUMillis) && resource != int(store.ResourceMemoryMiB):
		return ""
	case s.IsBelowLevel6():
		return "; the second tasks of a start-first update count too"
	}
	return "; the second tasks of a start-first update, a restart or a rebalance count too, and --update-order stop-first avoids them"
}
