package tasklog

import "time"

const (
	// ReadTimeout is how long a Source may take before it returns ErrPending, and how long a worker begins further reads
	// for one request. Twice this must stay below the time for which a client waits for a relay.
	ReadTimeout = time.Second
	// UsageTimeout is how long a worker waits for samples of resource use. It too must stay below that time.
	UsageTimeout = 2 * time.Second
	// MaxCursors is the largest number of tasks in one request.
	MaxCursors = 64
	// MaxReplyDataBytes is the most output in one reply. The cursors of the request share it equally.
	MaxReplyDataBytes = 256 << 10
	// maxRequestBytes is the largest encoded request.
	maxRequestBytes = 64 << 10

	// MaxBacklogBytes is the most output of one task that a reader takes in one go. It exceeds what a worker retains.
	MaxBacklogBytes = 16 << 20
	// minTailWindowBytes is how far from the end the search for the last lines begins.
	minTailWindowBytes = 16 << 10
	// maxLineBytes is the length at which a line is split.
	maxLineBytes = 64 << 10
)
