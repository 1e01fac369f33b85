package executebench

// The behavior of the simulated cluster, after that of a real one on the reference network.
const (
	startTimeMs = 1_800_000_000_000
	// sessionLifetimeMs limits the length of a trace.
	sessionLifetimeMs = 1_800_000
	// leaderRegion is the index of the region in which every block is proposed.
	leaderRegion = 1
	// commitDelayMs is the time from a proposal to its commit, and receiptDelayMs to its client's acknowledgment.
	commitDelayMs  = 45
	receiptDelayMs = 80
	// A manager reports status updates every statusReportIntervalMs, and otherwise its clock every clockReportIntervalMs.
	statusReportIntervalMs = 10
	clockReportIntervalMs  = 250
	maxReportStatusUpdates = 4096
	maxReportFields        = 1 << 15

	// The setup has a block every setupIntervalMs, with setupCommandCount commands or with one command of
	// enrollmentOperationCount operations.
	setupIntervalMs          = 40
	setupCommandCount        = 256
	enrollmentOperationCount = 500
)
