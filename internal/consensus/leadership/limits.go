package leadership

import "time"

// Terms. journal/leader-policy.md has the reasons for all values of this file.
const (
	// fullTerm is how long a preferred leader leads, and shortTerm how long any other does.
	fullTerm  = 9 * time.Second
	shortTerm = 250 * time.Millisecond
	// MaxTerm is the time after a view's first commit from which followers complain about further blocks.
	MaxTerm = 9700 * time.Millisecond
	// successorDelay lets a leader that has just started learn the round trips before it chooses its successor.
	successorDelay = 600 * time.Millisecond
	// shortTermInterval limits the rotations that false reports can cause.
	shortTermInterval = 30 * time.Second
	// A manager that is not preferred is tried again after trialBackoff times its last term, and at least minTrialInterval.
	trialBackoff     = 200
	minTrialInterval = 5 * time.Minute
	// rankTolerance is the difference in distance up to which two managers count as equal.
	rankTolerance = 500 * time.Microsecond
	// refreshInterval is the age that the derived fields may have.
	refreshInterval = 50 * time.Millisecond
)

// Timeouts.
const (
	// DefaultMaxTimeout caps the timeouts of a view.
	DefaultMaxTimeout = 4 * time.Second
	// timeoutMargin is added to the delay that the network and the load explain.
	timeoutMargin = 42 * time.Millisecond
	// maxDoublings keeps an uncapped timeout from overflowing.
	maxDoublings = 24
	// unknownRoundTrip stands in for a round trip that nobody has measured. A leader's round trip always counts up to it.
	unknownRoundTrip = 100 * time.Millisecond
	// roundTripWindow is the time after which the minimum round trip starts to forget a sample.
	roundTripWindow = 3 * time.Second
	// pingTimeout is the time without a ping after which a peer is unavailable.
	pingTimeout = time.Second
	// localCostWindow is the time after which the longest local execution or sync starts to be forgotten.
	localCostWindow = 250 * time.Millisecond
	// meanCostMemory is the time in executions and syncs over which their mean is taken.
	meanCostMemory = 50 * time.Millisecond
	// blocksPerCommitDelay is the most blocks that a leader proposes while one commits.
	blocksPerCommitDelay = 24
	// minBlockInterval keeps a leader's signatures under the rate that its peers verify.
	minBlockInterval = 300 * time.Microsecond
)

// The evaluation of leaders.
const (
	// deadlineMargin is added to the delay that the network, the block interval, the load and the jitter explain.
	deadlineMargin = time.Millisecond
	// A link's jitter is the highest of its last jitterSampleCount pings, apart from jitterOutlierCount.
	jitterSampleCount, jitterOutlierCount = 32, 4
	// A manager complains when the leader's overdue time reaches overdueLimit. That time falls by one part in
	// overdueLeakDivisor of the time that passes.
	overdueLimit       = 120 * time.Millisecond
	overdueLeakDivisor = 500
	// Delays that the leader has no part in raise overdueLimit by up to maxCredit, which decays with creditHalfLife.
	maxCredit      = 400 * time.Millisecond
	creditHalfLife = 10 * time.Second
	// While a leader collects garbage, it executes up to three times as slowly for half a second. These factors of the
	// mean execution time allow for that in the timeouts and in overdueLimit.
	timeoutCostFactor, overdueCostFactor = 3, 16
	// Pings miss most stalls, so a late one counts pingCreditFactor times.
	pingCreditFactor = 4
	// A deposed leader is excluded for minExclusion, and exclusionBackoff times as long after each further deposition.
	minExclusion     = time.Minute
	exclusionBackoff = 3
	maxExclusion     = 5 * time.Minute
	// exclusionCreditFactor is how much of the last exclusion each unit of time as the leader cancels.
	exclusionCreditFactor = 10
	// maxExcludedPeers leaves two managers to take turns.
	maxExcludedPeers = 2
)
