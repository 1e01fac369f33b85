package state

import (
	"slices"

	"github.com/quorate/quorate/certificate"
)

// measureReportLag returns how long before timeMs the newest reports of a quorum of the managers were all included.
func (w *witnessStore) measureReportLag(timeMs int64) (lagMs int64) {
	var reportTimesMs [certificate.ManagerCount]int64
	for index, reporter := range w.reporters.All() {
		reportTimesMs[index] = reporter.ReportedAtMs
	}
	slices.Sort(reportTimesMs[:])
	return max(0, timeMs-reportTimesMs[certificate.ManagerCount-certificate.Quorum])
}
