package spec

import (
	"cmp"
	"math"

	"github.com/quorate/quorate/api"
)

// Defaults of a ServiceSpec. Where Docker Swarm has the setting, the value is Swarm's.
const (
	// DefaultReplicas is the replica count of a new service.
	DefaultReplicas = 1

	defaultParallelism        = 1
	defaultMonitorMs          = 5_000
	defaultProgressDeadlineMs = 600_000
	defaultJobDrainTimeoutMs  = 3_600_000
	defaultRestartDelayMs     = 5_000
	// defaultDisruptionDivisor lets a quarter of the replicas, rounded up, move at once.
	defaultDisruptionDivisor = 4
	partsPerMillion          = 1_000_000
)

// GetBatchSize returns the number of slots that one batch of a rollout may update.
func GetBatchSize(policy *api.UpdatePolicy) uint32 {
	if policy == nil || policy.Parallelism == nil {
		return defaultParallelism
	}
	return cmp.Or(policy.GetParallelism(), math.MaxUint32)
}

// UpdatesAllAtOnce reports whether a rollout has a single batch, whatever the replica count.
func UpdatesAllAtOnce(policy *api.UpdatePolicy) bool { return GetBatchSize(policy) == math.MaxUint32 }

// GetMonitorMs returns how long after its last batch the exit of an updated task still counts against a rollout.
func GetMonitorMs(policy *api.UpdatePolicy) int64 {
	return int64(cmp.Or(policy.GetMonitorMs(), defaultMonitorMs))
}

// GetProgressDeadlineMs returns how long a batch may make no progress.
func GetProgressDeadlineMs(policy *api.UpdatePolicy) int64 {
	return int64(cmp.Or(policy.GetProgressDeadlineMs(), defaultProgressDeadlineMs))
}

// ToleratesFailures reports whether a rollout of replicaCount replicas goes on after failureCount failures.
func ToleratesFailures(policy *api.UpdatePolicy, failureCount, replicaCount uint32) bool {
	return policy.GetFailureAction() == api.FailureAction_FAILURE_ACTION_CONTINUE ||
		uint64(failureCount)*partsPerMillion <= uint64(policy.GetMaxFailurePpm())*uint64(replicaCount)
}

// GetRestartDelayMs returns the delay before the first restart of a slot.
func GetRestartDelayMs(policy *api.RestartPolicy) int64 {
	if policy == nil || policy.DelayMs == nil {
		return defaultRestartDelayMs
	}
	return int64(policy.GetDelayMs())
}

// GetDisruptionBudget returns how many of replicaCount replicas drains and rebalances may move at once.
func GetDisruptionBudget(service *api.ServiceSpec, replicaCount uint32) uint32 {
	return cmp.Or(service.GetMaxDisruptions(), max(1, (replicaCount+defaultDisruptionDivisor-1)/defaultDisruptionDivisor))
}

// GetUnextendedStopMs returns the stop delay plus the grace period. Timers use store.Store.GetMaxStopMs, which adds what a worker may.
func GetUnextendedStopMs(task *api.TaskSpec) int64 {
	const defaultStopDelayMs = 2000
	return int64(*cmp.Or(task.StopDelayMs, new(uint32(defaultStopDelayMs)))) + GetStopGracePeriodMs(task)
}

// GetStopGracePeriodMs returns the time between a task's stop signal and SIGKILL.
func GetStopGracePeriodMs(task *api.TaskSpec) int64 {
	const defaultGracePeriodMs = 10_000
	return int64(*cmp.Or(task.StopGracePeriodMs, new(uint32(defaultGracePeriodMs))))
}

// GetMaxStartMs returns how long the health check that task states lets it be unhealthy after its start: the start period, and
// a stated interval for each retry.
func GetMaxStartMs(task *api.TaskSpec) int64 {
	const defaultRetries = 3
	check := task.GetHealthCheck()
	retriesMs := uint64(cmp.Or(check.GetRetries(), defaultRetries)) * uint64(check.GetIntervalMs())
	return int64(check.GetStartPeriodMs()) + int64(min(retriesMs, math.MaxUint32))
}

// GetJobDrainTimeoutMs returns how long the task of a job may finish on a worker that it has to leave.
func GetJobDrainTimeoutMs(service *api.ServiceSpec) int64 {
	return int64(cmp.Or(service.GetJobDrainTimeoutMs(), defaultJobDrainTimeoutMs))
}
