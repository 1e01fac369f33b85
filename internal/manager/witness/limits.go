package witness

import (
	"time"

	"github.com/quorate/quorate/api"
)

const (
	// MaxReportFacts bounds the execution time of one report.
	MaxReportFacts = 4096
	// MaxReportWorkers bounds each list of workers in a report. The lowest indexes come first, so that the
	// truncated lists of different managers agree.
	MaxReportWorkers = 16384
	// maxReportFactBytes leaves room in api.MaxReportBytes for both lists of workers.
	maxReportFactBytes = api.MaxReportBytes / 2
	// smallReportFactBytes replaces maxReportFactBytes in a small report, which every honest leader proposes.
	smallReportFactBytes = 16 << 10
	// factFramingBytes covers the tag and the length of a fact in a report.
	factFramingBytes = 3

	// maxWorkerTasks bounds the facts and the live task IDs held for one worker.
	maxWorkerTasks = 1 << 15
	// factCost limits a worker to 4,000 facts a second, after a burst of maxWorkerTasks.
	factCost = 250 * time.Microsecond

	// recentHeartbeatAge is the age up to which a heartbeat shows that a worker that is down has returned.
	recentHeartbeatAge = 2 * api.HeartbeatInterval
	// scanBatchWorkers is the number of workers that a scan visits between two calls of yieldMutex.
	scanBatchWorkers = 256
	// overloadSilenceTimeout replaces api.SilenceTimeout during an overload, and for api.SilenceTimeout after it.
	overloadSilenceTimeout = 10 * time.Minute
	// maxScanGap is the longest time between two calls of ScanWorkers that does not restart the grace period.
	// After a longer gap the manager was paused or not ready, so the silence may be its own.
	maxScanGap = 2 * time.Second
)
