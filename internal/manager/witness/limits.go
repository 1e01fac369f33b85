package witness

import (
	"time"

	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/validity"
)

const (
	// maxReportStatusUpdateBytes leaves room in validity.MaxReportBytes for both lists of workers.
	maxReportStatusUpdateBytes = validity.MaxReportBytes / 2
	// smallReportStatusUpdateBytes replaces maxReportStatusUpdateBytes in a small report, which every honest leader
	// proposes.
	smallReportStatusUpdateBytes = 16 << 10
	// reportCostPerByte and reportCostPerStatusUpdate are what a leader is charged for its own reports.
	reportCostPerByte         = 12 * time.Nanosecond
	reportCostPerStatusUpdate = 2 * time.Microsecond
	// statusUpdateFramingBytes covers the tag and the length of a status update in a report.
	statusUpdateFramingBytes = 3
	// statusUpdateFields is the number of fields that a status update can add to a report.
	statusUpdateFields = 7
	// conditionFields is the same for a worker condition. Those of statepb.Level5MaxReportConditions fit beside all status updates.
	conditionFields = 24
	// The volume updates of a report take their fields, and in a small report their bytes, from the status updates.
	maxReportVolumeUpdateBytes   = 96 << 10
	smallReportVolumeUpdateBytes = 6 << 10
	maxReportVolumeUpdateFields  = 10 << 10
	volumeUpdateFramingBytes     = 5

	// maxWorkerTasks bounds the status updates and the live task IDs held for one worker.
	maxWorkerTasks = 1 << 15
	// maxListedLiveTasks is the number of a worker's live task IDs that are searched linearly.
	maxListedLiveTasks = 64

	// recentHeartbeatAge is the age up to which a heartbeat shows that a worker that is down has returned.
	recentHeartbeatAge = 2 * streampb.HeartbeatInterval
	// scanBatchWorkers is the number of workers that a scan visits between two calls of yieldMutex.
	scanBatchWorkers = 256
	// A heartbeat reply that takes lateReplyDelay is late. While the last reply to most workers was,
	// overloadHeartbeatTimeout replaces streampb.HeartbeatTimeout. While that to minLateWorkers, and
	// 1/lateWorkerDivisor of the fleet, was, lateGroupHeartbeatTimeout replaces it for those workers.
	lateReplyDelay            = streampb.LateReplyDelay
	overloadHeartbeatTimeout  = 10 * time.Minute
	minLateWorkers            = 2
	lateWorkerDivisor         = 8
	lateGroupHeartbeatTimeout = time.Minute
	// A heartbeat is late if it arrives lateHeartbeatGap after the previous one. Two of those within overloadedWorkerTimeout
	// show that the worker itself is overloaded, and make that its heartbeat timeout.
	lateHeartbeatGap        = streampb.HeartbeatInterval + lateReplyDelay
	overloadedWorkerTimeout = 30 * time.Second
	// minOutageInterval is how long a worker keeps streampb.HeartbeatTimeout, however late it is, after a gap of that length.
	minOutageInterval = 10 * time.Minute
	// forwardingLeaseTimeout is how long a worker may lack its lease if this manager has refused its forwarded connection for the rate
	// of all workers. It applies to the other workers too, until streampb.HeartbeatTimeout after the last refusal.
	forwardingLeaseTimeout = time.Minute

	// agentTakeoverDelay is how long an agent must have sent no heartbeat before another may use its key.
	agentTakeoverDelay = streampb.LeaseDuration + streampb.HeartbeatInterval
	// duplicateNoticeDuration is how long a worker's condition shows that a second agent was refused.
	duplicateNoticeDuration = 10 * time.Minute
	// missingLeaseTimeout is how long a worker's heartbeats show that it lacks a lease before it gets no new tasks.
	missingLeaseTimeout = 3 * time.Second
	// minConditionInterval is the shortest time from one change of a worker's condition to the report of the next.
	minConditionInterval = time.Second
	// maxBacklogConditions is the number of conditions that one scan collects.
	maxBacklogConditions = 8 * statepb.Level6MaxReportConditions
	// maxAgentDescriptionBytes keeps the resulting condition within the limit of every feature level.
	maxAgentDescriptionBytes = statepb.Level2MaxConditionBytes - 38

	// maxScanGap is the longest time between two calls of ScanWorkers that does not restart the grace period.
	// After a longer gap the manager was paused or not ready, so the missing heartbeats may be its own fault.
	maxScanGap = 2 * time.Second
)
