package liar

import "time"

// What the liar knows of the leader policy in internal/consensus/limits.go.
const (
	minViewTimeout     = 100 * time.Millisecond
	viewTimeoutMargin  = 60 * time.Millisecond
	baseSlack          = 5 * time.Millisecond
	suspicionThreshold = 30 * time.Millisecond
	scoreDecay         = 2 * time.Millisecond
	// roundTripMemory is how long a peer remembers its lowest round trip to the liar.
	roundTripMemory = 4 * time.Minute
	maxViewsAhead   = 16
)

const (
	// timeoutSafetyMargin is how far Slow stays under the timeout.
	timeoutSafetyMargin = 10 * time.Millisecond
	// slackSafetyMargin and thresholdSafetyMargin are how far SlowUnsuspected stays under the two limits.
	slackSafetyMargin     = 2 * time.Millisecond
	thresholdSafetyMargin = 8 * time.Millisecond
	// peerAbsenceTimeout is the time without a ping from a voting peer after which the cluster needs the liar.
	peerAbsenceTimeout = time.Second

	tickInterval = 10 * time.Millisecond
	// skipVotesPerTick gives 1,000 skip votes a second to each of the three peers.
	skipVotesPerTick = 10
	// ordersPerTick gives at most 2,000 unsolicited orders a second.
	ordersPerTick = 20
	// forgedOrderInterval is the time for which a worker stops reading a stream after an invalid order.
	forgedOrderInterval   = time.Second
	replayedOrderInterval = 100 * time.Millisecond
	forgedCommandInterval = 100 * time.Millisecond
	// taskListLifetime is how long ForgeStatus reuses its list of assigned tasks.
	taskListLifetime = 250 * time.Millisecond

	// maxRecordedOrders and maxRecordedSpecs bound what is kept for each worker.
	maxRecordedOrders = 4
	maxRecordedSpecs  = 64
	// maxStaleReplyBytes bounds the read replies that StaleRead keeps.
	maxStaleReplyBytes = 64 << 20

	// SkewClock is ahead by clockSkew for one clockSkewPeriod, then behind by as much for the next.
	clockSkew       = 365 * 24 * time.Hour
	clockSkewPeriod = 2 * time.Second
)
