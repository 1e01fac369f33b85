package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

type blockStatus uint8

const (
	blockPending blockStatus = iota
	blockValid
	blockInvalid
)

// block is all that a Core knows about one block hash.
type block struct {
	hash         certificate.Hash
	view, height uint64
	// signedHeader is nil while only a commit certificate or a final child names the block.
	signedHeader *api.SignedHeader
	header       certificate.Header
	// message is nil until the payload is held. A block has one only if it is justified or final.
	message *api.Block
	// source is the peer whose budget holds the payload until it is executed.
	source int

	lock   *api.Lock
	commit *api.CommitCertificate
	// isFinal means that a commit certificate covers the block or a descendant.
	isFinal  bool
	isNeeded bool
	isLogged bool

	status     blockStatus
	execution  Execution
	checkpoint certificate.Checkpoint
	// checkpointHash is what a child's checkpoint holds in ParentHash.
	checkpointHash certificate.Hash

	// holders have referred to the block, and requested have been asked for it since requestedAt.
	holders, requested    PeerSet
	neededAt, requestedAt time.Time
	servedAt              [certificate.ManagerCount]time.Time
}

// newRootBlock returns the block that root describes. The start of an epoch gets a hash that depends only on what
// every handover certificate repeats, so that all managers agree on it whichever descendant they saw commit.
func newRootBlock(managers *certificate.Managers, root Root) *block {
	checkpoint := root.Checkpoint
	next := &block{
		hash: checkpoint.BlockHash, view: checkpoint.View, height: checkpoint.Height, commit: root.Commit,
		isFinal: true, isLogged: true, status: blockValid, checkpoint: checkpoint, checkpointHash: checkpoint.Hash(),
		execution: Execution{State: root.State, StateHash: checkpoint.StateHash, AssignmentsRoot: checkpoint.AssignmentsRoot},
	}
	if checkpoint.Epoch != managers.Epoch() || checkpoint.Height == 0 {
		clusterID, managersHash := managers.ClusterID(), managers.Hash()
		next.hash = certificate.HashTagged("quorate/epoch-start/v1", clusterID[:], managersHash[:],
			binary.BigEndian.AppendUint64(nil, checkpoint.Height), checkpoint.StateHash[:], checkpoint.AssignmentsRoot[:])
		next.view, next.commit, next.checkpointHash = 0, nil, next.hash
	}
	return next
}

// addBlock returns the block with hash, which it creates if necessary.
func (c *Core) addBlock(hash certificate.Hash, view uint64) *block {
	if known := c.blocks[hash]; known != nil {
		return known
	}
	added := &block{hash: hash, view: view}
	index, _ := slices.BinarySearchFunc(c.pending, view+1, func(b *block, view uint64) int { return cmp.Compare(b.view, view) })
	c.pending, c.blocks[hash] = slices.Insert(c.pending, index, added), added
	return added
}

// admitHeader returns the block of a verified header that peer from has referred to in a message for the view of
// referrer. It returns nil if the block is obsolete or the peer has used up its quota.
func (c *Core) admitHeader(from int, referrer *round, verified verifiedHeader) *block {
	if c.blocks[verified.hash] == nil {
		if verified.header.View <= c.root.view {
			return nil
		}
		if from != FromLog && referrer != nil {
			if referrer.introducedBlocks[from] == maxBlocksPerView {
				return nil
			}
			referrer.introducedBlocks[from]++
		}
	}
	admitted := c.addBlock(verified.hash, verified.header.View)
	admitted.holders |= SelectPeer(from)
	if admitted.signedHeader == nil {
		admitted.signedHeader, admitted.header, admitted.height = verified.signed, verified.header, verified.header.Height
	}
	return admitted
}

// storePayload keeps message as the content of target. Within the budget of a peer, older views displace newer ones,
// so that the next block to execute always fits.
func (c *Core) storePayload(from int, target *block, message *api.Block) {
	for index := len(c.pending) - 1; from != FromLog && c.pendingBytes[from]+len(message.Payload) > maxPendingBytesPerPeer; index-- {
		victim := c.pending[index]
		if victim.view <= target.view {
			return
		}
		if victim.source == from && victim.status == blockPending && !victim.isLogged {
			c.dropPayload(victim)
		}
	}
	target.message, target.source = message, from
	c.pendingBytes[from] += len(message.Payload)
}

func (c *Core) dropPayload(target *block) {
	if target.status == blockPending {
		c.pendingBytes[target.source] -= len(target.message.GetPayload())
	}
	target.message = nil
}

