package logstore

import (
	"time"

	"github.com/quorate/quorate/internal/worker/driver/logstore/logfile"
)

const (
	// MaxLogBytes is how much of a task's newest output is retained.
	MaxLogBytes = logfile.MaxBytes
	// maxTimestampedBytes bounds that output together with its timestamps. It matters for lines below 11 bytes.
	maxTimestampedBytes = 32 << 20
	// MaxRetiredLogs is how many logs of removed tasks are retained, and maxRetiredBytes bounds their output.
	MaxRetiredLogs  = 1024
	maxRetiredBytes = 256 << 20
	// maxProtectedAge is the time after which such a log goes before all newer ones, whichever service has the most.
	maxProtectedAge = 24 * time.Hour
)
