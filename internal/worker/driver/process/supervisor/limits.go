package supervisor

import "time"

const (
	// trimIntervalBytes is the output between two trims of a log.
	trimIntervalBytes = 256 << 10
	// exitFileBytes is the space that is reserved for the exit file.
	exitFileBytes = 64
	// readBufferBytes is the default capacity of a pipe.
	readBufferBytes = 64 << 10
	// drainTimeout bounds the wait for the end of the output after the main process has exited. Only a process that has
	// survived killDescendants, or was passed the descriptor, can keep the pipe open that long.
	drainTimeout = time.Second
	// exitNoticeDelay exceeds drainTimeout, so that a task's log is normally complete when its exit is reported.
	exitNoticeDelay = 3 * time.Second
	// killTimeout bounds the wait for the task's remaining processes. One that has changed its user cannot be killed.
	killTimeout = 2 * time.Second
)
