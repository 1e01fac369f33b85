package consensus

// Release 0.1.0 had one block in each view. This file holds what a Core needs to continue from its data directories.

// level1WindowBlocks is the length of the uncommitted chain up to which that release proposed payloads of any size.
const level1WindowBlocks = 8

// hasLevel1Vote reports whether that release cast the manager's last block vote. It recorded no height.
func (c *Core) hasLevel1Vote() bool {
	return c.journal.history.LastBlockVoteView != 0 && c.journal.history.LastBlockVoteHeight == 0
}

// markLevel1Root notes that a root from that release ends its view. A snapshot has no header that would say so, and
// the migrated journal lacks the votes of committed views.
func (c *Core) markLevel1Root() {
	if c.hasLevel1Vote() && c.root.View <= c.journal.history.LastBlockVoteView {
		c.root.isLast = true
	}
}

// isInLevel1Window reports whether that release may have locked candidate, although it is beyond WindowBytes.
func (c *Core) isInLevel1Window(candidate *block) bool {
	return c.hasLevel1Vote() && candidate.header.IsSole() && candidate.Height <= c.root.Height+level1WindowBlocks
}
