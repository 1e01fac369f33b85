package state

import "github.com/quorate/quorate/certificate"

// At feature level 2, release 0.2.0 charges a field of level 3 as one unknown field, and release 0.3.0 charges the fields
// inside it. Their state hashes then differ, and this release can agree with only one of them.

// getChargeLevel returns the level by whose fields commands are charged. At level 2, the reports decide.
func (c sessionController) getChargeLevel() uint32 {
	if level := c.getSchemaLevel(); level != 2 {
		return level
	}
	// One report decides alone only until three managers have reported in the epoch.
	if count := c.countLevel3ChargeReports(); count >= certificate.Witnesses || count == 1 && c.witnesses.reporters.Len() < certificate.Quorum {
		return 3
	}
	return 2
}

// countLevel3ChargeReports returns how many managers report release 0.3.0 or the mark of MarkReportSequence, or 0 if at
// least as many report release 0.2.0.
func (c sessionController) countLevel3ChargeReports() int {
	level2Count, level3Count := 0, 0
	for _, reporter := range c.witnesses.reporters.All() {
		switch reporter.FeatureLevel {
		case 2:
			level2Count++
		case 3:
			level3Count++
		case 4:
			level3Count += int(reporter.Sequence % 2)
		}
	}
	if level3Count <= level2Count {
		return 0
	}
	return level3Count
}

// MarkReportSequence returns sequence or its successor, for a report that follows one with previousSequence. Up to level 2 the
// result is odd while two reports select the charge of release 0.3.0. The state thus remembers the release to which a manager
// may return, in a field that both earlier releases store.
func (s *State) MarkReportSequence(sequence, previousSequence uint64) uint64 {
	if s.getSchemaLevel() > 2 {
		return sequence
	}
	// A reconfiguration clears the reports.
	isMarked := s.getSessions().countLevel3ChargeReports() >= certificate.Witnesses ||
		s.witnesses.reporters.Len() < certificate.ManagerCount && previousSequence%2 == 1
	if isMarked != (sequence%2 == 1) {
		return sequence + 1
	}
	return sequence
}

// OverrideCharge returns a copy of command that is charged by the fields of chargeLevel, or nil if releases 0.2.0 and 0.3.0
// agree on its charge on s. Only the replay of a log may execute the copy.
func (s *State) OverrideCharge(command *Command, chargeLevel uint32) *Command {
	if s.getSchemaLevel() != 2 || command.computeCharge(2) == command.computeCharge(3) {
		return nil
	}
	charged := *command
	charged.chargeLevel = chargeLevel
	return &charged
}
