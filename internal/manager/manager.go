// Package manager joins the replica and the state machine into one manager process.
//
// A command arrives on a client's stream (client_stream.go), is verified (admission.go) and waits in package pool. The
// replica calls back to build, validate and execute blocks (application.go, payload.go). A commit (commit.go) publishes
// the new state in package statestore, sends the receipts, and has package dispatcher push the changed assignments to
// the workers. What the workers send back reaches a block through packages witness and report. Package query serves
// reads, and packages archive and backfill store the event history.
package manager

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/manager/backfill"
	"github.com/quorate/quorate/internal/manager/dispatcher"
	"github.com/quorate/quorate/internal/manager/freshness"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/query"
	"github.com/quorate/quorate/internal/manager/report"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/manager/timestamp"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
)

// Config configures a Manager.
type Config struct {
	KeyDirectory  string
	DataDirectory string
	// Listener accepts peers, workers and clients. Run closes it.
	Listener net.Listener
	Network  transport.Network
	// Concentrators, if there are any, hold the connections of the workers.
	Concentrators []dispatcher.Concentrator
	Logger        *slog.Logger
	// GetWallTime is the host's clock. Default: time.Now.
	GetWallTime func() time.Time
	// Now is the time that the manager reports. Timeouts do not use it. Default: GetWallTime, corrected by slewedClock.
	Now func() time.Time
	// Metrics is optional.
	Metrics prometheus.Registerer
	Version string
	// OnCommit, if set, is called for each committed block, in order, also when the log is replayed.
	OnCommit func(Commit)
	// EditReport, if set, may change each report before it is signed. Only tests of a faulty manager set it.
	EditReport func(*statepb.Report)
	// InspectExecution, if set, is called after each execution of a block, as a part of it. Only tests that inject panics set it.
	InspectExecution func(block state.Block, after *state.State, effects *state.Effects)
	// InterceptStream, if set, is called for each worker's stream on a trunk. Only tests of a faulty manager set it.
	InterceptStream func(*trunk.Stream) trunk.Interceptor
}

// Commit describes a committed block to Config.OnCommit.
type Commit struct {
	Checkpoint   certificate.Checkpoint
	Effects      *state.Effects
	PayloadBytes int
	// The execution includes the validation of the payload.
	ExecutionStartedAt, ExecutionFinishedAt, CommittedAt time.Time
}

// Manager is one of the four managers of a cluster.
type Manager struct {
	config    Config
	clusterID certificate.Hash
	keys      *keystore.Store
	lock      *flock.Flock
	replica   *replica.Replica
	metrics   *metrics
	// throttling names the keys that exceed their shares.
	throttling *fairshare.Monitor
	resources  resources

	level2Replay   level2Replay
	raisePlanMutex sync.Mutex

	// The inputs of blocks: commands, and reports of what the workers say.
	pool                 *pool.Pool
	verifiers            verifierCache
	witness              *witness.Witness
	reporter             *report.Reporter
	reports              *report.Inbox
	reportPiggyback      *report.Piggyback
	statusUpdateDeferral report.Deferral
	screening            screeningSchedule
	getTimestampSigner   func() timestamp.Signer

	// The outputs of blocks.
	commits commitQueue
	// committedLargeBytes is the largeBytes of the last committed blockState.
	committedLargeBytes atomic.Int64
	states              *statestore.Store
	freshness           *freshness.Monitor
	archive             *archive.Archive
	backfiller          *backfill.Backfiller

	// The servers of those outputs.
	dispatcher *dispatcher.Dispatcher
	forwarder  *forwarder
	queries    *query.Server
	clients    *clientRegistry

	// Each signal wakes one of the loops that Run starts.
	receiptSignal, reportSignal, statusSignal wait.Signal
}

