package node

import (
	"encoding/binary"
	"io"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// getPingClock returns a positive time in microseconds.
func (n *Node) getPingClock(at time.Time) int64 { return at.Sub(n.openedAt).Microseconds() + 1 }

func (n *Node) sendPings() {
	// A manager whose execution hangs must become unavailable.
	if n.executingCore != nil {
		return
	}
	if !n.pingAt.IsZero() && n.now.Sub(n.pingAt) > n.config.Tuning.PingInterval {
		n.pausedAt, n.resumedAt = n.pingAt, n.now
	}
	// The other followers compare headers, and the leader marks a peer, only once they have this report.
	unavailable := n.policy.ListReportedPeers(n.now)
	if unavailable != n.pingedUnavailable && n.isDue(n.earlyPingAt) {
		n.pingAt, n.earlyPingAt = time.Time{}, n.now.Add(minEarlyPingInterval)
	}
	if !n.isDue(n.pingAt) {
		return
	}
	n.pingedUnavailable = unavailable
	n.pingAt = n.now.Add(max(n.config.Tuning.PingInterval, n.policy.GetMinPingInterval()))
	n.scheduleWake(n.pingAt)
	for peer := range certificate.ManagerCount {
		n.sendPing(peer)
	}
}

func (n *Node) sendPing(peer int) {
	if state := &n.peers[peer]; state.isConnected {
		n.sendMessage(consensus.SelectPeer(peer), n.buildPing(peer))
		state.pingSentAtUs = 0
	}
}

// resendToConnectedPeers sends the peers that have connected what they may have missed.
func (n *Node) resendToConnectedPeers() {
	for peer := range certificate.ManagerCount {
		if state := &n.peers[peer]; state.mustResend && n.isDue(state.resendAt) {
			state.mustResend, state.resendAt = false, n.now.Add(minResendInterval)
			if n.sendPing(peer); n.core != nil {
				n.core.ResendState(peer)
			}
			for _, evidence := range n.listCurrentEvidence() {
				n.sendMessage(consensus.SelectPeer(peer), &peerpb.PeerMessage{Evidence: evidence})
			}
		}
	}
}

func (n *Node) buildPing(peer int) *peerpb.PeerMessage {
	phase := n.getPhase()
	ping := &peerpb.Ping{
		SentAtUs: n.getPingClock(n.now), Height: n.getCommittedHeight(), Voting: phase == PhaseVoting,
		// A peer that has missed the start-up check may be the only one that can expose a stale journal.
		Starting: !n.recovery.check.replied.Contains(peer),
	}
	ping.SnapshotHeights, ping.ManifestHeights = n.snapshots.listHeights(), n.journal.syncedManifestHeights
	ping.ManifestSignature = n.signPinnedManifest(peer)
	if state := &n.peers[peer]; state.pingSentAtUs != 0 {
		ping.EchoUs = state.pingSentAtUs + n.now.Sub(state.pingArrivedAt).Microseconds()
	}
	ping.ProbeNonce = n.peers[peer].probe.Start(n.now, n.drawProbeNonce)
	// If the nonce has committed through a block in the middle of a view, the next nonce makes the leader end that view.
	// That also applies after a restart in that view.
	if phase == PhaseRejoining && (n.mustRejoin() || n.core.IsRecovering()) || phase == PhaseStarting && n.maySign() && n.core.IsAtFloor() {
		nonce := n.recovery.nonce
		ping.RejoinNonce = nonce[:]
	}
	if n.core == nil {
		return &peerpb.PeerMessage{Ping: ping}
	}
	n.core.FillPing(n.now, peer, ping)
	return &peerpb.PeerMessage{Epoch: n.core.Managers().Epoch(), Ping: ping}
}

func (n *Node) drawProbeNonce() uint64 {
	var nonce [8]byte
	_, err := io.ReadFull(n.config.Random, nonce[:])
	n.stopOnError(err)
	return binary.BigEndian.Uint64(nonce[:])
}

func (n *Node) receivePong(arrivedAt time.Time, peer int, nonce uint64) {
	roundTrip, isValid := n.peers[peer].probe.Finish(arrivedAt, nonce)
	if isValid {
		n.policy.RecordRoundTrip(arrivedAt, peer, roundTrip)
	}
}

// getEarliestArrival returns since when a message that was read at readAt may have waited for this manager. A process that
// is paused, or lacks CPU time, reads its sockets as late as it handles its ping timer.
func (n *Node) getEarliestArrival(readAt time.Time) time.Time {
	if readAt.After(n.pausedAt) && readAt.Before(n.resumedAt.Add(n.config.Tuning.PingInterval)) {
		return n.pausedAt
	}
	if !n.pingAt.IsZero() && readAt.After(n.pingAt) {
		return n.pingAt
	}
	return readAt
}

// recordEcho records the round trip that ping completes, and keeps what the next ping to peer echoes.
func (n *Node) recordEcho(readAt time.Time, peer int, ping *peerpb.Ping) {
	arrivedAt := n.getEarliestArrival(readAt)
	n.peers[peer].pingSentAtUs, n.peers[peer].pingArrivedAt = ping.SentAtUs, arrivedAt
	if ping.EchoUs > 0 && ping.EchoUs <= n.getPingClock(readAt) {
		n.policy.RecordEcho(readAt, peer, time.Duration(max(n.getPingClock(arrivedAt)-ping.EchoUs, 0))*time.Microsecond)
	}
}

func (n *Node) receivePing(arrivedAt time.Time, peer int, message *peerpb.PeerMessage) {
	ping, state := message.Ping, &n.peers[peer]
	if ping.ProbeNonce != 0 {
		state.unansweredNonce = ping.ProbeNonce
		n.sendPong(peer)
	}
	n.policy.RecordPing(arrivedAt, peer, ping.Voting)
	n.recordEcho(arrivedAt, peer, ping)
	state.source.recordHeight(arrivedAt, ping.Height, n.getCommittedHeight())
	n.receiveSnapshotHeights(peer, ping)
	n.receiveManifestSignature(peer, ping.ManifestSignature)
	if n.core != nil && n.core.Managers().Epoch() == message.Epoch {
		n.core.ReceivePing(arrivedAt, peer, ping)
	}
	if ping.Starting && !arrivedAt.Before(state.startupReplyAt) {
		state.startupReplyAt = arrivedAt.Add(minResendInterval / 2)
		reply := &peerpb.StartupReply{}
		if n.isCoreCurrent() {
			reply = n.core.BuildStartupReply(peer)
		}
		n.sendMessage(consensus.SelectPeer(peer), &peerpb.PeerMessage{StartupReply: reply})
	}
}
