package resolver

import "time"

const (
	// recordTTL is short, because the addresses of tasks change. It is in seconds.
	recordTTL = 1
	// pendingTimeout is how long a query waits for the agent to fetch a name. The engine gives up after 4 s.
	pendingTimeout = 2500 * time.Millisecond
	// upstreamTimeout bounds the query to each of the machine's DNS servers.
	upstreamTimeout = 1500 * time.Millisecond
	// pollInterval is the time between checks of the table while something waits for it.
	pollInterval = 20 * time.Millisecond
	// exitPollInterval is the time between checks of whether the table has been removed.
	exitPollInterval = 250 * time.Millisecond
	// maxClientQueries bounds the queries of one task that are in progress.
	maxClientQueries = 256
	// maxRequests bounds the files of requested names, also while no agent removes any.
	maxRequests = 2048
)
