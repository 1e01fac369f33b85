package supervisor

import "time"

const (
	// trimIntervalBytes is the output between two trims of a log.
	trimIntervalBytes = 256 << 10
	// readBufferBytes is the default capacity of a pipe.
	readBufferBytes = 64 << 10
	// drainTimeout bounds the wait for the end of the output after the main process has exited. Only a process that has
	// left the task's group can keep the pipe open that long.
	drainTimeout = time.Second
)
