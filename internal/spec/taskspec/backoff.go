package taskspec

// The managers restart a slot, and a worker without a lease restarts a task, under the same backoff. These values are
// replicated behavior of every feature level.
const (
	// The delay before a restart doubles with each consecutive exit, from at least minBackoffMs up to maxBackoffMs.
	minBackoffMs = 100
	maxBackoffMs = 60_000
	// BackoffResetMs is how long a task must have been ready for its exit to count as the first.
	BackoffResetMs = 10_000
)

// ComputeBackoffMs returns the delay of a restart that earlierExits consecutive exits have preceded. delayMs is that of the policy.
func ComputeBackoffMs(delayMs int64, earlierExits uint32) int64 {
	const maxDoublings = 16
	if earlierExits == 0 {
		return delayMs
	}
	return max(delayMs, min(max(delayMs, minBackoffMs)<<min(earlierExits, maxDoublings), maxBackoffMs))
}
