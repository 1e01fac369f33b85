package witness

import "time"

// EstimateReportCost returns a generous estimate of the time to verify, execute and sync a report.
func EstimateReportCost(byteCount, statusUpdateCount int) time.Duration {
	return time.Duration(byteCount)*reportCostPerByte + time.Duration(statusUpdateCount)*reportCostPerStatusUpdate
}
