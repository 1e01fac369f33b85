package state

// ChargeAsLevel3 returns a copy of command that is charged for its fields of level 3, or nil if that does not change
// its charge on s. Release 0.3.0 charged commands in that way at level 2, where 0.2.0 and this release count a field of
// level 3 as one unknown field. Only the replay of a log of 0.3.0 may execute the copy.
func (s *State) ChargeAsLevel3(command *Command) *Command {
	if s.getSchemaLevel() != 2 || command.schemaLevel < 3 {
		return nil
	}
	charged := *command
	if charged.minChargeLevel = 3; s.GetChargedBytes(&charged) == s.GetChargedBytes(command) {
		return nil
	}
	return &charged
}
