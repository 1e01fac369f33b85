package worker

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/streampb"
)

const (
	// maxStreamSpecBytes bounds the specs held for one stream. The response to a read carries them all in one message.
	maxStreamSpecBytes = api.MaxMessageBytes
	// invalidUpdatePenalty is how long a stream is not read after an invalid assignment update, which no honest manager
	// sends.
	invalidUpdatePenalty = time.Second
	// One manager's messages are read at workBytesPerSecond. Each is charged its decoded size and messageOverheadBytes,
	// and an assignment update that nothing explains unexpectedUpdateCostFactor times as much.
	workBytesPerSecond         = 8 << 20
	workBurstBytes             = api.MaxMessageBytes
	messageOverheadBytes       = 8 << 10
	unexpectedUpdateCostFactor = 32
	// maxExpectedCopies is how many assignment updates a manager may lag behind the others without that factor.
	maxExpectedCopies = 64
	// copyDelay is the head start of an original agent over a copy. It exceeds the longest delay before a redial.
	copyDelay = 3 * time.Second
	// duplicateAgentTimeout is how long two managers refuse an agent as a duplicate before it exits.
	duplicateAgentTimeout = 15 * time.Second
	// A displaced agent asks each manager for the assignment every displacedPollInterval, and waits displacedResponseTimeout for it.
	displacedPollInterval    = 2 * time.Second
	displacedResponseTimeout = 5 * time.Second
	// unknownKeyTimeout is how long three managers refuse the worker's key before it stops the writers of shared volumes.
	unknownKeyTimeout = 10 * time.Second
	// finalStatusTimeout is how long a removed worker tries to tell three managers that its tasks have stopped.
	finalStatusTimeout = 30 * time.Second
	// finalStopTimeout is how long after its grace period a displaced agent waits for the exit of a task.
	finalStopTimeout = 5 * time.Minute

	// heartbeatWindow is how many of a stream's newest heartbeats can still get a reply.
	heartbeatWindow = 8
	// maxReportedReplyDelay keeps Heartbeat.reply_delay_ms from overflowing.
	maxReportedReplyDelay = time.Hour
	// minRetryInterval is the first heartbeat interval while a read or a secret is outstanding. It then doubles.
	minRetryInterval = 250 * time.Millisecond
	// unreadyRunTimeout is how long a lease must last before an unready run fails. It is shorter than the managers' status wait.
	unreadyRunTimeout = 10 * time.Second
	// maxStatusDelay is how long task status updates are batched during a long sequence of driver calls.
	maxStatusDelay = 5 * time.Millisecond
	// directoryPollInterval is the time between directory requests. Two intervals and a round trip must fit into the
	// default stop delay.
	directoryPollInterval = 500 * time.Millisecond
	// maxCombinedPollBytes is the largest directory request that carries a heartbeat.
	maxCombinedPollBytes = 4 << 10
	// maxHeartbeatGap is the longest result of addJitter for streampb.HeartbeatInterval, and for four directoryPollIntervals.
	maxHeartbeatGap = streampb.HeartbeatInterval * 11 / 10
	// trustRetryInterval is the time between attempts to store a trust chain that the disk has refused.
	trustRetryInterval = time.Second
	// markDelay coalesces the writes of the mark.
	markDelay = 10 * time.Second

	// storeCheckInterval is the time between checks that the store of volumes is present, or attempts to open it.
	storeCheckInterval = 3 * time.Second
	// maxConcurrentOrders is the number of copies that the store changes at once for each orderPool.
	maxConcurrentOrders = 8
	// An order that has failed is repeated after firstOrderRetryDelay. After that, orders and tasks try every volumeRetryInterval.
	firstOrderRetryDelay = time.Second
	volumeRetryInterval  = 2 * time.Second
	// maxMissingCopies and inventoryPageBytes keep a status of the store within workerpb.MaxVolumeStatusBytes.
	maxMissingCopies   = 256
	inventoryPageBytes = 192 << 10
	// The delay after a status of the store limits those to half of a worker's share of a manager's time.
	minVolumeStatusInterval  = 4 * time.Millisecond
	volumeStatusDelayPerByte = 10 * time.Microsecond

	// maxOutstandingSecrets is half of the requests that a manager allows a worker. That many of the largest secrets take 4 s of its share.
	maxOutstandingSecrets = 32
	// secretReplyTimeout is the time after which an outstanding secret request is repeated.
	secretReplyTimeout = 10 * time.Second
	// secretTimeout is the time after which the tasks that wait for a secret fail.
	secretTimeout = 30 * time.Second

	// logRequestsPerSecond bounds the log requests that one manager may relay. It is also the burst size.
	logRequestsPerSecond = 50
	// maxQueuedLogRequests is twice what an honest manager has outstanding.
	maxQueuedLogRequests = 8
	// logBytesPerSecond bounds the replies to them, because a manager can repeat a request while its grant lasts.
	logBytesPerSecond = 2 << 20
	logBurstBytes     = 16 << 20
)

const (
	// successionInterval is how often a worker without a lease asks whether its cluster has been restored, and
	// successionTimeout how long it waits for each manager.
	successionInterval = 10 * time.Second
	successionTimeout  = 3 * time.Second
	// maxSuccessionBytes has room for the reconfigurations of about 1,000 manager replacements.
	maxSuccessionBytes = 1 << 20
)
