package byzantine

import "time"

// What the faulty manager knows of internal/consensus and its leader policy.
const (
	// slowDelay is just under the margin of the timeout, and unsuspectedDelay just under the delay that counts as late.
	slowDelay        = 32 * time.Millisecond
	unsuspectedDelay = time.Millisecond
	maxViewsAhead    = 16
)

const (
	// peerAbsenceTimeout is the time without a ping from a voting peer after which the cluster needs the faulty manager.
	peerAbsenceTimeout = time.Second

	tickInterval = 10 * time.Millisecond
	// complaintsPerTick gives 1,000 complaints a second to each of the three peers.
	complaintsPerTick = 10
	// assignmentsPerTick gives at most 2,000 unsolicited assignment updates a second.
	assignmentsPerTick = 20
	// forgedAssignmentInterval is the time for which a worker stops reading a stream after an invalid assignment update.
	forgedAssignmentInterval   = time.Second
	replayedAssignmentInterval = 100 * time.Millisecond
	forgedCommandInterval      = 100 * time.Millisecond
	// taskListLifetime is how long ForgeStatus reuses its list of assigned tasks.
	taskListLifetime = 250 * time.Millisecond

	// maxRecordedAssignments and maxRecordedSpecs bound what is kept for each worker.
	maxRecordedAssignments = 4
	maxRecordedSpecs       = 64
	// maxStaleReplyBytes bounds the read replies that StaleRead keeps.
	maxStaleReplyBytes = 64 << 20

	// slowServingDelay is below the timeouts of catch-up and backfill, and serves fewer blocks than peak load commits.
	slowServingDelay = 1400 * time.Millisecond

	// SkewClock is ahead by clockSkew for one clockSkewPeriod, then behind by as much for the next.
	clockSkew       = 365 * 24 * time.Hour
	clockSkewPeriod = 2 * time.Second
)

// The floods stay near the receivers' rate limits, above which only the sender's own queue grows.
const (
	claimedHeightExcess = 1 << 20
	entriesPerResponse  = 512
	// syncResponsesPerTick gives 6.5 MB/s on the two Sync streams to a peer, which its rate limit counts as 215 MB/s.
	syncResponsesPerTick = 16
	requestsPerTick      = 10

	// ExtendChain votes for the last chainCommitDuration of each chainPeriod.
	chainPeriod         = 70 * time.Second
	chainCommitDuration = 10 * time.Second
)
