package dashboard

import "time"

const (
	// heartbeatInterval is the longest time between two messages of a stream.
	heartbeatInterval = time.Second
	// writeTimeout ends the stream of a browser that does not read.
	writeTimeout = 10 * time.Second
	// minMessageInterval lets the results that arrive together share a message.
	minMessageInterval = 10 * time.Millisecond
	// staleAge is the age of the newest verified response from which a stream reports that there is no quorum.
	// It outlasts statusInterval and the client's timeout, whose error is more precise.
	staleAge = 7 * time.Second

	// statusInterval is the pause between reads of the totals, and between requests for the managers' claims.
	statusInterval = time.Second
	// After a changed result, a watch pauses for readPauseFactor times the duration of a read, within these bounds.
	minReadPause    = 500 * time.Millisecond
	maxReadPause    = 10 * time.Second
	readPauseFactor = 10
	// watchRetention is how long a watch outlives its last stream, so that a search or a reload needs no new read.
	watchRetention = 5 * time.Second
	// maxWatches is well below the number of requests that a manager accepts from one client.
	maxWatches = 96

	// convergenceGraceMs is how long after its last change a service may lack replicas without a known cause, before
	// that counts as a problem.
	convergenceGraceMs = 10_000

	// listPageSize is the number of rows of a table that fills a view, and panelPageSize that of one beside others.
	listPageSize  = 50
	panelPageSize = 10
	// maxOverviewServices is the number of settled services that the overview lists. The other views share its watch.
	maxOverviewServices = 200
	// maxPastTasks is the number of past tasks that are read of one service or worker.
	maxPastTasks = 1000
	// maxLogRows is the number of a task's newest lines on a page, and maxLogRowBytes the length at which one is cut.
	maxLogRows     = 200
	maxLogRowBytes = 4096
	// observerRetryInterval is the pause after a failed request for statistics or logs.
	observerRetryInterval = 5 * time.Second
	// maxWarningNames is the number of services or workers that a warning names.
	maxWarningNames = 3
	// maxParameterBytes bounds each parameter of a view but the name, which for the volume of a host path may have maxNameBytes.
	maxParameterBytes = 256
	maxNameBytes      = 4608
)
