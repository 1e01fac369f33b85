// Package manager joins the replica and the state machine into one manager process: it admits commands, reports
// what workers say, pushes assignments and receipts, and answers reads.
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
	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/manager/pacer"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Config configures a Manager.
type Config struct {
	KeyDirectory  string
	DataDirectory string
	// Listener accepts peers, workers and clients. Run closes it.
	Listener net.Listener
	Network  transport.Network
	Logger   *slog.Logger
	// Now is the wall clock that the manager reports. Timeouts do not use it. Default: time.Now.
	Now func() time.Time
	// Metrics is optional.
	Metrics prometheus.Registerer
	Version string
	// OnCommit, if set, is called for each committed block, in order, also when the log is replayed.
	OnCommit func(Commit)
	// EditReport, if set, may change each report before it is signed. Only tests of a faulty manager set it.
	EditReport func(*statepb.Report)
}

// Commit describes a committed block to Config.OnCommit.
type Commit struct {
	Checkpoint   certificate.Checkpoint
	Effects      *state.Effects
	PayloadBytes int
}

// Manager is one of the four managers of a cluster.
type Manager struct {
	config    Config
	clusterID certificate.Hash
	keys      *keystore.Store
	lock      *flock.Flock
	replica   *replica.Replica
	metrics   *metrics

	pool                 *pool.Pool
	witness              *witness.Witness
	reports              *reportInbox
	verifiers            verifierCache
	statusUpdateDeferral statusUpdateDeferral
	peerLimits           [certificate.ManagerCount]gossipLimits
	// freshAt is when the read wait that finished last had begun.
	freshAt atomic.Pointer[time.Time]
	// statusChanged wakes the requests that wait for readiness.
	statusChanged wait.Broadcast
	history       *history
	backup        backupFile
	// querySlots is a semaphore of maxConcurrentQueries.
	querySlots chan struct{}
	// archiveQuerySlots is the same for the queries that read the archive, so that they delay no others.
	archiveQuerySlots chan struct{}
	archive           *archive.Archive
	// segmentLimiters count the bytes of the segments sent to each manager.
	segmentLimiters [certificate.ManagerCount]*rate.Limiter
	// segmentStreams maps the index of a manager to its only accepted transport.Stream for segments.
	segmentStreams sync.Map
	// changeWaitCount is the number of reads that wait for a change.
	changeWaitCount atomic.Int64

	clients *clientRegistry
	workers *workerRegistry
	// removedWorkerStreams maps a certificate.PublicKey to its only *transport.Stream.
	removedWorkerStreams sync.Map

	commits        commitQueue
	changedWorkers workerSet
	bulkWorkers    workerSet
	pacer          *pacer.Pacer
	// largeSecretSlot admits one large secret at a time to the queue of pacer.
	largeSecretSlot chan struct{}
	// directoryLimiter counts the bytes of directory updates.
	directoryLimiter *rate.Limiter
	// Each signal wakes one of the loops that Run starts.
	receiptSignal, pushSignal, bulkSignal, reportSignal, statusSignal wait.Signal
}

