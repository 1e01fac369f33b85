package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// maxMachines counts the owners and one twin.
const maxMachines = consensustest.MaxOwners + 1

type network struct {
	links       [maxMachines][maxMachines]link
	clientDelay time.Duration
	// Each message takes up to jitter longer, and with probability stallRate up to maxStall.
	jitter, maxStall time.Duration
	stallRate        float64
	// lossRate and reordering go beyond what TCP does.
	lossRate     float64
	isReordering bool
	// isFaultyInstant gives the faulty manager links without latency, so that its reactions overtake honest votes.
	isFaultyInstant bool
	// filter is optional. It drops the messages for which it returns false.
	filter func(from, to *machine, message *peerpb.PeerMessage) bool
	// bytesPerSecond limits each Sync stream, unless it is 0.
	bytesPerSecond int
}

// link is one direction between two machines.
type link struct {
	latency time.Duration
	// isCut closes the streams. Until heldUntil they stay open and deliver nothing.
	isCut     bool
	heldUntil time.Duration
	stream    *stream
}

// stream is an open connection, seen from its sender.
type stream struct {
	sender, receiver *process
	trust            *certificate.Trust
	// slot is the peer index under which the sender knows the receiver.
	slot       int
	isSyncOnly bool
	// lastArrivals keep the Peer and the Sync channel in order.
	lastArrivals [2]time.Duration
}

// getSlot returns the peer index under which others know p.
func (p *process) getSlot() int {
	if p.status.Index < 0 {
		return node.ObserverSlot
	}
	return p.status.Index
}

// isDialing reports whether from dials to, as it does every other member of its current set.
func (w *world) isDialing(from, to *machine) bool {
	return from.running != nil && to.running != nil && from.owner != to.owner &&
		!w.network.links[from.id][to.id].isCut && !w.network.links[to.id][from.id].isCut &&
		from.running.status.Phase != node.PhaseRetired &&
		slices.Contains(w.sets[from.running.status.Trust.Current().Epoch()-1][:], to.owner)
}

func (w *world) canConnect(first, second *machine) bool {
	return (w.isDialing(first, second) || w.isDialing(second, first)) &&
		first.running.status.Phase != node.PhaseRetired && second.running.status.Phase != node.PhaseRetired &&
		first.running.status.Trust.Current().Epoch() == second.running.status.Trust.Current().Epoch()
}

func (s *stream) isCurrent() bool {
	return s.sender.machine.running == s.sender && s.receiver.machine.running == s.receiver &&
		s.sender.status.Trust == s.trust && s.receiver.status.Trust.Current().Epoch() == s.trust.Current().Epoch()
}

// updateLinks closes the streams that can no longer exist, opens the missing ones after a round trip, and lets each
// dialer learn the reconfigurations that its peer knows.
func (w *world) updateLinks() {
	for _, from := range w.machines {
		for _, to := range w.machines {
			outgoing := &w.network.links[from.id][to.id]
			if open := outgoing.stream; open != nil && (!open.isCurrent() || !w.canConnect(from, to)) {
				outgoing.stream = nil
				w.announceStream(open)
			}
			if outgoing.stream == nil && w.isDialing(from, to) {
				w.ScheduleAfter(outgoing.latency+w.drawDuration(outgoing.latency), func() { w.greetPeer(from, to) })
			}
		}
	}
}

func (w *world) greetPeer(from, to *machine) {
	if !w.isDialing(from, to) {
		return
	}
	if trust := to.running.status.Trust; trust.Current().Epoch() > from.running.status.Trust.Current().Epoch() {
		if to.isHonest() || w.drawChance(0.5) {
			from.running.runCall(func(p *process) { p.node.ExtendTrust(trust) })
		}
		return
	}
	if w.network.links[from.id][to.id].stream != nil || !w.canConnect(from, to) {
		return
	}
	for _, ends := range [...][2]*process{{from.running, to.running}, {to.running, from.running}} {
		sender, receiver := ends[0], ends[1]
		opened := &stream{
			sender: sender, receiver: receiver, trust: sender.status.Trust, slot: receiver.getSlot(),
			isSyncOnly: sender.status.Index < 0 || receiver.status.Index < 0,
		}
		w.network.links[sender.machine.id][receiver.machine.id].stream = opened
		w.announceStream(opened)
	}
}

// announceStream tells the sender of changed whether it has any stream in that slot.
func (w *world) announceStream(changed *stream) {
	changed.sender.runCall(func(p *process) {
		if p.status.Trust != changed.trust {
			return
		}
		isConnected := slices.ContainsFunc(w.network.links[p.machine.id][:], func(outgoing link) bool {
			return outgoing.stream != nil && outgoing.stream.slot == changed.slot && outgoing.stream.isCurrent()
		})
		if p.node.SetSyncConnected(changed.slot, isConnected); !changed.isSyncOnly {
			p.node.SetConnected(changed.slot, isConnected)
		}
	})
}

