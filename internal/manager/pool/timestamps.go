package pool

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/timestamp"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// A leader proposes a command that relies on a right with an expiry only with a follower's timestamp. A follower sends one
// with each such command that it forwards, so the leader's deadlines stay the same. It also names its other pending ones,
// because it forwards only a few commands at a time.

type epochView struct{ epoch, view uint64 }

// peerTimestamp is a verified timestamp of another manager. The zero value stands for none.
type peerTimestamp struct {
	epoch  uint64
	signed *statepb.CommandTimestamp
}

// isMissing reports whether a block on parent needs a timestamp for command, and t is of no use for that.
func (t peerTimestamp) isMissing(parent *state.State, command *state.Command) bool {
	deadlineAtMs := parent.GetTimestampDeadline(command)
	return deadlineAtMs != 0 && (t.epoch != parent.Managers().Epoch || t.signed.ClockMs >= deadlineAtMs)
}

// selectEarliest prefers the later epoch, and then the earlier clock, so a faulty peer cannot displace a usable timestamp.
func selectEarliest(known, added peerTimestamp) peerTimestamp {
	if added.signed != nil && (added.epoch > known.epoch || added.epoch == known.epoch && added.signed.ClockMs < known.signed.ClockMs) {
		return added
	}
	return known
}

type timestampState struct {
	// received holds each peer's last timestamp for each recent command, which may not have arrived.
	received [certificate.ManagerCount]recentIDs[peerTimestamp]
	// expiring holds the entries that needed a timestamp when they arrived. unsent holds those of them for which the leader
	// of view has been sent none, and is nil before the first view.
	expiring, unsent map[certificate.Hash]*entry
	view             epochView
	// forwarded holds what the last call of ForwardToLeader has returned.
	forwarded []*entry
}

func (p *Pool) findPeerTimestamp(id certificate.Hash) (earliest peerTimestamp) {
	if pending := p.entries[id]; pending != nil {
		earliest = pending.peerTimestamp
	}
	for peer := range p.timestamps.received {
		earliest = selectEarliest(earliest, p.timestamps.received[peer].getValue(id))
	}
	return earliest
}

// trackTimestamps completes an entry that has just joined the pool.
func (p *Pool) trackTimestamps(inserted *entry) {
	id := inserted.command.ID
	inserted.peerTimestamp = p.findPeerTimestamp(id)
	if p.committed.GetTimestampDeadline(inserted.command) != 0 {
		if p.timestamps.expiring[id] = inserted; p.timestamps.unsent != nil {
			p.timestamps.unsent[id] = inserted
		}
	}
}

// AddTimestamp stores signed, which is a verified timestamp of another manager of epoch.
func (p *Pool) AddTimestamp(epoch uint64, signed *statepb.CommandTimestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := peerTimestamp{epoch, signed}
	for id := range timestamp.ListCommands(signed) {
		if pending := p.entries[id]; pending != nil {
			pending.peerTimestamp = selectEarliest(pending.peerTimestamp, added)
		}
		p.timestamps.received[signed.Signer].setValue(id, added)
	}
}

// TakeUnstamped follows ForwardToLeader, and returns the commands for this manager's next timestamp to the leader of view.
func (p *Pool) TakeUnstamped(parent *state.State, view uint64) (ids []certificate.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current, timestamps := epochView{parent.Managers().Epoch, view}, &p.timestamps
	if timestamps.view != current {
		timestamps.view, timestamps.unsent = current, maps.Clone(timestamps.expiring)
	}
	takeEntry := func(pending *entry) {
		ids, pending.stampedView = append(ids, pending.command.ID), current
		delete(timestamps.unsent, pending.command.ID)
	}
	// An earlier timestamp may have been lost with its stream.
	for _, pending := range timestamps.forwarded {
		if parent.GetTimestampDeadline(pending.command) != 0 {
			takeEntry(pending)
		}
	}
	timestamps.forwarded = nil
	for _, pending := range timestamps.unsent {
		if len(ids) == validity.MaxTimestampCommands {
			break
		}
		takeEntry(pending)
	}
	return ids
}

// ListTimestamps returns the commands of selected, each with a peer's timestamp, or nil if it needs none on parent. The results
// end before the first command that has left the pool, lacks a timestamp or has expired by nowMs.
func (p *Pool) ListTimestamps(
	parent *state.State, selected []*api.SignedCommand, nowMs int64,
) (commands []*state.Command, timestamps []*statepb.CommandTimestamp) {
	commands = p.FindVerified(selected)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, command := range commands {
		if command == nil {
			break
		}
		var found peerTimestamp
		if deadlineAtMs := parent.GetTimestampDeadline(command); deadlineAtMs != 0 {
			if found = p.findPeerTimestamp(command.ID); found.isMissing(parent, command) || nowMs >= deadlineAtMs {
				break
			}
		}
		timestamps = append(timestamps, found.signed)
	}
	commands = commands[:len(timestamps)]
	p.selectSharedTimestamps(parent, commands, timestamps)
	return commands, timestamps
}

// selectSharedTimestamps replaces each non-nil element of timestamps by the usable one that covers the most of commands, and
// then by the smallest. The signer chooses the clock and the IDs, so the earliest one may be backdated and padded.
func (p *Pool) selectSharedTimestamps(parent *state.State, commands []*state.Command, timestamps []*statepb.CommandTimestamp) {
	candidates, coveredCounts := map[int][]*statepb.CommandTimestamp{}, map[*statepb.CommandTimestamp]int{}
	for index, command := range commands {
		if timestamps[index] == nil {
			continue
		}
		for peer := range p.timestamps.received {
			if received := p.timestamps.received[peer].getValue(command.ID); !received.isMissing(parent, command) {
				candidates[index] = append(candidates[index], received.signed)
				coveredCounts[received.signed]++
			}
		}
	}
	for index, usable := range candidates {
		timestamps[index] = slices.MinFunc(usable, func(first, second *statepb.CommandTimestamp) int {
			return cmp.Or(coveredCounts[second]-coveredCounts[first], len(first.CommandIds)-len(second.CommandIds))
		})
	}
}

// GetClockMs returns the time of the clock of SetClock.
func (p *Pool) GetClockMs() int64 { return p.now().UnixMilli() }
