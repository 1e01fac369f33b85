package report

import "time"

// omissionTimer measures how long the leaders have omitted this manager's reports, whatever makes those large.
type omissionTimer struct {
	signedSequence, proposedSequence uint64
	startedAt                        time.Time
}

// recordReport notes a report that has just been signed.
func (t *omissionTimer) recordReport(sequence uint64) { t.signedSequence = sequence }

// recordProposal restarts the timer if sequence, that of the newest report that a block has held, is new or the last one signed.
func (t *omissionTimer) recordProposal(sequence uint64, now time.Time) {
	if sequence > t.proposedSequence || sequence >= t.signedSequence {
		t.proposedSequence, t.startedAt = sequence, now
	}
}

// hasExpired reports whether the next report must be small.
func (t *omissionTimer) hasExpired(now time.Time) bool {
	return now.Sub(t.startedAt) >= smallReportDelay
}
