package state

import "github.com/quorate/quorate/internal/state/orchestrator"

// GetStatusWaitHeight returns the height of the block that began the current status wait, or 0 without one.
func (s *State) GetStatusWaitHeight() uint64 { return s.getStore().Recovery.StatusWait.Height }

// beginStatusWaitAfterOutage begins a status wait if the block on parent ends an outage of the managers, and corrects
// the times of the last removals. One manager can stop neither cluster time nor the reports of a quorum, so it can cause neither.
func (s *State) beginStatusWaitAfterOutage(parent *State) {
	measureJumpMs := func(previousMs, nextMs int64) int64 {
		if previousMs <= 0 {
			return 0
		}
		return nextMs - previousMs
	}
	clockJumpMs := measureJumpMs(parent.header.TimeMs, s.header.TimeMs)
	switch jumpMs := max(clockJumpMs, measureJumpMs(parent.witnesses.getQuorumReportTime(), s.witnesses.getQuorumReportTime())); {
	case jumpMs >= orchestrator.MinManagerOutageMs:
		s.orchestrator.BeginStatusWait()
	case jumpMs >= orchestrator.MinShortOutageMs:
		s.orchestrator.BeginScheduleWait()
	}
	if clockJumpMs >= orchestrator.MinManagerOutageMs && !s.IsBelowLevel6() {
		s.tombstones.postponeRecentRemovals(parent.header.TimeMs, s.header.TimeMs)
	}
}

// advanceStatusWait follows the status updates of reports. A report counts only if it was signed after the first block of the
// wait had committed, so it also carries a current clock.
func (s *State) advanceStatusWait(reports []Report) {
	height := s.GetStatusWaitHeight()
	if height == 0 {
		return
	}
	var reporterMask uint32
	for _, report := range reports {
		if min(report.Body.Height, s.header.Height-1) >= height && !report.Body.IsStatusIncomplete {
			reporterMask |= 1 << report.Signer
		}
	}
	s.orchestrator.AdvanceStatusWait(reporterMask)
}
