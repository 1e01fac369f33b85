package docker

import "time"

const (
	// requestTimeout bounds each request to the engine other than a pull, a start and the wait for an exit.
	requestTimeout = 2 * time.Minute
	// startTimeout is how long Start waits for the engine.
	startTimeout = 2 * time.Minute
	// slowRequestTimeout is how long a request for one container may delay the work for the others.
	slowRequestTimeout = 5 * time.Second
	// volumeRetentionPeriod is the longest time for which an exited container stays to keep its volumes in use.
	volumeRetentionPeriod = 5 * time.Minute
	// The image volume of a task that ran for less than shortRunDuration is kept only while its slot has left fewer than
	// maxRestartLoopVolumes.
	shortRunDuration      = 10 * time.Minute
	maxRestartLoopVolumes = 3
	// runtimeCheckInterval is the time between checks of the engine's runtime, and runtimeCheckTimeout bounds each.
	runtimeCheckInterval = 10 * time.Second
	runtimeCheckTimeout  = 10 * time.Second
	// retryInterval is the time between requests to an engine that is unavailable.
	retryInterval = 250 * time.Millisecond
	// defaultEngineTimeout is that of Config.EngineTimeout.
	defaultEngineTimeout = 30 * time.Second
	// pingInterval is the time between checks of the engine.
	pingInterval = time.Second
	// gateTimeout is how long after a container's start its gate must have been released.
	gateTimeout = 30 * time.Second
	// A disk with less than these counts as full.
	minFreeDiskBytes = 16 << 20
	minFreeInodes    = 256
	// closeTimeout is how long Close waits for the removals in progress.
	closeTimeout = 5 * time.Second
	// defaultPullTimeout is that of Config.PullTimeout.
	defaultPullTimeout = 5 * time.Minute
	// queuedPullTimeoutFactor multiplies it for a pull that waits in the engine's queue while no other pull progresses.
	queuedPullTimeoutFactor = 12
	// defaultMaxDiskPercent is that of Config.MaxDiskPercent.
	defaultMaxDiskPercent = 85
	// minUnusedImageAge keeps an image from its inspection for a task until that task's container holds it.
	minUnusedImageAge = 10 * time.Minute
	// layerCheckTimeout bounds the download of all layers that checkLayerAccess verifies for one image, and an image's export.
	layerCheckTimeout = 30 * time.Minute
	// maxLayerBytes bounds what the agent decompresses to verify one layer.
	maxLayerBytes = 64 << 30
	// maxHostnameBytes is HOST_NAME_MAX of Linux.
	maxHostnameBytes = 64
	// maxConcurrentRequests bounds the containers that are being created, and likewise those being removed.
	maxConcurrentRequests = 8
	// maxConcurrentSamples bounds the requests of one ReadUsage. Engine 20.10 responds to all of them once a second.
	maxConcurrentSamples = 256
	// maxProbeOutputBytes is how much of a failed health check's output the task's status holds.
	maxProbeOutputBytes = 128
	// maxExecErrorBytes is how much of it is searched for the reason why its command did not start.
	maxExecErrorBytes = 1 << 10

	// outputRetryPeriod is how long the removal of a container waits for an engine that cannot read its output.
	outputRetryPeriod = 2 * time.Minute
	// maxMessageBytes is the length at which the engine splits a line of output.
	maxMessageBytes = 16 << 10
	// maxOpenLineBytes bounds the parts of a line that wait in memory for its end.
	maxOpenLineBytes = 1 << 20
	// streamSkew bounds how much later than a message of stdout an earlier one of stderr is stored, and the reverse.
	streamSkew = time.Second
	// The engine keeps at least four whole files of each container's output. It adds less to each line than a timestamp,
	// so they hold about as many lines as a reader can get.
	engineLogFileSize  = "9m"
	engineLogFileCount = "5"
)
