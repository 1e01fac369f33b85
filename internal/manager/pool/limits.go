package pool

import "time"

const (
	// maxCredits and minCredits bound the commands without a result that a signer may have.
	maxCredits = 2048
	minCredits = 16
	// creditBudget is the number of pending commands above which the largest backlogs lose credits.
	creditBudget = 8192

	// The pool drops commands beyond these limits, which a client that respects its credits does not reach.
	// The client sends them again. The bytes are those of api.EstimateMemory.
	maxSignerCommands = 4 * maxCredits
	maxSignerBytes    = 64 << 20
	maxCommands       = 1 << 17
	maxBytes          = 256 << 20
	// maxSignerSessions bounds what one signer adds to each scan of the pool. A stream has one session at a time.
	maxSignerSessions = 1024
	// forwardedLimitFactor multiplies those limits for a small command that a peer has forwarded and that can run.
	forwardedLimitFactor = 3
	// signerReserveBytes is the backlog that a signer may have in a full pool, so that other keys cannot keep an
	// administrator from removing them.
	signerReserveBytes = 16 << 10

	// targetBlockOperations keeps a block of commands with several operations about as short as a full one of single operations,
	// because a new command waits for several blocks. The signers of a block divide it: see computeOperationShare.
	targetBlockOperations = 4096

	// maxSubscribers bounds the streams that wait for one command's receipt. The oldest is dropped.
	maxSubscribers = 4

	// A session's commands are sent to the peers when it has made no progress for forwardBlockCount block intervals,
	// but at least forwardDelay and at most maxForwardDelay. With a fixed delay, slow blocks make every manager forward
	// every command, which slows the blocks further.
	forwardBlockCount = 4
	forwardDelay      = 250 * time.Millisecond
	maxForwardDelay   = 2 * time.Second
	// The signers divide maxStalledCommands in each call of ListStalled.
	maxStalledCommands = 256
	stalledUnitBytes   = 16 << 10
	// maxForwardBytes bounds one call of ListLargeToForward, apart from its last command.
	maxForwardBytes = 1 << 20
	// One call of ForwardToLeader examines maxSampledSessions and returns up to maxLeaderCopies commands.
	maxSampledSessions = 256
	maxLeaderCopies    = 3
	// maxSkippedCopies bounds the commands that it passes in one session, after a conflicting command has replaced an earlier one.
	maxSkippedCopies = 16
	// maxDisplacementTime is for how long the commands of other signers excuse a leader that gives a signer no turn.
	maxDisplacementTime = time.Second
	// quarantineDuration is the time between two executions of a command that panics.
	quarantineDuration = time.Second
	// gapTimeout is how long the pool keeps a session whose next command it lacks.
	gapTimeout = time.Minute

	// MinLargeCommandBytes is the size from which a command is announced to the peers, and omitted from blocks in
	// transit.
	MinLargeCommandBytes = 8 << 10
	// BulkWindowBytes is the size of the uncommitted large commands from which a leader adds no bulk command. That and one
	// more command are within the part of the window in which followers expect proposals.
	BulkWindowBytes = 1 << 20
	// maxInlineSignerBytes is how much of one signer's large commands a leader proposes without waiting for
	// announcements.
	maxInlineSignerBytes = 96 << 10
	// inlineBytesPerSecond is the slowest link on which those meet the leader's deadline.
	inlineBytesPerSecond = 5 << 20
	// The rest is expected at all managers after the time that it takes at uploadBytesPerSecond, at most maxUploadDelay.
	uploadBytesPerSecond = 512 << 10
	maxUploadDelay       = 2 * time.Second
	// forwardingTimeout is how much longer a leader waits for two announcements.
	forwardingTimeout = 2 * time.Second
	// largeForwardInterval is the time between two copies of a large command for a peer that does not announce it.
	largeForwardInterval = 10 * time.Second
	// maxAnnouncements is half of how many command IDs are remembered for each peer.
	maxAnnouncements = 8192
	// maxRestoreCount is how many blocks of one peer may omit the same command.
	maxRestoreCount = 4

	// commandOverheadBytes covers the signature and the framing of a command in a payload.
	commandOverheadBytes = 80
)
