package consensus

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// PeerSet is a set of manager indexes.
type PeerSet uint8

// AllManagers contains every manager.
const AllManagers PeerSet = 1<<certificate.ManagerCount - 1

// SelectPeer returns the set that contains only index. A negative index gives the empty set.
func SelectPeer(index int) PeerSet {
	if index < 0 {
		return 0
	}
	return 1 << index
}

// Contains reports whether index is in s.
func (s PeerSet) Contains(index int) bool { return s&SelectPeer(index) != 0 }

// Envelope is a message with its recipients.
type Envelope struct {
	To      PeerSet
	Message *api.PeerMessage
}

// Output is what one Step asks of its caller, who must finish it before any other call on the Core.
//
// The caller appends Block and Signed to the log as one record: a proposal in the log without its block would leave
// the view unresolvable, and a block without its signing record would leave the process unrecorded. If Signed is set,
// the caller syncs the log and then stores the high-water mark. Only after that may it send Messages.
type Output struct {
	Block *api.Block
	// SyncBlock asks to sync Block in the background, while the next Step executes it.
	SyncBlock bool
	Signed    *api.SigningRecord
	Messages  []Envelope
	// Commits are final blocks, oldest first. A Step that commits signs nothing, so they never wait for the disk.
	Commits []Committed
	// RejoinNonces are the nonces in the headers of Commits.
	RejoinNonces []certificate.Hash
	Evidence     []*api.Evidence
	// Failure matches ErrDiverged or ErrUnsupported. The Core is then unusable.
	Failure error
	// WakeAt is the time of the next Step unless a message or work arrives first. It is the time of this Step if
	// there is more to do, and zero if no timer runs.
	WakeAt time.Time
}

// Statistics counts events. The counters only rise.
type Statistics struct {
	Views, SkippedViews, Timeouts, CommittedBlocks, Suspicions, InvalidMessages uint64
}
