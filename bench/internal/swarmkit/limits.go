package swarmkit

import "time"

const (
	managerCount     = 3
	agentsPerProcess = 250
	// joinConcurrency is the number of agents of one process that request a certificate at once.
	joinConcurrency = 8
	// listInterval is the time between two list requests, which load the leader.
	listInterval = time.Second
	// The cluster has settled when the managers use at most settledCPUCores more than before the setup phase,
	// for cpuSampleDuration.
	settledCPUCores   = 0.5
	cpuSampleDuration = 2 * time.Second
	// diagnosticTimeout and maxLoggedServices bound the log of the services that are behind at the timeout.
	diagnosticTimeout = 10 * time.Second
	maxLoggedServices = 5
)
