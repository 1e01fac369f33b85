package concentrator

import (
	"time"

	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/wire/streampb"
)

const (
	// minRedialDelay and maxRedialDelay bound the pause between two dials of the manager. All workers wait for it.
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
	// maxUplinkDelay is how long a worker's handshake or greeting waits for a trunk, before the worker tries another path.
	maxUplinkDelay = 500 * time.Millisecond
	// maxGreetingDelay is how long a worker's greeting waits for the manager. The worker's timeout is 5 s.
	maxGreetingDelay = 4500 * time.Millisecond
	// The restarts of the streams are spread over restartDelayPerWorker times their number, so that no queue of a network
	// interface overflows.
	restartDelayPerWorker = 100 * time.Microsecond
	// maxKeptBufferBytes is the largest buffer that a worker's stream keeps between two messages.
	maxKeptBufferBytes = 256
	// A reply to a relayed request of at most maxUnorderedReplyBytes may be overtaken by the worker's heartbeats.
	maxUnorderedReplyBytes = 3 << 20
)

const (
	// maxVersionAge is the age of the replica above which a poll waits for the next round.
	maxVersionAge = 2 * streampb.ReplicaInterval
	// An update of at most maxCombinedUpdateBytes waits for the reply to its poll's heartbeat, for at most maxUpdateDelay. A
	// larger one needs many packets in any case, and the reply must be able to overtake it.
	maxCombinedUpdateBytes = 12 << 10
	maxUpdateDelay         = 40 * time.Millisecond
	// A round takes streampb.MaxReplicaRequests intervals. While it takes more than maxRoundDuration, one in laggingPollDivisor polls is served.
	maxRoundDuration   = 700 * time.Millisecond
	laggingPollDivisor = 5
	// replicaRetryInterval is the time between two rounds while the replica has no directory.
	replicaRetryInterval = time.Second
	// maxRoundPolls keeps a workerpb.ReplicaRequest within api.MaxMessageFields. It also bounds the workers that wait for a builder.
	maxRoundPolls = 1 << 14
	// maxPollBytes is the size above which the manager decides on a poll.
	maxPollBytes = 128 << 10
	// A response with more than maxSmallProofBytes has separate builders, so that it delays no small one.
	maxSmallProofBytes = 32 << 10
	// pollTime and queryTime are the charges to pollTimeLimits.
	pollTime  = 20 * time.Microsecond
	queryTime = 2 * time.Microsecond
)

// maxForwardedPollRate bounds the polls a second that go to the manager while the replica has no directory.
const maxForwardedPollRate = 1250

// The shares of each worker, which are those that it has at a manager.
var (
	pollTimeLimits      = fairshare.RateLimits{KeyPerSecond: float64(10 * time.Millisecond), KeyBurst: float64(100 * time.Millisecond)}
	directoryByteLimits = fairshare.RateLimits{KeyPerSecond: 512 << 10, KeyBurst: 512 << 10}
)
