package fairshare

import "time"

const (
	// A waiting caller computes its delay again after a quarter of it, or after minWaitStep if that is longer, because
	// its share rises when other keys leave.
	minWaitStep = 100 * time.Millisecond
	// semaphoreReportDuration is the reportCost of a Semaphore.
	semaphoreReportDuration = 250 * time.Millisecond
	// maxSpareAccounts bounds the accounts that a table keeps for reuse.
	maxSpareAccounts = 1024

	// A Monitor logs each key and resource once in logInterval, and forgets them after recordLifetime without throttling.
	logInterval    = time.Minute
	recordLifetime = 10 * time.Minute
	// maxRecordsPerResource bounds the log lines and the series of the metric. Further keys are counted as OtherKeys.
	maxRecordsPerResource = 32
)
