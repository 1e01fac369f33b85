// Package model is an exhaustively checked model of Quorate's consensus rules, with one Byzantine manager.
// It shares no code with the implementation. README.md states its abstractions and bounds.
package model

import "fmt"

const (
	managerCount = 4
	// MaxViews is the largest Config.Views.
	MaxViews = 5
	// blocksPerView lets a Byzantine leader give each honest manager a block of its own.
	blocksPerView = 3
)

// blockID is 1 + view*blocksPerView + slot. The genesis is the only block of view 0.
type blockID uint8

const (
	noBlock blockID = 0
	genesis blockID = 1
)

func newBlockID(view, slot int) blockID { return blockID(1 + view*blocksPerView + slot) }

func (b blockID) getView() int { return int(b-1) / blocksPerView }
func (b blockID) getSlot() int { return int(b-1) % blocksPerView }

func (b blockID) String() string {
	if b == genesis {
		return "genesis"
	}
	return fmt.Sprintf("block %d%c", b.getView(), 'a'+b.getSlot())
}

// vote is noVote, skipVote, or the blockID of a block vote.
type vote = blockID

const (
	noVote   vote = noBlock
	skipVote vote = 0xff
)

// viewState holds what honest managers have signed or seen for one view.
type viewState struct {
	// votes has no entry for the Byzantine manager, which is assumed to have signed every possible vote.
	votes [managerCount]vote
	// parents has an entry for each block that an honest manager has seen.
	parents [blocksPerView]blockID
	// withheld marks a block of which honest managers have only the header.
	withheld [blocksPerView]bool
	// relayedLocks and relayedSkip mark certificates that an honest manager has sent to the others.
	relayedLocks [blocksPerView]bool
	relayedSkip  bool
	// isEarly marks an honest leader's early proposal for which no honest manager has used a justification yet.
	isEarly bool
}

type state struct {
	// views is indexed by view. Index 0 is unused.
	views        [MaxViews + 1]viewState
	currentViews [managerCount]uint8
}

func getLeader(view int) int { return view % managerCount }

func (s *state) getParent(block blockID) blockID {
	return s.views[block.getView()].parents[block.getSlot()]
}

func (s *state) isAncestor(ancestor, block blockID) bool {
	for block.getView() > ancestor.getView() {
		block = s.getParent(block)
	}
	return block == ancestor
}

// stateKey is a lossless encoding of a state. Element 0 holds the current views and isEarly.
type stateKey [MaxViews + 1]uint32

func (s *state) encodeKey() (key stateKey) {
	for _, view := range s.currentViews {
		key[0] = key[0]<<4 | uint32(view)
	}
	for view := 1; view <= MaxViews; view++ {
		v := &s.views[view]
		key[0] = key[0]<<1 | encodeBit(v.isEarly)
		packed := encodeBit(v.relayedSkip)
		for _, vote := range v.votes {
			code := uint32(0)
			if vote == skipVote {
				code = 1
			} else if vote != noVote {
				code = 2 + uint32(vote.getSlot())
			}
			packed = packed*(2+blocksPerView) + code
		}
		for slot, parent := range v.parents {
			packed = packed<<7 | uint32(parent)<<2 | encodeBit(v.withheld[slot])<<1 | encodeBit(v.relayedLocks[slot])
		}
		key[view] = packed
	}
	return key
}

func encodeBit(value bool) uint32 {
	if value {
		return 1
	}
	return 0
}
