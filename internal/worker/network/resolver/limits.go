package resolver

import "time"

const (
	// Port is that of DNS.
	Port = 53
	// ProbePort is the UDP port on which the resolver responds to the probes of other workers.
	ProbePort = 7405

	// recordTTL is short, because the addresses of tasks change. It is in seconds.
	recordTTL = 1
	// pendingTimeout is how long a query waits for the agent to fetch a name. Clients give up after 5 s.
	pendingTimeout = 2500 * time.Millisecond
	// upstreamTimeout bounds the query to an upstream server, as in Docker.
	upstreamTimeout = 4 * time.Second
	// upstreamDelay is the time without a response after which the next upstream server is asked as well.
	upstreamDelay = time.Second
	// pollInterval is the time between checks of the records while a query waits for them.
	pollInterval = 10 * time.Millisecond
	// processCheckInterval is the least time between two checks of the tasks' processes, which probes cause.
	processCheckInterval = 200 * time.Millisecond
	// maxClientQueries bounds the queries of one task that are being looked up, and separately those that are being
	// forwarded.
	maxClientQueries = 256
	// MaxRequests bounds the files of requested names, also while no agent removes any.
	MaxRequests = 2048
	// requestRenewalInterval is the precision of the time of a request's last use.
	requestRenewalInterval = time.Second
	// shardCount is the number of files for each class of records. A change or a lookup reads one of them.
	shardCount = 1024
)
