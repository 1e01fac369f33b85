package freshness

import "time"

const (
	// freshnessInterval is the time between a manager's own read waits.
	freshnessInterval = 250 * time.Millisecond
	// MaxLeaseStaleness is how long after the start of its last successful read wait a manager confirms leases.
	MaxLeaseStaleness = 2 * time.Second
)
