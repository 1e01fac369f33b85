package logstore

const (
	// MaxLogBytes is how much of a task's newest output is retained.
	MaxLogBytes = 8 << 20
	// MaxRetiredLogs is how many logs of removed tasks are retained.
	MaxRetiredLogs = 32
)