// New opens the manager's directories. Only one manager can have a key directory open.
func New(config Config) (*Manager, error) {
	if config.GetWallTime == nil {
		config.GetWallTime = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	keys, err := keystore.Open(config.KeyDirectory)
	if err != nil {
		return nil, err
	}
	trust, err := keys.LoadTrust()
	if err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(config.KeyDirectory, "lock"))
	if locked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock key directory %s: %w", config.KeyDirectory, err)
	} else if !locked {
		return nil, fmt.Errorf("another manager is running with key directory %s", config.KeyDirectory)
	}
	m := &Manager{
		config:        config,
		clusterID:     trust.ClusterID(),
		keys:          keys,
		lock:          lock,
		throttling:    fairshare.NewMonitor(config.Logger),
		pool:          pool.New(),
		witness:       witness.New(),
		reports:       report.NewInbox(),
		states:        statestore.New(),
		archive:       archive.New(filepath.Join(config.DataDirectory, archive.DirectoryName)),
		clients:       newClientRegistry(),
		receiptSignal: wait.NewSignal(),
		reportSignal:  wait.NewSignal(),
		statusSignal:  wait.NewSignal(),
	}
	m.resources, m.forwarder = newResources(m.throttling), newForwarder(m.throttling, m.witness.RecordForwardingBacklog)
	if config.Now == nil {
		m.config.Now = (&slewedClock{getWallTime: config.GetWallTime, getClusterTimeMs: m.getClusterTimeMs, logger: config.Logger}).getTime
	}
	m.screening.log.Interval = panicLogInterval
	m.getTimestampSigner = m.getVotingSigner
	m.pool.SetClock(m.config.Now)
	m.pool.SetForwardingBudget(m.resources.admitCopy)
	m.metrics = newMetrics(m)
	m.replica, err = replica.New(replica.Config{
		Keys:          keys,
		DataDirectory: config.DataDirectory,
		Network:       config.Network,
		Logger:        config.Logger,
		Metrics:       config.Metrics,
		Throttling:    m.throttling,
	}, application{m})
	if err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	m.createComponents()
	if config.Metrics != nil {
		if err := m.metrics.register(config.Metrics); err != nil {
			return nil, errors.Join(err, lock.Unlock())
		}
	}
	return m, nil
}

// createComponents creates the components that use the replica, which calls none of them before Run.
func (m *Manager) createComponents() {
	m.reportPiggyback = report.NewPiggyback(m.replica.NotifyWork)
	m.freshness = freshness.NewMonitor(m.replica, m.states)
	m.dispatcher = dispatcher.New(dispatcher.Config{
		GetStatus: m.replica.GetStatus, States: m.states, Freshness: m.freshness, Witness: m.witness,
		ReportSignal: m.reportSignal, Now: m.config.Now, Metrics: m.metrics.dispatcher, Throttling: m.throttling,
		Concentrators: m.config.Concentrators, InterceptStream: m.config.InterceptStream,
	})
	m.reporter = &report.Reporter{
		Replica: m.replica, States: m.states, Witness: m.witness, Inbox: m.reports, Deferral: &m.statusUpdateDeferral,
		Signal: m.reportSignal, Now: m.config.Now, IsDegraded: m.dispatcher.IsDegraded, EditReport: m.config.EditReport,
		SignedReports: m.metrics.reports, SignedBytes: m.metrics.reportBytes, Logger: m.config.Logger,
	}
	m.queries = query.NewServer(query.Config{
		States: m.states, Freshness: m.freshness, Archive: m.archive, BuiltPages: m.metrics.reads,
		Throttling: m.throttling,
	})
	m.backfiller = backfill.New(backfill.Config{
		Replica: m.replica, States: m.states, Archive: m.archive, Network: m.config.Network, Logger: m.config.Logger,
		CheckReady: m.CheckReady, Throttling: m.throttling,
	})
}

// Run serves until ctx ends or the replica fails. It can be called once.
func (m *Manager) Run(ctx context.Context) error {
	m.witness.SuspendUnseenTimeouts(m.getHoldEnd())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.level2Replay.runReplica(ctx, m.replica.Run) })
	group.Go(func() error {
		getKey := func() *certificate.PrivateKey { return m.replica.GetStatus().Keys.Signing }
		isReady := func() bool { return m.CheckReady() == nil }
		serveContext := transport.WithThrottling(transport.WithReadiness(ctx, isReady), m.throttling)
		return m.config.Network.Serve(serveContext, m.config.Listener, getKey, m.serveStream)
	})
	group.Go(func() error {
		m.archive.RunWriter(ctx, func(err error) { m.config.Logger.Error("writing the event archive failed; retrying", "error", err) })
		return nil
	})
	for _, loop := range []func(context.Context){
		m.runReceiptLoop, m.runMaintenanceLoop, m.dispatcher.Run, m.reporter.Run, m.freshness.Run, m.backfiller.Run, m.updateConcentratorMarker,
	} {
		group.Go(func() error {
			loop(ctx)
			return nil
		})
	}
	err := group.Wait()
	m.queries.Close()
	return errors.Join(err, m.lock.Unlock())
}

