package replay

import "time"

const (
	// enrolmentBatchSize is the number of workers or operators that one command enrols.
	enrolmentBatchSize = 250
	// maxEnrolmentCommands bounds those commands that await an outcome.
	maxEnrolmentCommands = 16
	// maxSetupRequests bounds the setup events that await an outcome.
	maxSetupRequests = 2048
	// retryInterval separates the attempts of a refused setup command, and the polls of the cluster.
	retryInterval = 20 * time.Millisecond
	// setupTimeout bounds the wait for the managers, for the workers, and for one setup command.
	setupTimeout = 5 * time.Minute
	// startDelay gives the other replay components time to learn the start of the run phase from their clock probes.
	startDelay = 3 * time.Second
	// outcomeTimeout is how long after the last event and fault a command may still get its receipt.
	outcomeTimeout = 30 * time.Second
	// readTimeout bounds one read.
	readTimeout = 15 * time.Second
	// stallTimeout is how long a cluster that has work left may show no progress before it counts as not converged.
	stallTimeout = time.Minute
	// downWorkerTimeout is how long an otherwise settled cluster waits for workers that are down.
	downWorkerTimeout = 15 * time.Second
	// settleTimeout bounds the wait for a cluster that keeps changing.
	settleTimeout = 20 * time.Minute
	// maxErrorBytes truncates the errors in the history.
	maxErrorBytes = 200
)