// markFinal records that target and its ancestors are final, as far as their headers are known.
func (c *Core) markFinal(target *block) {
	target.isFinal = true
	for target.status != blockValid && target.signedHeader != nil && target.header.ParentView > c.root.view {
		parent := c.addBlock(target.header.ParentHash, target.header.ParentView)
		parent.holders |= target.holders
		if parent.isFinal {
			return
		}
		parent.isFinal, target = true, parent
	}
}

// selectBlock marks the blocks that are worth executing, and returns the oldest that is ready. Execution is lazy, so
// a skipped leader cannot spend anyone's time.
func (c *Core) selectBlock() *block {
	for _, candidate := range c.pending {
		candidate.isNeeded = false
	}
	var selected *block
	for _, candidate := range slices.Backward(c.pending) {
		if candidate.status != blockPending {
			continue
		}
		candidate.isNeeded = candidate.isNeeded || candidate.isFinal || c.mayVoteIn(candidate.view) ||
			c.findNextView(candidate.view) > c.view && c.findLock(candidate) != nil
		if !candidate.isNeeded || candidate.message == nil {
			continue
		}
		if parent := c.blocks[candidate.header.ParentHash]; parent != nil && parent.status == blockPending {
			parent.isNeeded = true
			parent.holders |= candidate.holders
		} else {
			selected = candidate
		}
	}
	return selected
}

func (c *Core) logBlock(target *block) {
	target.isLogged = true
	c.output.Block = target.message
}

func (c *Core) executeBlock(target *block) {
	if !target.isLogged {
		c.logBlock(target)
		if c.output.SyncBlock = len(target.message.Payload) >= overlapSyncBytes && c.mayVoteIn(target.view); c.output.SyncBlock {
			return
		}
	}
	c.busySince = c.now
	parent := c.blocks[target.header.ParentHash]
	execution, err := c.validateBlock(target, parent)
	if errors.Is(err, ErrUnsupported) {
		c.output.Failure = err
		return
	}
	if err != nil {
		c.rejectBlock(target, err)
		return
	}
	c.pendingBytes[target.source] -= len(target.message.Payload)
	target.status, target.execution = blockValid, execution
	target.checkpoint = certificate.Checkpoint{
		ClusterID: c.managers.ClusterID(), Epoch: c.managers.Epoch(), View: target.view, Height: target.height,
		BlockHash: target.hash, ParentHash: parent.checkpointHash,
		StateHash: execution.StateHash, AssignmentsRoot: execution.AssignmentsRoot, ResultsRoot: execution.ResultsRoot,
	}
	if execution.NextManagers != nil {
		target.checkpoint.NextManagersHash = certificate.HashManagerSet(execution.NextManagers)
	}
	target.checkpointHash = target.checkpoint.Hash()
	if current := c.findRound(target.view); current != nil && current.validBlock == nil {
		current.validBlock = target
		c.measureProposal(current, parent)
	}
}

var errUnusableParent = errors.New("its parent is invalid or conflicts with a committed block")

func (c *Core) validateBlock(target, parent *block) (Execution, error) {
	if parent == nil || parent.status != blockValid || parent.view < c.root.view || parent.view != target.header.ParentView {
		return Execution{}, errUnusableParent
	}
	if expected := getChildHeight(parent); target.height != expected {
		return Execution{}, fmt.Errorf("it has height %d, expected %d", target.height, expected)
	}
	if parent.execution.NextManagers == nil {
		return c.application.Execute(parent.execution.State, c.managers, target.height, target.message.Payload)
	}
	if len(target.message.Payload) != 0 {
		return Execution{}, errors.New("it has a payload after the end of the epoch")
	}
	repeated := parent.execution
	repeated.ResultsRoot, repeated.Effects = certificate.Hash{}, nil
	return repeated, nil
}

// getChildHeight returns the height of a child of parent. After the end of an epoch the height stands still, because
// the next epoch continues from there and a height must name one state.
func getChildHeight(parent *block) uint64 {
	if parent.execution.NextManagers != nil {
		return parent.height
	}
	return parent.height + 1
}

func (c *Core) rejectBlock(target *block, reason error) {
	c.dropPayload(target)
	target.status = blockInvalid
	if current := c.findRound(target.view); current != nil {
		current.hasInvalidBlock = true
	}
	c.policy.SuspectPeer(c.now, certificate.GetLeader(target.view), fmt.Sprintf("proposed an invalid block in view %d: %.200v", target.view, reason))
}

// getDepth returns the number of uncommitted blocks up to and including the valid block target.
func (c *Core) getDepth(target *block) uint64 { return target.height - c.root.height }
