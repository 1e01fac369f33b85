// Package dispatcher is the side of a manager that faces the workers. It only reads committed states, and changes none.
//
// A worker's stream has its own connection (stream.go), or is one of many on the trunk of a concentrator
// (concentrators.go). Either way it is admitted (admission.go), and a session handles its requests (session.go).
// Heartbeats and task status updates go to the witness. A heartbeat reply renews the worker's lease (lease.go). After a commit, the changed workers
// are queued (push.go, bulk_push.go), and each gets an assignment update (update.go) with this manager's shares of its
// new secrets (shares.go), as fast as package pacer allows. Requests for the directory of service networks
// (directory.go) and clients' requests for task logs (relay.go) use the same stream. resources.go bounds each key's share.
package dispatcher

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/manager/freshness"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Config holds all that a Dispatcher uses of the rest of the manager.
type Config struct {
	// GetStatus returns the replica's current epoch, keys and readiness.
	GetStatus func() replica.Status
	// States is the source of all assignments, shares and directory updates.
	States *statestore.Store
	// Freshness decides whether those states are recent enough for a lease, a read or a share.
	Freshness *freshness.Monitor
	// Witness receives the workers' heartbeats and task status updates. ReportSignal is notified after the latter.
	Witness      *witness.Witness
	ReportSignal wait.Signal
	// Now is the wall clock that heartbeat replies carry.
	Now     func() time.Time
	Metrics Metrics
	// Throttling is optional.
	Throttling *fairshare.Monitor
	// Concentrators, if there are any, may open trunks, and workers are referred to them.
	Concentrators []Concentrator
	// InterceptStream, if set, is called for each stream on a trunk.
	InterceptStream func(*trunk.Stream) trunk.Interceptor
}

// Metrics holds the counters that a Dispatcher increments.
type Metrics struct {
	PushedAssignments, SkippedAssignments, AssignmentReads, AssignmentBytes prometheus.Counter
	Heartbeats, DuplicateAgents, DirectoryBytes, QueuedDirectoryRequests    prometheus.Counter
}

// Dispatcher serves the streams of all workers.
type Dispatcher struct {
	config    Config
	workers   *workerRegistry
	resources resources
	trunks    *trunkRegistry
	// directStreamCount is the number of accepted streams that have their own connection.
	directStreamCount atomic.Int64

	// pushSignal wakes the loop that pushes to changedWorkers, and bulkSignal the one that pushes to bulkWorkers.
	changedWorkers, bulkWorkers workerSet
	pushSignal, bulkSignal      wait.Signal
	pacer                       *pacer.Pacer
	// directoryPolls holds each worker with an unread directory request once.
	directoryPolls   chan directoryPoll
	replicaSnapshots replicaSnapshots

	// earlyReads wait for the next read wait, and queuedReads for the pacer.
	earlyReads, queuedReads readQueue

	// outdatedAgents has the keys whose last stream checkAgentRelease has ended.
	outdatedAgents sync.Map

	// lastProbeID is that of the newest probe of ConfirmTasks.
	lastProbeID atomic.Uint64

	execRelays *execRelays
	swarmViews *swarmViews
	logReaders logReaders
	// revocationNotice is the result of the last PushRevocations.
	revocationNotice *workerpb.HeartbeatReply
}

// New returns a Dispatcher without streams.
func New(config Config) *Dispatcher {
	workers := newWorkerRegistry()
	return &Dispatcher{
		config:         config,
		workers:        workers,
		trunks:         newTrunkRegistry(len(config.Concentrators)),
		directoryPolls: make(chan directoryPoll, maxDirectoryPolls),
		earlyReads:     readQueue{signal: wait.NewSignal()},
		queuedReads:    readQueue{signal: wait.NewSignal()},
		pushSignal:     wait.NewSignal(),
		bulkSignal:     wait.NewSignal(),
		pacer:          pacer.New(workers.count),
		resources:      newResources(config.Throttling),
		swarmViews:     newSwarmViews(config.Throttling),
		execRelays:     newExecRelays(config.Throttling),
		logReaders:     logReaders{grants: map[certificate.PublicKey]*api.LogGrant{}},
	}
}

// Run pushes assignment updates and responds to directory requests until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { d.runPushLoop(ctx) })
	loops.Go(func() { d.runReadWaitLoop(ctx) })
	loops.Go(func() { d.runReadResponseLoop(ctx) })
	loops.Go(func() { d.runBulkPushLoop(ctx) })
	loops.Go(func() { d.runDirectoryBuilders(ctx) })
	loops.Wait()
}

// PushQueued starts the pushes to the workers of the preceding calls of QueueChangedWorkers. It does not block.
func (d *Dispatcher) PushQueued() { d.pushSignal.Notify() }

// PushToAllWorkers starts a push to every worker of installed, the state of a snapshot. It does not block.
func (d *Dispatcher) PushToAllWorkers(installed *state.State) {
	for index := range installed.Fleet().ListWorkers() {
		d.changedWorkers.add(index)
	}
	d.PushQueued()
}

// CloseInvalidStreams ends the streams of removed workers, and those of an epoch before the current one of trust.
func (d *Dispatcher) CloseInvalidStreams(trust *certificate.Trust) {
	d.trunks.closeBefore(trust.Current().Epoch())
	for _, worker := range d.workers.list() {
		if index, err := d.findWorker(worker.stream.PeerKey()); err != nil || index != worker.index {
			worker.stream.Close()
		} else if worker.epoch < trust.Current().Epoch() {
			worker.endEpoch(trust)
		}
	}
}

// CountWorkers returns the number of workers with an open stream.
func (d *Dispatcher) CountWorkers() int { return d.workers.count() }

// GetWindowBytes returns how many bytes of assignment updates may be in flight.
func (d *Dispatcher) GetWindowBytes() int { return d.pacer.GetWindowBytes() }
