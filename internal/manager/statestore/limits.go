package statestore

import "time"

const (
	// retentionDuration is how long every committed state stays available to pinned reads.
	retentionDuration = 2 * time.Second
	// maxRecentStates bounds those states while the manager catches up faster than real time.
	maxRecentStates = 2048
	// pinDuration is how long a state stays available after a request has named its height.
	pinDuration = 10 * time.Second
	// maxPinnedStates bounds the states that are held beyond retentionDuration.
	maxPinnedStates = 64
	// maxPinnedHistories is the same bound for the much smaller states that serve only events.
	maxPinnedHistories = 1024
)