func (m *Manager) serveStream(ctx context.Context, channel transport.Channel, stream transport.Stream) {
	var err error
	switch channel {
	case transport.ChannelClient:
		err = link.ServeEpochs(stream, func(stream *link.ServerStream) error { return m.serveClient(ctx, stream) })
	case transport.ChannelWorker:
		err = link.ServeEpochs(stream, func(stream *link.ServerStream) error { return m.dispatcher.ServeWorker(ctx, stream) })
	case transport.ChannelTrunk:
		err = m.dispatcher.ServeConcentrator(ctx, stream)
	case transport.ChannelForward:
		err = m.serveForward(ctx, stream)
	case transport.ChannelExec:
		err = m.dispatcher.ServeExec(ctx, stream)
	case transport.ChannelSuccession:
		err = m.serveSuccession(stream)
	case transport.ChannelArchive:
		err = m.backfiller.ServeSegments(ctx, stream)
	case transport.ChannelPeer, transport.ChannelSync:
		m.replica.ServeStream(ctx, channel, stream)
	}
	m.config.Logger.Debug("stream ended", "channel", channel, "key", stream.PeerKey(), "error", err)
}

// runMaintenanceLoop does the periodic work, and tells clients at once when readiness changes.
func (m *Manager) runMaintenanceLoop(ctx context.Context) {
	var clusterTimeMs int64
	var advancedAt, nextScanAt time.Time
	var revokedAdministrators *[]uint32
	ticker := time.NewTicker(api.ReadinessInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.statusSignal:
		case <-ticker.C:
			now := time.Now()
			m.pool.Sweep(now)
			m.dispatcher.AdaptDirectoryRate()
			m.states.Prune(now)
			m.queries.Prune(now)
			m.eraseCancelledKeys()
			revokedAdministrators = m.saveRevokedAdministrators(revokedAdministrators)
			if committed, status := m.states.GetLatest(), m.replica.GetStatus(); committed != nil && status.Ready {
				m.forwardLargeCommands(now)
				if timeMs := committed.State.TimeMs(); timeMs != clusterTimeMs {
					clusterTimeMs, advancedAt = timeMs, now
				}
				if now.Sub(advancedAt) < maxCommitStall && now.After(nextScanAt) {
					nextScanAt = now.Add(min(time.Duration(committed.State.Fleet().CountWorkers())*scanPausePerWorker, maxScanPause))
					if m.witness.ScanWorkers(committed.State, now) {
						m.metrics.overloadedScans.Inc()
					}
				}
				m.forwardStalledCommands(now)
			}
		}
		m.sendReadiness(m.clients.list()...)
	}
}

// eraseCancelledKeys erases this manager's keys of a cancelled replacement, which can open a share of each secret in the log.
func (m *Manager) eraseCancelledKeys() {
	if committed := m.states.GetLatest(); committed != nil {
		if err := m.keys.EraseNextKeys(committed.State.IsCancelledKey); err != nil {
			m.config.Logger.Warn("cannot erase the keys of a cancelled replacement", "error", err)
		}
	}
}

// CheckReady returns why the manager cannot take part in commits, or nil if it can.
func (m *Manager) CheckReady() error { return m.freshness.CheckReady() }

// GetStatus returns the manager's description of itself.
func (m *Manager) GetStatus() *api.ManagerStatus {
	status := m.replica.Describe()
	status.Version = m.config.Version
	status.ConnectedWorkers = uint64(m.dispatcher.CountWorkers())
	status.PendingCommands = uint64(m.pool.Size())
	return status
}
