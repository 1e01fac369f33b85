// Package replica runs a manager's member of the replicated log on goroutines and streams.
//
// All protocol logic is in packages consensus and node, which are deterministic. One event loop owns the node. Each
// stream has a goroutine that decodes messages, verifies their signatures into a cache, and fills its peer's queue.
//
// Its tests meet the syncs of a real disk.
//
//test:disk
package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Application is what a replica replicates. All methods must be safe for concurrent use.
type Application[State, Effects any] interface {
	consensus.Application[State, Effects]
	Hooks
}

// Hooks is the part of an Application that the replica calls, and consensus does not.
type Hooks interface {
	// ReceiveGossip is called for one message of peer from at a time, in order. While it runs, other messages pass. It
	// returns its estimated processing time, which the replica charges to the peer's share.
	ReceiveGossip(from int, gossip []byte) (cost time.Duration)
	// IsLearner reports whether key belongs to the learner of a replacement, which may copy snapshots and blocks.
	IsLearner(key certificate.PublicKey) bool
	// FindReplacedIndex returns the index of the manager that joined in epoch, if the committed state records it.
	FindReplacedIndex(epoch uint64) (index int, isKnown bool)
	// StatusChanged is called after the result of GetStatus has changed. It must not block.
	StatusChanged()
}

// Config configures a Replica.
type Config struct {
	Keys          *keystore.Store
	DataDirectory string
	Network       transport.Network
	Logger        *slog.Logger
	// Metrics is optional.
	Metrics prometheus.Registerer
	// Throttling is optional. It names the peers that exceed their shares.
	Throttling *fairshare.Monitor
	// FS is optional. It must be the file system of Keys.
	FS vfs.FS
	// Tuning is optional, and replaces node.DefaultTuning.
	Tuning node.Tuning
}

// Status is what the application needs to know about its replica.
type Status struct {
	// Ready reports whether the replica has caught up, votes and is connected to two peers. Reason explains false.
	Ready  bool
	Reason string
	// EpochEnding becomes true before a vote for a checkpoint that names a next manager set is sent.
	EpochEnding bool
	Trust       *certificate.Trust
	// Index is the replica's index in the current manager set, or -1.
	Index int
	// Keys is the current identity for TLS and reports.
	Keys *keystore.Keys
}

// Replica is one manager's member of the replicated log. Its methods are safe for concurrent use.
type Replica struct {
	config      Config
	application consensus.OpaqueApplication
	hooks       Hooks
	metrics     *metrics
	signatures  *signatureCache
	// mesh is nil while no node is open.
	mesh        atomic.Pointer[mesh]
	status      atomic.Pointer[Status]
	description atomic.Pointer[description]
	// votesAtStop holds the votes of the last node that has stopped.
	votesAtStop atomic.Pointer[api.ManagerVotes]
	// wake has room for one signal that the event loop has something to do.
	wake wait.Signal
	// isReplaying is set while a node opens.
	isReplaying atomic.Bool

	mutex      sync.Mutex
	nodeStatus node.Status
	// nodeStatusChanged is closed at the next change of nodeStatus. It is nil if nobody waits.
	nodeStatusChanged chan struct{}
}

// Init creates the signing journal of a manager of a new cluster.
func Init(keys *keystore.Store, dataDirectory string) error {
	return node.Init(vfs.Default, keyDirectory{keys}, dataDirectory)
}

// CheckUninitialized fails if Init has run for keys.
func CheckUninitialized(keys *keystore.Store) error {
	return node.CheckUninitialized(vfs.Default, keys.Directory())
}

// UndoInit removes the files of Init. keys must have signed nothing.
func UndoInit(keys *keystore.Store, dataDirectory string) error {
	return node.UndoInit(vfs.Default, keys.Directory(), dataDirectory)
}

