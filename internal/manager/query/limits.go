package query

import "time"

const (
	// A read that waits for a change pauses between evaluations for changeCheckFactor times what the last one took, and
	// for minChangeCheckInterval times the number of such reads.
	changeCheckFactor      = 20
	minChangeCheckInterval = 500 * time.Microsecond

	// maxConcurrentQueries leaves processors to consensus while large pages are built.
	maxConcurrentQueries = 2

	// backupChunkBytes is the size of one BackupReply.
	backupChunkBytes = 1 << 20
	// backupDuration is how long the file of a backup outlives the last request for it.
	backupDuration = time.Minute
)
