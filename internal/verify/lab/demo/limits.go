package demo

import "time"

const (
	// DefaultAttackDuration keeps the whole demonstration under a minute.
	DefaultAttackDuration = 1500 * time.Millisecond
	// stepTimeout bounds the start, each attack and the replacement.
	stepTimeout = time.Minute
	// maxAttackAttempts bounds the runs of an attack whose faulty manager is deposed before it acts.
	maxAttackAttempts = 5
	// commandInterval is the pause between two commands, and between two polls.
	commandInterval = 20 * time.Millisecond

	faultyIndex    = 2
	workerCount    = 4
	stableReplicas = 8
	// maxScaledReplicas is the most replicas that the operator's commands request.
	maxScaledReplicas = 7
	// maxClockError is how far cluster time may be from the real time. SkewClock is off by a year.
	maxClockError = time.Minute
)
