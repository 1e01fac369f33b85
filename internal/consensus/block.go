package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

type blockStatus uint8

const (
	blockPending blockStatus = iota
	blockValid
	blockInvalid
)

// block is a block whose payload has arrived. It is final, or not the first of its view, or has a parentLock.
type block struct {
	// verifiedHeader has only the reference for a root that comes from a snapshot or starts the epoch.
	verifiedHeader
	payload []byte
	// parentLock justifies the first block of a view, together with the skip certificates of the views between.
	parentLock *lock
	// isLast means that the block is known to have no child in its view.
	isLast bool
	// source is the peer that has delivered the block.
	source      int
	isJournaled bool
	// isLocal marks a block from the manager's disk, its own proposal or catch-up. It stays without a pin.
	isLocal bool
	// pinnedBy keeps a block that is not valid in memory. proposalAttesters is empty unless the block fills a slot.
	pinnedBy, proposalAttesters attesterSet
	// wasFetched is set if the block has arrived in a response.
	wasFetched bool
	// commit is set when the block commits through a certificate of its own.
	commit *api.CommitCertificate

	// retryAt is zero unless the execution has panicked. The block then stays pending, and is not executed before that time
	// unless it is final.
	retryAt time.Time

	status     blockStatus
	execution  OpaqueExecution
	checkpoint certificate.Checkpoint
	// checkpointHash is what a child's checkpoint holds in ParentHash.
	checkpointHash certificate.Hash
	// uncommittedBytes is the payload size of a valid block and its ancestors above the root.
	uncommittedBytes int

	timing leadership.Block
	served [certificate.ManagerCount]serveRecord
}

func (b *block) isValid() bool { return b != nil && b.status == blockValid }

// isAttested reports whether the manager may send b to a peer: it has executed, journaled or proposed it, or a commit
// certificate covers it.
func (b *block) isAttested() bool {
	return b.isValid() || (b.status == blockPending && (b.isLocal || b.pinnedBy.isFinal()))
}

func (b *block) endsEpoch() bool { return b.execution.NextManagers != nil }

// newRootBlock returns the block that root describes. The start of an epoch gets a hash that depends only on what
// every reconfiguration certificate repeats, so that all managers agree on it whichever descendant they saw commit.
func newRootBlock(managers *certificate.Managers, root Root) *block {
	checkpoint := root.Checkpoint
	next := &block{
		commit: root.Commit, status: blockValid, checkpoint: checkpoint, checkpointHash: checkpoint.Hash(),
		execution: OpaqueExecution{State: root.State, StateHash: checkpoint.StateHash, AssignmentsRoot: checkpoint.AssignmentsRoot},
	}
	next.reference = reference{locateCheckpoint(&checkpoint), checkpoint.BlockHash}
	if checkpoint.Epoch != managers.Epoch() || checkpoint.Height == 0 {
		clusterID, managersHash := managers.ClusterID(), managers.Hash()
		next.hash = certificate.HashTagged("quorate/epoch-start/v1", clusterID[:], managersHash[:],
			binary.BigEndian.AppendUint64(nil, checkpoint.Height), checkpoint.StateHash[:], checkpoint.AssignmentsRoot[:])
		next.View, next.commit, next.checkpointHash, next.isLast = 0, nil, next.hash, true
	}
	return next
}

// listUncommittedBlocks returns the held blocks above the root that satisfy isSelected, parents before their children.
func (c *Core) listUncommittedBlocks(isSelected func(*block) bool) []*block {
	uncommitted := make([]*block, 0, len(c.blocks))
	for _, candidate := range c.blocks {
		if !c.root.Reaches(candidate.Position) && isSelected(candidate) {
			uncommitted = append(uncommitted, candidate)
		}
	}
	slices.SortFunc(uncommitted, func(first, second *block) int {
		if order := first.Compare(second.Position); order != 0 {
			return order
		}
		return bytes.Compare(first.hash[:], second.hash[:])
	})
	return uncommitted
}

// buildBlockMessage returns target with its whole justification, unless that is obsolete.
func (c *Core) buildBlockMessage(target *block) *peerpb.Block {
	message := &peerpb.Block{Header: target.signed, Payload: target.payload}
	if target.parentLock != nil && !c.root.Reaches(target.Position) {
		message.Justification = c.buildJustification(target.parentLock, target.View)
	}
	return message
}
