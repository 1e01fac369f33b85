package state

import "github.com/quorate/quorate/certificate"

// At feature level 2, release 0.2.0 charges a field of level 3 as one unknown field, and release 0.3.0 charges the fields
// inside it, so their state hashes differ. Release 0.4.0 selected one of the two charges by the reports in the state. This
// file holds what the replay of the three releases' logs needs. A report of a later release selects neither charge.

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

// countLevel3ChargeReports returns how many managers report release 0.3.0, or 0 if at least as many report release 0.2.0.
// Release 0.4.0 recorded an upgrade from 0.3.0 by an odd sequence number, which counts as a report of 0.3.0.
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
