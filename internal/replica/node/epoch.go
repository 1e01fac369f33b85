package node

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// ExtendTrust adopts a longer trust chain, which a peer has shown. The manager stops signing in the old epoch at once,
// and votes in the new one when its state has reached the reconfiguration.
func (n *Node) ExtendTrust(trust *certificate.Trust) {
	if n.failure != nil || trust.Current().Epoch() <= n.trust.Current().Epoch() {
		return
	}
	if n.stopOnError(n.config.Keys.SaveTrust(trust)) {
		return
	}
	n.adoptTrust(trust)
	if n.core != nil {
		n.core.SetVoting(false)
		n.offerReconfiguration()
	}
	n.publishStatus()
}

func (n *Node) adoptTrust(trust *certificate.Trust) {
	managers := trust.Current()
	index, key := n.config.Keys.FindSigningKey(managers.Set())
	n.trust, n.signer = trust, consensus.Signer{Scheme: n.config.Scheme, Managers: managers, Index: index, Key: key}
	n.policy = leadership.New(index, n.config.Tuning.MaxTimeout)
	n.policy.LimitTerm(n.config.Tuning.MaxTerm)
	var names [certificate.ManagerCount]string
	for index, manager := range managers.Set().Managers {
		names[index] = manager.Name
	}
	n.policy.SetLogger(n.config.Logger, names)
	n.reportEvidence()
	n.isRetired, n.journal.managerName = false, ""
	if index >= 0 {
		n.journal.managerName = managers.Set().Managers[index].Name
	}
	for epoch := managers.Epoch() - 1; index < 0 && epoch > 0 && !n.isRetired; epoch-- {
		if earlier, err := trust.GetManagers(epoch); err == nil {
			formerIndex, _ := n.config.Keys.FindSigningKey(earlier.Set())
			n.isRetired = formerIndex >= 0
		}
	}
	for peer := range n.peers {
		n.peers[peer] = peerState{client: n.peers[peer].client, source: syncSource{download: n.peers[peer].source.download}}
	}
	// Each index has a new key, which must not inherit the debt of the old one.
	n.servedBytes = fairshare.NewRate[servedPeer](n.config.Throttling.NewResource("catch_up_bytes"), n.getServingLimits())
	n.recovery.check = startupCheck{}
	n.pingAt = time.Time{}
}

// offerReconfiguration gives the core the certificate that ends its epoch. The core may hold the only copy of the block.
func (n *Node) offerReconfiguration() {
	epoch := n.core.Managers().Epoch()
	if reconfigurations := n.trust.ListReconfigurationsSince(epoch); len(reconfigurations) > 0 && !n.recovery.isReplaying {
		commit, _, err := consensus.VerifyCommit(n.config.Scheme, n.core.Managers(), reconfigurations[0].Certificate)
		if !n.stopOnError(err) {
			n.core.Receive(n.now, consensus.FromLog, &peerpb.PeerMessage{Epoch: epoch, Commit: commit})
		}
	}
}

// startCore replaces the core with one for the epoch of managers.
func (n *Node) startCore(managers *certificate.Managers, root consensus.Root) {
	signer := n.signer
	if managers.Epoch() != n.trust.Current().Epoch() {
		signer = consensus.Signer{Scheme: n.config.Scheme, Managers: managers, Index: -1}
	}
	n.core, n.isEpochOver = consensus.New(consensus.Config{
		Signer: signer, Application: n.config.Application, Policy: n.policy, Statistics: n.config.Statistics, Root: root,
		ArePayloadsChecked: n.config.ArePayloadsChecked, BackgroundExecutionBytes: n.config.Tuning.BackgroundExecutionBytes,
	}), false
	if n.journal.pendingSignedCount = 0; !n.recovery.isReplaying {
		n.restoreSignatures()
	}
	n.offerReconfiguration()
}

// enterNextEpoch follows the committed block that names the next manager set.
func (n *Node) enterNextEpoch(last *consensus.OpaqueCommitted) {
	commit := last.Proof.Certificate
	trust, err := n.trust.Extend(&api.Reconfiguration{Certificate: commit, NextManagers: last.Execution.NextManagers})
	if err != nil {
		n.stopOnError(fmt.Errorf("the committed reconfiguration of epoch %d is unusable: %w", last.Checkpoint.Epoch, err))
		return
	}
	if trust != n.trust {
		n.sendMessage(consensus.AllManagers, &peerpb.PeerMessage{Epoch: last.Checkpoint.Epoch, Commit: commit})
		if n.stopOnError(n.config.Keys.SaveTrust(trust)) {
			return
		}
		n.adoptTrust(trust)
	}
	managers, err := n.trust.GetManagers(last.Checkpoint.Epoch + 1)
	if n.stopOnError(err) {
		return
	}
	n.config.Logger.Info("entered an epoch", "epoch", managers.Epoch(), "height", last.Checkpoint.Height)
	if !n.recovery.isReplaying {
		n.recovery.firstStreamsDeadline = n.now.Add(firstStreamsGrace)
	}
	n.startCore(managers, consensus.Root{
		Checkpoint: last.Checkpoint, State: n.config.Application.EnterEpoch(last.Execution.State, managers),
	})
}

// isAwaitingFirstStreams reports whether the streams of a new epoch may still be in their handshakes. Those take three
// round trips, so timeouts that ran meanwhile would depose an honest leader.
func (n *Node) isAwaitingFirstStreams() bool {
	const firstView = 1
	deadline := &n.recovery.firstStreamsDeadline
	if deadline.IsZero() {
		return false
	}
	reachable := n.listConnectedPeers() | consensus.SelectPeer(n.signer.Index)
	canCommit := reachable.Contains(peerpb.GetLeader(firstView)) && reachable.Count() >= certificate.Quorum
	if canCommit || n.isDue(*deadline) {
		*deadline = time.Time{}
	}
	return !deadline.IsZero()
}

// eraseOldKeys runs after a commit that does not end the epoch.
func (n *Node) eraseOldKeys() {
	if epoch := n.trust.Current().Epoch(); n.isCoreCurrent() && n.signer.Index >= 0 && n.erasedEpoch < epoch {
		n.erasedEpoch = epoch
		n.stopOnError(n.config.Keys.EraseOldKeys(n.trust.Current().Set()))
	}
}
