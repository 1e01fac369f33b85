package pool

import "time"

const (
	// MaxSignerCommandsPerBlock bounds the execution time that one signer can add to another's block.
	MaxSignerCommandsPerBlock = 256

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
	// signerReserveBytes is the backlog that a signer may have in a full pool, so that other keys cannot keep an
	// administrator from removing them.
	signerReserveBytes = 16 << 10

	// maxSubscribers bounds the streams that wait for one command's receipt. The oldest is dropped.
	maxSubscribers = 4

	// A session's commands are sent to the peers when it has made no progress for forwardBlockCount block intervals,
	// but at least forwardDelay and at most maxForwardDelay. With a fixed delay, slow blocks make every manager forward
	// every command, which slows the blocks further.
	forwardBlockCount = 4
	forwardDelay      = 250 * time.Millisecond
	maxForwardDelay   = 2 * time.Second
	// maxForwardBytes bounds one call of ListStalled, apart from its last command.
	maxForwardBytes = 1 << 20
	// gapTimeout is how long the pool keeps a session whose next command it lacks.
	gapTimeout = time.Minute

	// commandOverheadBytes covers the signature and the framing of a command in a payload.
	commandOverheadBytes = 80
)
