package component

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/manager/gctuning"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/transport"
)

const (
	// statusPollInterval is the resolution of the times to restart, rejoin and reconnect.
	statusPollInterval = 50 * time.Millisecond
	// samplesPerCounterSample keeps the history small.
	samplesPerCounterSample = 2
)

// ManagerOptions selects the manager of a manager component.
type ManagerOptions struct {
	Options
	// Number is the manager's position in the plan's addresses.
	Number int
	// Index is the position in the set that a spare manager takes.
	Index int
	// ListenAddress defaults to the manager's address in the plan.
	ListenAddress string
	// Directory holds the manager's key and data directories. The first start copies them from the plan.
	Directory string
	// IsDigestOnly records only the digest of each block. The checker needs each block from one manager in full.
	IsDigestOnly bool
}

// GetDataDirectory returns the data directory inside ManagerOptions.Directory.
func GetDataDirectory(directory string) string { return filepath.Join(directory, "data") }

func getKeyDirectory(directory string) string { return filepath.Join(directory, "keys") }

// managerComponent is a real manager with the lab's instruments attached.
type managerComponent struct {
	*Process
	options ManagerOptions
	manager *manager.Manager
	// faulty manager is nil if the manager is always honest.
	faulty        *byzantine.Controller
	registry      *prometheus.Registry
	workerIndexes trace.WorkerIndexes
	// consensusBytes counts the messages sent on the Peer channel, and otherBytes those on all others.
	consensusBytes, otherBytes atomic.Int64
}

// RunManager runs a manager until ctx ends.
func RunManager(ctx context.Context, options ManagerOptions) error {
	if options.Number < certificate.ManagerCount {
		options.Index = options.Number
	}
	if options.Index < 0 || options.Index >= certificate.ManagerCount {
		return fmt.Errorf("manager number %d has index %d, expected 0 to %d", options.Number, options.Index, certificate.ManagerCount-1)
	}
	identity := Identity{Kind: history.KindManager, Name: plan.GetManagerName(options.Number), ManagerIndex: options.Index}
	return Run(ctx, options.Options, identity, func(ctx context.Context, p *Process) error {
		m := &managerComponent{Process: p, options: options, registry: prometheus.NewRegistry(), workerIndexes: p.Plan.Fleet.IndexWorkers()}
		return m.run(ctx)
	})
}

func (m *managerComponent) run(ctx context.Context) error {
	if err := m.installDirectories(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cmp.Or(m.options.ListenAddress, m.Plan.ManagerAddresses[m.options.Number]))
	if err != nil {
		return err
	}
	defer listener.Close()
	config := manager.Config{
		KeyDirectory: getKeyDirectory(m.options.Directory), DataDirectory: GetDataDirectory(m.options.Directory),
		Listener: listener, Logger: m.Logger, Metrics: m.registry, Version: "lab", OnCommit: m.recordCommit,
		Concentrators: m.Plan.ListConcentrators(m.options.Number),
		Network: ObserveSends(m.NewNetwork(m.getManagerEndpoint(m.options.Number, m.options.Index)), transport.ChannelPeer,
			func(message api.Message) { m.consensusBytes.Add(int64(message.SizeVT())) }),
	}
	for _, channel := range []transport.Channel{transport.ChannelSync, transport.ChannelWorker, transport.ChannelClient, transport.ChannelTrunk} {
		config.Network = ObserveSends(config.Network, channel, func(message api.Message) { m.otherBytes.Add(int64(message.SizeVT())) })
	}
	config.Network = m.observeManager(config.Network)
	if err := m.attachFaulty(&config); err != nil {
		return err
	}
	if m.manager, err = manager.New(config); err != nil {
		return err
	}
	lastRequest := 0
	m.Watch(func(c *Conditions) {
		if c.StatusRequest != lastRequest {
			lastRequest = c.StatusRequest
			// A goroutine, because the manager may be dialing, which waits for this watcher.
			go func(request int) {
				m.Notify(Notification{StatusRequest: request, View: m.manager.GetStatus().View, IsReady: m.manager.CheckReady() == nil})
			}(lastRequest)
		}
	})
	go m.recordSamples(ctx)
	gctuning.Start(ctx)
	return m.manager.Run(ctx)
}

