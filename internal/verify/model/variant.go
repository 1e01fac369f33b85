package model

// Variant is the protocol, or the protocol with one weakened rule.
type Variant string

// Protocol is the unchanged protocol.
const Protocol Variant = ""

// Variants of the certificates.
const (
	CommitWithTwoVotes     Variant = "two votes commit"
	AlwaysHighestBlock     Variant = "the highest named block is the base even after a fork"
	AlwaysSharedBlock      Variant = "the base is always a block that two votes extend"
	ForkResolvedWithLeader Variant = "the leader's vote helps to resolve a fork"
	SkipAfterFork          Variant = "a fork skips the view"
	ForkNeverResolved      Variant = "a fork gives no base"
	LeaderCountsInLock     Variant = "the leader's vote counts in a lock"
	LockOnOpenHeader       Variant = "an open header can be locked"
	ViewChangeCountsInLock Variant = "a view-change vote counts in a lock"
	UnlinkedVoteNormalized Variant = "a vote without its linking headers counts as the commit"
	UnlinkedVoteIsFork     Variant = "a vote without its linking headers proves a fork"
	NoSkipCertificates     Variant = "a first block needs no certificates for the skipped views"
)

// Variants of voting.
const (
	VoteAfterClosing         Variant = "a late vote may follow the closing vote"
	VoteForBaseAgain         Variant = "the base gets new votes in the next view"
	VoteForSecondFirst       Variant = "a first block gets a vote after another vote of its view"
	RepeatedIndex            Variant = "a vote after the commit of another fork may repeat an index"
	EarlyBlockNeedsNoLock    Variant = "an early block gets votes without its justification"
	EarlyBlockNeverWithdrawn Variant = "a leader does not resign when a fork voids its early block"
	NoLateVotes              Variant = "no vote in a view that has ended"
	WindowLimitsAllVotes     Variant = "the window also limits votes for first blocks"
	WindowLimitsAllBases     Variant = "the window also limits first blocks as bases"
)

// Variants of recovery.
const (
	ProposeAfterRestart    Variant = "a leader continues its view after a restart"
	FirstProposalUnsynced  Variant = "the first proposal is not synced"
	LostHeaderProvesStale  Variant = "an unsynced header proves a stale journal"
	BlocksInDataDirectory  Variant = "voted blocks are lost with the data directory"
	NoRejoin               Variant = "a manager votes at once after losing its journal"
	RejoinWithoutNonce     Variant = "any commit sets the floor"
	RejoinWithinView       Variant = "a rejoined manager votes in the view of its floor"
	ShortSkipRange         Variant = "the skip-only range is one view shorter than the lookahead"
	NoSkipsAboveFloor      Variant = "a rejoined manager signs nothing in the skip-only range"
	RejoinFinishedAtCommit Variant = "a rejoin counts as finished in the view of its floor"
)

// Variants of reads and reconfigurations.
const (
	CompareViewsOnly     Variant = "positions are compared by view alone"
	CompareHeightsOnly   Variant = "positions are compared by height alone"
	BarrierAtLatestVote  Variant = "a late vote lowers the barrier"
	RepeatedHeightInView Variant = "an epoch-ending block has a child in its own view"
)

// Variants of complaints.
const (
	CloseOnOwnTimeout      Variant = "a timeout closes the view"
	CloseOnOneComplaint    Variant = "any one complaint closes the view"
	ComplaintsNotForwarded Variant = "complaints are not forwarded"
	ComplaintsNotJournaled Variant = "forwarded complaints are not journaled"
)
