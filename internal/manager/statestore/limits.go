package statestore

import "time"

const (
	// retentionDuration is how long every committed state stays available to pinned reads.
	retentionDuration = 2 * time.Second
	// maxRecentStates bounds those states while the manager catches up faster than real time.
	maxRecentStates = 2048
)
