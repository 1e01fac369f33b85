package simulation

import (
	"bytes"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
)

// checker knows what every honest manager has sent and committed. It assumes the worst of the faulty manager: a
// checkpoint is final as soon as the faulty manager's vote could complete its certificate, since a client might then
// hold a receipt.
type checker struct {
	simulator  *simulator
	statements map[statementKey]*statements
	voters     map[certificate.Checkpoint]consensus.PeerSet
	// voted holds the checkpoints with an honest vote that are not known to be final, by hash.
	voted map[certificate.Hash]certificate.Checkpoint
	// final holds one checkpoint for each height. For a reconfiguration it is that of any block that repeats it.
	final   map[uint64]certificate.Checkpoint
	highest certificate.Checkpoint
	// expectedEvidence is nil, or the evidence that a scenario has made against an honest manager.
	expectedEvidence *api.Evidence
	// endedEpoch is the newest epoch whose reconfiguration is final.
	endedEpoch uint64
	// firstBlocks and certifiedBlocks are the newest that have an honest vote, and that can have a commit certificate.
	firstBlocks, certifiedBlocks []*archivedBlock
}

// read is one client's read, sent to all managers when height was final.
type read struct {
	height       uint64
	staleReplies [consensustest.MaxEpochs + 1]int
}

type pendingRead struct {
	*read
	barrier node.Position
}

func newChecker(sim *simulator) checker {
	return checker{
		simulator: sim, statements: map[statementKey]*statements{}, voted: map[certificate.Hash]certificate.Checkpoint{},
		voters: map[certificate.Checkpoint]consensus.PeerSet{}, final: map[uint64]certificate.Checkpoint{},
	}
}

func (c *checker) countFaultyManagers(epoch uint64) int {
	if c.simulator.byzantine != nil && slices.Contains(c.simulator.sets[epoch-1][:], c.simulator.byzantine.owner) {
		return 1
	}
	return 0
}

// findMachine returns the ID of a machine of manager index in epoch.
func (sim *simulator) findMachine(epoch uint64, index int) int {
	return slices.IndexFunc(sim.machines, func(m *machine) bool { return m.owner == sim.sets[epoch-1][index] })
}

func (c *checker) countBlockVote(signer int, checkpoint certificate.Checkpoint) {
	c.voters[checkpoint] |= consensus.SelectPeer(signer)
	c.voted[checkpoint.Hash()] = checkpoint
	if c.voters[checkpoint].Count()+c.countFaultyManagers(checkpoint.Epoch) >= certificate.Quorum {
		c.recordFinal(checkpoint)
	}
}

func (c *checker) recordFinal(checkpoint certificate.Checkpoint) {
	known, found := c.final[checkpoint.Height]
	repeatsReconfiguration := checkpoint.EndsEpoch() && known.NextManagersHash == checkpoint.NextManagersHash && known.StateHash == checkpoint.StateHash
	if found && known != checkpoint && !repeatsReconfiguration {
		c.simulator.reportViolation("blocks %.6s of view %d and %.6s of view %d are both final at height %d",
			known.BlockHash, known.View, checkpoint.BlockHash, checkpoint.View, checkpoint.Height)
	}
	if c.final[checkpoint.Height] = checkpoint; checkpoint.Height > c.highest.Height {
		c.highest = checkpoint
	}
	if checkpoint.EndsEpoch() {
		c.endedEpoch = max(c.endedEpoch, checkpoint.Epoch)
	}
	if parent, found := c.voted[checkpoint.ParentHash]; found {
		delete(c.voted, checkpoint.ParentHash)
		c.recordFinal(parent)
	}
}

