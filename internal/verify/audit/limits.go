package main

import "time"

// Bounds that the documents promise.
const (
	// maxCommitGap is the bound of P5.
	maxCommitGap = 10 * time.Second
	// maxAssignmentDelay is how late a certified assignment update may take effect.
	maxAssignmentDelay = 8 * time.Second
	quorumSize         = 3
)

// Bounds of the audit's own choice.
const (
	// maxClockLead and maxClockLag bound cluster time against this machine's clock, which all managers share.
	maxClockLead = 100 * time.Millisecond
	maxClockLag  = maxCommitGap
	// recoveryTimeout ends a wait for the cluster. It exceeds maxCommitGap, so that a stall is in the record.
	recoveryTimeout     = 30 * time.Second
	defaultMaxRoundTrip = 30 * time.Millisecond
	// maxPrintedViolations caps the lines of one check.
	maxPrintedViolations = 5
)
