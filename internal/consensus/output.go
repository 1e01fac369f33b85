package consensus

import (
	"math/bits"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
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

// Count returns the number of managers in s.
func (s PeerSet) Count() int { return bits.OnesCount8(uint8(s)) }

// Envelope is a message with its recipients.
type Envelope struct {
	To      PeerSet
	Message *peerpb.PeerMessage
}

// Output is what one Step asks of its caller, who must finish with it before any other call on the Core.
type Output struct {
	// The caller appends Blocks and then Signed to the signing journal, so that a crash keeps Signed only with Blocks.
	// It publishes the read barrier, syncs the journal in the background, and then calls ConfirmSynced. Until then,
	// the Core neither sends nor counts the signatures.
	// Blocks without Signed need no confirmation.
	Blocks []*peerpb.Block
	Signed *peerpb.SigningRecord
	// Messages are sent at once.
	Messages []Envelope
	// Execution, unless nil, is run in the background. The caller then calls ConfirmExecuted. Until then, the Core calls
	// neither Execute, BuildPayload nor ForwardWork of the Application.
	Execution *BackgroundExecution
	// Commits are final blocks, oldest first.
	Commits []OpaqueCommitted
	// UnjournaledCommits are the blocks of Commits that have never been in Blocks. They must be durable before a later Signed is confirmed.
	UnjournaledCommits []*peerpb.Block
	// RejoinNonces are the nonces in the headers of Commits.
	RejoinNonces []certificate.Hash
	Evidence     []*api.Evidence
	// Failure matches ErrDiverged, ErrUnsupported or ErrPanicked. The Core is then unusable.
	Failure error
	// WakeAt is the time of the next Step unless a message or work arrives first. It is the time of this Step if
	// there is more to do, and zero if no timer runs.
	WakeAt time.Time
}

// Statistics counts events. The counters only rise.
type Statistics struct {
	Views, SkippedViews, Timeouts, CommittedBlocks, Suspicions, InvalidMessages uint64
}
