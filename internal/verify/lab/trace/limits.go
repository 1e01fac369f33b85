package trace

// Limits on a trace.
const (
	maxLineBytes   = 16 << 20
	maxWorkers     = 1_000_000
	maxEvents      = 50_000_000
	maxSecretBytes = 64 << 20
	// maxMilliseconds is one week. It bounds every time and duration.
	maxMilliseconds = 7 * 24 * 3600 * 1000
)
