package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// executionPlan is a chain of held blocks on top of a valid one, oldest first.
type executionPlan struct {
	blocks  []*block
	isFinal bool
	// lock is set if the chain is executed to make that lock usable.
	lock *lock
}

// selectBlock returns the next block to execute, or nil. Execution is lazy, so that a skipped leader cannot spend
// anyone's time: a block is executed only if it is final, can get a vote or can end the current view, and only once
// its whole chain is held. As a side effect, c.fetches learns what is missing.
func (c *Core) selectBlock() *block {
	for len(c.plan.blocks) > 0 && c.plan.blocks[0].isValid() {
		c.plan.blocks = c.plan.blocks[1:]
	}
	if planned := c.plan.blocks; len(planned) > 0 && c.blocks[planned[0].hash] == planned[0] && c.blocks[planned[0].header.ParentHash].isValid() {
		return planned[0]
	}
	if c.plan = c.planExecution(); len(c.plan.blocks) > 0 {
		return c.plan.blocks[0]
	}
	return nil
}

func (c *Core) planExecution() executionPlan {
	for _, missing := range c.fetches {
		missing.isNeeded = false
	}
	if count := len(c.commits); count > 0 {
		for _, target := range [...]*certified{&c.commits[0], &c.commits[count-1]} {
			if chain := c.collectChain(target.reference, target.holders, true); len(chain) > 0 {
				return executionPlan{blocks: chain, isFinal: true}
			}
		}
	}
	for _, open := range c.listRecentRounds() {
		if next := c.findVoteCandidate(open); next != nil {
			if chain := c.collectChain(next.reference, next.holders, false); len(chain) > 0 {
				return executionPlan{blocks: chain}
			}
		}
	}
	for _, later := range c.listRoundsFrom(c.view) {
		for candidate := range later.listLocks {
			if chain := c.collectChain(candidate.reference, candidate.holders, false); len(chain) > 0 {
				return executionPlan{blocks: chain, lock: candidate}
			}
		}
	}
	return executionPlan{}
}

// collectChain returns the blocks that must be executed to validate target, oldest first. It returns nil if there are
// none, if one is missing or invalid, or if the chain is not final and exceeds the window.
func (c *Core) collectChain(target reference, holders PeerSet, isFinal bool) []*block {
	var chain []*block
	next := c.blocks[target.hash]
	for windowedCount := 0; !next.isValid(); next = c.blocks[target.hash] {
		if next == nil && !c.root.Reaches(target.Position) {
			c.needBlock(target, holders, isFinal)
			return nil
		}
		if next == nil || next.status == blockInvalid {
			if isFinal {
				c.output.Failure = fmt.Errorf("%w: the final block at height %d is invalid here, or does not extend the committed one", ErrDiverged, target.Height)
			}
			return nil
		}
		if !next.header.IsFirst() {
			windowedCount++
		}
		if !isFinal && windowedCount > maxSlotsAhead {
			// The chain exceeds the window, whatever its remaining ancestors are.
			return nil
		}
		chain, holders, target = append(chain, next), holders|SelectPeer(next.source), next.getParent()
	}
	slices.Reverse(chain)
	byteCount := next.uncommittedBytes
	for _, candidate := range chain {
		if byteCount += len(candidate.payload); !isFinal && !c.isInWindow(candidate, byteCount) {
			return nil
		}
	}
	return chain
}

// isInWindow reports whether candidate, which ends a chain of uncommittedBytes, is close enough to the root. An empty
// first block always is, so every view can commit.
func (c *Core) isInWindow(candidate *block, uncommittedBytes int) bool {
	return candidate.header.IsFirst() && len(candidate.payload) == 0 || c.isInLevel1Window(candidate) ||
		candidate.Height <= c.root.Height+WindowBlocks && uncommittedBytes <= windowBytes
}

func (c *Core) executeBlock(target *block) {
	c.executingSince = c.now
	parent := c.blocks[target.header.ParentHash]
	execution, err := c.validateBlock(target, parent)
	if errors.Is(err, ErrUnsupported) {
		c.output.Failure = err
		return
	}
	if err != nil {
		c.pendingBytes[target.source] -= len(target.payload)
		c.rejectBlock(target, err)
		return
	}
	c.releaseBudget(target)
	target.status, target.execution, target.uncommittedBytes = blockValid, execution, parent.uncommittedBytes+len(target.payload)
	target.checkpoint = certificate.Checkpoint{
		ClusterID: c.managers.ClusterID(), Epoch: c.managers.Epoch(), View: target.View, Height: target.Height,
		BlockHash: target.hash, ParentHash: parent.checkpointHash,
		StateHash: execution.StateHash, AssignmentsRoot: execution.AssignmentsRoot, ResultsRoot: execution.ResultsRoot,
	}
	if !target.header.IsFirst() {
		target.checkpoint.Index = parent.checkpoint.Index + 1
	}
	if target.endsEpoch() {
		target.checkpoint.NextManagersHash = certificate.HashManagerSet(execution.NextManagers)
	}
	target.checkpointHash = target.checkpoint.Hash()
	c.chargeLeader(target, parent)
}

func (c *Core) validateBlock(target, parent *block) (OpaqueExecution, error) {
	switch expectedHeight := getChildHeight(parent); {
	case parent.View != target.header.ParentView:
		return OpaqueExecution{}, fmt.Errorf("it names parent view %d, expected %d", target.header.ParentView, parent.View)
	case target.Height != expectedHeight:
		return OpaqueExecution{}, fmt.Errorf("it has height %d, expected %d", target.Height, expectedHeight)
	case !target.header.IsFirst() && !acceptsChildInView(parent):
		return OpaqueExecution{}, errors.New("its parent is the last block of the view")
	case !parent.endsEpoch():
		return c.application.Execute(parent.execution.State, c.managers, target.Height, target.payload)
	case len(target.payload) != 0:
		return OpaqueExecution{}, errors.New("it has a payload after the end of the epoch")
	}
	repeated := parent.execution
	repeated.ResultsRoot, repeated.Effects = certificate.Hash{}, nil
	return repeated, nil
}

// acceptsChildInView reports whether the valid block parent may have a child in its own view.
func acceptsChildInView(parent *block) bool {
	return !parent.isLast && !parent.endsEpoch() && parent.checkpoint.Index < certificate.MaxIndex
}

// getChildHeight returns the height of a child of parent. After the end of an epoch the height stays constant, because
// the next epoch continues from there and a height must name one state.
func getChildHeight(parent *block) uint64 {
	if parent.endsEpoch() {
		return parent.Height
	}
	return parent.Height + 1
}

func (c *Core) rejectBlock(target *block, reason error) {
	target.status, target.payload, target.isJournaled = blockInvalid, nil, false
	if c.plan.isFinal {
		c.output.Failure = fmt.Errorf("%w: the final block at height %d is invalid here: %w", ErrDiverged, target.Height, reason)
	}
	if c.plan.lock != nil {
		c.plan.lock.isInvalid = true
	}
	c.plan = executionPlan{}
	if current := c.findRound(target.View); current != nil {
		current.hasFaultyLeader = true
	}
	c.accusePeer(peerpb.GetLeader(target.View), fmt.Sprintf("proposed an invalid block in view %d: %.200v", target.View, reason))
}
