package cluster

import "time"

const (
	// defaultWaitTimeout bounds a backup, a restore and a manager replacement.
	defaultWaitTimeout = 30 * time.Minute
	// maxTokenBytes is the largest join token file.
	maxTokenBytes = 16 << 20
	// monitoringTimeout bounds the reading of a request to the metrics address, and an idle connection to it.
	monitoringTimeout = 30 * time.Second
)
