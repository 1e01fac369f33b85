package packetnet

import "time"

const (
	// MTU is the size of the largest IP packet.
	MTU = 1500
	// bottleneckQueueBytes is the tail-drop queue in front of each direction of a host's limited link. It holds 1,000
	// full packets, as a Linux interface does by default.
	bottleneckQueueBytes = 1000 * MTU
	// deviceQueuePackets is how many packets may wait for the forwarder to read them.
	deviceQueuePackets = 1 << 14
	// maxHosts fits the last two bytes of an address.
	maxHosts = 1<<16 - 2
	// flowSlotCount is the size of the hash table that keeps each flow's packets in order.
	flowSlotCount = 1 << 16
	// forwarderNiceness lets the forwarder's threads preempt the processes that they serve, as interrupts would.
	forwarderNiceness = -20
	// Lateness is counted in latenessBucketCount buckets of latenessResolution. The last has no upper bound.
	latenessResolution  = 10 * time.Microsecond
	latenessBucketCount = 10_000
)
