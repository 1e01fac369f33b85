package overlay

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"time"

	"github.com/quorate/quorate/api"
)

// transportsFileName is the file in the worker's runtime directory that passes unfinished changes of transport to the next agent.
const transportsFileName = "transports.json"

// transportState holds the transports of a peer.
type transportState struct {
	// transport is the one that the directory has implied since changedAt. sendTransport follows it after
	// transportSwitchDelay.
	transport, sendTransport transport
	changedAt                time.Time
	// replacedAt holds when each earlier transport was replaced, for transportOverlap. The peer may have switched to any of
	// them, even if this worker has not.
	replacedAt [transportCount]time.Time
	// isAwaited is set while a change waits for the peer to learn of it.
	isAwaited bool
}

// uses reports whether packets of the peer may arrive on kind.
func (s *transportState) uses(kind transport) bool {
	return s.transport == kind || !s.replacedAt[kind].IsZero()
}

func (s *transportState) isChanging() bool { return s.replacedAt != [transportCount]time.Time{} }

func (ps *peerSet) refreshTransport(p *peer, now time.Time) {
	before := p.transportState
	if selected := ps.selectTransport(p); selected != p.transport {
		// A peer that has only now turned out to be on this machine has never been reached.
		if p.transport != noTransport && (!p.isOnThisMachine || p.transport != level2Transport) {
			p.replacedAt[p.transport] = now
		}
		p.transport, p.changedAt, p.reportedTunnel = selected, now, api.TunnelKind_TUNNEL_KIND_UNSPECIFIED
	}
	pending := ps.findPendingTransport(p)
	if pending != noTransport && !p.uses(pending) {
		p.replacedAt[pending] = now
	}
	awaited := ps.findAwaitedTransport(p)
	if p.isAwaited = awaited != noTransport; before.isAwaited && !p.isAwaited && p.sendTransport != p.transport {
		// The peer's own change has only just begun.
		p.replacedAt[p.sendTransport] = now
	}
	for kind, replacedAt := range p.replacedAt {
		if now.Sub(replacedAt) >= transportOverlap && transport(kind) != awaited && transport(kind) != pending {
			p.replacedAt[kind] = time.Time{}
		}
	}
	// If the change is undone, peers accept only the tunnel that this worker has acknowledged, and its agent may have stopped by then.
	if ps.awaitsOwnAnnouncement() && !p.uses(p.sendTransport) {
		// The peer is new, or the agent has restarted.
		p.sendTransport = pending
	}
	keepsPrevious := (ps.defersAcknowledgement && ps.isChangingTunnel() || ps.awaitsOwnAnnouncement()) && p.sendTransport == pending
	if p.isAwaited {
		p.sendTransport = awaited
	} else if now.Sub(p.changedAt) >= transportSwitchDelay && !keepsPrevious || !p.uses(p.sendTransport) {
		p.sendTransport = p.transport
	}
	if p.isChanging() {
		ps.refreshAt = now.Add(checkInterval)
	}
	ps.hasChanged = ps.hasChanged || before != p.transportState
}

type storedTransports struct {
	Current    transport                 `json:"current"`
	Send       transport                 `json:"send"`
	ChangedAt  time.Time                 `json:"changed_at"`
	ReplacedAt [transportCount]time.Time `json:"replaced_at"`
	IsAwaited  bool                      `json:"is_awaited,omitempty"`
}

// loadTransports returns the states in the file at path by hexadecimal key prefix, or none if it is unreadable.
func loadTransports(path string) map[string]transportState {
	var stored map[string]storedTransports
	if encoded, err := os.ReadFile(path); err != nil || json.Unmarshal(encoded, &stored) != nil {
		return nil
	}
	loaded, now := map[string]transportState{}, time.Now()
	for prefix, entry := range stored {
		state := transportState{transport: entry.Current, sendTransport: entry.Send, changedAt: restoreTime(entry.ChangedAt, now), isAwaited: entry.IsAwaited}
		for kind, replacedAt := range entry.ReplacedAt {
			if !replacedAt.IsZero() {
				state.replacedAt[kind] = restoreTime(replacedAt, now)
			}
		}
		isValid := min(entry.Current, entry.Send) >= noTransport && max(entry.Current, entry.Send) < transportCount
		if isValid && (state.isAwaited || now.Sub(state.changedAt) < transportOverlap) {
			loaded[prefix] = state
		}
	}
	return loaded
}

func (ps *peerSet) saveTransports(path string) {
	stored := map[string]storedTransports{}
	for _, p := range ps.ordered {
		if p.isChanging() {
			stored[hex.EncodeToString(p.route.KeyPrefix)] = storedTransports{p.transport, p.sendTransport, p.changedAt, p.replacedAt, p.isAwaited}
		}
	}
	if encoded, err := json.Marshal(stored); err == nil {
		// Without the file, the next agent completes the change at once.
		_ = os.WriteFile(path, encoded, 0o600)
	}
}
