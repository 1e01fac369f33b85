package process

import "time"

const (
	// killTimeout bounds the wait for tasks that StopAll has sent SIGKILL.
	killTimeout = 5 * time.Second

	// maxLogBytes is how much of a task's newest output is retained.
	maxLogBytes = 8 << 20
	// maxRetiredLogs is how many logs of removed tasks are retained.
	maxRetiredLogs = 32
	// A log is trimmed at the idle interval, and at the busy interval while it has older output to discard.
	idleTrimInterval = 500 * time.Millisecond
	busyTrimInterval = 20 * time.Millisecond

	// maxObsoleteRecords is how many records the ledger may hold, beyond four per task, before it is compacted.
	maxObsoleteRecords = 1024
)
