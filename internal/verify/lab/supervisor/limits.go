package supervisor

import "time"

const (
	// agentsPerProcess keeps a fleet process well under 20,000 file descriptors.
	agentsPerProcess = 500

	// On a packet network each component has its own address, so the ports are fixed.
	managerPort = 7000
	clockPort   = 7100

	// startDelay lets every component learn the start of the run phase in advance.
	startDelay = 200 * time.Millisecond
	// statusTimeout is how long a manager may take to report its view.
	statusTimeout = 50 * time.Millisecond
	// faultTail is how long after the last event a fault that lasts until the end stays in force.
	faultTail = 2 * time.Second
	// recoveryTimeout is how long after the last fault an honest manager may take to become ready.
	recoveryTimeout = time.Minute
	// stopTimeout is the time between SIGTERM and SIGKILL. A fleet component stops its tasks meanwhile.
	stopTimeout = 45 * time.Second
	// maxQueuedConditions bounds the messages to a component that is paused.
	maxQueuedConditions = 4096
)
