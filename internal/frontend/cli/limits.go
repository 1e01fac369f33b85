package cli

import "time"

const (
	// defaultTimeout bounds one read, or the wait for one receipt.
	defaultTimeout = 30 * time.Second
	// readyTimeout is how long a command waits for three ready managers before it is refused.
	readyTimeout = 5 * time.Second
	// defaultWaitTimeout bounds a backup, a restore and a manager replacement.
	defaultWaitTimeout = 30 * time.Minute
	// completionTimeout bounds the read behind a shell completion.
	completionTimeout = 2 * time.Second

	// defaultProgressTimeout is how long a command waits for its tasks while they make no progress.
	defaultProgressTimeout = 2 * time.Minute
	// blockedTimeout replaces it while the cluster names a cause, such as replicas that fit on no worker.
	blockedTimeout = 5 * time.Second
	// stabilityPeriod is how long tasks with a real command must stay up before a service counts as converged.
	stabilityPeriod = time.Second
	// Progress is evaluated when it changes, but at most every minObservationInterval and at least every
	// maxObservationInterval.
	minObservationInterval = 5 * time.Millisecond
	maxObservationInterval = 100 * time.Millisecond
	// drainStallDelay is how long the drain of a worker makes no progress before further reads check whether it is blocked.
	drainStallDelay = time.Second
	// eventRetryDelay is the pause of `events --follow` after a refused read.
	eventRetryDelay = 250 * time.Millisecond
	// exportInterval is the pause between two rounds of `events export --follow`. Each adds a checkpoint of about 2 KiB.
	exportInterval = 10 * time.Second
	// maxPolledGoals is the most services or workers whose progress is read at once.
	maxPolledGoals = 128
	// progressLineInterval is the least time between progress lines when standard error is not a terminal.
	progressLineInterval = time.Second

	// maxUpdateAttempts bounds the retries of `service update` after concurrent changes of the spec.
	maxUpdateAttempts = 10
	// maxClaimRunes bounds the display of text that one manager chose.
	maxClaimRunes = 160
	// maxEvidencePerManager bounds the signature checks that one manager's status can cause.
	maxEvidencePerManager = 64
	// maxProofBytes is the largest receipt or evidence file.
	maxProofBytes = 32 << 20
	// maxTokenBytes is the largest join token file.
	maxTokenBytes = 16 << 20

	// monitoringTimeout bounds the reading of a request to the metrics address, and an idle connection to it.
	monitoringTimeout = 30 * time.Second
)

const (
	// defaultPastTaskCount is the number of past tasks that `ps` shows for each name.
	defaultPastTaskCount = 20
	// pastTaskTimeout is how long `ps` waits for the past tasks once it has the current ones.
	pastTaskTimeout = 2 * time.Second
	// maxConcurrentListReads is the number of names whose tasks `ps` reads at once.
	maxConcurrentListReads = 8
)