// New opens the manager's directories. Only one manager can have a key directory open.
func New(config Config) (*Manager, error) {
	if config.Now == nil {
		config.Now = time.Now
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
		config:          config,
		clusterID:       trust.ClusterID(),
		keys:            keys,
		lock:            lock,
		pool:            pool.New(),
		witness:         witness.New(),
		reports:         newReportInbox(),
		peerLimits:      newGossipLimits(),
		history:         newHistory(),
		querySlots:      make(chan struct{}, maxConcurrentQueries),
		largeSecretSlot: make(chan struct{}, 1),
		clients:         newClientRegistry(),
		workers:         newWorkerRegistry(),
		receiptSignal:   wait.NewSignal(),
		pushSignal:      wait.NewSignal(),
		bulkSignal:      wait.NewSignal(),
		reportSignal:    wait.NewSignal(),
		statusSignal:    wait.NewSignal(),
	}
	m.archive, m.archiveQuerySlots = archive.New(filepath.Join(config.DataDirectory, archive.DirectoryName)), make(chan struct{}, maxConcurrentQueries)
	for index := range m.segmentLimiters {
		m.segmentLimiters[index] = rate.NewLimiter(segmentBytesPerSecond, segmentBurstBytes)
	}
	m.pacer = pacer.New(m.workers.count)
	m.directoryLimiter = newByteLimiter(directoryBytesPerSecond)
	m.pool.SetClock(config.Now)
	m.metrics = newMetrics(m)
	m.replica, err = replica.New(replica.Config{
		Keys:          keys,
		DataDirectory: config.DataDirectory,
		Network:       config.Network,
		Logger:        config.Logger,
		Metrics:       config.Metrics,
	}, application{m})
	if err == nil && config.Metrics != nil {
		err = m.metrics.register(config.Metrics)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return m, nil
}

// Run serves until ctx ends or the replica fails. It can be called once.
func (m *Manager) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.replica.Run(ctx) })
	group.Go(func() error {
		getKey := func() *certificate.PrivateKey { return m.replica.GetStatus().Keys.Signing }
		isReady := func() bool { return m.CheckReady() == nil }
		return m.config.Network.Serve(transport.WithReadiness(ctx, isReady), m.config.Listener, getKey, m.serveStream)
	})
	group.Go(func() error {
		m.archive.RunWriter(ctx, func(err error) { m.config.Logger.Error("writing the event archive failed; retrying", "error", err) })
		return nil
	})
	for _, loop := range []func(context.Context){m.runReceiptLoop, m.runPushLoop, m.runBulkPushLoop, m.runReportLoop, m.runFreshnessLoop, m.runMaintenanceLoop, m.runArchiveLoop} {
		group.Go(func() error {
			loop(ctx)
			return nil
		})
	}
	err := group.Wait()
	m.backup.closeIfIdle(0)
	return errors.Join(err, m.lock.Unlock())
}

func (m *Manager) serveStream(ctx context.Context, channel transport.Channel, stream transport.Stream) {
	var err error
	switch channel {
	case transport.ChannelClient:
		err = link.ServeEpochs(stream, func(stream *link.ServerStream) error { return m.serveClient(ctx, stream) })
	case transport.ChannelWorker:
		err = link.ServeEpochs(stream, func(stream *link.ServerStream) error { return m.serveWorker(ctx, stream) })
	case transport.ChannelSuccession:
		err = m.serveSuccession(stream)
	case transport.ChannelArchive:
		err = m.serveSegments(ctx, stream)
	case transport.ChannelPeer, transport.ChannelSync:
		m.replica.ServeStream(ctx, channel, stream)
	}
	m.config.Logger.Debug("stream ended", "channel", channel, "key", stream.PeerKey(), "error", err)
}

// runMaintenanceLoop does the periodic work, and tells clients at once when readiness changes.
func (m *Manager) runMaintenanceLoop(ctx context.Context) {
	var clusterTimeMs int64
	var advancedAt, nextScanAt time.Time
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
			m.adaptDirectoryRate()
			m.history.prune(now)
			m.backup.closeIfIdle(backupDuration)
			if committed, status := m.history.getLatest(), m.replica.GetStatus(); committed != nil && status.Ready {
				m.forwardLargeCommands(now)
				if timeMs := committed.state.TimeMs(); timeMs != clusterTimeMs {
					clusterTimeMs, advancedAt = timeMs, now
				}
				if now.Sub(advancedAt) < maxCommitStall && now.After(nextScanAt) {
					nextScanAt = now.Add(min(time.Duration(committed.state.Fleet().CountWorkers())*scanPausePerWorker, maxScanPause))
					if m.witness.ScanWorkers(committed.state, now) {
						m.metrics.overloadedScans.Inc()
					}
				}
				if stalled := m.pool.ListStalled(now); len(stalled) > 0 {
					m.replica.Gossip(api.Encode(&statepb.Gossip{Commands: stalled}))
				}
			}
		}
		m.sendReadiness(m.clients.list()...)
	}
}

// CheckReady returns why the manager cannot take part in commits, or nil if it can.
func (m *Manager) CheckReady() error {
	if status := m.replica.GetStatus(); !status.Ready {
		return fmt.Errorf("manager is not ready: %s", status.Reason)
	}
	return nil
}

// GetStatus returns the manager's description of itself.
func (m *Manager) GetStatus() *api.ManagerStatus {
	status := m.replica.Describe()
	status.Version = m.config.Version
	status.ConnectedWorkers = uint64(m.workers.count())
	status.PendingCommands = uint64(m.pool.Size())
	return status
}
