// Package leadership holds all timing of consensus: who should lead and for how long, when a leader proposes, and how
// long its followers wait. It causes only proposals and complaints, so nothing in it affects safety.
//
// Everything follows from a matrix of round trips that the replicated state certifies. The two nearest managers take
// turns, and work that a follower forwards must come back in a block within the round trip of their link. A leader whose
// blocks are overdue for too long is deposed, and excluded for a minute. docs/internals/leadership.md states the rules.
package leadership

import (
	"log/slog"
	"time"

	"github.com/quorate/quorate/certificate"
)

// NoPeer is the index of no manager.
const NoPeer = -1

// Policy is one manager's instance of the policy. It has no clock, and is not safe for concurrent use.
type Policy struct {
	self                int
	maxTimeout, maxTerm time.Duration
	// baseMaxTimeout is the value of maxTimeout without a backoff.
	baseMaxTimeout time.Duration
	logger         *slog.Logger
	// names holds the names of the managers for the log.
	names [certificate.ManagerCount]string

	network network
	peers   [certificate.ManagerCount]peerRecord
	view    viewRecord
	// successor is the choice of this manager as the leader, until the next term starts, and otherwise NoPeer.
	successor int
	tolerance tolerance
	backoff   backoff
	load      loadAverage
	// pacingLoad omits final blocks from load. A catch-up executes them faster than the peers did, whose deadlines follow their own load.
	pacingLoad loadAverage
	// rejoinTermEnds holds when the last terms that rejoins have shortened ended, oldest first.
	rejoinTermEnds [rejoinTermCount]time.Time
	// This manager was not scheduled from pausedAt until resumedAt.
	pausedAt, resumedAt time.Time
	// executing is the block whose execution began at executingSince and has not been measured yet, or nil.
	executing      *Block
	executingSince time.Time
	// largeBlockDueAt is when every manager should hold the last block that was too large to be echoed.
	largeBlockDueAt time.Time
}

// peerRecord is what a Policy remembers of one manager.
type peerRecord struct {
	// linkDelays holds the excess of its probes, and for this manager that of its syncs and pauses. leaderDelays holds the
	// lateness of its blocks and commits. Both raise the tolerance of other leaders.
	linkDelays, leaderDelays delayHistory
	// overdue holds for how long its blocks were overdue. Several are at the same time, so that counts from overdueUntil.
	overdue      delayHistory
	overdueUntil time.Time
	// turnaround is the moving average of its response time as the leader.
	turnaround time.Duration
	// backlogBlockCount is the number of certified blocks that it had not executed at its last ping.
	// relayedBlockCount is the result of TakeClaimedBacklog in that ping.
	backlogBlockCount, relayedBlockCount uint64
	// unsentBlockCount is the highest backlog that a follower has claimed since this manager's last ping to it.
	unsentBlockCount uint64
	// absenceReports is indexed by the reported manager.
	absenceReports [certificate.ManagerCount]absenceReport
	// markExpiries holds when the timeout of a block that marks it has expired within memory.
	markExpiries []time.Time
	// starvedAt is when it last requested many blocks of one view as a follower.
	starvedAt time.Time

	excludedAt      time.Time
	exclusionReason string
	accusedAt       time.Time
	accusation      string
	// isProvenFaulty means that this manager holds evidence against it in this epoch.
	isProvenFaulty bool
}

// viewRecord holds the times that matter within the current view.
type viewRecord struct {
	leader int
	// previousLeader led the last view that this manager saw commit, from previousStartedAt.
	previousLeader    int
	previousStartedAt time.Time
	// timedFrom is from when the leader is timed, and startedAt the time of the first commit, which starts the term.
	timedFrom, startedAt time.Time
	// requestCounts holds the number of blocks that each peer has requested.
	requestCounts [certificate.ManagerCount]int
	// isTermKnown means that this manager has seen the term start, and that all managers derive the same length.
	isTermKnown bool
	// complaint says why this manager has found the leader at fault, or is empty.
	complaint string
	// isRefused means that this manager has complained at the start of the view, and isDeposed that the leader has lost it.
	isRefused, isDeposed bool
	// stalledAt is when this manager last found a block overdue by the stall timeout.
	stalledAt time.Time
	// votedAt is the time of the last block vote. uncommittedSince is the later of the last commit and the first vote
	// after it.
	votedAt, uncommittedSince time.Time
	// returnedAt is since when this manager has found each marked follower available again, or zero.
	returnedAt [certificate.ManagerCount]time.Time
	// longestCost is this manager's longest execution in the view.
	longestCost time.Duration
	// fullWindowAt is the last time at which uncommitted blocks may have kept the leader from proposing.
	fullWindowAt time.Time
	pacing       pacing
}

// New returns the policy of manager self, which is NoPeer outside the manager set.
func New(self int, maxTimeout time.Duration) *Policy {
	p := &Policy{
		self: self, maxTimeout: maxTimeout, baseMaxTimeout: maxTimeout, maxTerm: FullTerm, logger: slog.New(slog.DiscardHandler),
		view: viewRecord{leader: NoPeer, previousLeader: NoPeer}, successor: NoPeer,
	}
	p.network.self = self
	p.network.deriveMatrix()
	return p
}

// SetLogger makes the policy log who may lead, and each complaint and exclusion, with the names of the managers.
func (p *Policy) SetLogger(logger *slog.Logger, names [certificate.ManagerCount]string) {
	p.logger, p.names = logger, names
}

// LimitTerm shortens the terms, so that a short simulation has planned rotations.
func (p *Policy) LimitTerm(limit time.Duration) { p.maxTerm = min(limit, FullTerm) }

func getLatest(first time.Time, others ...time.Time) time.Time {
	for _, other := range others {
		if other.After(first) {
			first = other
		}
	}
	return first
}
