package node

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// recoveryState decides when a manager that has started may sign.
type recoveryState struct {
	isReplaying bool
	// isChecked is set once the start-up check, or a rejoin, has completed.
	isChecked bool
	check     startupCheck
	nonce     certificate.Hash
	// floorSequence is that of the journal record which ends the last rejoin, or 0.
	floorSequence uint64
	// firstStreamsDeadline is set from a reconfiguration until the manager reaches a quorum with the first leader.
	firstStreamsDeadline time.Time
}

// startupCheck collects the replies of the current manager set.
type startupCheck struct {
	replied consensus.PeerSet
	// quorumAt is since when two of those peers have been connected, or zero.
	quorumAt time.Time
	// committed is the highest position of a commit certificate in the replies. commit is that certificate, until the
	// core has it: the check waits for its block, and a faulty peer may have shown it to nobody else.
	commit    *api.CommitCertificate
	committed consensus.Position
}

func (n *Node) mustRejoin() bool { return n.journal.rejoinEpoch >= n.trust.Current().Epoch() }

// isFinishingRejoin reports whether the floor of a rejoin is set, but is not durable or not behind the current view.
func (n *Node) isFinishingRejoin() bool {
	return n.recovery.floorSequence != 0 && (n.journal.syncedSequence < n.recovery.floorSequence || n.core.IsRecovering())
}

func (n *Node) receiveStartupReply(peer int, reply *peerpb.StartupReply) {
	check := &n.recovery.check
	if n.signer.Index < 0 || check.replied.Contains(peer) {
		return
	}
	check.replied |= consensus.SelectPeer(peer)
	commit, checkpoint, err := consensus.VerifyCommit(n.config.Scheme, n.trust.Current(), reply.Commit)
	if position := getPosition(&checkpoint).Position; err == nil && !check.committed.Reaches(position) {
		check.commit, check.committed = commit, position
	}
	history := n.journal.getRestoredHistory()
	if history.GetEpoch() != n.trust.Current().Epoch() {
		history = nil
	}
	if n.isCoreCurrent() {
		history = n.core.History()
	}
	if !n.mustRejoin() && consensus.ProvesStaleLog(&n.signer, history, reply) {
		n.beginRejoin(n.trust.Current().Epoch(), fmt.Sprintf("manager %d holds a signature that the journal lacks", peer))
	}
}

// advanceRecovery completes the start-up check, and tells the core whether it may sign.
func (n *Node) advanceRecovery() {
	if check := &n.recovery.check; !n.recovery.isChecked {
		if check.commit != nil && n.isCoreCurrent() {
			n.core.Receive(n.now, consensus.FromLog, &peerpb.PeerMessage{Epoch: n.trust.Current().Epoch(), Commit: check.commit})
			check.commit = nil
		}
		// Signing without the third reply is a risk that only a commit justifies, and that needs two peers at once.
		if (check.replied & n.listConnectedPeers()).Count() < certificate.Witnesses {
			check.quorumAt = time.Time{}
		} else if check.quorumAt.IsZero() {
			check.quorumAt = n.now
		}
		hasReplies := check.replied.Count() == certificate.ManagerCount-1 || !check.quorumAt.IsZero() && n.isDue(check.quorumAt.Add(startupGrace))
		n.recovery.isChecked = hasReplies && n.isCoreCurrent() && n.core.GetCommitted().Reaches(check.committed)
	}
	if n.core != nil {
		n.core.SetVoting(n.maySign() && !n.isAwaitingFirstStreams())
	}
}

// maySign reports whether the journal is known to hold all signatures that matter. The core adds its own conditions.
func (n *Node) maySign() bool {
	return n.signer.Index >= 0 && !n.mustRejoin() && n.recovery.isChecked && n.isCoreCurrent()
}

// beginRejoin forbids signing in epoch until a fresh nonce has committed.
func (n *Node) beginRejoin(epoch uint64, reason string) {
	n.journal.rejoinEpoch, n.journal.mustWrite = max(n.journal.rejoinEpoch, epoch), true
	if n.signer.Index >= 0 {
		n.config.Logger.Warn("the replica must rejoin before it votes", "reason", reason)
	}
}

// renewNonce draws the nonce of a rejoin. A jump to a snapshot needs a new one, because it may pass the old one.
func (n *Node) renewNonce() error {
	_, err := io.ReadFull(n.config.Random, n.recovery.nonce[:])
	return err
}

// finishRejoin ends a rejoin if the blocks just committed hold its nonce. The commit is then newer than the lost
// journal, so the core's floor bounds the views of the lost signatures.
func (n *Node) finishRejoin(committedNonces []certificate.Hash) {
	if !slices.Contains(committedNonces, n.recovery.nonce) {
		return
	}
	// The peers ignore a nonce that has committed, and one that was sent at the floor commits without a rejoin.
	n.stopOnError(n.renewNonce())
	if n.isCoreCurrent() && n.journal.rejoinEpoch == n.trust.Current().Epoch() {
		n.core.SetFloor()
		n.journal.rejoinEpoch, n.recovery.isChecked, n.recovery.floorSequence = 0, true, n.journal.sequence+1
		n.appendSummary()
	}
}
