package manager

import "time"

const (
	// Gossip beyond these rates, for each peer, is dropped before any signature is verified.
	peerReportsPerSecond  = 100
	peerCommandsPerSecond = 4096

	// maxAdmissionBatchBytes is the size from which the commands of a message are verified before more are decoded.
	maxAdmissionBatchBytes = 256 << 10

	// maxOperatorStreams bounds the open streams of one operator or join token.
	maxOperatorStreams = 1024
	// maxClientRequests bounds the outstanding requests of one client stream, commands aside.
	maxClientRequests = 256
	// maxKeyRequestBytes bounds the outstanding requests of all streams of one key. Each is charged its size and
	// requestOverheadBytes, for its goroutine.
	maxKeyRequestBytes   = 64 << 20
	requestOverheadBytes = 8 << 10

	// A client stream is read no faster than this many commands and requests a second.
	clientItemsPerSecond = 20000

	// The scans for unresponsive workers are at least scanPausePerWorker apart for each worker, up to maxScanPause.
	scanPausePerWorker = 40 * time.Microsecond
	maxScanPause       = 700 * time.Millisecond
	// maxCommitStall is how long cluster time may stand still before the manager stops evaluating heartbeats. Without
	// commits, a worker can lack a lease through no fault of its own.
	maxCommitStall = 2 * time.Second

	// minBatchSignatures is the number of signatures from which batch verification is faster than single verification.
	minBatchSignatures = 3
	// parallelThreshold is the number of signatures from which they are spread over all processors.
	parallelThreshold = 32

	// snapshotWritePause follows each write of a snapshot, which is about 1 ms of encoding.
	snapshotWritePause = time.Millisecond
)
