package simulation

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// checkAncestry checks the invariants from which safety follows, after a new vote of sender for voted. They fail long
// before two blocks are final at one height.
func (c *checker) checkAncestry(sender *process, voted *archivedBlock) {
	sim := c.simulator
	// A manager that has lost its data resends the votes of its journal, so its highest commit ever counts.
	committedHeight := sender.machine.highestCommittedHeight
	// A manager executes final blocks at any height, and may vote for one before it has reached the certified descendant.
	wasFinal := len(voted.votes)-1+c.countFaultyManagers(voted.Epoch) >= certificate.Quorum
	if voted.Height > committedHeight+consensus.WindowBlocks && (!voted.IsFirst() || voted.PayloadSize != 0) && !wasFinal {
		sim.reportViolation("%s voted at height %d, beyond the window above its commit at height %d", sender.machine, voted.Height, committedHeight)
	}
	checkPair := func(later, certified *archivedBlock) {
		if later.Epoch == certified.Epoch && later.View > certified.View && sim.archive.bypassesBlock(later, certified) {
			sim.reportViolation("block %.6s of view %d has an honest vote, and does not extend the certified block %.6s of view %d",
				later.hash, later.View, certified.hash, certified.View)
		}
	}
	if voted.IsFirst() && len(voted.votes) == 1 {
		c.firstBlocks = appendRecent(c.firstBlocks, voted)
		for _, certified := range c.certifiedBlocks {
			checkPair(voted, certified)
		}
	}
	if len(voted.votes)+c.countFaultyManagers(voted.Epoch) == certificate.Quorum {
		c.certifiedBlocks = appendRecent(c.certifiedBlocks, voted)
		for _, later := range c.firstBlocks {
			checkPair(later, voted)
		}
	}
}

// maxComparedBlocks keeps checkAncestry linear in the length of a run.
const maxComparedBlocks = 16

func appendRecent(blocks []*archivedBlock, added *archivedBlock) []*archivedBlock {
	return append(blocks[max(0, len(blocks)+1-maxComparedBlocks):], added)
}