// checkCommitted checks that each block is delivered once, in order, with a proof that a client would accept.
// verified is nil, or the proof of the block before, whose remainder needs no second verification.
func (c *checker) checkCommitted(p *process, block *consensus.OpaqueCommitted, verified *api.CheckpointProof) {
	if !p.machine.isHonest() {
		return
	}
	checkpoint, previous := block.Checkpoint, p.committed
	if c.simulator.trace != nil {
		c.simulator.printTrace("%s: commits view %d at height %d", p.machine, checkpoint.View, checkpoint.Height)
	}
	expectedHeight, isSameEpoch := previous.Height+1, previous.Epoch == checkpoint.Epoch
	if isSameEpoch && previous.EndsEpoch() {
		expectedHeight--
		c.simulator.countEvent("reconfiguration through a descendant", p.machine)
	}
	if checkpoint.Height != expectedHeight || isSameEpoch && previous.Height > 0 && checkpoint.ParentHash != previous.Hash() {
		c.simulator.reportViolation("%s committed height %d, which is not the child of its block at height %d", p.machine, checkpoint.Height, previous.Height)
	}
	c.recordFinal(checkpoint)
	if c.simulator.checksResources {
		c.simulator.checkBound(p.machine, "ancestors in a proof", len(block.Proof.Ancestors), maxProofAncestors)
	}
	if ancestors := block.Proof.Ancestors; len(ancestors) > 0 && len(verified.GetAncestors()) == len(ancestors)+1 &&
		&ancestors[0] == &verified.Ancestors[1] && block.Proof.Certificate == verified.Certificate && bytes.Equal(ancestors[0], checkpoint.Encode()) {
		return
	}
	managers := lo.Must(p.machine.keys.Trust.GetManagers(checkpoint.Epoch))
	_, proven, err := consensus.VerifyCommit(c.simulator.scheme, managers, block.Proof.Certificate)
	if err == nil {
		proven, err = certificate.FollowAncestors(proven, block.Proof.Ancestors)
	}
	if err != nil || proven != checkpoint || len(block.Proof.Certificate.Signatures) != certificate.Quorum {
		c.simulator.reportViolation("%s committed height %d without an exact proof: %v", p.machine, checkpoint.Height, err)
	}
}

func (c *checker) checkInstalled(p *process, checkpoint certificate.Checkpoint) {
	if !p.machine.isHonest() || checkpoint.Height == 0 {
		return
	}
	// The node's own height counts: a start that found damage may have installed a state and then discarded it.
	if p.node != nil && checkpoint.Height <= p.node.Describe().Height {
		c.simulator.reportViolation("%s went back from height %d to %d", p.machine, p.node.Describe().Height, checkpoint.Height)
	}
	c.recordFinal(checkpoint)
}

// startRead sends a read to all honest managers. It also checks that an ended epoch can no longer grant a lease.
func (c *checker) startRead() {
	started := &read{height: c.highest.Height}
	var leaseCounts [consensustest.MaxEpochs + 1]int
	for _, m := range c.simulator.machines {
		if p := m.running; p != nil && m.isHonest() && p.status.Phase == node.PhaseVoting {
			p.reads = append(p.reads, pendingRead{started, p.status.ReadBarrier})
			c.respondToReads(p)
			if epoch := p.status.Trust.Current().Epoch(); !p.status.EpochEnding && epoch <= c.endedEpoch {
				if leaseCounts[epoch]++; leaseCounts[epoch]+c.countFaultyManagers(epoch) >= certificate.Quorum {
					c.simulator.reportViolation("three managers confirm leases for epoch %d after its reconfiguration", epoch)
				}
			}
		}
	}
}

// respondToReads responds to the reads whose wait is over. A client takes the highest of any three replies of one epoch.
func (c *checker) respondToReads(p *process) {
	p.reads = slices.DeleteFunc(p.reads, func(pending pendingRead) bool {
		if p.status.Phase != node.PhaseVoting {
			return true
		}
		if !p.status.Committed.Reaches(pending.barrier) {
			return false
		}
		if epoch := p.committed.Epoch; p.committed.Height < pending.height && !p.committed.EndsEpoch() {
			if pending.staleReplies[epoch]++; pending.staleReplies[epoch]+c.countFaultyManagers(epoch) >= certificate.Quorum {
				c.simulator.reportViolation("three managers responded to a read below height %d, which was final before it", pending.height)
			}
		}
		return true
	})
}
