package node

import (
	"time"

	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/storage"
)

// Tuning holds the values that simulations and tests reduce. All managers of a cluster need the same SnapshotWeight
// and ChunkBytes, or they cannot attest each other's snapshots.
type Tuning struct {
	// MaxTimeout caps the view timeout, and MaxTerm the time for which a manager leads.
	MaxTimeout, MaxTerm time.Duration
	PingInterval        time.Duration
	// SnapshotWeight is the smallest chain weight between snapshots. It bounds the replay at a restart.
	SnapshotWeight uint64
	ChunkBytes     uint64
	// SegmentBytes is the log growth after which a snapshot starts a new segment.
	SegmentBytes int
	// JournalBytes is the least growth after which the signing journal starts a new generation.
	JournalBytes int
	// BackgroundExecutionBytes is the smallest payload that is executed beside the event loop, or 0 for none. A smaller one
	// takes less time than the sync of a vote.
	BackgroundExecutionBytes int
}

// DefaultTuning is the tuning of production.
var DefaultTuning = Tuning{
	MaxTimeout:     leadership.DefaultMaxTimeout,
	MaxTerm:        leadership.FullTerm,
	PingInterval:   100 * time.Millisecond,
	SnapshotWeight: 1 << 20,
	ChunkBytes:     1 << 20,
	SegmentBytes:   8 << 20,
	JournalBytes:   storage.JournalGenerationBytes,

	BackgroundExecutionBytes: 2 << 10,
}

// The signing journal and the log.
const (
	// A generation of the journal grows by journalAmplification times its summary, up to maxJournalGrowthBytes, so that
	// summaries are a small part of what is written.
	journalAmplification  = 16
	maxJournalGrowthBytes = 32 << 20
	// journaledManifests is the number of its newest snapshots that a manager can attest after a loss of its data.
	// The log is kept from the oldest of them.
	journaledManifests = 4

	// The log writes final blocks after logWriteDelay, or once they have logWriteBytes.
	logWriteDelay = 100 * time.Millisecond
	logWriteBytes = 1 << 20
	// maxQueuedLogBytes is the backlog of the log at which the core pauses.
	maxQueuedLogBytes = 64 << 20
	// maxMergedBlocks and maxMergedBytes limit the blocks that share a certificate in the log although each had its own.
	maxMergedBlocks = 32
	maxMergedBytes  = 128 << 10
)

// Snapshots.
const (
	// blockWeight is what a block adds to the chain weight besides its payload bytes and its replay weight.
	blockWeight = 256
	// snapshotAmplification limits the snapshot bytes written for each unit of chain weight.
	snapshotAmplification = 8
	// stalledPeerDelay is how long a peer asks for snapshots without any commit before it gets one of the last block.
	stalledPeerDelay = 2 * time.Second
	// soleSourceDelay is how long a manager waits for a second peer before it accepts the signature of an absent one.
	soleSourceDelay = 2 * time.Second
	// absentPeerDelay is that time if a second peer claims to be ahead, which may be false.
	absentPeerDelay = 5 * time.Second
	// retainedSnapshots is the number of newest snapshots that are kept.
	retainedSnapshots = 2
	// maxOffers limits the snapshots that a peer may offer: the retained ones, and one pinned by each requester.
	maxOffers = retainedSnapshots + peerIndexCount
	// maxListedHeights limits each list of heights in a ping. It exceeds the snapshots and the manifests that are retained.
	maxListedHeights = 32
	// maxOfferAncestors is the longest proof of an offer. A longer one is left out.
	maxOfferAncestors = 4096
	// pinDuration is how long after its last request a peer keeps a snapshot and the log after it from removal.
	pinDuration = 30 * time.Second
	// maxPinnedBytes limits the log that pins retain, unless the snapshot is larger.
	maxPinnedBytes = 256 << 20
)

// Catch-up.
const (
	// maxResponseEntries and maxResponseBytes end a response. One block may exceed the latter.
	maxResponseEntries = 512
	maxResponseBytes   = 1 << 20
	// maxBatchWeight limits the blocks under one certificate from a peer, unless no peer has lighter ones. A block
	// weighs its payload and speculativeStateBytes.
	maxBatchWeight        = 32 << 20
	speculativeStateBytes = 40 << 10
	// heavyBatchDelay gives the other peers the time to provide the same blocks under lighter certificates.
	heavyBatchDelay = 2 * time.Second
	// syncTimeout is the time after which a request without a response is repeated. It grows up to maxSyncTimeout while
	// a peer's responses are slow.
	syncTimeout    = 5 * time.Second
	maxSyncTimeout = 40 * time.Second
	// maxLateResponses caps the responses that a peer may send after the end of a request. Each stream change and each
	// timeout allows one.
	maxLateResponses = 4
	// Requests pause while maxQueuedBlocks, or blocks with maxQueuedPayloadBytes, wait for the core.
	maxQueuedBlocks       = 4096
	maxQueuedPayloadBytes = 32 << 20
	// A range has as many blocks as fill a response, up to maxRangeBlocks. A longer one would leave a gap, for which
	// every peer is then asked.
	maxRangeBlocks = maxResponseEntries / 2
	// maxRangesAhead is how many ranges above the first missing block a peer is asked for, before it is asked for that
	// block, whoever else has been. It bounds both the memory for such ranges and the delay that a slow peer causes.
	maxRangesAhead = 2
	// Before a peer is asked for the same blocks as another, it waits for the part of its response time beyond
	// cheapResponseTime, or for firstDuplicateDelay if it has not responded yet.
	cheapResponseTime   = 250 * time.Millisecond
	firstDuplicateDelay = 50 * time.Millisecond
	// A manager prefers a snapshot to blocks that weigh more than its bytes, and more than minSkippedIntervals times
	// Tuning.SnapshotWeight.
	minSkippedIntervals = 4
	// lagTolerance is how long a voting manager may be below a peer's height before it asks for blocks.
	lagTolerance = 50 * time.Millisecond

	// A peer may fetch twice the snapshot and the retained log at once, or minServedBurstBytes if that is more. After
	// that it gets the growth of the chain, plus one snapshot in snapshotServeInterval or minServedBytesPerSecond.
	minServedBurstBytes     = 4 << 20
	minServedBytesPerSecond = 128 << 10
	snapshotServeInterval   = 5 * time.Second
	// A response is repeated only after its transfer at minTransferBytesPerSecond, which is a third of a slow link.
	minTransferBytesPerSecond = 32 << 10
)

const (
	// startupGrace is how long the start-up check waits for the third reply.
	startupGrace = 250 * time.Millisecond
	// firstStreamsGrace is how long after a reconfiguration a manager waits for its streams before it signs.
	firstStreamsGrace = 250 * time.Millisecond
	// minResendInterval is the least time between two resends to a peer that reconnects.
	minResendInterval = 50 * time.Millisecond
	// minEarlyPingInterval is the least time between two rounds of pings that report a change of the unavailable peers.
	minEarlyPingInterval = 10 * time.Millisecond
	// maxEvidence limits the stored evidence, of which there is one item for each faulty signer and epoch.
	maxEvidence = 16
)
