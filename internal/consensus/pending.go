package consensus

import (
	"math/bits"
	"slices"

	"github.com/quorate/quorate/certificate"
)

// attesterSet is a set of those who assert that a block and its ancestors are valid. The low bits are the managers, as
// in a PeerSet. A manager attests a block by proposing it, voting for it, or sending it or its lock.
type attesterSet uint8

const (
	// journalAttester stands for the manager's own signing journal, and commitAttester for the commit certificates.
	journalAttester attesterSet = 1 << FromLog
	commitAttester  attesterSet = journalAttester << 1
	attesterCount               = certificate.ManagerCount + 2
)

// selectAttester returns the set of one manager, or journalAttester for FromLog.
func selectAttester(index int) attesterSet { return attesterSet(SelectPeer(index)) }

func (s attesterSet) isFinal() bool { return s&commitAttester != 0 }

// pendingBlocks decides which of the blocks that wait for execution stay in memory. Each attester has a budget, and a
// block stays while the budget of any of its attesters pins it. Whoever has delivered it plays no other role, so no
// manager can spend another's budget. docs/internals/resources.md has the argument.
//
// The pins are not released one by one. Each search for a block to execute starts from empty budgets, pins what it
// needs in the order of urgency, and drops the rest.
type pendingBlocks struct {
	// blocks is in the order of arrival. It may still list blocks that have become valid or obsolete.
	blocks []*block
	usage  [attesterCount]struct{ blockCount, byteCount uint64 }
	// exhausted holds the attesters whose budget is spent, and pastOneWindow those that have spent a window of it.
	exhausted, pastOneWindow attesterSet
	// extraBlockCount raises each budget by the first blocks of the views since the last commit, which no window limits.
	extraBlockCount uint64
}

// unpinAll starts a search, in which each budget has extraBlockCount more blocks.
func (p *pendingBlocks) unpinAll(extraBlockCount uint64) {
	*p = pendingBlocks{blocks: p.blocks, extraBlockCount: extraBlockCount}
	for _, pending := range p.blocks {
		pending.pinnedBy = 0
	}
}

// filterSolvent returns those of attesters whose budget is not spent. The commit certificates alone pay for a final
// block, so that a long final chain leaves the managers their budgets.
func (p *pendingBlocks) filterSolvent(attesters attesterSet) attesterSet {
	switch {
	case !attesters.isFinal():
		return attesters &^ p.exhausted
	case p.exhausted.isFinal():
		return 0
	}
	return attesters
}

// pinBlock charges target to each of attesters that can afford it, and returns those that may go on to its parent.
func (p *pendingBlocks) pinBlock(target *block, attesters attesterSet) attesterSet {
	if !target.isLocal {
		p.chargeBlock(target, p.filterSolvent(attesters))
	}
	switch {
	case target.isLocal || target.pinnedBy.isFinal():
		return attesters
	case attesters.isFinal():
		return 0
	}
	return attesters & target.pinnedBy
}

// chargeBlock charges target to attesters, also beyond their budgets.
func (p *pendingBlocks) chargeBlock(target *block, attesters attesterSet) {
	if (attesters | target.pinnedBy).isFinal() {
		attesters = commitAttester
	}
	for remaining := attesters &^ target.pinnedBy; remaining != 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros8(uint8(remaining))
		attester, usage := attesterSet(1)<<index, &p.usage[index]
		usage.blockCount++
		usage.byteCount += uint64(len(target.payload))
		blockLimit := uint64(maxBlocksPerAttester)
		if attester == commitAttester {
			blockLimit = maxHeightsAhead
		}
		if usage.blockCount >= blockLimit+p.extraBlockCount || usage.byteCount >= maxBytesPerAttester {
			p.exhausted |= attester
		}
		if usage.blockCount >= WindowBlocks || usage.byteCount >= WindowBytes {
			p.pastOneWindow |= attester
		}
	}
	target.pinnedBy |= attesters
}

// dropUnpinned ends a search. It pins the proposals that may be needed next, and deletes the blocks without a pin from
// held. Those before currentView get only one window: they are needed only if its leader has selected another base.
func (p *pendingBlocks) dropUnpinned(held map[certificate.Hash]*block, currentView uint64) {
	p.blocks = slices.DeleteFunc(p.blocks, func(pending *block) bool {
		if pending.isValid() || pending.isLocal || held[pending.hash] != pending {
			return true
		}
		attesters := pending.proposalAttesters
		if pending.View < currentView {
			attesters &^= p.pastOneWindow
		}
		p.pinBlock(pending, attesters)
		if pending.pinnedBy == 0 {
			delete(held, pending.hash)
		}
		return pending.pinnedBy == 0
	})
}
