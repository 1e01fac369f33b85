package simulation

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// maxShortResponses limits the successive round trips for one chain that each bring less than a quarter of a window.
const maxShortResponses = 2

// transferChecker checks the resource rules on the messages between honest managers. It knows nothing of their budgets.
// It needs a network without loss, and managers that do not restart.
type transferChecker struct {
	simulator *simulator
	// executed holds the blocks that some honest manager has executed.
	executed map[executionKey]bool
	// proposedTo holds the managers to which an honest leader has delivered each of its blocks.
	proposedTo map[certificate.Hash]consensus.PeerSet
	// shortResponseCounts holds, for a manager and a block, the short responses of honest peers that have led to it.
	shortResponseCounts [certificate.ManagerCount]map[certificate.Hash]int
}

type executionKey struct {
	height      uint64
	payloadHash certificate.Hash
}

func newTransferChecker(sim *simulator) *transferChecker {
	checker := &transferChecker{simulator: sim, executed: map[executionKey]bool{}, proposedTo: map[certificate.Hash]consensus.PeerSet{}}
	for index := range checker.shortResponseCounts {
		checker.shortResponseCounts[index] = map[certificate.Hash]int{}
	}
	return checker
}

func (c *transferChecker) recordExecution(height uint64, payload []byte) {
	c.executed[executionKey{height, certificate.HashPayload(payload)}] = true
}

// checkSent checks a message that the honest manager sender sends.
func (c *transferChecker) checkSent(sender *machine, message *peerpb.PeerMessage) {
	sim := c.simulator
	for _, served := range message.FetchedBlocks {
		block := sim.archive.recordBlock(served)
		isLeaderHonest := sim.machines[peerpb.GetLeader(block.View)].isHonest()
		if !isLeaderHonest && !c.executed[executionKey{block.Height, block.PayloadHash}] {
			sim.reportViolation("%s serves a block that no honest manager has executed, of view %d", sender, block.View)
		}
	}
	if message.BlockRequest == nil {
		return
	}
	requested := certificate.Hash(message.BlockRequest)
	// A faulty child can misstate the height of a committed block.
	block := sim.archive.blocks[requested]
	if c.proposedTo[requested].Contains(sender.id) && block.Height > sender.running.committed.Height {
		sim.reportViolation("%s requests a block that its honest leader has delivered, at height %d of view %d", sender, block.Height, block.View)
	}
	sim.recordLevel("short responses", c.shortResponseCounts[sender.id][requested])
	sim.checkBound(sender, "short responses for one chain", c.shortResponseCounts[sender.id][requested], maxShortResponses)
}

// recordDelivery notes the blocks in a message between two honest managers.
func (c *transferChecker) recordDelivery(sender, receiver *machine, message *peerpb.PeerMessage) {
	if message.Block != nil {
		if block := c.simulator.archive.recordBlock(message.Block); peerpb.GetLeader(block.View) == sender.id {
			c.proposedTo[block.hash] |= consensus.SelectPeer(receiver.id)
		}
	}
	fetched := message.FetchedBlocks
	if len(fetched) == 0 || len(fetched) > consensus.WindowBlocks/4 || message.SizeVT() > consensus.WindowBytes/4 {
		return
	}
	counts, oldest := c.shortResponseCounts[receiver.id], c.simulator.archive.recordBlock(fetched[len(fetched)-1])
	counts[oldest.ParentHash] = counts[forge.HashBlock(fetched[0])] + 1
}
