package app

import "time"

const (
	// defaultTimeout bounds one read, or the wait for one receipt.
	defaultTimeout = 30 * time.Second
	// readyTimeout is how long a command waits for three ready managers before it is refused.
	readyTimeout = 5 * time.Second
	// completionTimeout bounds the read behind a shell completion.
	completionTimeout = 2 * time.Second
	// maxProofBytes is the largest receipt or evidence file.
	maxProofBytes = 32 << 20
)
