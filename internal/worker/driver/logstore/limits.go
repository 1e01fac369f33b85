package logstore

import "github.com/quorate/quorate/internal/worker/driver/logstore/logfile"

const (
	// MaxLogBytes is how much of a task's newest output is retained.
	MaxLogBytes = logfile.MaxBytes
	// maxTimestampedBytes bounds that output together with its timestamps. It matters for lines below 11 bytes.
	maxTimestampedBytes = 32 << 20
	// MaxRetiredLogs is how many small logs of removed tasks are retained, and maxRetiredBytes bounds larger ones.
	MaxRetiredLogs  = 256
	maxRetiredBytes = 256 << 20
)
