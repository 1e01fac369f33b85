package report

import "slices"

// reportWindow tracks this manager's reports with status updates that no block has held yet.
//
// A block holds only a manager's newest report, so a report that supersedes another repeats its status updates. Waiting
// for the proposal avoids that, but delays new status updates by up to a round trip to the leader. Only small reports
// are superseded. See journal/operator-waits.md.
type reportWindow struct {
	// sequences holds those of the newest maxUnproposedReports reports, in ascending order.
	sequences []uint64
	// lastStatusUpdateCount is that of the newest report.
	lastStatusUpdateCount int
}

// recordReport notes a report that has just been signed.
func (w *reportWindow) recordReport(sequence uint64, statusUpdateCount int) {
	if statusUpdateCount > 0 {
		w.sequences = append(w.sequences[max(0, len(w.sequences)+1-maxUnproposedReports):], sequence)
		w.lastStatusUpdateCount = statusUpdateCount
	}
}

// recordProposal notes that a block has held the report with sequence, which supersedes all earlier ones.
func (w *reportWindow) recordProposal(sequence uint64) {
	w.sequences = slices.DeleteFunc(w.sequences, func(unproposed uint64) bool { return unproposed <= sequence })
}

// hasSpace reports whether another report may be signed before the next proposal.
func (w *reportWindow) hasSpace() bool {
	return len(w.sequences) == 0 || len(w.sequences) < maxUnproposedReports && w.lastStatusUpdateCount <= maxRepeatedStatusUpdates
}
