package virtual

import "time"

// The costs of processing, which approximate a quiet machine.
const (
	// hopCost covers the encoding, TLS and verification of one message.
	hopCost = 300 * time.Microsecond
	// deliveryCost covers building and verifying a receipt or an assignment update.
	deliveryCost                        = 700 * time.Microsecond
	executionCost, executionCostPerByte = 300 * time.Microsecond, 3 * time.Nanosecond
	// verificationCostPerByte is added for a command that the manager has not seen.
	verificationCostPerByte      = 3 * time.Nanosecond
	executionCostPerStatusUpdate = 700 * time.Nanosecond
	// A sync takes from minSyncCost to twice that.
	minSyncCost, syncCostPerByte = 400 * time.Microsecond, 2 * time.Nanosecond
	transferCostPerByte          = time.Nanosecond
)

const (
	// WarmUp is the time before the measured commands, in which the faulty manager is already active. The managers
	// have certified the true round trips before faultStart.
	WarmUp = 20 * time.Second
	// warmUpRate is the number of commands per second during WarmUp.
	warmUpRate = 8
	faultStart = time.Second
	// drainTimeout is the time after the last command in which all must commit.
	drainTimeout = 2 * time.Second
	pingInterval = 100 * time.Millisecond
	// reportInterval is the time between the reports that certify round trips.
	reportInterval = 250 * time.Millisecond
	// minRetransmissionDelay is what a loss costs beyond one round trip.
	minRetransmissionDelay = 5 * time.Millisecond

	// operatorCount operators send commands with Zipf-distributed frequencies. The colluding client follows them.
	operatorCount = 32
	// An operator with at least one in busyOperatorDivisor commands has a percentile of its own.
	busyOperatorDivisor = 12
	// allRegionsPercent of the commands affect workers in all regions, and the others in one.
	allRegionsPercent = 30
	// maxCommandCount bounds the memory of a run.
	maxCommandCount = 10_000_000
	maxPrintedTerms = 12
)
