package consensus

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// certified is a verified commit certificate.
type certified struct {
	reference
	commit *api.CommitCertificate
	// attesters has commitAttester and the signers. Two of them are honest, whoever has sent the certificate.
	attesters attesterSet
	// acceptedAt is when this certificate or a higher one first arrived.
	acceptedAt time.Time
}

// acceptCommit records a verified commit certificate of this epoch.
func (c *Core) acceptCommit(commit *api.CommitCertificate, checkpoint *certificate.Checkpoint) {
	accepted := certified{reference{locateCheckpoint(checkpoint), checkpoint.BlockHash}, commit, commitAttester, c.now}
	for _, signature := range commit.Signatures {
		accepted.attesters |= selectAttester(int(signature.Signer))
	}
	if !c.highestCommit.Reaches(accepted.Position) {
		c.highestCommit, c.horizon = accepted, max(c.horizon, accepted.View+1)
	}
	index, isKnown := c.searchCommits(accepted.Position)
	if isKnown || c.root != nil && c.root.Reaches(accepted.Position) {
		return
	}
	if index < len(c.commits) {
		accepted.acceptedAt = c.commits[index].acceptedAt
	}
	if c.commits = slices.Insert(c.commits, index, accepted); len(c.commits) > maxWaitingCommits {
		c.commits = slices.Delete(c.commits, maxWaitingCommits-1, maxWaitingCommits)
	}
}

func (c *Core) searchCommits(position Position) (index int, found bool) {
	return slices.BinarySearchFunc(c.commits, position, func(waiting certified, position Position) int { return waiting.Compare(position) })
}

// commitBlocks commits up to the lowest certified block if that has been executed, and reports whether it did anything.
func (c *Core) commitBlocks() bool {
	if len(c.commits) == 0 {
		return false
	}
	next := c.commits[0]
	target := c.blocks[next.hash]
	if !target.isValid() {
		return false
	}
	if !bytes.Equal(next.commit.Checkpoint, target.checkpoint.Encode()) {
		c.output.Failure = fmt.Errorf("%w: execution at height %d gave state hash %s, and another checkpoint is certified",
			ErrDiverged, target.Height, target.checkpoint.StateHash)
		return true
	}
	target.commit = next.commit
	chain := c.listChain(target)
	ancestors := make([][]byte, len(chain)-1)
	for index := range ancestors {
		ancestors[index] = chain[index].checkpoint.Encode()
	}
	for index, final := range chain {
		c.output.Commits = append(c.output.Commits, OpaqueCommitted{
			Checkpoint: final.checkpoint, Execution: final.execution, PayloadBytes: len(final.payload),
			Block: &peerpb.Block{Header: final.signed, Payload: final.payload},
			Proof: &api.CheckpointProof{Ancestors: ancestors[index:], Certificate: next.commit},
		})
		if !final.isJournaled {
			c.output.UnjournaledCommits = append(c.output.UnjournaledCommits, c.output.Commits[len(c.output.Commits)-1].Block)
		}
		c.settleRejoinNonce(final.header.RejoinNonce)
		c.accuseFalseVoters(final)
		c.reportCommit(final, next.acceptedAt)
	}
	c.statistics.CommittedBlocks += uint64(len(chain))
	c.replaceRoot(chain)
	return true
}

// listChain returns the blocks above the root up to the valid block target, oldest first.
func (c *Core) listChain(target *block) []*block {
	var chain []*block
	for ancestor := target; ancestor != c.root; ancestor = c.blocks[ancestor.header.ParentHash] {
		chain = append(chain, ancestor)
	}
	slices.Reverse(chain)
	return chain
}

func (c *Core) settleRejoinNonce(nonce certificate.Hash) {
	if nonce.IsZero() {
		return
	}
	c.output.RejoinNonces = append(c.output.RejoinNonces, nonce)
	for index := range c.peers {
		if peer := &c.peers[index]; peer.rejoinNonce == nonce {
			peer.rejoinNonce, peer.committedNonce = certificate.Hash{}, nonce
		}
	}
}

// replaceRoot makes the last block of chain the root, and discards what is then obsolete. Afterwards every valid block
// extends the root.
func (c *Core) replaceRoot(chain []*block) {
	c.root = chain[len(chain)-1]
	c.root.uncommittedBytes = 0
	for _, candidate := range c.blocks {
		if candidate != c.root && c.root.Reaches(candidate.Position) {
			delete(c.blocks, candidate.hash)
			candidate.execution = OpaqueExecution{}
		}
	}
	isAffected := func(held *block) bool { return held.isValid() || held.header.ParentView < c.root.View }
	for _, candidate := range c.listUncommittedBlocks(isAffected) {
		if parent := c.blocks[candidate.header.ParentHash]; candidate.isValid() && parent.isValid() {
			candidate.uncommittedBytes = parent.uncommittedBytes + len(candidate.payload)
		} else {
			delete(c.blocks, candidate.hash)
		}
	}
	if c.base == nil || c.blocks[c.base.hash] != c.base {
		if c.base = c.root; c.entry != nil && c.entry.hash != c.root.hash {
			c.entry = nil
		}
	}
	obsoleteCount, _ := c.searchCommits(Position{c.root.View, c.root.Height + 1})
	c.commits = slices.Delete(c.commits, 0, obsoleteCount)
	c.retainFinalBlocks(chain)
	c.discardRounds()
}

func (c *Core) retainFinalBlocks(chain []*block) {
	for _, final := range chain {
		if final.signed != nil {
			c.recent, c.recentBytes = append(c.recent, final), c.recentBytes+len(final.payload)
		}
	}
	for len(c.recent) > maxRecentBlocks || c.recentBytes > maxRecentBytes {
		c.recentBytes -= len(c.recent[0].payload)
		c.recent[0], c.recent = nil, c.recent[1:]
	}
}
