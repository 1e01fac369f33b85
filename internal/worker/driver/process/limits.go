package process

import "time"

const (
	// killTimeout bounds the wait for tasks that StopAll has sent SIGKILL.
	killTimeout = 5 * time.Second

	// maxSharedPortAttempts is how many connections one probe opens to reach its task on a port with other listeners.
	maxSharedPortAttempts = 32
	// acceptPollInterval is the time between two checks of whether such a connection has been accepted.
	acceptPollInterval = 10 * time.Millisecond
	// acceptTimeout ends those polls, and the probe tries another connection.
	acceptTimeout = time.Second

	// diskCheckInterval is the time between two checks of the disk.
	diskCheckInterval = 2 * time.Second
	// optionalWriteTimeout is how long a write whose loss is safe may delay a report or a stop.
	optionalWriteTimeout = time.Second
	// blockedWriteTimeout is the duration of a write after which the disk counts as blocked.
	blockedWriteTimeout = 10 * time.Second
	// A disk with less than these counts as full.
	minFreeDiskBytes = 32 << 10
	minFreeInodes    = 8

	// trimInterval is the time between two trims of a log that no supervisor writes.
	trimInterval = 250 * time.Millisecond

	// maxObsoleteRecords is how many records the ledger may hold, beyond four per task, before it is compacted.
	maxObsoleteRecords = 1024
)
