package tasklog

const (
	// MaxCursors is the largest number of tasks in one request.
	MaxCursors = 64
	// MaxReplyDataBytes is the most output in one reply. The cursors of the request share it equally.
	MaxReplyDataBytes = 256 << 10
	// maxRequestBytes is the largest encoded request.
	maxRequestBytes = 64 << 10
)
