package consensus

import (
	"time"

	"github.com/quorate/quorate/internal/wire/validity"
)

// The rules of package validity, as this build scales them.
const (
	WindowBlocks  = validity.WindowBlocks / blockLimitDivisor
	WindowBytes   = validity.WindowBytes / byteLimitDivisor
	MaxEarlySkips = validity.MaxEarlySkips
)

// Bounds on what a peer can make a Core hold or send.
const (
	// maxViewsAhead is how far a message may be past the highest view that a certificate has justified.
	maxViewsAhead = 16
	// maxSlotsAhead is how far a header may be past the highest block that is known to be justified.
	maxSlotsAhead = 2 * WindowBlocks
	// maxBlocksPerAttester and maxBytesPerAttester are the budget of one attester for blocks that wait for execution. A
	// chain that an honest manager attests fits one window.
	maxBlocksPerAttester = 3 * WindowBlocks
	maxBytesPerAttester  = 3 * WindowBytes
	// maxHeightsAhead is the lag past which a Core ignores proposals and votes, and only catches up.
	maxHeightsAhead = 8 * WindowBlocks
	// maxWaitingCommits limits the certificates that wait for their blocks. The lowest ones and the highest stay.
	maxWaitingCommits = maxHeightsAhead
	// maxRecentBlocks and maxRecentBytes limit the final blocks that stay available by hash.
	maxRecentBlocks = 2 * WindowBlocks
	maxRecentBytes  = WindowBytes
	// These end the response to a block request. Two responses hold a window, and one fits api.MaxMessageBytes. The
	// proofs are the headers and justifications.
	maxFetchedBlocks       = 4 * WindowBlocks
	maxFetchedPayloadBytes = WindowBytes * 3 / 4
	maxFetchedProofBytes   = 1 << 20
	// maxBlocksPerCall keeps a call of Receive near 1 ms, even if no signature is in the cache.
	maxBlocksPerCall = 16
	// maxSkipsPerMessage is the size of the pages in which a long run of skip certificates travels.
	maxSkipsPerMessage = 32 / blockLimitDivisor
	// minServeInterval is how long after serving a block to a peer a Core may serve it again. It doubles each
	// time, up to maxServeInterval.
	minServeInterval = 200 * time.Millisecond
	maxServeInterval = 4 * time.Second
	// maxTransitTime is after how long a served block counts as lost, even if no later probe has returned.
	maxTransitTime = 30 * time.Second
	// resendInterval is the time between repetitions of a manager's votes while nothing commits.
	resendInterval = 500 * time.Millisecond
	// congestedResendInterval replaces it for a peer whose link is congested.
	congestedResendInterval = 8 * time.Second
	// salvageRequestLifetime is for how long after a call of SalvageBlocks its blocks are fetched and kept.
	salvageRequestLifetime = 2 * time.Second
)

// Tuning of the normal path.
const (
	// lateVoteViews is for how many views after leaving one a manager still votes in it.
	lateVoteViews = 8
	// A leader fills proposalWindowBlocks and proposalWindowBytes, and its followers expect proposals within half of
	// each. The differences allow for a commit that only one side has seen yet.
	proposalWindowBlocks = WindowBlocks * 3 / 4
	proposalWindowBytes  = WindowBytes / 2
	// OverlapSyncBytes is the size from which a block is synced during its execution.
	OverlapSyncBytes = (128 << 10) / byteLimitDivisor
	// fetchDelay and fetchDelayPerByte give blocks in transit the time to arrive before they are requested.
	fetchDelay        = 2 * time.Millisecond
	fetchDelayPerByte = 200 * time.Nanosecond
	// catchUpGrace is how long one peer's claim of a higher commit delays a request for final blocks.
	catchUpGrace = 100 * time.Millisecond
	// maxParallelFetchBytes is the largest payload that is requested from all its holders at once.
	maxParallelFetchBytes = (16 << 10) / byteLimitDivisor
	// validationTimePerByte is the time to hash and verify a payload, most of which its leader has spent in advance.
	validationTimePerByte = 5 * time.Nanosecond
	// maxEchoBytes is the largest payload that followers pass on to a peer that has not complained.
	maxEchoBytes = (16 << 10) / byteLimitDivisor
)

// panicRetryDelay is the time between two executions of a block that panics and is not final. A panic may be transient, and
// the next view may need the block.
const panicRetryDelay = time.Second