// New returns a replica of application that does nothing before Run.
func New[State, Effects any](config Config, application Application[State, Effects]) (*Replica, error) {
	trust, err := config.Keys.LoadTrust()
	if err != nil {
		return nil, err
	}
	if config.FS == nil {
		config.FS = vfs.Default
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Tuning = cmp.Or(config.Tuning, node.DefaultTuning)
	replica := &Replica{config: config, application: consensus.EraseTypes(application), hooks: application, wake: wait.NewSignal()}
	replica.metrics = newMetrics(replica.description.Load)
	replica.signatures = newSignatureCache(replica.metrics)
	index, _ := keyDirectory{config.Keys}.FindSigningKey(trust.Current().Set())
	replica.storeStatus(node.Status{Phase: node.PhaseStarting, Reason: "the manager is reading its log", Trust: trust, Index: index})
	replica.description.Store(&description{status: &api.ManagerStatus{}})
	return replica, replica.metrics.register(config.Metrics)
}

// IsReplaying reports, within Application.Execute, whether the block is a committed one from this manager's log.
func (r *Replica) IsReplaying() bool { return r.isReplaying.Load() }

// NotifyWork tells the replica that the pool has something new. It never blocks.
func (r *Replica) NotifyWork() {
	r.wake.Notify()
}

// Gossip sends gossip to the connected peers.
func (r *Replica) Gossip(gossip []byte) {
	for peer := range certificate.ManagerCount {
		r.GossipToPeer(peer, gossip)
	}
}

// GossipToPeer sends gossip to one peer, best effort.
func (r *Replica) GossipToPeer(peer int, gossip []byte) {
	if current := r.mesh.Load(); current != nil {
		current.sendMessage(peer, &peerpb.PeerMessage{Gossip: gossip})
	}
}

// WaitForReadBarrier returns once the application has received a commit at or past this manager's last block
// vote at the time of the call. It fails unless the manager votes throughout.
func (r *Replica) WaitForReadBarrier(ctx context.Context) error {
	var barrier node.Position
	for {
		r.mutex.Lock()
		status := r.nodeStatus
		barrier = cmp.Or(barrier, status.ReadBarrier)
		if r.nodeStatusChanged == nil {
			r.nodeStatusChanged = make(chan struct{})
		}
		changed := r.nodeStatusChanged
		r.mutex.Unlock()
		if status.Phase != node.PhaseVoting {
			return errors.New(status.Reason)
		}
		if status.Committed.Reaches(barrier) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// GetReadHeight returns a height that no block of epoch, or before it, that this manager has helped to commit exceeds.
// It returns 0 if the manager cannot tell, or if the epoch may have ended.
func (r *Replica) GetReadHeight(epoch uint64) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch status := &r.nodeStatus; {
	case status.Phase != node.PhaseVoting || status.EpochEnding || status.Committed.Epoch != epoch:
		return 0
	case status.Committed.Reaches(status.ReadBarrier):
		return status.Committed.Height
	default:
		return status.ReadBarrier.Height
	}
}

// GetStatus returns the current status. It is cheap.
func (r *Replica) GetStatus() Status { return *r.status.Load() }

// storeStatus makes status visible, and reports whether the result of GetStatus has changed.
func (r *Replica) storeStatus(status node.Status) bool {
	r.mutex.Lock()
	r.nodeStatus = status
	if r.nodeStatusChanged != nil {
		close(r.nodeStatusChanged)
		r.nodeStatusChanged = nil
	}
	r.mutex.Unlock()
	previous := r.status.Load()
	next := Status{Ready: status.Reason == "", Reason: status.Reason, EpochEnding: status.EpochEnding, Trust: status.Trust, Index: status.Index}
	if previous != nil && previous.Trust == next.Trust {
		if next.Keys = previous.Keys; next == *previous {
			return false
		}
	} else if _, next.Keys, _ = r.config.Keys.FindKeys(next.Trust.Current().Set()); next.Keys == nil {
		next.Keys = r.config.Keys.GetOldestKeys()
	}
	r.status.Store(&next)
	return true
}

// Describe returns the consensus fields of the manager's status. The caller may modify the result.
func (r *Replica) Describe() *api.ManagerStatus {
	status := r.description.Load().status.CloneVT()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status.Phase, status.Epoch = string(r.nodeStatus.Phase), r.nodeStatus.Trust.Current().Epoch()
	if r.nodeStatus.Phase == node.PhaseFailed || r.nodeStatus.Phase == node.PhaseStalled {
		status.Error = r.nodeStatus.Reason
	}
	return status
}

// ListRoundTrips returns the recent lowest round trip to each manager of epoch in microseconds. 0 means unknown.
func (r *Replica) ListRoundTrips(epoch uint64) []uint32 {
	roundTripsUs, described := make([]uint32, certificate.ManagerCount), r.description.Load()
	for index := range roundTripsUs {
		if described.status.GetEpoch() == epoch {
			roundTripsUs[index] = uint32(described.findPeer(index).GetRoundTripUs())
		}
	}
	return roundTripsUs
}

// keyDirectory implements node.KeyDirectory.
type keyDirectory struct{ *keystore.Store }

func (k keyDirectory) FindSigningKey(set *api.ManagerSet) (int, *certificate.PrivateKey) {
	if index, keys, found := k.FindKeys(set); found {
		return index, keys.Signing
	}
	return -1, nil
}

func (k keyDirectory) EraseOldKeys(set *api.ManagerSet) error {
	if _, keys, found := k.FindKeys(set); found {
		return k.EraseKeysBefore(keys)
	}
	return nil
}