func (w *world) sendMessage(from *machine, slot int, message *peerpb.PeerMessage, extraDelay time.Duration) {
	network, channel := &w.network, 0
	if node.IsSyncMessage(message) {
		channel = 1
	}
	for _, to := range w.machines {
		outgoing := &network.links[from.id][to.id]
		open := outgoing.stream
		if open == nil || open.slot != slot || open.isSyncOnly && channel == 0 ||
			network.filter != nil && !network.filter(from, to, message) || network.lossRate > 0 && w.drawChance(network.lossRate) {
			continue
		}
		arrival := max(w.Elapsed, outgoing.heldUntil) + extraDelay
		if !network.isFaultyInstant || from.isHonest() && to.isHonest() {
			arrival += outgoing.latency + w.drawDuration(network.jitter)
		}
		if network.stallRate > 0 && w.drawChance(network.stallRate) {
			arrival += w.drawDuration(network.maxStall)
		}
		if !network.isReordering && extraDelay == 0 {
			arrival = max(arrival, open.lastArrivals[channel])
			if channel == 1 && network.bytesPerSecond > 0 {
				arrival += time.Duration(message.SizeVT()) * time.Second / time.Duration(network.bytesPerSecond)
			}
			open.lastArrivals[channel] = arrival
		}
		w.ScheduleAfter(arrival-w.Elapsed, func() {
			open.receiver.runCall(func(receiver *process) {
				if outgoing.stream == open && open.isCurrent() {
					w.deliverMessage(open.sender, receiver, message)
				}
			})
		})
	}
}

func (w *world) deliverMessage(sender, receiver *process, message *peerpb.PeerMessage) {
	if w.trace != nil && message.Ping == nil {
		w.printTrace("%s -> %s: %s", sender.machine, receiver.machine, describeMessage(message))
	}
	if !receiver.machine.isHonest() {
		w.faulty.observeReceived(receiver, sender.getSlot(), message)
	}
	invalidCount, before := receiver.machine.statistics.InvalidMessages, w.getUsage()
	receiver.node.Receive(w.GetTime(), sender.getSlot(), message)
	w.checkCall(receiver.machine, before, message.SizeVT())
	if sender.machine.isHonest() && receiver.machine.statistics.InvalidMessages != invalidCount {
		w.reportViolation("%s finds a message of honest %s invalid: %s", receiver.machine, sender.machine, describeMessage(message))
	}
}

func describeVote(vote *peerpb.Vote) string {
	kind := "vote"
	switch {
	case vote.IsComplaint:
		return fmt.Sprintf("complaint of %d about view %d", vote.Signer, vote.View)
	case vote.Header == nil:
		return fmt.Sprintf("skip vote of %d in view %d", vote.Signer, vote.View)
	case len(vote.Checkpoint) == 0:
		kind = "view-change vote"
	}
	header, _ := certificate.DecodeHeader(vote.Header.Header)
	return fmt.Sprintf("%s in view %d for %.6s at height %d", kind, vote.View, certificate.HashHeader(vote.Header.Header), header.Height)
}

func describeMessage(message *peerpb.PeerMessage) string {
	text := fmt.Sprintf("epoch %d", message.Epoch)
	if header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader()); err == nil {
		text += fmt.Sprintf(", block %.6s of view %d at height %d on view %d (open: %t)",
			certificate.HashHeader(message.Block.Header.Header), header.View, header.Height, header.ParentView, header.IsOpen)
	}
	for _, vote := range append([]*peerpb.Vote{message.Vote}, message.Complaints...) {
		if vote != nil {
			text += ", " + describeVote(vote)
		}
	}
	if count := len(message.FetchedBlocks); count > 0 {
		text += fmt.Sprintf(", %d blocks from %.6s down", count, certificate.HashHeader(message.FetchedBlocks[0].GetHeader().GetHeader()))
	}
	if justification := message.Justification; justification != nil {
		text += fmt.Sprintf(", justification of view %d with %d skips", justification.View, len(justification.Skips))
	}
	if checkpoint, err := certificate.DecodeCheckpoint(message.Commit.GetCheckpoint()); err == nil {
		text += fmt.Sprintf(", commit of view %d at height %d", checkpoint.View, checkpoint.Height)
	}
	if message.BlockRequest != nil {
		text += fmt.Sprintf(", request for %.3x", message.BlockRequest)
	}
	if request := message.SyncRequest; request != nil {
		text += fmt.Sprintf(", sync request above %d or for chunk %d of %d", request.Height, request.ChunkIndex, request.SnapshotHeight)
	}
	if response := message.SyncResponse; response != nil {
		text += fmt.Sprintf(", %d sync entries, %d offers, %d chunk bytes", len(response.Entries), len(response.Offers), len(response.Chunk))
	}
	if message.StartupReply != nil {
		text += ", start-up reply"
	}
	return text
}

// visitLinks calls visit for both directions between all machines.
func (w *world) visitLinks(visit func(from, to int, direction *link)) {
	for from := range maxMachines {
		for to := range maxMachines {
			visit(from, to, &w.network.links[from][to])
		}
	}
}
