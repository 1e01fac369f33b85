package overlay

import "time"

const (
	// TunnelPort is the UDP port of VXLAN between workers. It differs from Swarm's, so that both can share a machine.
	TunnelPort = 7404
	// resolverPort is the port on the gateway address to which the tasks' DNS queries are translated.
	resolverPort = 7405
	// MTU leaves room for the 50 bytes of VXLAN on links with an MTU of 1,450 or more.
	MTU = 1400

	// resyncInterval is the time after which the kernel's state is written again, in case something else has changed it,
	// and after which the host names of workers are resolved again.
	resyncInterval = 30 * time.Second
	// retryInterval replaces resyncInterval after a failure.
	retryInterval = time.Second
	// syncTimeout bounds one update of the kernel's state.
	syncTimeout = time.Minute
	// maxDumpAttempts bounds the repetitions of a netlink dump.
	maxDumpAttempts = 10
	// maxConcurrentLookups bounds the host names that are being resolved.
	maxConcurrentLookups = 16
	// maxRequestedNames bounds the names that a worker follows on large networks.
	maxRequestedNames = 1024
)
