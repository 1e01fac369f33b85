package devcluster

import "time"

const (
	// DefaultWorkers is the worker count of a new cluster.
	DefaultWorkers = 4
	// MaxWorkers bounds the worker count, since each worker is a process.
	MaxWorkers = 256

	// The nominal capacity of each worker.
	workerCPUMillis = 16_000
	workerMemoryMiB = 32 << 10

	// startTimeout bounds the time from the start of the managers until the cluster is ready.
	startTimeout = 60 * time.Second
	// stopTimeout is how long a process may take to exit after SIGTERM. It exceeds the default grace period of tasks.
	stopTimeout  = 20 * time.Second
	pollInterval = 25 * time.Millisecond
	// lockTimeout outlasts the shared lock with which another process probes whether a cluster runs.
	lockTimeout = 500 * time.Millisecond
)
