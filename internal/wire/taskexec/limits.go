package taskexec

import "time"

const (
	// windowBytes bounds the unacknowledged data in each direction. It covers a key's rate at a round trip of 240 ms.
	windowBytes = 2 << 20
	// acknowledgementBytes is how much a reader consumes before it acknowledges.
	acknowledgementBytes = 64 << 10
	// maxDataBytes bounds the data of one chunk, and of one message in the TLS connection.
	maxDataBytes = 32 << 10
	// MaxRequestBytes bounds a request, with its arguments and environment, and every other message in the TLS connection.
	MaxRequestBytes = 256 << 10
	// MinChunkCost is the number of bytes that a rate limit counts for a smaller chunk.
	MinChunkCost = 512
	// overheadCostFactor is the cost of each byte of a chunk that is no data, such as a renewal.
	overheadCostFactor = 32

	// OpeningTimeout is how long a manager waits for the worker's stream.
	OpeningTimeout = 5 * time.Second
	// requestTimeout is how long a worker waits for the request, which follows the commit of the grant.
	requestTimeout = 15 * time.Second
	// checkInterval is the time between a worker's checks that a session is still authorized.
	checkInterval = 500 * time.Millisecond
	// usedGrantRetention is how long after its expiry a worker still records that a grant has been used.
	usedGrantRetention = time.Minute
	// refusalTimeout is how long a worker waits for the operator to read an error.
	refusalTimeout = 5 * time.Second
)
