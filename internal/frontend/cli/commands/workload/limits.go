package workload

import "time"

const (
	// defaultPastTaskCount is the number of past tasks that `ps` shows for each name.
	defaultPastTaskCount = 20
	// pastTaskTimeout is how long `ps` waits for the past tasks once it has the current ones.
	pastTaskTimeout = 2 * time.Second
	// reportPollInterval is how often `restore finish` checks whether the workers have reported their copies.
	reportPollInterval = 100 * time.Millisecond
	// reshareTimeout bounds `secret reshare`, which sends a command for every 64 versions.
	reshareTimeout = 10 * time.Minute
	// maxConcurrentListReads is the number of names whose tasks `ps` reads at once.
	maxConcurrentListReads = 8
)
