package peering

import "time"

const (
	// KeepaliveInterval is the time between the introductions of a worker that has recent connections to a responding peer.
	KeepaliveInterval = 2 * time.Second
	// unlistedTimeout is how long a route that has lost its last endpoint stays without a check. It covers two keepalives.
	unlistedTimeout = 5 * time.Second
	// introductionLifetime keeps an occasional sender from waiting for its route at each connection.
	introductionLifetime = 10 * time.Minute
	// refetchInterval bounds the age of a held route, and so the time for which a removed worker keeps a tunnel.
	refetchInterval = time.Minute
	// minRefetchInterval applies if the held route's worker reports that it gets no response.
	minRefetchInterval = 5 * time.Second
	// requestTimeout ends the request for the route of an unknown sender, which repeats its introduction.
	requestTimeout = 10 * time.Second

	// maxHeldRoutes bounds the workers that introductions can add to the tunnel.
	maxHeldRoutes = 16384
	// maxPendingRoutes bounds the unknown senders whose routes are awaited, and maxSelectedRoutes the routes in one poll.
	maxPendingRoutes  = 1024
	maxSelectedRoutes = 128
	// maxSampleCount is the size of the sample. If half of all workers are down, one sample in 256 has no other.
	maxSampleCount = 8
	// newSenderInterval is the time after which one source address can introduce another unknown worker.
	newSenderInterval = time.Second
)
