package swarmapi

import "time"

const (
	// PollInterval is the time between two reads of a view.
	PollInterval = 2 * time.Second

	// proposalTimeout is the delay that an unresponsive manager causes when it is its turn.
	proposalTimeout = time.Second
	// confirmationTimeout and contentTimeout cover a wait for the worker's share of a busy manager.
	confirmationTimeout = 2 * time.Second
	contentTimeout      = 4 * time.Second

	// A request waits for the task's first view for up to firstViewTimeout, because Prometheus retries only after a minute.
	firstViewTimeout      = 10 * time.Second
	firstViewPollInterval = 20 * time.Millisecond

	// These bound what a task can make its server hold.
	maxConnections = 64
	maxHeaderBytes = 16 << 10
	requestTimeout = 30 * time.Second
	idleTimeout    = 2 * time.Minute
	// The server runs outside the task's cgroup, so the task's own CPU limit does not bound it.
	maxProcessors = 1
)
