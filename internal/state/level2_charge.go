package state

// At feature level 2, release 0.2.0 charges a field of level 3 as one unknown field, and release 0.3.0 charges the fields
// inside it. Their state hashes then differ, and this release can agree with only one of them.

// getChargeLevel returns the level by whose fields commands are charged. At level 2, that is the newest level of the release
// that more managers report.
func (c sessionController) getChargeLevel() uint32 {
	if level := c.getSchemaLevel(); level != 2 {
		return level
	}
	level3Majority := 0
	for _, reporter := range c.witnesses.reporters.All() {
		switch reporter.FeatureLevel {
		case 2:
			level3Majority--
		case 3:
			level3Majority++
		}
	}
	if level3Majority > 0 {
		return 3
	}
	return 2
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
