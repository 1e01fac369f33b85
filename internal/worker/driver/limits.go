package driver

import "time"

const (
	// A secrets directory with less than these counts as full.
	minFreeSecretBytes  = 32 << 10
	minFreeSecretInodes = 8

	defaultStopGracePeriod = 10 * time.Second
	// DefaultStopDelay lets clients that refresh their endpoints every second move away from a task before its stop signal.
	DefaultStopDelay = 2 * time.Second

	// The defaults of a health check are Docker's.
	defaultProbeInterval = 30 * time.Second
	defaultProbeTimeout  = 30 * time.Second
	defaultProbeRetries  = 3
	// Until a task is healthy, extra probes run at an interval that doubles between these two. Their failures do not count.
	minStartupProbeInterval = 50 * time.Millisecond
	maxStartupProbeInterval = time.Second
)
