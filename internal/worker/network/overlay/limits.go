package overlay

import "time"

const (
	// VXLANPort differs from Swarm's, so that both can share a machine.
	VXLANPort = 7404
	// FirstWireGuardPort is the UDP port of the first worker of a machine. Each further one takes the next.
	FirstWireGuardPort = 7406
	maxMachineWorkers  = 256

	// checkInterval is the time between checks of the router, and between probes.
	checkInterval = 400 * time.Millisecond
	// hostCheckInterval is the time between checks of the host, which run iptables.
	hostCheckInterval = 700 * time.Millisecond
	// updateTimeout bounds one update of the kernel's state.
	updateTimeout = time.Minute
	// refreshTimeout bounds the wait of a new task for current copies of its networks. It allows for four polls.
	refreshTimeout = 2500 * time.Millisecond
	// carrierTimeout bounds the wait for a new interface of a task, which is checked every carrierPollInterval.
	carrierTimeout      = 5 * time.Second
	carrierPollInterval = time.Millisecond
	// flushTimeout bounds the wait for the unsent data of exited tasks before the router is removed, which is checked every
	// flushPollInterval.
	flushTimeout      = 5 * time.Second
	flushPollInterval = 20 * time.Millisecond
	// problemDelay is how long a fault must resist repair before the worker reports it.
	problemDelay = 3 * time.Second

	// maxMissedProbes probes without a response make a peer unreachable, at most 1.6 s after its failure.
	maxMissedProbes = 3
	// isolationProbes without a response outlast the 10 s after which the cluster marks a failed worker as down.
	isolationProbes = int(13 * time.Second / checkInterval)
	// maxIdleProbedPeers is the number of peers with endpoints above which only those with recent connections are
	// probed.
	maxIdleProbedPeers = 64
	// samplePeerCount is the number of peers that are probed in any case, so that a worker notices its own isolation.
	samplePeerCount = 3
	// probeBufferBytes holds the responses of several thousand peers.
	probeBufferBytes = 8 << 20

	// maxQueriedSenders is the number of peers above which a worker does not ask them before it stops a task, which it does every
	// senderQueryInterval.
	maxQueriedSenders   = 64
	senderQueryInterval = 200 * time.Millisecond
	// confirmationMargin is the time from the last sender's confirmation to the stop signal. It is the TTL of a DNS response.
	confirmationMargin = time.Second
	// formerEndpointLifetime is the TTL of a DNS response, and the time for a client's first retransmissions.
	formerEndpointLifetime = 4 * time.Second
	// maxViewDelay is how late a worker with a lease can learn of a change: the longest delay of a heartbeat's reply, and two polls.
	maxViewDelay = 5 * time.Second

	// heldRoutesCheckInterval is the time between the checks of the routes on demand that no endpoint has.
	heldRoutesCheckInterval = 5 * time.Second
	// unansweredSenderTimeout bounds the wait for the route of a worker that has introduced itself.
	unansweredSenderTimeout = 2 * time.Second

	// announcementInterval is the time between the announcements of one task's datagrams to another. It bounds the effect of a
	// lost first one. The receiver keeps each for announcementLifetime, so that the loss of later ones has none.
	announcementInterval = 250 * time.Millisecond
	announcementLifetime = 10 * time.Minute
	// maxAnnouncements bounds the pairs of tasks in each direction. It is above conntrack's default limit for their flows.
	maxAnnouncements = 1 << 20

	// transportSwitchDelay lets a peer learn of a new transport before it gets packets on it, and transportOverlap
	// lets it stop using the old one.
	transportSwitchDelay = 3 * time.Second
	transportOverlap     = 10 * time.Second
	// tunnelAcknowledgementDelay follows a change of the tunnel. By then, the worker sends on the new one.
	tunnelAcknowledgementDelay = 2 * transportSwitchDelay

	// A worker's host name is resolved once. While that worker is unreachable, it is resolved again after a delay that
	// doubles from minLookupInterval to maxLookupInterval.
	minLookupInterval = 2 * time.Second
	maxLookupInterval = 2 * time.Minute
	// minSuspectLookupInterval applies to a name that has an address. Most unreachable workers have not moved.
	minSuspectLookupInterval = 30 * time.Second
	// vxlanLookupInterval applies to all peers on VXLAN, whose packets are accepted by their source address.
	vxlanLookupInterval  = time.Hour
	maxConcurrentLookups = 16

	// listenerHoldTime is how long a port stays with a process of the machine that has stopped listening, so that no
	// task gets its connections during a restart.
	listenerHoldTime = 30 * time.Second
	// firstEphemeralPort is the start of the default of net.ipv4.ip_local_port_range.
	firstEphemeralPort = 32768
	// maxRequestedNames bounds the names that a worker follows on large networks.
	maxRequestedNames = 1024
	// reservedRequestCount of them are available to pending and nonexistent names, however many existing ones there are.
	reservedRequestCount = 256
	// unusedTaskNameTimeout ends the request for a task or a virtual address that its network lacks.
	unusedTaskNameTimeout = time.Minute
	// spareRequestCount is the number of further names that tasks can request between two polls.
	spareRequestCount = 256
	// maxAddressRequests bounds the requests for unknown destinations that one check adds.
	maxAddressRequests = 64
	// maxConcurrentRepairs bounds the tasks whose interface is being replaced.
	maxConcurrentRepairs = 16

	// These bound the entries that a VXLAN device learns from other hosts while the host's table is missing.
	maxForwardingEntries = 1 << 16
	learnedEntrySeconds  = 10

	defaultLinkMTU = 1500
	maxLinkMTU     = 9000
)
