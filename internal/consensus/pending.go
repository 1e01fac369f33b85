package consensus

import (
	"math/bits"
	"slices"

	"github.com/quorate/quorate/certificate"
)

// voucherSet is a set of those who assert that a block and its ancestors are valid. The low bits are the managers, as
// in a PeerSet. A manager vouches by proposing a block, voting for it, or sending it or its lock.
type voucherSet uint8

const (
	// journalVoucher stands for the manager's own signing journal, and commitVoucher for the commit certificates.
	journalVoucher voucherSet = 1 << FromLog
	commitVoucher  voucherSet = journalVoucher << 1
	voucherCount              = certificate.ManagerCount + 2
)

// selectVoucher returns the set of one manager, or journalVoucher for FromLog.
func selectVoucher(index int) voucherSet { return voucherSet(SelectPeer(index)) }

func (s voucherSet) isFinal() bool { return s&commitVoucher != 0 }

// pendingBlocks decides which of the blocks that wait for execution stay in memory. Each voucher has a budget, and a
// block stays while the budget of any of its vouchers pins it. Whoever has delivered it plays no other role, so no
// manager can spend another's budget. docs/internals/resources.md has the argument.
//
// The pins are not released one by one. Each search for a block to execute starts from empty budgets, pins what it
// needs in the order of urgency, and drops the rest.
type pendingBlocks struct {
	// blocks is in the order of arrival. It may still list blocks that have become valid or obsolete.
	blocks []*block
	usage  [voucherCount]struct{ blockCount, byteCount uint64 }
	// exhausted holds the vouchers whose budget is spent, and pastOneWindow those that have spent a window of it.
	exhausted, pastOneWindow voucherSet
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

// filterSolvent returns those of vouchers whose budget is not spent. The commit certificates alone pay for a final
// block, so that a long final chain leaves the managers their budgets.
func (p *pendingBlocks) filterSolvent(vouchers voucherSet) voucherSet {
	switch {
	case !vouchers.isFinal():
		return vouchers &^ p.exhausted
	case p.exhausted.isFinal():
		return 0
	}
	return vouchers
}

// pinBlock charges target to each of vouchers that can afford it, and returns those that may go on to its parent.
func (p *pendingBlocks) pinBlock(target *block, vouchers voucherSet) voucherSet {
	if !target.isLocal {
		p.chargeBlock(target, p.filterSolvent(vouchers))
	}
	switch {
	case target.isLocal || target.pinnedBy.isFinal():
		return vouchers
	case vouchers.isFinal():
		return 0
	}
	return vouchers & target.pinnedBy
}

// chargeBlock charges target to vouchers, also beyond their budgets.
func (p *pendingBlocks) chargeBlock(target *block, vouchers voucherSet) {
	if (vouchers | target.pinnedBy).isFinal() {
		vouchers = commitVoucher
	}
	for remaining := vouchers &^ target.pinnedBy; remaining != 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros8(uint8(remaining))
		voucher, usage := voucherSet(1)<<index, &p.usage[index]
		usage.blockCount++
		usage.byteCount += uint64(len(target.payload))
		blockLimit := uint64(maxBlocksPerVoucher)
		if voucher == commitVoucher {
			blockLimit = maxHeightsAhead
		}
		if usage.blockCount >= blockLimit+p.extraBlockCount || usage.byteCount >= maxBytesPerVoucher {
			p.exhausted |= voucher
		}
		if usage.blockCount >= WindowBlocks || usage.byteCount >= WindowBytes {
			p.pastOneWindow |= voucher
		}
	}
	target.pinnedBy |= vouchers
}

// dropUnpinned ends a search. It pins the proposals that may be needed next, and deletes the blocks without a pin from
// held. Those before currentView get only one window: they are needed only if its leader has selected another base.
func (p *pendingBlocks) dropUnpinned(held map[certificate.Hash]*block, currentView uint64) {
	p.blocks = slices.DeleteFunc(p.blocks, func(pending *block) bool {
		if pending.isValid() || pending.isLocal || held[pending.hash] != pending {
			return true
		}
		vouchers := pending.proposalVouchers
		if pending.View < currentView {
			vouchers &^= p.pastOneWindow
		}
		p.pinBlock(pending, vouchers)
		if pending.pinnedBy == 0 {
			delete(held, pending.hash)
		}
		return pending.pinnedBy == 0
	})
}
