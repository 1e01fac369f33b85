package streampb

import "time"

// MaxReplicaRequests is the number of a concentrator's requests for the directory that may await their responses.
const MaxReplicaRequests = 4

// Intervals on which workers and managers both rely.
const (
	// HeartbeatInterval is the time between a worker's heartbeats.
	HeartbeatInterval = 2 * time.Second
	// LateReplyDelay is the time from which the reply to a heartbeat is late, and a sign of an overload.
	LateReplyDelay = time.Second
	// ReplicaInterval is the least time between two versions of a concentrator's replica of the directory.
	ReplicaInterval = 50 * time.Millisecond
	// LeaseDuration is how long after sending a heartbeat a worker may rely on its replies.
	LeaseDuration = 6 * time.Second
	// HeartbeatTimeout is the time without a heartbeat after which a manager reports a worker as unresponsive.
	HeartbeatTimeout = 10 * time.Second
)
