package consensus

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// acceptCommit records a verified commit certificate of this epoch. It starts to fetch the blocks if there are at most
// maxBlocks to go.
func (c *Core) acceptCommit(holders PeerSet, commit *api.CommitCertificate, checkpoint certificate.Checkpoint, maxBlocks uint64) {
	if current := c.findRound(checkpoint.View); current != nil && current.committedAt.IsZero() {
		current.committedAt = c.now
	}
	c.raiseHighestCommit(commit, checkpoint)
	if checkpoint.View <= c.root.view || checkpoint.Height > c.tip.height+maxBlocks {
		return
	}
	target := c.addBlock(checkpoint.BlockHash, checkpoint.View)
	target.holders |= holders
	if target.commit == nil {
		target.commit, target.height = commit, checkpoint.Height
		c.markFinal(target)
	}
}

func (c *Core) raiseHighestCommit(commit *api.CommitCertificate, checkpoint certificate.Checkpoint) {
	if checkpoint.View > c.highestCheckpoint.View {
		c.highestCommit, c.highestCheckpoint, c.horizon = commit, checkpoint, max(c.horizon, checkpoint.View+1)
	}
}

// commitBlocks commits up to the oldest executed block that has a certificate, and reports whether it did anything.
func (c *Core) commitBlocks() bool {
	if c.highestCheckpoint.View > c.root.view && c.blocks[c.highestCheckpoint.BlockHash] == nil {
		c.acceptCommit(AllManagers, c.highestCommit, c.highestCheckpoint, maxHeightsAhead)
	}
	for _, candidate := range c.pending {
		switch {
		case candidate.isFinal && candidate.status == blockInvalid:
			c.output.Failure = fmt.Errorf("%w: the final block of view %d is invalid here", ErrDiverged, candidate.view)
		case candidate.commit == nil || candidate.status != blockValid:
			continue
		case !bytes.Equal(candidate.commit.Checkpoint, candidate.checkpoint.Encode()):
			c.output.Failure = fmt.Errorf("%w: execution at height %d gave state hash %s, and another checkpoint is certified",
				ErrDiverged, candidate.height, candidate.checkpoint.StateHash)
		default:
			c.commitChain(candidate)
		}
		return true
	}
	return false
}

func (c *Core) commitChain(certified *block) {
	var chain []*block
	for ancestor := certified; ancestor != c.root; ancestor = c.blocks[ancestor.header.ParentHash] {
		if ancestor == nil || ancestor.view <= c.root.view {
			c.output.Failure = fmt.Errorf("%w: the certified block of view %d does not extend that of view %d", ErrDiverged, certified.view, c.root.view)
			return
		}
		chain = append(chain, ancestor)
	}
	slices.Reverse(chain)
	ancestors := make([][]byte, len(chain)-1)
	for index := range ancestors {
		ancestors[index] = chain[index].checkpoint.Encode()
	}
	for index, final := range chain {
		final.isFinal = true
		c.output.Commits = append(c.output.Commits, Committed{
			Checkpoint: final.checkpoint, Execution: final.execution, PayloadBytes: len(final.message.Payload),
			Proof: &api.CheckpointProof{Ancestors: ancestors[index:], Certificate: certified.commit},
		})
		c.settleRejoinNonce(final.header.RejoinNonce)
	}
	c.statistics.CommittedBlocks += uint64(len(chain))
	c.recent = append(c.recent, chain...)
	c.replaceRoot(certified)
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

// replaceRoot discards the blocks that root, the last element of c.recent, has made obsolete.
func (c *Core) replaceRoot(root *block) {
	c.root = root
	if c.tip == nil || c.tip.view <= root.view {
		c.tip = root
	}
	c.pending = slices.DeleteFunc(c.pending, func(candidate *block) bool {
		if candidate.view > root.view {
			return false
		}
		if !slices.Contains(c.recent, candidate) {
			c.dropPayload(candidate)
			c.forgetBlock(candidate)
		}
		return true
	})
	kept, keptBytes := 0, 0
	for _, final := range slices.Backward(c.recent) {
		if keptBytes += len(final.message.GetPayload()); final != root {
			final.execution = Execution{}
		}
		if final == root || kept < maxRecentBlocks && keptBytes <= maxRecentBytes {
			kept++
		} else {
			final.message = nil
			c.forgetBlock(final)
		}
	}
	c.recent = slices.Delete(c.recent, 0, len(c.recent)-kept)
}

func (c *Core) forgetBlock(obsolete *block) {
	obsolete.execution = Execution{}
	if c.blocks[obsolete.hash] == obsolete {
		delete(c.blocks, obsolete.hash)
	}
}
