package spec

import "github.com/quorate/quorate/api"

// FindOfflineRestartExclusion returns why no task of service is restarted without a lease although the spec asks for it, or "".
func FindOfflineRestartExclusion(service *api.ServiceSpec) string {
	switch restart := service.GetRestart(); {
	case service.GetOfflineRestart() == api.OfflineRestart_OFFLINE_RESTART_NONE:
		return ""
	case service.GetJob():
		return "a job"
	case restart.GetCondition() == api.RestartCondition_RESTART_CONDITION_NONE:
		return "the restart condition none"
	case restart.GetMaxAttempts() != 0:
		return "a maximum of restart attempts"
	}
	for _, mount := range service.GetTask().GetContainer().GetMounts() {
		if !mount.GetReadOnly() && mount.ResolveScope() == api.MountScope_MOUNT_SCOPE_SHARED {
			return "a writable shared mount"
		}
	}
	return ""
}

// GetOfflineRestartPolicy returns the condition and the delay under which a worker without a lease restarts the tasks of service, or nil.
func GetOfflineRestartPolicy(service *api.ServiceSpec) *api.RestartPolicy {
	if service.GetOfflineRestart() == api.OfflineRestart_OFFLINE_RESTART_NONE || FindOfflineRestartExclusion(service) != "" {
		return nil
	}
	return &api.RestartPolicy{Condition: service.GetRestart().GetCondition(), DelayMs: new(uint32(GetRestartDelayMs(service.GetRestart())))}
}

// HasAutoRebalance applies the default of ServiceSpec.auto_rebalance.
func HasAutoRebalance(service *api.ServiceSpec) bool {
	return service.AutoRebalance == nil || service.GetAutoRebalance()
}

// RegionTermPrefix starts the term of every region.
const RegionTermPrefix = regionAttribute + valueSeparator

// MakeRegionTerm returns the term that the workers of region have.
func MakeRegionTerm(region string) Term { return makeTerm(regionAttribute, region) }
