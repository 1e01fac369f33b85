package gateway

import "time"

const (
	// DefaultTimeout bounds each read, and the wait for each receipt.
	DefaultTimeout = 30 * time.Second
	// jobEvaluationInterval is the longest time between evaluations of a job, whose state also depends on the time.
	jobEvaluationInterval = time.Second
	// maxBodyBytes is the largest request body. The largest service spec has 128 KiB when encoded.
	maxBodyBytes = 1 << 20
	// maxConcurrentReads bounds the memory of results. Further reads wait for a turn.
	maxConcurrentReads = 32
	// maxConcurrentWatches is the same for reads that wait for a change.
	maxConcurrentWatches = 96
	// maxUnknownCommands is how many commands that were reported as unknown are remembered.
	maxUnknownCommands = 8192
)
