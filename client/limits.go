package client

import (
	"time"

	"github.com/quorate/quorate/api"
)

// Defaults of the options.
const (
	// DefaultReadyTimeout is how long a command or a read waits for three managers before it is refused.
	// It outlasts a reconfiguration and a restart.
	DefaultReadyTimeout = 5 * time.Second
	// DefaultCommandLifetime is the time from sending a command to its deadline.
	DefaultCommandLifetime = time.Minute
	// DefaultSessionLifetime is the time from a session's first command to its expiry.
	DefaultSessionLifetime = 30 * time.Minute
	// OneShotSessionLifetime suits a process that sends a few commands and exits. The cluster keeps the session's
	// record, and with it the result of its last command, for this long.
	OneShotSessionLifetime = 10 * time.Minute
)

// Limits of commands.
const (
	// maxSessionLifetime leaves room for cluster time to lag the managers' clocks.
	maxSessionLifetime = api.MaxSessionLifetime - 5*time.Minute
	// maxOperationBytes and maxOperationFields leave room for the other fields of a command.
	maxOperationBytes  = api.MaxCommandBytes - 256
	maxOperationFields = api.MaxMessageFields - 16
	// maxQueuedCommands is the most commands that wait to be sent.
	maxQueuedCommands = 1 << 16
	// maxInFlightBytes is the size of the commands without a result at which no more are sent.
	maxInFlightBytes = 8 << 20
	// maxAgreeingClockSkewMs is how far apart the clocks of two managers may be if they alone date a command.
	maxAgreeingClockSkewMs = 250
	// Commands wait for clockJumpDelay after the managers' clocks have advanced by more than maxClockJump.
	maxClockJump   = api.MaxSessionLifetime - maxSessionLifetime
	clockJumpDelay = 3 * time.Second
	// maxBatchCommands is the most commands in one message, and the most that are signed before the first is sent.
	maxBatchCommands = 64
	// From minBatchingCommands in flight on, the pause between messages is 1/batchingPauseDivisor of the age of the
	// oldest, up to maxBatchingPause.
	minBatchingCommands  = 32
	batchingPauseDivisor = 16
	maxBatchingPause     = 20 * time.Millisecond
	// minResendDelay and maxResendDelay bound the time without progress after which commands are sent again.
	minResendDelay = time.Second
	maxResendDelay = 4 * time.Second
	// slowUploadBytesPerSecond extends that time, so that commands are not sent again while they are still in transit.
	slowUploadBytesPerSecond = 256 << 10
	// sendLoopInterval is the resolution of the timeouts of queued and sent commands. No command waits for it.
	sendLoopInterval = 50 * time.Millisecond
	// maxConcurrentLookups is the most reads of command results that run at once.
	maxConcurrentLookups = 16
)

// Limits on what one manager can make the client do.
const (
	// readinessLifetime is how long a Readiness message counts.
	readinessLifetime = 8 * api.ReadinessInterval
	// receiveBytesPerSecond throttles each stream. A message counts as at least minMessageCostBytes.
	receiveBytesPerSecond = 128 << 20
	minMessageCostBytes   = 4 << 10
	// maxProofBytes is the largest api.CheckpointProof, which has room for api.MaxProofAncestors.
	maxProofBytes = 256 << 10
	// maxCachedCheckpoints is the most verified checkpoints that are remembered.
	maxCachedCheckpoints = 128
	// maxStatusBytes is the largest api.ManagerStatus.
	maxStatusBytes = 1 << 20
)

