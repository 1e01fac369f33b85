package node

import (
	"time"

	"github.com/quorate/quorate/internal/consensus"
)

// Tuning holds the values that simulations and tests reduce. All managers of a cluster need the same SnapshotWeight
// and ChunkBytes, or they cannot vouch for each other's snapshots.
type Tuning struct {
	// MaxTimeout caps the view timeout.
	MaxTimeout   time.Duration
	PingInterval time.Duration
	// SnapshotWeight is the smallest chain weight between snapshots. It bounds the replay at a restart.
	SnapshotWeight uint64
	ChunkBytes     uint64
	// SegmentBytes is the log growth after which a snapshot starts a new segment.
	SegmentBytes int
}

// DefaultTuning is the tuning of production.
var DefaultTuning = Tuning{
	MaxTimeout:     consensus.DefaultMaxTimeout,
	PingInterval:   100 * time.Millisecond,
	SnapshotWeight: 1 << 20,
	ChunkBytes:     1 << 20,
	SegmentBytes:   8 << 20,
}

const (
	// blockWeight is what a block adds to the chain weight besides its payload bytes.
	blockWeight = 256
	// snapshotAmplification limits the snapshot bytes written for each unit of chain weight.
	snapshotAmplification = 4
	// retainedSnapshots is the number of newest snapshots that are kept, with the log since the oldest.
	retainedSnapshots = 2
	// maxOffers limits the snapshots that a peer may offer: the retained ones, and one pinned by each asker.
	maxOffers = retainedSnapshots + peerSlots
	// maxOfferAncestors is the longest proof of an offer. It equals the blocks that one certificate may cover.
	maxOfferAncestors = 4096
	// pinDuration is how long after its last request a peer keeps a snapshot and the log after it from removal.
	pinDuration = 30 * time.Second
	// maxPinnedBytes limits the log that pins retain, unless the snapshot is larger.
	maxPinnedBytes = 256 << 20

	// maxResponseEntries and maxResponseBytes end a catch-up response. One block may exceed the latter.
	maxResponseEntries = 512
	maxResponseBytes   = 1 << 20
	// maxQueuedEntryBytes limits the catch-up entries of one peer that wait for the core.
	maxQueuedEntryBytes = 64 << 20
	// syncTimeout is the time after which an unanswered catch-up request is repeated.
	syncTimeout = 5 * time.Second
	// lagTolerance is how long a voting manager may be below a peer's height before it asks for blocks.
	lagTolerance = 50 * time.Millisecond

	// startupGrace is how long the start-up check waits for the third reply.
	startupGrace = 250 * time.Millisecond
	// maxEvidence limits the stored evidence, of which there is one item for each culprit and epoch.
	maxEvidence = 16
)
