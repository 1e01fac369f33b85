// Package node is all of a replica that is deterministic: it runs a consensus.Core on a signing journal and a log, and
// adds the start-up check, rejoin, catch-up, snapshots, compaction and reconfigurations.
//
// A Node has no goroutine, clock or socket, and reaches the disk through a vfs.FS. Production and the simulator
// therefore run the same code.
package node

import (
	"io"
	"log/slog"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const (
	// LearnerPeerIndex is the peer index of the learner of a replacement, which sends only sync requests.
	LearnerPeerIndex = certificate.ManagerCount
	peerIndexCount   = LearnerPeerIndex + 1
)

// KeyDirectory is the part of a manager's key directory that a Node uses.
type KeyDirectory interface {
	LoadTrust() (*certificate.Trust, error)
	SaveTrust(trust *certificate.Trust) error
	// FindSigningKey returns this manager's index and key in set, or -1 and nil.
	FindSigningKey(set *api.ManagerSet) (int, *certificate.PrivateKey)
	// EraseOldKeys erases the keys of the epochs before that of set.
	EraseOldKeys(set *api.ManagerSet) error
	// Directory returns the path under which the Node keeps its signing journal.
	Directory() string
}

// Environment is what a Node acts on. No method may block or call the Node.
type Environment interface {
	// Send queues message for peer, on the Sync channel if IsSyncMessage.
	Send(peer int, message *peerpb.PeerMessage)
	// RunInBackground runs job concurrently, and then the function that it returns like any other call on the Node.
	RunInBackground(job func() (finish func()))
	// PublishStatus is called before the vote that changed the status is sent. After a change of Status.Trust, the
	// Node counts all peers as disconnected, and the caller replaces every stream.
	PublishStatus(status Status)
}

// IsSyncMessage reports whether message travels on the Sync channel.
func IsSyncMessage(message *peerpb.PeerMessage) bool {
	return message.SyncRequest != nil || message.SyncResponse != nil
}

// Config configures a Node.
type Config struct {
	FS            vfs.FS
	DataDirectory string
	Keys          KeyDirectory
	Application   consensus.OpaqueApplication
	Environment   Environment
	Scheme        consensus.Scheme
	// Random supplies nonces.
	Random     io.Reader
	Logger     *slog.Logger
	Statistics *consensus.Statistics
	Tuning     Tuning
	// Throttling is optional. It names the peers that exceed their shares.
	Throttling *fairshare.Monitor
	// ReplaceState ignores the stored snapshots, and sets them aside once two peers have provided another. It follows
	// repeated stops with consensus.ErrDiverged. Open also sets it if no stored snapshot is readable.
	ReplaceState bool
	// ArePayloadsChecked is that of consensus.Config.
	ArePayloadsChecked bool
}

// Node is one manager's replica. It is not safe for concurrent use. After each other call, the caller calls Step.
type Node struct {
	config Config
	now    time.Time
	// openedAt is the origin of the clock in pings.
	openedAt time.Time
	wakeAt   time.Time
	failure  error
	status   Status

	trust *certificate.Trust
	// signer is for the current set of trust, which may be ahead of the core's.
	signer    consensus.Signer
	isRetired bool
	policy    *leadership.Policy
	// core is nil while the manager has no state.
	core *consensus.Core
	// executingCore is the core whose block a background job executes, or nil.
	executingCore *consensus.Core
	// isEpochOver is set from the commit that ends the core's epoch until the next core exists.
	isEpochOver bool
	erasedEpoch uint64

	journal   signingJournal
	log       blockLog
	catchUp   batchQueue
	recovery  recoveryState
	snapshots snapshotStore
	// servedBytes is the share of catch-up of each peer index.
	servedBytes *fairshare.Rate[servedPeer]
	// installingHeight is that of the downloaded snapshot that a background job is storing, or 0.
	installingHeight uint64
	// jumpCount is the number of peers' snapshots that have been installed since the manager was last ready.
	jumpCount int
	peers     [peerIndexCount]peerState
	pingAt    time.Time
	// The last ping timer that was late by more than PingInterval was due at pausedAt, and handled at resumedAt.
	pausedAt, resumedAt time.Time
	// pingedUnavailable is the report of unavailable peers in the last pings. A change causes pings from earlyPingAt on.
	pingedUnavailable uint32
	earlyPingAt       time.Time
	evidence          []*api.Evidence
}

type peerState struct {
	isConnected bool
	// pingSentAtUs is from the peer's last ping, which arrived at pingArrivedAt.
	pingSentAtUs  int64
	pingArrivedAt time.Time
	probe         leadership.Probe
	// unansweredNonce is that of the peer's last probe until the response, or 0.
	unansweredNonce uint64
	// mustResend is set from a connection until resendAt, when the peer gets what it may have missed.
	mustResend bool
	// resendAt and startupReplyAt limit what a peer gains by reconnecting, or by claiming to start.
	resendAt, startupReplyAt time.Time
	source                   syncSource
	client                   syncClient
	// manifestHeights is from the peer's last ping.
	manifestHeights []uint64
	// sentSignature is repeated in every ping to the peer.
	sentSignature *peerpb.ManifestSignature
}

// Err returns why the Node has stopped, or nil. A stopped Node signs and sends nothing.
func (n *Node) Err() error { return n.failure }

// stopOnError stops the Node if err is not nil, and reports whether it has stopped.
func (n *Node) stopOnError(err error) bool {
	if err != nil && n.failure == nil {
		n.failure = err
		n.publishStatus()
	}
	return n.failure != nil
}

// SetConnected records that the Peer stream to peer has been opened, replaced or closed.
func (n *Node) SetConnected(peer int, isConnected bool) {
	n.peers[peer].isConnected, n.peers[peer].mustResend = isConnected, isConnected
	n.policy.SetConnected(peer, isConnected)
}

func (n *Node) listConnectedPeers() (connected consensus.PeerSet) {
	for peer := range certificate.ManagerCount {
		if n.peers[peer].isConnected {
			connected |= consensus.SelectPeer(peer)
		}
	}
	return connected
}

// Receive handles a message that arrived from peer at arrivedAt. The Node keeps parts of it.
func (n *Node) Receive(arrivedAt time.Time, peer int, message *peerpb.PeerMessage) {
	if n.failure != nil {
		return
	}
	if request := message.SyncRequest; request != nil {
		// The copy drops unknown fields.
		n.peers[peer].client.request = &peerpb.SyncRequest{
			Height: request.Height, RangeStart: request.RangeStart, RangeEnd: request.RangeEnd,
			NeedsSnapshot: request.NeedsSnapshot, SnapshotHeight: request.SnapshotHeight, ChunkIndex: request.ChunkIndex,
			AcceptsCompressedChunk: request.AcceptsCompressedChunk,
		}
	}
	if peer == LearnerPeerIndex {
		return
	}
	if message.SyncResponse != nil {
		n.receiveSyncResponse(arrivedAt, peer, message.SyncResponse)
	}
	if message.Ping != nil {
		n.receivePing(arrivedAt, peer, message)
	}
	if message.Pong != 0 {
		n.receivePong(arrivedAt, peer, message.Pong)
	}
	if message.StartupReply != nil {
		n.receiveStartupReply(peer, message.StartupReply)
	}
	if message.Evidence != nil {
		n.receiveEvidence(message.Evidence)
	}
	if n.core != nil {
		n.core.Receive(arrivedAt, peer, message)
	}
}

// Step does a bounded amount of work, and returns when to call it next. That is now if there is more to do, and
// zero if the Node has stopped.
func (n *Node) Step(now time.Time) time.Time {
	if n.failure != nil {
		return time.Time{}
	}
	n.now, n.wakeAt = now, time.Time{}
	n.advanceRecovery()
	n.resendToConnectedPeers()
	// A log that cannot keep up slows the manager down, instead of filling its memory.
	if n.log.queuedBytes < maxQueuedLogBytes {
		isCoreBusy := n.stepCore()
		n.writeJournal()
		n.feedQueuedBatch(!isCoreBusy)
	}
	n.requestSync()
	n.serveSyncClients()
	n.startSnapshotJob()
	n.writeLog()
	n.sendPings()
	if n.failure != nil {
		return time.Time{}
	}
	n.publishStatus()
	return n.wakeAt
}

func (n *Node) scheduleWake(at time.Time) {
	if !at.IsZero() && (n.wakeAt.IsZero() || at.Before(n.wakeAt)) {
		n.wakeAt = at
	}
}

// isDue reports whether deadline has passed, and otherwise schedules a Step for it.
func (n *Node) isDue(deadline time.Time) bool {
	if n.now.Before(deadline) {
		n.scheduleWake(deadline)
		return false
	}
	return true
}

// stepCore carries out one Step of the core, and reports whether the core has more to do.
func (n *Node) stepCore() bool {
	if n.core == nil || n.failure != nil {
		return false
	}
	// The core of a new epoch waits for the last execution of the old one.
	if n.executingCore != nil && n.executingCore != n.core {
		return true
	}
	n.core.SetCatchUpSourceCount(n.countCatchUpSources())
	output := n.core.Step(n.now)
	if n.stopOnError(output.Failure) {
		return false
	}
	if output.Signed != nil {
		n.requestLogSyncForSignature()
	}
	// Step publishes the read barrier before the journal can confirm a signature.
	n.journal.appendOutput(output.Blocks, output.Signed)
	for _, envelope := range output.Messages {
		n.sendMessage(envelope.To, envelope.Message)
	}
	for _, evidence := range output.Evidence {
		n.storeEvidence(evidence)
	}
	if output.Execution != nil {
		n.startExecution(output.Execution)
	}
	if len(output.Commits) > 0 {
		n.applyCommits(&output)
	}
	n.scheduleWake(output.WakeAt)
	return output.WakeAt.Equal(n.now) || n.executingCore != nil
}

func (n *Node) sendMessage(to consensus.PeerSet, message *peerpb.PeerMessage) {
	for peer := range certificate.ManagerCount {
		if to.Contains(peer) && n.peers[peer].isConnected && n.failure == nil {
			n.config.Environment.Send(peer, message)
		}
	}
}

func (n *Node) runInBackground(job func() (finish func())) {
	n.config.Environment.RunInBackground(func() func() {
		finish := job()
		return func() {
			if n.failure == nil {
				finish()
			}
		}
	})
}

// applyCommits delivers final blocks before anything else, and then records them.
func (n *Node) applyCommits(output *consensus.Output) {
	commits := output.Commits
	last := &commits[len(commits)-1]
	if n.isEpochOver = last.Checkpoint.EndsEpoch(); n.isEpochOver {
		n.publishStatus()
	}
	n.config.Application.Commit(commits)
	n.finishRejoin(output.RejoinNonces)
	n.publishStatus()
	n.creditSyncClients(n.log.appendCommits(n.now, commits))
	n.recordUnjournaledBlocks(output.UnjournaledCommits)
	for index := range commits {
		n.scheduleSnapshot(&commits[index])
	}
	if n.isEpochOver {
		n.enterNextEpoch(last)
	} else {
		n.eraseOldKeys()
	}
}

func (n *Node) getCommittedHeight() uint64 {
	if n.core == nil {
		return 0
	}
	return n.core.GetCommitted().Height
}

// isCoreCurrent reports whether the state is in the newest known epoch.
func (n *Node) isCoreCurrent() bool {
	return n.core != nil && !n.isEpochOver && n.core.Managers().Epoch() == n.trust.Current().Epoch()
}
