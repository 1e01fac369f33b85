package progress

import "time"

const (
	// DefaultProgressTimeout is how long a command waits for its tasks while they make no progress.
	DefaultProgressTimeout = 2 * time.Minute
	// blockedTimeout replaces it while the cluster names a cause, such as replicas that fit on no worker.
	blockedTimeout = 5 * time.Second
	// stabilityPeriod is how long tasks with a real command must stay up before a service counts as converged.
	stabilityPeriod = time.Second
	// oneShotStabilityPeriod replaces it for containers that are never restarted. Their completion ends the wait sooner.
	oneShotStabilityPeriod = 10 * time.Second
	// maxConfirmationReads is the most services whose stability period is confirmed at once, so that a slow link times no read out.
	maxConfirmationReads = 16
	// Progress is evaluated when it changes, but at most every minObservationInterval and at least every
	// maxObservationInterval.
	minObservationInterval = 5 * time.Millisecond
	maxObservationInterval = 100 * time.Millisecond
	// drainStallDelay is how long the drain of a worker makes no progress before further reads check whether it is blocked.
	drainStallDelay = time.Second
	// maxPolledGoals is the most services or workers whose progress is read at once.
	maxPolledGoals = 128
	// progressLineInterval is the least time between progress lines when standard error is not a terminal.
	progressLineInterval = time.Second
)
