package statestore

import "time"

const (
	// A superseded state stays available to pinned reads for maxRetention. Each later task change keeps a replaced
	// record alive, which every collection marks. So that time is minRetention after maxRetainedTaskChanges of them.
	minRetention           = 500 * time.Millisecond
	maxRetention           = 2 * time.Second
	maxRetainedTaskChanges = 8192
	// maxRecentStates bounds those states while the manager catches up faster than real time.
	maxRecentStates = 2048
)
