package leadership

import "time"

// Terms. journal/leader-policy.md has the reasons for all values of this file.
const (
	// fullTerm is how long a preferred leader leads, and trialTerm how long any other does.
	fullTerm  = 9 * time.Second
	trialTerm = 250 * time.Millisecond
	// MaxTerm is the time after a view's first commit from which followers complain about further blocks.
	MaxTerm = 9700 * time.Millisecond
	// trialInterval is how long a manager goes without leading before it is tried again.
	trialInterval = 5 * time.Minute
	// rankTolerance is the difference in predicted latency up to which two leaders count as equal.
	rankTolerance = 3 * time.Millisecond
	// refreshInterval is the age that the ranking and the allowances may have.
	refreshInterval = 50 * time.Millisecond
)

// Timeouts.
const (
	// DefaultMaxTimeout caps the timeouts of a view.
	DefaultMaxTimeout = 4 * time.Second
	// timeoutMargin is added to the delay that the network and the load explain.
	timeoutMargin = 30 * time.Millisecond
	minTimeout    = 50 * time.Millisecond
	// maxDoublings keeps an uncapped timeout from overflowing.
	maxDoublings = 24
	// unknownRoundTrip stands in for a round trip that nobody has measured.
	unknownRoundTrip = 100 * time.Millisecond
	// roundTripWindow is the time after which the minimum round trip starts to forget a sample.
	roundTripWindow = 10 * time.Second
	// pingTimeout is the time without a ping after which a peer is unavailable.
	pingTimeout = time.Second
	// localCostWindow is the time after which the longest local execution or sync starts to be forgotten.
	localCostWindow = 250 * time.Millisecond
	// blocksPerCommitDelay is the most blocks that a leader proposes while one commits.
	blocksPerCommitDelay = 24
)

// The evaluation of leaders.
const (
	// A sample is the highest latency within sampleInterval, so that one stall counts once however many blocks it delays.
	sampleInterval = 50 * time.Millisecond
	// A leader's tail is the tailPercentile of its last sampleCount samples, and is forgotten after tailLifetime.
	sampleCount    = 64
	tailPercentile = 90
	tailLifetime   = 30 * time.Second
	// latencyMargin is by how much a sample may exceed the allowance.
	latencyMargin = 10 * time.Millisecond
	// Each sample adds its excess, at least minExcess and at most maxExcess, to a sum that falls by excessLeakPerSecond.
	// The manager complains when the sum reaches excessThreshold.
	minExcess, maxExcess = 10 * time.Millisecond, 25 * time.Millisecond
	excessLeakPerSecond  = 15 * time.Millisecond
	excessThreshold      = 80 * time.Millisecond
	// A deposed leader is excluded for minExclusion, and exclusionBackoff times as long after each further deposition.
	minExclusion     = 30 * time.Second
	exclusionBackoff = 3
	maxExclusion     = 5 * time.Minute
	// exclusionCreditFactor is how much of the last exclusion each unit of time as the leader cancels.
	exclusionCreditFactor = 10
	// maxExcludedPeers leaves two managers to take turns.
	maxExcludedPeers = 2
)
