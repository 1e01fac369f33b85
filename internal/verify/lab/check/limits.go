package check

import "time"

const (
	// maxCommitGap is the bound of promise P5.
	maxCommitGap = 10 * time.Second
	// maxCommandLatency applies that bound to each command.
	maxCommandLatency = maxCommitGap
	// Beside a Byzantine manager, the p99 of receipts is at most maxByzantineP99, or controlLatencyFactor times that of
	// the commands without a fault, or machineDelayFactor times the longest delay of the replay's timers. The slow commands
	// must have been due in minSlowSeconds different seconds, so that one stall of the disk is no violation.
	maxByzantineP99      = time.Second
	controlLatencyFactor = 5
	machineDelayFactor   = 20
	minSlowSeconds       = 3
	// panicCounter is the metric of recovered panics. A sample has only the counters that are not 0.
	panicCounter = "quorate_manager_stream_panics_total"
	// recoveryAllowance is how long after a fault has cut it off a client or worker still counts as cut off.
	recoveryAllowance = 5 * time.Second
	// inFlightAllowance is how long before a fault a request may have started and still count as affected by it.
	inFlightAllowance = time.Second
	// lateStartAllowance is added to the lease, for the time by which a manager that confirms it may lag (freshness.MaxLeaseStaleness).
	lateStartAllowance = 2 * time.Second
	// maxManagerHistoryGap is how long before the final read a manager's history may end. It records a sample each second.
	maxManagerHistoryGap = 10 * time.Second
	// clockWindow is how far from a record a clock sample may be. Clocks drift by about 1 ms in that time.
	clockWindow = 15 * time.Second

	// maxSegmentOperations bounds one linearizability check, whose memory is quadratic in its operations.
	maxSegmentOperations = 1000
	// linearizabilityTimeout bounds the time of one such check.
	linearizabilityTimeout = 5 * time.Second
	// maxViolationsPerRule bounds the violations that the report spells out.
	maxViolationsPerRule = 10
	// busyOperatorCommands is the number of commands from which an operator's p99 is meaningful.
	busyOperatorCommands = 2000
	// infiniteMs is the latency of a request that got no response.
	infiniteMs = 1e9
)
