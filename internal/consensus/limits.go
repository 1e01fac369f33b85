package consensus

import "time"

// Bounds on what a peer can make a Core hold.
const (
	// maxViewsAhead is how far a vote may be past the highest view that a certificate has justified.
	maxViewsAhead = 16
	// maxHeldViews is how far past the current view a proposal is held for its justification.
	maxHeldViews = 4
	// maxBlocksPerView is the number of blocks that the messages of one peer for one view may introduce.
	maxBlocksPerView = 4
	// maxPendingBytesPerPeer limits the payloads from one peer that wait for execution.
	maxPendingBytesPerPeer = 32 << 20
	// maxHeightsAhead is the lag past which a Core ignores proposals and votes, and only catches up.
	maxHeightsAhead = 64
	// maxCatchUpBatch is the largest number of blocks that one certificate may cover during catch-up.
	maxCatchUpBatch = 4096
	// maxRecentBlocks and maxRecentBytes limit the final blocks that stay available by hash.
	maxRecentBlocks = 32
	maxRecentBytes  = 32 << 20
)

// Tuning of the normal path.
const (
	// maxEarlyViews is how far past its current view a leader proposes: over that view and one skipped view.
	maxEarlyViews = 2
	// lateVoteViews is for how many views after leaving one a manager still casts its block vote in it.
	lateVoteViews = 8
	// maxUncommittedDepth is the length of the uncommitted chain from which an honest leader proposes empty blocks.
	maxUncommittedDepth = 8
	// overlapSyncBytes is the payload size from which a block is synced during its execution. A smaller one shares
	// the sync of the vote.
	overlapSyncBytes = 128 << 10
	// maxRelayBytes is the largest payload that a voter relays to the next leader, who fetches a larger one.
	maxRelayBytes = 64 << 10
	// minRelayRoundTrip is the round trip below which a fetch costs less than relaying every block.
	minRelayRoundTrip = 4 * time.Millisecond
	// fetchDelay and fetchDelayPerByte give a proposal in transit the time to arrive before it is requested.
	fetchDelay        = 2 * time.Millisecond
	fetchDelayPerByte = 20 * time.Nanosecond
)

// Tuning of the leader policy. journal/leader-policy.md has the reasons.
const (
	// DefaultMaxTimeout caps the view timeout.
	DefaultMaxTimeout = 4 * time.Second

	minTimeout = 100 * time.Millisecond
	// timeoutMargin is added to two round trips.
	timeoutMargin = 60 * time.Millisecond
	// unknownRoundTrip stands in for the round trip until two peers have been measured.
	unknownRoundTrip = 100 * time.Millisecond
	// roundTripWindow is the time after which the minimum round trip starts to forget a sample.
	roundTripWindow = 2 * time.Minute
	// peerSilenceTimeout is the time without a ping after which a peer is unavailable.
	peerSilenceTimeout = time.Second
	// stallThreshold is how late a Step may be before the manager distrusts its own measurements.
	stallThreshold = 30 * time.Millisecond

	// baseSlack is the delay beyond the round trip that never counts against a leader.
	baseSlack = 5 * time.Millisecond
	// suspicionThreshold is the accumulated delay beyond the slack at which a leader is suspected.
	suspicionThreshold = 30 * time.Millisecond
	// scoreDecay is what each timely view takes off the accumulated delay.
	scoreDecay = 2 * time.Millisecond
	// displacementFactor multiplies the threshold for a peer that would displace one with a worse record.
	displacementFactor = 3
	// The first suspicion lasts minSuspicion, and each later one suspicionBackoff times as long, up to maxOffenseLevel.
	minSuspicion     = 10 * time.Second
	suspicionBackoff = 4
	maxOffenseLevel  = 3
	// probationDuration is how long after the end of a suspicion the offense is remembered.
	probationDuration = 2 * time.Minute
)
