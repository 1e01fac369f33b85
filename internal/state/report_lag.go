package state

import (
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// getQuorumReportTime returns the latest cluster time at or after which reports of a quorum of the managers have been included.
func (w *witnessStore) getQuorumReportTime() (timeMs int64) {
	var reportTimesMs [certificate.ManagerCount]int64
	for index, reporter := range w.reporters.All() {
		reportTimesMs[index] = getCountedReportTime(reporter)
	}
	slices.Sort(reportTimesMs[:])
	return reportTimesMs[certificate.ManagerCount-certificate.Quorum]
}

func getCountedReportTime(reporter *statepb.Reporter) (timeMs int64) {
	if reporter.ResumedAtMs != 0 {
		return reporter.CountedAtMs
	}
	return reporter.ReportedAtMs
}

// recordResumption sets ResumedAtMs and CountedAtMs of the report next. previous is its manager's previous one, or nil.
//
// Cluster time follows the second-highest clock, so the reports of the first manager to resume after an outage execute at a
// time from before it. They must not form a quorum with reports from before the outage. If cluster time goes on without a
// jump, the manager's clock is merely ahead, and its reports count again.
func recordResumption(previous, next *statepb.Reporter) {
	const outageMs = orchestrator.MinManagerOutageMs
	switch {
	case previous == nil || next.ClockMs-next.ReportedAtMs < outageMs:
	case next.ClockMs-previous.ClockMs >= outageMs:
		next.ResumedAtMs, next.CountedAtMs = next.ReportedAtMs, getCountedReportTime(previous)
	case next.ReportedAtMs-previous.ResumedAtMs < outageMs:
		next.ResumedAtMs, next.CountedAtMs = previous.ResumedAtMs, previous.CountedAtMs
	}
}