// Timing of requests.
const (
	// minRetryDelay and maxRetryDelay bound the delay before a manager that failed a request is asked again.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// minBodyDelay and maxBodyDelay bound the wait for the result from the preferred manager before others are asked.
	minBodyDelay = 3 * time.Millisecond
	maxBodyDelay = time.Second
	// A message of minTransferBytes or more postpones the timeout of reads while it arrives, for up to maxTransferTime.
	minTransferBytes      = 32 << 10
	maxTransferTime       = 5 * time.Minute
	transferCheckInterval = 250 * time.Millisecond
	// At most maxBypassStreams reads have a second stream at once, and each receives at most maxBypassMessages on it.
	maxBypassStreams  = 8
	maxBypassMessages = 256
	// pinRenewalInterval is well below the 10 s for which a manager keeps the state of a page that has a successor.
	pinRenewalInterval = 3 * time.Second
	// maxSmallWorkerCount is the most named workers for which every manager sends the result, not only its digest.
	maxSmallWorkerCount = 256
	// certifiedReadDelay is how long a read relies on the managers' read heights alone.
	certifiedReadDelay = 500 * time.Millisecond
	// changeWaitMargin is what a client adds to api.ChangeWaitTimeout.
	changeWaitMargin = time.Second
	// minChangePollInterval is the shortest wait for a change that ends without one.
	minChangePollInterval = 100 * time.Millisecond
	// maxChangeWaits is the most waits for a change that one stream has in progress. It leaves a quarter of a manager's 256
	// slots to other requests. Further watches read again every busyChangePollInterval.
	maxChangeWaits         = 192
	busyChangePollInterval = time.Second
	// pinnedFailureDelay is how long a read goes on after two managers have failed to serve its height.
	pinnedFailureDelay = time.Second
	// statusTimeout bounds a request for a manager's status.
	statusTimeout = 2 * time.Second
)

// Limits of the administrative flows.
const (
	// maxAttempts is how often a flow starts again after a concurrent change or a reconfiguration.
	maxAttempts = 10
	// maxReshareOperations is the most operations in one resharing command.
	maxReshareOperations = 64
	// maxConcurrentDealings is the most batches of versions that the managers split at once.
	maxConcurrentDealings = 6
	// dealingTimeout bounds the wait for one manager's part of a batch.
	dealingTimeout = 30 * time.Second
	// maxListedProblems is the most versions that the text of an UnverifiedSecretsError names.
	maxListedProblems = 20
	// conflictDelay is the time before a step of a replacement is tried again: that between two reports of a manager.
	conflictDelay = 250 * time.Millisecond
	// catchUpInterval is the time between requests for a learner's status.
	catchUpInterval = 100 * time.Millisecond
	// maxLearnerLag is how long a learner that has caught up may take to reach a height that was just read.
	maxLearnerLag = time.Second
	// backupTimeout bounds the wait for a snapshot's digest, which a manager must first compute, and for each chunk.
	backupTimeout = time.Minute
	// maxBackupHeaderBytes is the largest header of a backup file.
	maxBackupHeaderBytes = 16 << 20
)

// Limits of ReadLogs.
const (
	// logPollInterval is the time between polls for new output, and logTaskListInterval between reads of the task list.
	logPollInterval     = 500 * time.Millisecond
	logTaskListInterval = 2 * time.Second
	// logGrantRenewalInterval is half the lifetime of a log grant.
	logGrantRenewalInterval = 5 * time.Minute
	// logRelayTimeout is the time after which another manager is tried as the relay.
	logRelayTimeout = 3 * time.Second
	// minLogRelayLatency is the latency up to which no faster relay is sought.
	minLogRelayLatency = 50 * time.Millisecond
	// A relay's measured latency falls by its age divided by logLatencyDecayDivisor, which bounds the share of time that a slow one takes.
	logLatencyDecayDivisor = 16
	// logMergeTimeout is the total duration of a worker's requests for which the lines of other workers wait, and logFollowMergeTimeout
	// that with Follow. Once it is used up, they wait for minLogMergeTimeout in each poll.
	logMergeTimeout       = time.Minute
	logFollowMergeTimeout = 10 * time.Second
	minLogMergeTimeout    = time.Second
	// maxLogMergeRefund bounds the extension of those timeouts in one poll, during which no new task is listed.
	maxLogMergeRefund = time.Minute
	// logTimeoutCheckInterval is the resolution of those timeouts.
	logTimeoutCheckInterval = 100 * time.Millisecond
	// logPendingTimeout is how long one poll repeats requests while a worker is still collecting a task's output.
	logPendingTimeout = time.Minute
	// logRequestsPerSecond is below the rate that a worker accepts from one manager.
	logRequestsPerSecond = 40
	// maxQueuedLogBytes is the size of a task's queue at which no more of its output is requested.
	maxQueuedLogBytes = 64 << 10
	// queuedLineOverheadBytes is what a line counts beyond its text.
	queuedLineOverheadBytes = 16
	// statsInterval is the shortest time between two samples of WatchStats, and maxConcurrentStatsWorkers the most workers that it reads at once.
	statsInterval             = 2 * time.Second
	maxConcurrentStatsWorkers = 32
	// maxConcurrentLogWorkers is the most workers that are read at once, apart from as many late ones.
	maxConcurrentLogWorkers = 16
)
