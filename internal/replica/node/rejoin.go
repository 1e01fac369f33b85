package node

import (
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

// recoveryState decides when a manager that has started may sign.
type recoveryState struct {
	isReplaying bool
	// isChecked is set once the start-up check, or a rejoin, has completed.
	isChecked bool
	check     startupCheck
	// rejoinEpoch is the newest epoch in which the manager may have sent signatures that its log lacks, or 0.
	// It has signed nothing in a later epoch, so a handover ends a rejoin too.
	rejoinEpoch uint64
	nonce       certificate.Hash
	// loggedEpoch is the newest epoch in the signing records, which is the one to rejoin if the log is unusable.
	loggedEpoch uint64
}

// startupCheck collects the replies of the current manager set.
type startupCheck struct {
	replied consensus.PeerSet
	// quorumAt is when the second reply arrived.
	quorumAt time.Time
	// commitView is the highest view of a commit certificate in the replies. commit is that certificate, until the core
	// has it: the check waits for its block, and the liar may have shown it to nobody else.
	commit     *api.CommitCertificate
	commitView uint64
}

func (n *Node) mustRejoin() bool { return n.recovery.rejoinEpoch >= n.trust.Current().Epoch() }

func (n *Node) receiveStartupReply(peer int, reply *api.StartupReply) {
	check := &n.recovery.check
	if n.signer.Index < 0 || check.replied.Contains(peer) {
		return
	}
	check.replied |= consensus.SelectPeer(peer)
	if commit, checkpoint, err := consensus.VerifyCommit(n.config.Scheme, n.trust.Current(), reply.Commit); err == nil && checkpoint.View > check.commitView {
		check.commit, check.commitView = commit, checkpoint.View
	}
	view := n.log.marked.view
	if consensus.ProvesStaleLog(&n.signer, &api.SigningHistory{LastProposalView: view, LastBlockVoteView: view, LastSkipVoteView: view}, reply) {
		n.stopOnError(n.log.voidMarkView())
	}
	var history *api.SigningHistory
	if n.isCoreCurrent() {
		history = n.core.History()
	}
	if !n.mustRejoin() && consensus.ProvesStaleLog(&n.signer, history, reply) {
		n.stopOnError(n.beginRejoin(n.trust.Current().Epoch(), fmt.Sprintf("manager %d holds a signature that the log lacks", peer)))
	}
}

// advanceRecovery completes the start-up check, and tells the core whether it may sign.
func (n *Node) advanceRecovery() {
	if check := &n.recovery.check; !n.recovery.isChecked {
		if check.commit != nil && n.isCoreCurrent() {
			n.core.Receive(n.now, consensus.FromLog, &api.PeerMessage{Epoch: n.trust.Current().Epoch(), Commit: check.commit})
			check.commit = nil
		}
		replyCount := bits.OnesCount8(uint8(check.replied))
		if replyCount >= certificate.Witnesses && check.quorumAt.IsZero() {
			check.quorumAt = n.now
		}
		hasReplies := replyCount == certificate.ManagerCount-1 || !check.quorumAt.IsZero() && n.isDue(check.quorumAt.Add(startupGrace))
		n.recovery.isChecked = hasReplies && n.isCoreCurrent() && n.core.CommittedView() >= check.commitView
	}
	if n.core != nil {
		n.core.SetVoting(n.getPhase() == PhaseVoting)
		n.core.SetFirstUnsignedView(n.getFirstUnsignedView())
	}
}

// getFirstUnsignedView returns, during a rejoin, the view from which the high-water mark shows that the manager has
// signed nothing. It returns 0 in any other phase, and if the mark is lost or a peer has contradicted it.
func (n *Node) getFirstUnsignedView() uint64 {
	if n.getPhase() != PhaseRejoining || !n.recovery.isChecked || n.log.marked.view == unknownView || !n.isCoreCurrent() ||
		n.log.marked.epoch != n.trust.Current().Epoch() {
		return 0
	}
	return n.log.marked.view + 1
}

// beginRejoin durably forbids signing in epoch until a fresh nonce has committed.
func (n *Node) beginRejoin(epoch uint64, reason string) error {
	if n.recovery.rejoinEpoch = max(n.recovery.rejoinEpoch, epoch); n.mustRejoin() {
		n.config.Logger.Warn("the replica must rejoin before it votes", "reason", reason)
	}
	n.publishStatus()
	return n.writeSummary()
}

// renewNonce draws the nonce of a rejoin. A jump to a snapshot needs a new one, because it may pass the old one.
func (n *Node) renewNonce() error {
	_, err := io.ReadFull(n.config.Random, n.recovery.nonce[:])
	return err
}

// finishRejoin ends a rejoin if the blocks just committed hold its nonce. The commit is then newer than the lost log,
// so no lost signature is for a later view, except an early skip vote for the next.
func (n *Node) finishRejoin(committedNonces []certificate.Hash) {
	if n.isCoreCurrent() && n.recovery.rejoinEpoch == n.trust.Current().Epoch() && slices.Contains(committedNonces, n.recovery.nonce) {
		n.core.SetFloor()
		if n.log.marked.view == unknownView {
			// The next signature stores this bound on the lost ones.
			n.log.marked.view = n.core.CommittedView() + 1
		}
		n.recovery.rejoinEpoch, n.recovery.isChecked = 0, true
		n.stopOnError(n.renewNonce())
		n.stopOnError(n.writeSummary())
	}
}

// writeSummary syncs a record that replaces all earlier signing records.
func (n *Node) writeSummary() error {
	summary := &api.SigningRecord{}
	if n.core != nil {
		summary = n.core.SummarizeSignatures()
	}
	clusterID := n.trust.ClusterID()
	summary.ClusterId, summary.BaseHeight, summary.RejoinEpoch = clusterID[:], n.snapshots.getNewestHeight(), n.recovery.rejoinEpoch
	return n.log.syncSigningRecord(summary, nil)
}