// installDirectories copies the keys last, so that their presence marks a finished installation.
func (m *managerComponent) installDirectories() error {
	keySource, dataSource, err := m.Plan.GetManagerDirectories(m.options.Number)
	if err != nil {
		return err
	}
	keyDirectory := getKeyDirectory(m.options.Directory)
	if _, err := os.Stat(keyDirectory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if m.options.Number < certificate.ManagerCount {
		if err := ReplaceDirectory(GetDataDirectory(m.options.Directory), dataSource); err != nil {
			return err
		}
	}
	return ReplaceDirectory(keyDirectory, keySource)
}

func (m *managerComponent) recordCommit(commit manager.Commit) {
	// The descendants of a reconfiguration block execute nothing, and the next epoch reuses their heights.
	if commit.Checkpoint.EndsEpoch() && commit.Checkpoint.ResultsRoot.IsZero() {
		return
	}
	block := &history.Block{Height: commit.Checkpoint.Height, Checkpoint: history.NewCheckpointID(&commit.Checkpoint)}
	if effects := commit.Effects; effects != nil {
		block.Results = make([]history.Result, len(effects.Results))
		for i, result := range effects.Results {
			block.Results[i] = history.Result{Command: history.NewID(result.CommandId), Code: result.Code}
		}
		block.Changes = make([]history.Change, len(effects.TaskChanges))
		for i, change := range effects.TaskChanges {
			block.Changes[i] = history.NewChange(change, m.workerIndexes)
		}
	}
	block.Digest = block.ComputeDigest()
	if m.options.IsDigestOnly {
		block = &history.Block{Height: block.Height, Digest: block.Digest, IsDigestOnly: true}
	}
	m.History.Append(history.Record{Block: block})
	m.recordBlockMilestones(commit)
}

// recordSamples records a sample periodically, and whenever readiness or the number of connected workers changes.
func (m *managerComponent) recordSamples(ctx context.Context) {
	previous, periodicCount := &history.Sample{}, 0
	for dueAt := clock.Now(); wait.Sleep(ctx, statusPollInterval) == nil; {
		status, isReady := m.manager.GetStatus(), m.manager.CheckReady() == nil
		isDue := clock.Now() >= dueAt
		if !isDue && isReady == previous.IsReady && status.ConnectedWorkers == previous.ConnectedWorkers {
			continue
		}
		sample := sampleResources()
		sample.IsReady, sample.ConnectedWorkers = isReady, status.ConnectedWorkers
		sample.View, sample.SkippedViews, sample.ConsensusBytes = status.View, status.SkippedViews, m.consensusBytes.Load()
		if isDue {
			dueAt = clock.Now().Add(sampleInterval)
			sample.DiskKiB = measureDirectory(GetDataDirectory(m.options.Directory)) / 1024
			if periodicCount++; periodicCount%samplesPerCounterSample == 0 {
				sample.Counters = m.gatherCounters()
			}
		}
		m.History.Append(history.Record{Sample: sample})
		previous = sample
	}
}

func (m *managerComponent) gatherCounters() []history.Counter {
	families, err := m.registry.Gather()
	if err != nil {
		m.Logger.Warn("gathering metrics failed", "error", err)
	}
	counters := append(m.listActionCounters(), history.Counter{Name: history.SentBytesCounter, Value: float64(m.consensusBytes.Load() + m.otherBytes.Load())})
	for _, family := range families {
		for _, metric := range family.Metric {
			name := family.GetName()
			for _, label := range metric.Label {
				name += "," + label.GetName() + "=" + label.GetValue()
			}
			if value := metric.GetCounter().GetValue(); value > 0 {
				counters = append(counters, history.Counter{Name: name, Value: value})
			}
		}
	}
	return counters
}
