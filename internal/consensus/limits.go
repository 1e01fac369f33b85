package consensus

import "time"

// Bounds on what a peer can make a Core hold.
const (
	// maxViewsAhead is how far a vote may be past the highest view that a certificate has justified.
	maxViewsAhead = 16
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
	// lateVoteViews is for how many views after leaving one a manager still casts its block vote in it.
	lateVoteViews = 8
	// maxUncommittedDepth is the length of the uncommitted chain from which an honest leader proposes empty blocks.
	maxUncommittedDepth = 8
	// overlapSyncBytes is the payload size from which a block is synced during its execution. A smaller one shares
	// the sync of the vote.
	overlapSyncBytes = 128 << 10
	// maxDoubleRelayBytes is the largest payload that both other followers relay to the next leader. One relays a larger one.
	maxDoubleRelayBytes = 1 << 20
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

	// maxDistanceExcess is by how much a peer's distance may exceed the median round trip, unless that is more than the
	// median or less than a quarter of it.
	maxDistanceExcess = 20 * time.Millisecond
	// baseSlack is the delay beyond the round trip that never counts against a leader.
	baseSlack = 5 * time.Millisecond
	// suspicionThreshold is the accumulated delay beyond the slack at which a leader is suspected, and
	// probationThreshold the same for one that has been suspected before.
	suspicionThreshold = 60 * time.Millisecond
	probationThreshold = 30 * time.Millisecond
	// displacementThreshold replaces both for a leader that would displace a suspect with a worse record.
	displacementThreshold = 90 * time.Millisecond
	// maxOmissionScore is the most that one block's omissions add. A client may not have reached the leader yet.
	maxOmissionScore = 20 * time.Millisecond
	// noiseHalfLife is how fast a leader's delays stop raising the thresholds of the others.
	noiseHalfLife = 5 * time.Second
	// scoreDecay is what each timely view takes off the accumulated delay or, once that is 0, off the penalty.
	scoreDecay = 2 * time.Millisecond
	// persistentLateCount is by how many a leader's late views must outnumber its timely ones to rule out a stall.
	persistentLateCount = 3
	// The first suspicion lasts minSuspicion, and each later one suspicionBackoff times as long, up to maxOffenseLevel.
	minSuspicion     = 2 * time.Second
	suspicionBackoff = 8
	maxOffenseLevel  = 3
	// probationDuration is how long after the end of a suspicion the offense is remembered at most.
	probationDuration = 2 * time.Minute
)
