package logstore

import "github.com/quorate/quorate/internal/worker/driver/logstore/logfile"

const (
	// MaxLogBytes is how much of a task's newest output is retained.
	MaxLogBytes = logfile.MaxBytes
	// MaxRetiredLogs is how many small logs of removed tasks are retained, and maxRetiredBytes bounds larger ones.
	MaxRetiredLogs  = 256
	maxRetiredBytes = 256 << 20
)
