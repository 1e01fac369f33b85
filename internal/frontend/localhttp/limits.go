package localhttp

import "time"

const (
	// minTokenLength and maxTokenLength bound a token from a file. A generated one has 26 characters and 128 bits.
	minTokenLength = 16
	maxTokenLength = 256
	// maxHeaderBytes is the largest request header.
	maxHeaderBytes = 64 << 10
	// readTimeout bounds the arrival of a whole request, and the idle time of a connection.
	readTimeout = 30 * time.Second
	// shutdownTimeout is how long running requests may take after the server is told to stop.
	shutdownTimeout = 5 * time.Second
)
